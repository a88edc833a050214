package order

import (
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/session"
)

const (
	// turnsKept is for how many milliseconds a host remembers who wrote what.
	// An older write, under a long timeout, gives way to any later one.
	turnsKept = 5000
	// floorSlack is how far the steps of several uncertain writes may add up in one floor.
	floorSlack = 250
	// A host remembers for so many milliseconds which connection of a session wrote a key,
	// if there are no more keys than this. That is about as long as TCP tries to deliver.
	movesKept, maxMoves = 120_000, 1 << 17

	anyone = 0 // in place of a session
)

// turns keeps a session's earlier write from replacing its later one; see session.Turn.
// It logs nothing. All that the next host needs is in the keys' stamps.
type turns struct {
	own        frontier.Frontier // what this epoch writes
	first, now int64             // the stamps of its first batch and of this one

	under *record.Floor // the mesh's, as this batch began

	// arrivals has the latest At of each session's writes to each key. Nothing
	// says whose an earlier epoch's writes were, so their stamps count for anyone.
	arrivals keyStamps
	// moves has the latest Joined of the same.
	moves keyStamps
	// floors has those of the writes to each key, since one that changes nothing leaves no stamp.
	floors keyStamps

	// Of the request being run.
	turn    session.Turn
	stamp   int64
	late    bool
	touched []*record.Op
}

func (t *turns) begin(stamp int64) {
	if t.first == 0 || stamp < t.now-floorSlack { // times from before the clock was set back would refuse new writes
		*t = turns{own: t.own, first: stamp}
	}
	t.now = stamp
	t.arrivals.age(stamp, turnsKept)
	t.moves.age(stamp, movesKept)
	t.moves.bound(maxMoves)
	t.floors.age(stamp, turnsKept)
}

// take starts a request.
func (t *turns) take(turn session.Turn) {
	t.turn, t.stamp, t.touched = turn, t.now, t.touched[:0]
	if t.late = false; turn.None() {
		return
	}
	// One from a clock that has since been set far back would stay in time for too long.
	t.late = t.now > turn.Until() || turn.Ceiling-t.now > session.MaxLife.Milliseconds()
	if turn.Session != 0 {
		t.stamp = min(t.stamp, turn.At)
	}
	t.stamp = min(t.stamp, turn.Ceiling)
}

// admit gives the stamp of a write to a key in this state, and notes if it makes its request late.
func (t *turns) admit(op *record.Op, state record.State) (stamp int64) {
	stamp, stamps := max(t.stamp, t.under.LeastStamp(state)), t.under.Stamps(state)
	if stamps.Any > t.now-turnsKept {
		t.inherit(op.Key, state)
	}
	if t.turn.None() {
		return stamp
	}
	if t.beyondTop(op, stamps.Against(op.Kind)) || t.beyondTop(op, t.floors.latest(anyone, op)) || t.turn.Session != 0 && t.overtaken(op, stamps) {
		t.late = true
	}
	floor := t.turn.FloorOf(op.Key)
	if t.turn.Session != 0 || floor != 0 {
		t.touched = append(t.touched, op)
	}
	return max(stamp, floor)
}

// beyondTop leaves out a stamp so far ahead that a retry could not pass it either.
// Only another clock can have made that, and it must not close its key.
func (t *turns) beyondTop(op *record.Op, stamp int64) bool {
	return stamp > t.turn.Top(op.Key) && stamp <= max(t.now, t.turn.At)+t.turn.Span()+floorSlack
}

func (t *turns) overtaken(op *record.Op, stamps record.Stamps) bool {
	if t.turn.Since != 0 && !t.turn.Shared && t.moves.latest(t.turn.Session, op) > t.turn.Since {
		return true
	}
	if t.now-t.turn.At >= turnsKept {
		return stamps.Against(op.Kind) > t.turn.At
	}
	// An inherited stamp that is still ahead of the clock would refuse the retry too.
	inherited := t.arrivals.latest(anyone, op)
	return !t.turn.Shared && t.arrivals.latest(t.turn.Session, op) > t.turn.At || inherited > t.turn.At && (inherited <= t.now || t.turn.At < t.first)
}

// inherit notes the recent writes of other epochs, before this one replaces them.
func (t *turns) inherit(key []byte, state record.State) {
	if stamps := state.Stamps(t.own); max(stamps.Set, stamps.Any) > t.now-turnsKept {
		t.arrivals.raise(anyone, key, stamps)
	}
}

// ran ends a request that has taken effect.
func (t *turns) ran() {
	for _, op := range t.touched {
		if t.turn.Session != 0 {
			t.arrivals.raise(t.turn.Session, op.Key, record.StampsOf(op.Kind, min(t.turn.At, t.now)))
		}
		if t.turn.Joined != 0 {
			t.moves.raise(t.turn.Session, op.Key, record.StampsOf(op.Kind, min(t.turn.Joined, t.now)))
		}
		if floor := t.turn.FloorOf(op.Key); floor != 0 {
			t.floors.raise(anyone, op.Key, record.StampsOf(op.Kind, floor))
		}
	}
}
