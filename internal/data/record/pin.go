package record

import (
	"cmp"
	"slices"

	"atoll/internal/data/wire"
)

// A change of deadline, an increment or an edit of a member keeps its key's rank. So an uncertain write of its app, which another
// island has saved, would undo it. A new rank would prevent that, but would also beat the other side's increments and later writes.
//
// Such a write leaves a pin, which says whose write is in doubt. It overrules that write if it turns up, and no other.
// Later writes keep it until no such write can come. See journal/decisions/lives.md.
type pin struct {
	Claim
	kind    pinKind
	values  int64  // it beats a value in doubt that is stamped below this
	timer   timer  // has the deadline that the app was left with, or none for ever
	counted int64  // for an increment: the time of the last, as a Clock's Now
	nodes   uint64 // only from a disk format before 8, in the place of an author and a node: three bits for each of its session's nodes
}

type pinKind byte

const (
	afterEdit   pinKind = iota // a deadline in doubt ends the value no sooner
	afterCount                 // the same, but only one that had passed by then
	afterRetime                // it has no effect at all
	pinKinds
)

// pins are sorted, and never changed in place.
type pins []pin

func comparePins(a, b pin) int {
	return cmp.Or(compareClaims(a.Claim, b.Claim), cmp.Compare(a.kind, b.kind))
}

// covers reports whether a write may be the one in doubt. With no Author, that is any of the node's.
func (c Claim) covers(by signer) bool {
	switch {
	case by.stamp == 0 || by.stamp >= c.Floor:
		return false
	case c.Author == 0:
		return c.Node == by.node
	}
	return c.Author.is(by.author)
}

// mayHaveBegun is covers for a cell that begins a life. A count from nothing names only its node.
func (c Claim) mayHaveBegun(a *Sibling) bool {
	if !a.base.exists {
		c.Author = 0
	}
	return c.covers(a.signer())
}

func (p *pin) covers(by signer) bool {
	if p.nodes != 0 {
		return p.coversOld(by)
	}
	return p.Claim.covers(by)
}

func (ps pins) cover(by signer) bool {
	return slices.ContainsFunc(ps, func(p pin) bool { return p.covers(by) })
}

// beats reports whether a value that a write has set, or a collection that it has made, loses whatever its rank.
func (p *pin) beats(by signer) bool { return by.stamp < p.values && p.covers(by) }

// voids is beats for the pin of a head. A change of deadline leaves a SET its value.
func (p *pin) voids(by signer) bool { return p.kind != afterRetime && p.beats(by) }

// overrule is a timer as it counts beside ps. changedAt is the stamp of the last change to its life's deadline.
func (ps pins) overrule(t timer, changedAt int64) timer {
	for _, p := range ps {
		if p.kind == afterRetime && p.covers(t.by) && changedAt >= p.Floor { // the pin's own deadline may be older, or another life's
			return timer{}
		}
		kept := cmp.Or(p.timer.deadline, forever)
		sooner := compareDeadlines(t.deadline, kept) < 0 && (p.kind == afterEdit || t.deadline <= p.counted)
		if p.covers(t.by) && (p.kind == afterRetime || sooner) {
			t.deadline, t.setting = kept, p.timer.setting
		}
	}
	return t
}

// after gives the pins that the write of op leaves, with the timer that its key then has, and all its timers.
func (ps pins) after(op *Op, kept timer, all timers) pins {
	if len(ps)+len(op.Doubts) == 0 {
		return nil
	}
	own := pin{values: op.ValueFloor, timer: timer{deadline: kept.deadline, setting: kept.setting}}
	switch {
	case op.Kind == Expire:
		own.kind = afterRetime
	case op.Kind == Incr:
		own.kind, own.counted = afterCount, op.now
	case !op.Merging.Pins():
		own.values = op.Floor
	}
	var next pins
	for _, p := range ps {
		if op.Kind == Expire {
			p.timer = own.timer
		}
		if op.Open == nil || op.Open(p.Claim) || slices.ContainsFunc(all, func(t timer) bool { return p.covers(t.by) }) {
			next = append(next, p)
		}
	}
	for _, own.Claim = range op.Doubts {
		capped := own
		capped.values = min(own.values, own.Floor)
		next = next.join(pins{capped})
	}
	return next
}

