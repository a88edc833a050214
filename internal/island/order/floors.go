package order

import (
	"iter"
	"math"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/session"
)

// floorsKept is how many keys in doubt a node remembers at the least. Time does not
// end a doubt, since the write may be in another island for as long as a split lasts.
const floorsKept = 1 << 16

// failuresKept is for how many milliseconds a node expects the retry of a write. On a busy
// connection the refusal waits for earlier replies, and the retry for earlier commands.
const failuresKept = 2500

// Floors lifts a node's writes to a key above those that this node has given up on. A session
// does that itself once it has the answer. But by then a pipeline has more on their way, and
// an app that stopped waiting has gone on with another connection.
type Floors struct {
	Own    record.Writer // this node
	byKey  keyStamps
	values keyStamps // Set is for the writes that may have replaced one, and Any for those that mayEndCounts
	moves  ownMoves
	failed recent[Lane, time.Duration] // the keys of this node's own writes that were not saved, and when each was first tried
}

// Note takes in how a session's request has ended.
func (f *Floors) Note(cameAt, now time.Duration, s Session, ops []record.Op, o Outcome) {
	if o.Fate != Saved && s.Writer == f.Own {
		f.failed.age(now.Milliseconds(), failuresKept)
		f.failed.bound(floorsKept)
		first := cameAt - time.Duration(ops[0].Waited)*time.Millisecond
		for i := range ops {
			f.failed.put(keyLane(f.Own, ops[i].Key), first) // not the oldest: a busy key's new writes would pass true retries
		}
	}
	if o.Fate != Refused && s.Writer == f.Own {
		f.moves.noteRequest(ops)
	}
	if turn := &ops[0].Turn; o.Fate == Uncertain && !turn.None() {
		for op := range changing(ops) {
			f.byKey.bound(floorsKept)
			f.byKey.raise(uint64(s.Writer), op.Key, record.StampsOf(op.Kind, turn.Next(op.Key)))
			if onlyRetimes(op, turn) {
				if had := f.values.of(uint64(s.Writer), op.Key).Set; had != 0 { // it may time that value
					f.values.raise(uint64(s.Writer), op.Key, record.Stamps{Any: had})
				}
			} else if mayCreate(op) || !op.Kind.Counts() {
				f.values.bound(floorsKept)
				stamps := record.Stamps{Set: turn.Next(op.Key)}
				if mayEndCounts(op) {
					stamps.Any = stamps.Set
				}
				f.values.raise(uint64(s.Writer), op.Key, stamps)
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
	for i := range ops {
		if first := f.failed.get(keyLane(f.Own, ops[i].Key)); first != 0 {
			ops[0].Waited = max(ops[0].Waited, uint16(min(max((cameAt-first).Milliseconds(), 1), math.MaxUint16)))
		}
	}
}

// Lift comes before a request is sent on, and reports whether it may be. Only the app's node
// may raise a request's top, since that node's floor must be above it if no answer comes.
func (f *Floors) Lift(cameAt time.Duration, s Session, ops []record.Op) bool {
	f.MarkRetry(cameAt, s, ops)
	turn := &ops[0].Turn
	if s.Writer == f.Own && turn.Joined != 0 {
		f.moves.check(ops)
	}
	if f.byKey.empty() || turn.None() {
		return true
	}
	given := *turn
	for op := range changing(ops) {
		doubts := f.byKey.of(uint64(s.Writer), op.Key)
		floor := undoneBy(op.Kind, doubts)
		if s.Writer != f.Own && floor > given.Top(op.Key) {
			return false
		}
		turn.RaiseKey(op.Key, floor)
		turn.Overwrites = turn.Overwrites.With(op.Key, doubts.Against(op.Kind))
		if mayRetime(op) {
			turn.Overwrites = turn.Overwrites.WithValue(op.Key, f.values.of(uint64(s.Writer), op.Key).Set)
		} else if mayPin(op) {
			turn.Overwrites = turn.Overwrites.WithValue(op.Key, f.values.of(uint64(s.Writer), op.Key).Any)
		}
	}
	return true
}

// changing gives those of some ops that can change their keys.
func changing(ops []record.Op) iter.Seq[*record.Op] {
	return func(yield func(*record.Op) bool) {
		for i := range ops {
			if ops[i].Kind.ChangesValue() && !yield(&ops[i]) {
				return
			}
		}
	}
}

// mayCreate reports whether op can make a collection of a missing key.
func mayCreate(op *record.Op) bool { return op.Kind == record.Open || op.Kind.PicksRows() }

// mayEndCounts reports whether op can leave what later increments cannot count on: a collection, or a value that expires.
func mayEndCounts(op *record.Op) bool {
	return mayCreate(op) || op.Kind == record.Set && op.Timing.Rule() >= record.After || op.Kind == record.Declare || op.Kind == record.Copy || op.Kind == record.Gather
}

// mayPin reports whether op builds on a value that such a write may have replaced: a counter, or a stream's group.
func mayPin(op *record.Op) bool {
	return op.Kind == record.Incr || op.Kind == record.AddFloat || op.Kind == record.OnStream
}

func mayRetime(op *record.Op) bool { return op.Kind == record.Expire || op.Kind == record.Declare }

// onlyRetimes is false for a deadline that may have passed when op runs, since that deletes the key.
func onlyRetimes(op *record.Op, turn *session.Turn) bool {
	rule := op.Timing.Rule()
	return op.Kind == record.Expire && (rule <= record.KeepDeadline || rule == record.After && op.Delta > 0 || op.Delta > turn.Until())
}

// undoneBy is the latest of some writes whose order with one of this kind matters. Only sums have none.
func undoneBy(kind record.Kind, stamps record.Stamps) int64 {
	if kind.Adds() {
		return stamps.Set
	}
	return stamps.Any
}

// TurnOf is a session's part of a request's turn, with the floors of the request's own keys.
func TurnOf(token session.Token, ops []record.Op) session.Turn {
	turn := token.Turn()
	for i := range ops {
		op := &ops[i]
		if turn.RaiseKey(op.Key, token.Keys.Of(op.Key)); op.Kind == record.Set { // its stamp alone outranks any write
			continue
		}
		floor := token.Overwrites.Of(op.Key)
		if !op.Kind.Counts() {
			floor = token.Overwrites.Any(op.Key)
		}
		turn.Overwrites, turn.Left = turn.Overwrites.With(op.Key, floor), token.Left
		if len(token.Left) > 0 { // and else its node has all their floors
			turn.Overwrites = turn.Overwrites.WithUnnamed(token.Overwrites.Unnamed())
		}
		if turn.Overwrites = turn.Overwrites.WithLost(token.Overwrites.Lost()); mayRetime(op) {
			turn.Overwrites = turn.Overwrites.WithValue(op.Key, token.ValueFloor(op.Key))
		} else if mayPin(op) {
			turn.Overwrites = turn.Overwrites.WithValue(op.Key, token.Overwrites.OfValue(op.Key))
		}
	}
	return turn
}

// Doubted is a session's token after some operations of a request with this turn have ended uncertain.
func Doubted(token session.Token, turn session.Turn, ops []record.Op) session.Token {
	if turn.None() {
		return token
	}
	for op := range changing(ops) {
		if token = token.Doubt(turn, op.Key); op.Kind.Counts() {
			token = token.Changed(op.Key)
		} else if onlyRetimes(op, &turn) {
			token = token.Retimed(op.Key)
		} else {
			token = token.Overwrote(op.Key)
		}
		if mayEndCounts(op) {
			token = token.Created(op.Key)
		}
	}
	return DoubtedPuts(token, turn, ops)
}

// DoubtedPuts is the part of Doubted that names the IDs of puts; see doubtPut.
func DoubtedPuts(token session.Token, turn session.Turn, ops []record.Op) session.Token {
	var id []byte
	guarded := 0
	for i := range ops {
		if guarded--; ops[i].Kind == record.Guard {
			id, guarded = ops[i].Key, int(ops[i].Delta)
		} else if guarded >= 0 && ops[i].Kind == record.Supply {
			token = token.Attempted(id, turn.Next(id))
		}
	}
	return token
}
