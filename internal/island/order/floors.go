package order

import (
	"math"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/session"
)

// floorsKept is how many keys in doubt a node remembers at the least. Time does not
// end a doubt, since the write may be in another island for as long as a split lasts.
const floorsKept = 1 << 16

// failuresKept is for how many milliseconds a node expects the retry of a write.
const failuresKept = 1000

// Floors lifts a node's writes to a key above those that this node has given up on. A session
// does that itself once it has the answer. But by then a pipeline has more on their way, and
// an app that stopped waiting has gone on with another connection.
type Floors struct {
	Own    record.Writer // this node
	byKey  keyStamps
	failed recent[Lane, time.Duration] // the keys of this node's own writes that were not saved, and when each was first tried
}

// Note takes in how a session's request has ended.
func (f *Floors) Note(cameAt, now time.Duration, s Session, ops []record.Op, o Outcome) {
	if o.Fate != Saved && s.Writer == f.Own {
		f.failed.age(now.Milliseconds(), failuresKept)
		f.failed.bound(floorsKept)
		f.failed.put(keyLane(f.Own, ops[0].Key), cameAt-time.Duration(ops[0].Waited)*time.Millisecond)
	}
	if turn := ops[0].Turn; o.Fate == Uncertain && !turn.None() {
		for i := range ops {
			if op := &ops[i]; op.Kind.ChangesValue() {
				f.byKey.bound(floorsKept)
				f.byKey.raise(uint64(s.Writer), op.Key, record.StampsOf(op.Kind, turn.Next(op.Key)))
			}
		}
	}
}

// MarkRetry tells a keeper how long a write has probably waited already; see backlog.
func (f *Floors) MarkRetry(cameAt time.Duration, s Session, ops []record.Op) {
	if f.failed.empty() || s.Writer != f.Own {
		return
	}
	f.failed.age(cameAt.Milliseconds(), failuresKept)
	if first := f.failed.get(keyLane(f.Own, ops[0].Key)); first != 0 {
		ops[0].Waited = uint16(min(max((cameAt-first).Milliseconds(), 1), math.MaxUint16))
	}
}

// Lift comes before a request is sent on, and reports whether it may be. Only the app's node
// may raise a request's top, since that node's floor must be above it if no answer comes.
func (f *Floors) Lift(cameAt time.Duration, s Session, ops []record.Op) bool {
	f.MarkRetry(cameAt, s, ops)
	turn := &ops[0].Turn
	if f.byKey.empty() || turn.None() {
		return true
	}
	given := *turn
	for i := range ops {
		if op := &ops[i]; op.Kind.ChangesValue() {
			floor := f.byKey.latest(uint64(s.Writer), op)
			if s.Writer != f.Own && floor > given.Top(op.Key) {
				return false
			}
			if turn.RaiseKey(op.Key, floor); takesFloor(op) {
				turn.Overwrites = turn.Overwrites.With(op.Key, floor)
			}
		}
	}
	return true
}

// takesFloor reports whether op, unlike a SET, may not outrank a write in doubt by its stamp alone.
func takesFloor(op *record.Op) bool {
	return op.Kind.Counts() || op.Kind == record.Del || op.Kind == record.Declare
}

// TurnOf is a session's part of a request's turn, with the floors of the request's own keys.
func TurnOf(token session.Token, ops []record.Op) session.Turn {
	turn := token.Turn()
	for i := range ops {
		key := ops[i].Key
		if turn.RaiseKey(key, token.Keys.Of(key)); takesFloor(&ops[i]) {
			turn.Overwrites, turn.Left = turn.Overwrites.With(key, token.Overwrites.Of(key)), token.Left
		}
		if ops[i].Kind == record.Del {
			turn.Overwrites = turn.Overwrites.With(key, token.Overwrites.ForDel(key))
		}
	}
	return turn
}

// Doubted is a session's token after some operations of a request with this turn have ended uncertain.
func Doubted(token session.Token, turn session.Turn, ops []record.Op) session.Token {
	for i := range ops {
		if op := &ops[i]; op.Kind.ChangesValue() && !turn.None() {
			if token = token.Doubt(turn, op.Key); !op.Kind.Counts() {
				token = token.Overwrote(op.Key)
			} else if op.Kind == record.Open {
				token = token.ChangedMembers(op.Key)
			}
		}
	}
	return token
}
