package order

import (
	"time"

	"atoll/internal/record"
	"atoll/internal/session"
)

// Floors lifts a session's writes above those that this node has given up on. The
// session does that itself once it has the answer, but by then a pipeline has more on their way.
type Floors struct{ bySession recent[Session, floor] }

type floor struct {
	stamp int64
	at    time.Duration
}

// Doubt notes that a session's request has ended uncertain.
func (f *Floors) Doubt(now time.Duration, s Session, ops []record.Op) {
	turn := ops[0].Turn
	if turn.None() {
		return
	}
	f.bySession.age(int64(now), int64(session.MaxLift))
	last := f.bySession.get(s)
	if last.at != now { // a node further on may have lifted it for the same reason
		turn.Raise(last.stamp)
	}
	f.bySession.put(s, floor{max(last.stamp, turn.Next()), now})
}

// Lift comes before a request is sent on.
func (f *Floors) Lift(now time.Duration, s Session, ops []record.Op) {
	if turn := &ops[0].Turn; !f.bySession.empty() && !turn.None() {
		f.bySession.age(int64(now), int64(session.MaxLift))
		turn.Raise(f.bySession.get(s).stamp)
	}
}
