package replica

import (
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/storage/disk"
)

// A store's orphans depend on the order of its joins and on what readers have listed, so records alone
// do not give them back. Each log frame therefore opens with notes of what the joins before it did: the
// orphans that they made, and which parcels they finished. A replay joins each parcel at its note.
//
// That leaves the joins that no note follows: those of the last frame, and of unfinished parcels. A replay
// keeps every loser that they drop. So the write that makes an orphan also makes it durable.

// unnoted is what the next frame must say. It is kept until that frame is synced.
type unnoted struct {
	orphans [][]byte
	joins   int // counts what calls for a note even if no batch waits
}

// notesDue reports whether a replay would now have to guess.
func (r *Replica) notesDue() bool { return r.log.unnoted.joins > 0 || r.Store().DroppedLosers() }

// joinNotes open a frame, and synced must follow it. Orphans go first, since a parcel may archive them.
func (r *Replica) joinNotes() (notes []disk.Entry, synced func()) {
	if !r.notesDue() {
		return nil, func() {}
	}
	u := &r.log.unnoted
	u.orphans, u.joins = append(u.orphans, r.Store().TakeOrphans()...), u.joins+1
	for _, chunk := range u.orphans {
		notes = append(notes, disk.Entry{Note: disk.Orphans, Data: chunk})
	}
	joins := u.joins
	return append(notes, disk.Entry{Note: disk.Joined, Data: r.Held().Append(wire.AppendUint(nil, r.parcels.firstUnjoined()))}),
		func() { *u = unnoted{joins: u.joins - joins} }
}

func (p *replay) readNote(e disk.Entry) error {
	in := wire.NewReader(e.Data)
	switch e.Note {
	case disk.Reminder:
		p.reminded = p.reminded.Union(frontier.Read(in))
		return in.Done()
	case disk.Orphans:
		return p.store.Reload(e.Data)
	case disk.Precedent:
		p.precedent = slices.Clone(e.Data)
		return nil
	case disk.Committed:
		records := frontier.ReadRange(in)
		if err := in.Done(); err != nil {
			return err
		}
		return p.readCommitted(records)
	case disk.Joined:
		unjoined, held := in.Uint(), frontier.Read(in)
		if err := in.Done(); err != nil {
			return err
		}
		p.failed = p.joinParcelsBefore(unjoined)
		p.store.DiscardOrphans()
		p.unjoined, p.ledger.held = unjoined, p.ledger.held.Union(held)
		return nil
	}
	return wire.ErrMalformed
}

// joinParcelsBefore leaves those whose needs are not met to readParcels.
func (p *replay) joinParcelsBefore(end uint64) error {
	for _, name := range p.good(disk.Parcel) {
		if name.Number < p.unjoined || name.Number >= end {
			continue
		}
		if _, err := p.join(name, func(c disk.Claim) bool { return p.held.Covers(c.Requires) && !p.held.Covers(c.Gives) }); err != nil {
			return err
		}
	}
	return nil
}

// A replay marks the store as the feed does. After a power cut, peers lack this node's last few
// records, and their writes wait while it looks for those among its keys.
const framesPerMark = 16

// openFrame drops the guesses so far, since this frame's notes have the truth.
func (p *replay) openFrame() {
	if p.frames++; p.frames%framesPerMark == 1 {
		p.store.Mark(p.held.Union(p.seen))
	}
	p.lastHasBatches = false
	p.store.DiscardOrphans()
}

// beforeBatch lets the unfinished parcels go ahead of the last frame, in a replay that tries that order.
func (p *replay) beforeBatch() {
	if !p.lastHasBatches && p.frames == p.parcelsFirstAt {
		p.failed = p.joinParcelsBefore(after(p.files[disk.Parcel]))
	}
	p.lastHasBatches = true
}

// unfinished reports whether the folder has a parcel that no note calls joined.
func (p *replay) unfinished() bool {
	return slices.ContainsFunc(p.files[disk.Parcel], func(number uint64) bool { return number >= p.unjoined })
}

// replayInBothOrders replays a folder twice if its last frame was applied in the middle of a parcel's
// join. Either may have come first to any key, and each order can drop a loser that the other never has.
func replayInBothOrders(plan replayPlan) (*replay, error) {
	p, err := replayFolder(plan)
	if err != nil || !plan.keepsOrphans || !p.lastHasBatches || !p.unfinished() {
		return p, err
	}
	_ = p.history.close()
	plan.parcelsFirstAt = p.frames
	orphans := p.store.TakeOrphans()
	if p, err = replayFolder(plan); err != nil {
		return p, err
	}
	for _, chunk := range orphans {
		_ = p.store.Reload(chunk) // it was packed just now
	}
	p.guessed = orphans
	return p, nil
}