// lack reports whether a change of deadline has a doubt that ps do not overrule yet.
func (ps pins) lack(op *Op) bool {
	return slices.ContainsFunc(op.Doubts, func(doubt Claim) bool {
		return !slices.ContainsFunc(ps, func(p pin) bool { return p.kind == afterRetime && p.Claim == doubt })
	})
}

// join keeps one pin of a kind for each author and node. A later doubt of theirs covers the earlier.
func (ps pins) join(other pins) pins {
	if len(other) == 0 {
		return ps
	}
	all := sortedTogether(ps, other, comparePins)
	// A key that all nodes write can have a pin for each, so a search for each would take long.
	// Each slot has 1 more than the place of its owner's latest pin.
	slots := slices.Grow(make([]int32, 0, 16), 2*len(all))[:2*len(all)]
	for i := range all {
		p := &all[i]
		slot := int(uint64(Digest(p.Node).With(uint64(p.Author))) % uint64(len(slots)))
		for ; slots[slot] != 0; slot = (slot + 1) % len(slots) {
			if q := &all[slots[slot]-1]; q.Author == p.Author && q.Node == p.Node && q.kind == p.kind {
				if q.Floor == p.Floor && q.timer.outlasts(p.timer) {
					p.timer = q.timer
				}
				p.values, p.counted, q.kind = max(p.values, q.values), max(p.counted, q.counted), pinKinds
				break
			}
		}
		slots[slot] = int32(i + 1)
	}
	return slices.DeleteFunc(all, func(p pin) bool { return p.kind == pinKinds })
}

// outlasts takes two timers from longest.
func (t timer) outlasts(other timer) bool {
	return cmp.Or(compareDeadlines(cmp.Or(t.deadline, forever), cmp.Or(other.deadline, forever)), cmp.Compare(t.setting, other.setting)) > 0
}

// floor is the highest of ps. A write that leaves them is stamped no lower.
func (ps pins) floor() (floor int64) {
	for _, p := range ps {
		floor = max(floor, p.Floor)
	}
	return floor
}

// The encoding is
//
//	pins = count, then for each: floor, node and author as a signer, kind, values, counted, deadline, setting, nodes
func (c *Coder) appendPins(b []byte, ps pins, stamp int64) []byte {
	return wire.AppendList(b, ps, func(p pin, b []byte) []byte {
		b = append(c.appendSigner(b, signer{p.Floor, p.Node, p.Author}, stamp), byte(p.kind))
		b = wire.AppendInt(wire.AppendInt(wire.AppendInt(b, p.values), p.counted), p.timer.deadline)
		return wire.AppendUint(wire.AppendUint(b, uint64(p.timer.setting)), p.nodes)
	})
}

func (c *Coder) readPins(r *wire.Reader, stamp int64) (ps pins) {
	const leastBytes = 8 // of a pin, so a false count takes little memory
	n := r.Count()
	for ps = slices.Grow(ps, min(n, r.Len()/leastBytes)); n > 0 && r.Err() == nil; n-- { // as in readDots
		of := c.readSigner(r, stamp)
		p := pin{Claim: Claim{of.author, of.node, of.stamp}, kind: pinKind(r.Byte()), values: r.Int(), counted: r.Int()}
		p.timer, p.nodes = timer{deadline: r.Int(), setting: uint16(r.Uint())}, r.Uint()
		if p.kind >= pinKinds || p.timer.deadline < 0 {
			r.Fail()
		}
		ps = append(ps, p)
	}
	return ps
}

func (d Digest) withPins(ps pins) Digest {
	for _, p := range ps {
		d = d.withClaim(p.Claim).With(uint64(p.kind)).With(uint64(p.values)).With(uint64(p.counted)).With(uint64(p.timer.deadline))
	}
	return d
}
