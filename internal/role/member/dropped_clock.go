package member

import (
	"math"
	"slices"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/island/fresh"
	"atoll/internal/island/order"
)

// An island that guessed the time too far ahead has set its deadlines as much too late. When a merge drops that
// clock, its keepers know by how much, and have those keys. So they bring the deadlines forward, by ordinary writes.

type droppedClock struct {
	followed, dropped fresh.Reading   // at boot time zero. dropped is zero once the work is done
	settings          []fresh.Reading // the last that the node has followed
	dueAt             time.Duration
	row               int
	open              bool      // a request
	resumed           savedLead // until the clock runs
}

// A savedLead lets the next run finish that work. Its Time is a distance from the deadlines of the clock that it has lost to.
type savedLead struct {
	dropped fresh.Reading
	lostTo  uint16 // that clock's setting; 0 if there is no work
}

func (l savedLead) append(b []byte) []byte {
	return wire.AppendUint(l.dropped.Append(b), uint64(l.lostTo))
}

func readSavedLead(r *wire.Reader) savedLead {
	return savedLead{fresh.ReadReading(r), uint16(r.Uint())}
}

func (d *droppedClock) save() savedLead {
	if d.dropped == (fresh.Reading{}) {
		return d.resumed
	}
	l := savedLead{d.dropped, d.followed.Setting()}
	l.dropped.Time -= d.followed.Time - d.followed.Corrected
	return l
}

// resume takes the first running clock of a run.
func (d *droppedClock) resume(now time.Duration, clock fresh.Reading) {
	if l := d.resumed; clock.Setting() == l.lostTo || slices.Contains(clock.Past[:], l.lostTo) {
		d.dropped, d.dueAt = l.dropped, now+clocksMeet
		d.dropped.Time += clock.Time - clock.Corrected
	}
	d.resumed = savedLead{}
}

func (n *Node) stepDroppedClock(now time.Duration) (next time.Duration) {
	d, clock := &n.expiry.droppedClock, n.clock.Read(0)
	if d.resumed.lostTo != 0 && n.clock.Running() {
		d.resume(now, clock)
	}
	if !d.followed.SameClock(clock) {
		d.settings = clock.AddTo(d.settings)
	}
	if d.followed.LeadOver(clock) > 0 {
		d.dropped, d.dueAt, d.row = d.followed, now+clocksMeet, 0 // the host may yet take the dropped one
	}
	if d.followed = clock; d.dropped == (fresh.Reading{}) || d.open || n.retiring {
		return math.MaxInt64
	}
	if now < d.dueAt {
		return d.dueAt
	}
	own, leads := n.replica.Store(), d.dropped.Leads(clock, d.settings)
	if len(leads) == 0 || own.Timed() == 0 {
		d.dropped = fresh.Reading{}
		return math.MaxInt64
	}
	dropped := d.dropped
	ops, row := own.Hasten(d.row, leads)
	advance := func() {
		if d.row = row; row == 0 {
			d.dropped = fresh.Reading{}
		}
	}
	if d.dueAt, d.open = now+max(expireGap, time.Duration(len(ops))*endGap), len(ops) > 0; !d.open {
		advance()
		return d.dueAt
	}
	n.front.Write(now, &order.Request{Ops: ops, Deadline: now + expireEvery, Done: func(o order.Outcome) {
		postponed := slices.ContainsFunc(o.Results, func(r record.Result) bool { return r.Status == record.Postponed })
		if d.open = false; o.Fate == order.Saved && !postponed && d.dropped == dropped {
			advance()
		}
	}})
	return d.dueAt
}
