package replica

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/storage/disk"
)

// fileState is the file lane's.
type fileState struct {
	meta                   []byte
	ledger                 ledger
	metaVersion, metaSaved uint64  // count changes to either
	guard                  uint64  // no checkpoint removes a file until this version is saved
	sweep                  bool    // that copy's files are still there
	probe                  bool    // see Probe
	retry                  backoff // of the meta file
	precedent              precedent
	replayed               []byte // see Precedent
}

// Meta returns the latest blob given to SaveMeta or Found, or nil if there is
// none. The caller must not change it.
func (r *Replica) Meta() []byte {
	if len(r.files.meta) == 0 {
		return nil
	}
	return r.files.meta
}

// SaveMeta saves a small blob soon, atomically. The latest wins.
func (r *Replica) SaveMeta(meta []byte) {
	f := &r.files
	if !bytes.Equal(meta, f.meta) {
		f.meta = bytes.Clone(meta)
		f.metaVersion++
	}
	f.precedent.version = min(f.precedent.version, f.metaVersion)
}

func (f *fileState) sawLog(number uint64, end int64) {
	if number != f.ledger.lastLog || end < f.ledger.logEnd {
		f.metaVersion++
	}
	f.ledger.lastLog, f.ledger.logEnd = number, end
}

func (r *Replica) encodeMeta() []byte {
	r.files.ledger.held = r.files.ledger.held.Union(r.Held()) // after damage it is ahead
	return r.files.ledger.encode(r.files.meta)
}

func (r *Replica) stepFiles(now time.Duration) (next time.Duration) {
	f, s := &r.files, &r.parcels
	metaDue, unwritten := f.metaSaved != f.metaVersion, s.unwritten()
	if f.lacksPrecedent() {
		unwritten = -1
	}
	switch {
	case r.lanes[FileLane].busy:
	case now < f.retry.until:
		return f.retry.until
	case f.retry.failing():
		r.writeMeta(now)
	case unwritten >= 0 && now >= s.retry.until && (!metaDue || s.passedOver):
		r.writeParcel(now, s.queue[unwritten])
	case metaDue || f.probe:
		r.writeMeta(now)
	case unwritten >= 0:
		return s.retry.until
	}
	return never
}

func (r *Replica) writeMeta(now time.Duration) {
	f := &r.files
	body, version := r.encodeMeta(), f.metaVersion
	ledger, sweep, bad, probe := f.ledger, f.sweep, r.checkpoint.bad, f.probe
	f.probe = false
	r.parcels.passedOver = r.parcels.unwritten() >= 0
	r.run(FileLane, func() error {
		err := r.folder.WriteMeta(body)
		if err == nil && sweep {
			_ = r.folder.Sweep(ledger.firstLog, ledger.firstParcel, ledger.firstLog, bad) // failing that, the next one will
			_ = r.folder.RemoveParts(0)
		}
		if err == nil && (sweep || probe) { // a log waits for the file system's journal, and a write in place does not
			_ = r.folder.FS.SyncDir()
		}
		return err
	}, func(now time.Duration, err error) {
		if r.note(&f.retry, now, "meta", err); err == nil {
			f.metaSaved, f.sweep = version, false
			r.log.unlisted = r.log.unlisted.Minus(ledger.held)
		}
	})
	var slack time.Duration
	if probe && version == f.metaSaved { // or two slow disks would probe each other for ever
		slack = bulkSlack
	}
	r.lanes[FileLane].startClock(now, slack)
}

// writeParcel keeps a parcel that cannot be written, and tries again: the node
// may have named it in a report, and no smaller write shows that the disk has room.
func (r *Replica) writeParcel(now time.Duration, p *arrival) {
	r.parcels.passedOver = false
	name, claim := disk.Name{Kind: disk.Parcel, Number: p.number}, disk.Claim{Requires: p.Requires, Gives: p.Gives}
	on := r.lanes[FileLane]
	var size int64
	r.run(FileLane, func() (err error) {
		size, err = r.folder.WriteParcel(name, claim, func(emit func([]byte) error) (frontier.Frontier, error) {
			return p.Gives, p.eachChunk(on.noting(emit))
		})
		return err
	}, func(now time.Duration, err error) {
		if errors.Is(err, errSpool) {
			r.parcels.retry = backoff{}
			r.dropParcel(p, err)
			return
		}
		r.note(&r.parcels.retry, now, "parcel", err)
		if p.written = err == nil; p.written {
			p.size = size
		}
	})
	on.startClock(now, bulkSlack)
}

// dropParcel takes bad out of Accepted, with the parcels that needed it.
func (r *Replica) dropParcel(bad *arrival, why error) {
	r.cfg.Log.Error("dropped a parcel", "err", why)
	r.accepted = r.Held()
	for _, it := range r.log.queue {
		if !it.tail {
			r.accepted = r.accepted.Add(it.batch.Range)
		}
	}
	r.parcels.queue = slices.DeleteFunc(r.parcels.queue, func(p *arrival) bool {
		if p == bad || !r.accepted.Covers(p.Requires) {
			return true
		}
		r.accepted = r.accepted.Union(p.Gives)
		return false
	})
}

// MetaSaved reports whether the latest blob given to SaveMeta is durable.
func (r *Replica) MetaSaved() bool { return r.files.metaSaved == r.files.metaVersion }

// MetaVersions numbers the latest meta of this boot, and the latest that is durable.
func (r *Replica) MetaVersions() (latest, saved uint64) {
	return r.files.metaVersion, r.files.metaSaved
}
