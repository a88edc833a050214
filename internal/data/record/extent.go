package record

import (
	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// An extent is the value of a head's base. Those of two heads join.
//
//	extent = headMark, event and marks, live, deleted, expired, endedAt, deletedAt,
//	         and at feature level 2: adds if it is marked, optionally tends, chores if that is not empty,
//	         and then if it revives: predating, lapsed, optionally apart, and after that optionally a renewal,
//	         or all of those whether it revives or not, then shortened, and a byte that says if it does
type extent struct {
	event                  Event
	live, deleted, expired frontier.Frontier // live has none of deleted, and overrules expired
	endedAt                int64             // the last deadline at which the key has ended
	deletedAt              int64             // a hash's earlier bases, or a set's earlier rows, have lost to a delete: a string's, or one that followed an uncertain write
	tends                  frontier.Frontier // the write that a chore has added its rows to; see tended.go
	chores                 frontier.Frontier // the records of those rows
	adds                   frontier.Frontier // the records that may have added members, unless its own write did; see hollow.go
	upgraded               bool              // it was written at feature level 2
	vacated                bool              // see vacated.go

	// revives says that the key has ended, or was deleted after a doubt, at feature level 2; see revival.go. Only then are there these two sets of expired records.
	revives   bool
	predating frontier.Frontier // had expired before the delete of deletedAt, and so have not lost to it
	lapsed    frontier.Frontier // may have ended before their time, and so are conflicts

	apart frontier.Frontier // had expired before they met the rest, and so are no rivals of those; see setApart

	renewal   renewal
	shortened frontier.Frontier // by origin, the setAt of timers that an earlier deadline has replaced; see renewed_head.go
}

// headMark makes a text of an extent, so that no increment counts on one.
const headMark = "\xff\x00"

// AnyHead stands for the value of a head whose extent is not at hand.
const AnyHead = headMark + "\x00"

// MayBeHead is false for nearly every value that is a string's. It saves a look at the state.
func MayBeHead(value []byte) bool {
	return len(value) > len(headMark) && string(value[:len(headMark)]) == headMark
}

// The marks share a byte with the event.
const (
	isVacated  = 0x20
	isUpgraded = 0x40
	hasAdds    = 0x80
	eventBits  = isVacated - 1
)

func (e *extent) encode() []byte {
	b := append(append(make([]byte, 0, 32), headMark...), byte(e.event))
	if e.vacated {
		b[len(headMark)] |= isVacated
	}
	if e.upgraded {
		b[len(headMark)] |= isUpgraded
	}
	if b = wire.AppendInt(wire.AppendInt(e.expired.Append(e.deleted.Append(e.live.Append(b))), e.endedAt), e.deletedAt); len(e.adds) > 0 {
		b[len(headMark)] |= hasAdds
		b = e.adds.Append(b)
	}
	shortens := len(e.shortened) > 0
	if len(e.tends) > 0 || e.revives || shortens {
		b = e.tends.Append(b)
	}
	if len(e.tends) > 0 {
		b = e.chores.Append(b)
	}
	if e.revives || shortens {
		if b = e.lapsed.Append(e.predating.Append(b)); len(e.apart)+len(e.renewal.back) > 0 || shortens {
			b = e.apart.Append(b)
		}
		if len(e.renewal.back) > 0 || shortens {
			b = e.renewal.had.Append(e.renewal.back.Append(b))
		}
	}
	if shortens && e.revives {
		b = append(e.shortened.Append(b), 1)
	} else if shortens {
		b = append(e.shortened.Append(b), 0)
	}
	return b
}

// extent is empty for a string.
func (a *base) extent() extent {
	if a.kind == TypeString {
		return extent{}
	}
	r := wire.NewReader(a.value)
	r.Take(len(headMark))
	marks := r.Byte()
	e := extent{event: Event(marks&eventBits) % Events, upgraded: marks&isUpgraded != 0, vacated: marks&isVacated != 0,
		live: frontier.Read(r), deleted: frontier.Read(r), expired: frontier.Read(r), endedAt: r.Int(), deletedAt: r.Int()}
	if marks&hasAdds != 0 {
		e.adds = frontier.Read(r)
	}
	if r.Len() > 0 {
		e.tends = frontier.Read(r)
	}
	if len(e.tends) > 0 {
		e.chores = frontier.Read(r)
	}
	if r.Len() > 0 {
		e.revives, e.predating, e.lapsed = true, frontier.Read(r), frontier.Read(r)
	}
	if r.Len() > 0 {
		e.apart = frontier.Read(r)
	}
	if r.Len() > 0 {
		e.renewal = renewal{frontier.Read(r), frontier.Read(r)}
	}
	if r.Len() > 0 {
		e.shortened, e.revives = frontier.Read(r), r.Byte() != 0
	}
	return e
}

// extent is that of the base, with no live record if s has ended. The base keeps them, since another island may have renewed it.
func (s *Sibling) extent() extent {
	e := s.base.extent()
	if s.base.kind != TypeString && s.life.did(ended) {
		e.expire(s.life.longest().deadline)
	}
	return e
}

// extentOf is that of the winner of s. A string's has no live record.
func (s State) extentOf(winner *Sibling) extent {
	if winner.base.kind == TypeString {
		e := s.pastRows()
		for i := 0; i < len(s.siblings) && e.revives; i++ { // those that another island has kept lose with its head
			if own := s.siblings[i].extent(); e.hasEndedUnder(&own) {
				e.expired = e.expired.Union(own.live)
			} else {
				e.expired = e.expired.Minus(own.live)
			}
		}
		if !winner.life.did(ended) {
			e.deletedAt = winner.base.stamp
		}
		return e
	}
	return winner.extent()
}

func (e *extent) expire(at int64) {
	e.live, e.expired, e.endedAt = nil, e.expired.Union(e.live), max(e.endedAt, at)
}

func (e *extent) join(other extent) {
	e.joinChores(other)
	e.shortened = e.shortened.Union(other.shortened)
	e.adds, e.upgraded, e.vacated = unionIfBoth(e.adds, other.adds), e.upgraded || other.upgraded, e.vacated || other.vacated
	e.deleted, e.expired, e.endedAt = e.deleted.Union(other.deleted), e.expired.Union(other.expired), max(e.endedAt, other.endedAt)
	e.live, e.deletedAt = e.live.Union(other.live).Minus(e.deleted), max(e.deletedAt, other.deletedAt)
	if other.revives {
		e.revives, e.predating, e.lapsed = true, e.predating.Union(other.predating), e.lapsed.Union(other.lapsed)
		e.apart, e.renewal = e.apart.Union(other.apart), e.renewal.with(other.renewal)
	}
}

// steps rises with every write on one base.
func (e extent) steps() uint64 { return e.live.Union(e.deleted).Union(e.expired).Len() }
