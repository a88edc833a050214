package replica

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/storage/disk"
	"atoll/internal/storage/store"
)

// A replay rebuilds a store from a folder: the newest good checkpoint, the
// logs from its number on with the parcels that they note, and then the other parcels.
type replay struct {
	replayPlan

	store      *store.Store
	held, seen frontier.Frontier
	reminded   frontier.Frontier // see remind
	tail       tail
	last       lastBatches
	history    historyState
	pile       pile
	parser     record.Parser
	precedent  []byte

	checkpoint      uint64 // 0 if none
	checkpointBytes int64
	checkpointSeen  frontier.Frontier
	parts           foundParts
	salvaged        salvage
	parcelBytes     int64
	inherited       bool              // see crampedState
	stoodIn         frontier.Frontier // see standIn

	frames         int      // read so far
	lastHasBatches bool     // the latest of those
	unjoined       uint64   // the first parcel that no note calls joined
	guessed        [][]byte // the orphans of a replay in the other order
	failed         error    // of a parcel's join in the middle of a log, or ErrTooLarge

	bad    []disk.Name
	faults []error
	// holes says that a fault has cost records, which may be any that the ledger names.
	holes bool
	// Records may be gone that came after all that the files name.
	endLost, endUnsealed, copied bool
}

type replayPlan struct {
	folder disk.Folder
	ledger ledger
	files  map[disk.Kind][]uint64

	hasNotes       bool // the logs say what a bad frame held
	keepsOrphans   bool
	maxBytes       int64
	parcelsFirstAt int // a frame's number, or 0
}

// errTainted ends a replay whose store holds part of a damaged file.
var errTainted = errors.New("tainted")

// replayFolder starts again without any checkpoint or parcel that turns out to
// be damaged. That is slow but rare, and spares good files a second reading.
func replayFolder(plan replayPlan) (*replay, error) {
	var bad []disk.Name
	var faults []error
	for {
		p := &replay{replayPlan: plan, store: store.New(), bad: bad, faults: faults}
		err := p.run()
		if err != nil {
			_ = p.history.close()
		}
		if err != errTainted {
			return p, err
		}
		last := len(p.bad) - 1
		bad, faults = append(bad, p.bad[last]), append(faults, p.faults[len(p.faults)-1])
	}
}

func (p *replay) run() error {
	unusable := slices.Clone(p.bad)
	p.holes = len(unusable) > 0
	for _, step := range []func() error{p.readCheckpoint, p.readSetAsideLog, p.readLogs, p.readParcelsAndStandIn} {
		if err := step(); err != nil {
			return err
		}
	}
	p.store.KeepAllLosers(false)
	p.store.SkipKnown(nil)
	p.store.ReapNow()
	// Such a parcel may have been shown, and nothing else says what it gave.
	p.endLost = p.endLost || slices.ContainsFunc(unusable, func(name disk.Name) bool { return name.Kind == disk.Parcel && name.Number >= p.unjoined })
	p.tail.forget(p.held)
	if lost := p.ledger.held.Minus(p.held); len(lost) > 0 {
		p.faults = append(p.faults, fmt.Errorf("records %v were held, and no file has them", lost))
	}
	return nil
}

// good lists the files of a kind that are not known to be damaged.
func (p *replay) good(kind disk.Kind) (names []disk.Name) {
	for _, number := range p.files[kind] {
		if name := (disk.Name{Kind: kind, Number: number}); !slices.Contains(p.bad, name) {
			names = append(names, name)
		}
	}
	return names
}

// noteDamage reports whether err is damage, and if so records it.
func (p *replay) noteDamage(name disk.Name, err error) bool {
	damaged := errors.Is(err, disk.ErrDamaged)
	if damaged {
		p.bad, p.faults = append(p.bad, name), append(p.faults, err)
	}
	return damaged
}

func (p *replay) readCheckpoint() error {
	names := p.good(disk.Checkpoint)
	if len(names) == 0 {
		return nil
	}
	newest := names[len(names)-1]
	file, err := p.join(newest, func(disk.Claim) bool { return true })
	p.checkpoint, p.checkpointBytes, p.checkpointSeen = newest.Number, file.Size+p.parts.bytes, file.Seen.Union(p.parts.seen)
	p.seen = p.seen.Union(p.parts.seen)
	return err
}

// join imports and claims a checkpoint or parcel, if want likes it.
func (p *replay) join(name disk.Name, want func(disk.Claim) bool) (disk.ParcelFile, error) {
	var wanted bool
	var claim disk.Claim
	var historyErr error
	file, err := p.folder.ReadParcel(name, func(c disk.Claim) bool {
		if claim, wanted = c, want(c); wanted && name.Kind == disk.Checkpoint {
			historyErr = p.history.restore(p.folder, p.store, c.History, p.ledger.rotten)
		}
		p.store.Expect(p.held.Union(c.Gives))
		return wanted && historyErr == nil
	}, func(chunk []byte) error {
		if name.Kind == disk.Checkpoint && len(chunk) > 0 && chunk[0] == partsChunk {
			return p.readParts(chunk, claim)
		}
		return p.reload(chunk)
	})
	if p.failed != nil {
		return file, p.failed
	}
	// A checkpoint is of no use without its history: it would claim entries that it lacks.
	if err = cmp.Or(err, historyErr); p.noteDamage(name, err) {
		return file, errTainted
	}
	if file.Mended {
		p.noteDamage(name, fmt.Errorf("file %s: %w, but nothing in it is lost", name, disk.ErrDamaged))
	}
	if wanted && name.Kind == disk.Checkpoint && p.history.file != nil && p.history.file.Mended() {
		p.faults = append(p.faults, errors.New("the history file had bad bytes, which are mended"))
	}
	if err == nil && wanted {
		p.held, p.seen = p.held.Union(file.Gives), p.seen.Union(file.Seen)
		p.store.Holds(p.held)
		p.inherited = p.inherited || file.Version < firstWithRoom
	}
	return file, err
}

