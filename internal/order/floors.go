package order

import (
	"time"

	"atoll/internal/record"
	"atoll/internal/session"
)

// Floors lifts a session's writes above those that this node has given up on. The
// session does that itself once it has the answer, but by then a pipeline has more on their way.
type Floors struct {
	Own       record.Writer // this node
	bySession recent[Session, int64]
}

// Doubt notes that a session's request has ended uncertain.
func (f *Floors) Doubt(now time.Duration, s Session, ops []record.Op) {
	if turn := ops[0].Turn; !turn.None() {
		f.bySession.age(int64(now), int64(session.MaxLift))
		f.bySession.put(s, max(f.bySession.get(s), turn.Next()))
	}
}

// Lift comes before a request is sent on, and reports whether it may be. Only the app's node
// may raise a request's top, since that node's floor must be above it if no answer comes.
func (f *Floors) Lift(now time.Duration, s Session, ops []record.Op) bool {
	turn := &ops[0].Turn
	if f.bySession.empty() || turn.None() {
		return true
	}
	f.bySession.age(int64(now), int64(session.MaxLift))
	top := turn.Top()
	turn.Raise(f.bySession.get(s))
	return s.Writer == f.Own || turn.Top() == top
}
