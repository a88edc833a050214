package replica

import (
	"fmt"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/storage/disk"

	"github.com/cespare/xxhash/v2"
)

// A damage is what a copy may lack of all that it once held. The ledger stores it as one byte.
type damage byte

const (
	undamaged damage = iota
	// unbounded damage took the end of the newest log, or the ledger, so nothing says what is lost.
	unbounded
	// bounded damage took no more than the ledger's held.
	bounded
	// unsealed damage took that, and perhaps a last frame whose seal a power cut had taken, or all that came after the folder was copied.
	unsealed
)

// Damaged reports whether an Open lost more than a torn, never-synced end of a log.
// It lasts, across restarts too, until Mended or Drop.
func (r *Replica) Damaged() bool { return r.files.ledger.damage != undamaged }

// Regained reports whether a damaged copy is known to hold again all that it held before.
// askedAll says that it has all that any node of the mesh has. A saved write is on two disks,
// so an unsealed frame then held none that is missing.
func (r *Replica) Regained(askedAll bool) bool {
	l := &r.files.ledger
	return (l.damage == bounded || l.damage == unsealed && askedAll) && r.Held().Covers(l.held)
}

// Lacked is what a damaged copy is known to have held, and has no more. Unless that is all, it may have held later records too.
func (r *Replica) Lacked() (records frontier.Frontier, all bool) {
	l := &r.files.ledger
	if l.damage == undamaged {
		return nil, true
	}
	return l.held.Minus(r.Held()), l.damage == bounded
}

// Mended says that the copy is whole, whatever it has lost.
func (r *Replica) Mended() {
	if f := &r.files; f.ledger.damage != undamaged {
		f.ledger.damage, f.ledger.held = undamaged, r.Held()
		f.metaVersion++
	}
}

// firstWithReminders is a format version. Logs beside an older ledger have no notes, so they do not say what a bad frame held.
const firstWithReminders = 5

// remind makes a frame name the earlier records that neither the ledger nor its own batches imply.
// So any good frame bounds what the bad ones before it held. While one host writes there are none.
func remind(frame []disk.Entry, earlier frontier.Frontier) []disk.Entry {
	if len(frame) == 0 || len(earlier) == 0 {
		return frame
	}
	return slices.Insert(frame, 0, disk.Entry{Note: disk.Reminder, Data: fromFirst(earlier).Append(nil)})
}

// assess brings a ledger up to date with the faults of a replay.
//
// The ledger trails the logs, so it may not name a lost record. But an origin's records are
// saved in order, so each one that is still named shows that all before it existed.
func (p *replay) assess(l *ledger) {
	named := p.held.Union(p.seen).Union(p.tail.records()).Union(p.reminded)
	switch {
	// If the ledger is ahead of the files and no hole explains that, they have lost their end, which it may not have seen.
	case p.endLost || l.damage == undamaged && !p.holes && !fromFirst(named).Covers(p.ledger.held):
		l.damage = unbounded
	case p.endUnsealed && l.damage != unbounded:
		l.damage = unsealed
	case l.damage == undamaged:
		l.damage = bounded
	}
	l.held = fromFirst(named.Union(p.ledger.held))
}

// doubtEnd notes that the copy may lack later records, which no file names.
func (l *ledger) doubtEnd() {
	if l.damage != unbounded {
		l.damage = unsealed
	}
}

// fromFirst is f with all earlier records of its origins.
func fromFirst(f frontier.Frontier) (all frontier.Frontier) {
	for _, span := range f {
		span.First = 1
		all = all.Add(span)
	}
	return all
}

// A checkpoint is written beside live writes, so it shows some effects of records that only a
// later log or parcel claims. If that file is lost, the store has states that no held record
// accounts for, and that every parcel would carry unnamed. They are saved writes, so they stay,
// under the name of a stand-in: the one record of an origin of its own. A peer that lacks
// the stand-in asks for a parcel and gets those states, so equal frontiers still mean equal stores.

// standIn is the same at each start from one checkpoint, so it needs no write.
func (p *replay) standIn() frontier.Frontier {
	sum := xxhash.Sum64(p.checkpointSeen.Append(fmt.Append(nil, p.folder.Node, " ", p.checkpoint)))
	return frontier.Of(frontier.Range{Origin: frontier.Origin(max(sum, 1)), First: 1, Last: 1})
}

// readParcelsAndStandIn takes up a stand-in of an earlier start first, since a parcel may require it.
func (p *replay) readParcelsAndStandIn() error {
	standIn := p.standIn()
	p.held = p.held.Union(p.ledger.held.Intersect(standIn))
	if err := p.readParcels(); err != nil {
		return err
	}
	if lost := p.seen.Minus(p.held); len(lost) > 0 {
		p.faults = append(p.faults, fmt.Errorf("no log holds records %v, which the checkpoint shows", lost))
		p.held, p.stoodIn = p.held.Union(standIn), standIn
	}
	return nil
}