func (p *replay) reload(chunk []byte) error {
	if p.overflows() { // an error from here would count as damage
		return nil
	}
	return p.store.Reload(chunk)
}

func (p *replay) readLogs() error {
	p.store.KeepAllLosers(p.keepsOrphans)
	expected := max(p.checkpoint, p.ledger.firstLog, 1)
	missing := func() { p.faults, p.holes = append(p.faults, fmt.Errorf("log %d is missing", expected)), true }
	for _, name := range p.good(disk.Log) {
		if name.Number < p.checkpoint {
			continue
		}
		if name.Number != expected {
			missing()
			p.endLost = p.endLost || name.Number > p.ledger.lastLog
		}
		expected = name.Number + 1
		p.pile.files++
		var synced int64
		if name.Number == p.ledger.lastLog {
			synced = p.ledger.logEnd
		}
		err := p.folder.ReadLogTo(name.Number, synced, p.readEntry)
		if p.failed != nil {
			return p.failed
		}
		if err != nil && !p.noteDamage(name, err) {
			return err
		}
		p.holes = p.holes || err != nil
		if name.Number >= p.ledger.lastLog { // or else the ledger was saved after this log's end
			p.endLost = p.endLost || errors.Is(err, disk.ErrEndLost) || err != nil && !p.hasNotes
			p.endUnsealed = p.endUnsealed || errors.Is(err, disk.ErrEndUnsealed)
			p.copied = p.copied || p.folder.LogCopied(name.Number)
		}
	}
	if expected <= max(p.checkpoint, p.ledger.lastLog) {
		missing()
		p.endLost = true
	}
	return nil
}

func (p *replay) readEntry(e disk.Entry) error {
	if p.failed != nil || e.Opens && p.overflows() {
		return nil
	}
	if e.Opens {
		p.openFrame()
	}
	if p.pile.bytes += int64(len(e.Data)); e.Note != 0 {
		return p.readNote(e)
	}
	return p.readBatch(e)
}

// readCommitted shows a batch of the tail. One that is not there is held already, or was in a bad frame.
func (p *replay) readCommitted(records frontier.Range) error {
	if i := p.tail.index(records); i >= 0 {
		return p.readBatch(disk.Entry{Data: p.tail.batches[i].Data})
	}
	p.ledger.held = p.ledger.held.Add(records)
	return nil
}

func (p *replay) readBatch(e disk.Entry) (err error) {
	if e.Old {
		e.Data, err = record.ConvertBatch(e.Data)
	} else if e.Tail { // the tail keeps it
		e.Data = bytes.Clone(e.Data)
	}
	if err != nil {
		return err
	}
	b, entries, err := p.parser.Parse(e.Data)
	if err != nil {
		return err
	}
	if e.Tail {
		p.tail.add(b, p.held)
		return nil
	}
	p.last.add(e.Data)
	p.beforeBatch()
	p.store.Join(entries)
	p.held = p.held.Add(b.Range)
	p.store.Holds(p.held)
	p.tail.forget(p.held)
	return nil
}

// readParcels joins each parcel whose needs are met. The others were written
// just before a crash took the batches that they need, and were never shown.
// One that is passed over may be met by a later one, so it loops.
//
// If damage took what a parcel needs, the parcel may be the only copy of saved writes. It is then
// joined all the same, and a stand-in names what it shows of the lost records.
func (p *replay) readParcels() error {
	waiting := p.good(disk.Parcel)
	p.pile.files += len(waiting)
	for anyway := false; ; {
		var unmet []disk.Name
		shown := false
		for _, name := range waiting {
			file, err := p.join(name, func(c disk.Claim) bool {
				if anyway && !p.held.Covers(c.Gives) {
					p.seen = p.seen.Union(c.Requires)
				}
				return (anyway || p.held.Covers(c.Requires)) && !p.held.Covers(c.Gives)
			})
			if err != nil {
				return err
			}
			if p.held.Covers(file.Gives) {
				p.pile.bytes, p.parcelBytes = p.pile.bytes+file.Size, p.parcelBytes+file.Size
			} else {
				unmet, shown = append(unmet, name), shown || len(p.faults) > 0 || p.ledger.held.Covers(file.Gives)
			}
		}
		if anyway = len(unmet) == len(waiting); anyway && !shown {
			return nil
		}
		waiting = unmet
	}
}
