package order

import (
	"cmp"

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
	moves    moves
	// floors has those of the writes to each key, since one that changes nothing leaves no stamp.
	floors keyStamps

	// Of the request being run.
	turn    session.Turn
	node    record.Writer // the app's
	stamp   int64
	late    bool
	touched []touch
}

// A touch is what turns keeps of an op until its request has ended. The op's own memory is used again.
type touch struct {
	key  []byte
	kind record.Kind
}

// open gives the time at which the host takes office.
func (t *turns) open(stamp int64) { t.moves.blindUntil = stamp }

func (t *turns) begin(stamp int64) {
	if stamp < t.now-floorSlack { // times from before the clock was set back would refuse new writes
		*t = turns{own: t.own}
		t.open(stamp)
	}
	t.first, t.now = cmp.Or(t.first, stamp), stamp
	t.arrivals.age(stamp, turnsKept)
	t.moves.age(stamp)
	t.floors.age(stamp, turnsKept)
}

// take starts a request.
func (t *turns) take(turn session.Turn, node record.Writer) {
	t.turn, t.node, t.stamp, t.touched = turn, node, t.now, t.touched[:0]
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
	floor := t.floorOf(op.Key)
	if t.beyondTop(floor, undoneBy(op.Kind, stamps)) || t.beyondTop(floor, undoneBy(op.Kind, t.floors.of(anyone, op.Key))) ||
		t.turn.Session != 0 && (t.leftBehind(op, state) || t.overtaken(op, stamps)) {
		t.late = true
	}
	if t.turn.Session != 0 || floor != 0 {
		t.touched = append(t.touched, touch{op.Key, op.Kind})
	}
	return max(stamp, floor)
}

// floorOf gives a row the floor of its collection too, since many commands do not name the members that they write.
func (t *turns) floorOf(key []byte) int64 {
	if len(t.turn.Keys) == 0 {
		return t.turn.Floor
	}
	return max(t.turn.FloorOf(key), t.turn.FloorOf(record.Owner(key)))
}

// pastTop is how far the host's present is past the request's top for a key.
func (t *turns) pastTop(key []byte) int64 {
	if t.turn.None() {
		return 0
	}
	return max(t.now-t.turn.Top(key), 0)
}

// overwriteOf is floorOf for record.Op.Floor.
func (t *turns) overwriteOf(key []byte) int64 {
	if len(t.turn.Overwrites) == 0 {
		return 0
	}
	return max(t.turn.Overwrites.Of(key), t.turn.Overwrites.Of(record.Owner(key)))
}

// beyondTop leaves out a stamp so far ahead that a retry could not pass it either.
// Only another clock can have made that, and it must not close its key.
func (t *turns) beyondTop(floor, stamp int64) bool {
	return stamp > max(t.turn.Ceiling, floor) && stamp <= t.farthest()
}

// farthest is the latest stamp that a floor from this host's clock can have given.
func (t *turns) farthest() int64 { return max(t.now, t.turn.At) + t.turn.Span() + floorSlack }

// leftBehind reports whether the session may have left the request's connection, and then written op's key. Where the host
// has not seen that or has forgotten, the key's state must rule it out. The app's node does so for its own connections.
func (t *turns) leftBehind(op *record.Op, state record.State) bool {
	turn := &t.turn
	if !mayBeLeft(turn) {
		return false
	}
	seen, spared := t.own, t.node
	if t.moves.mayLack(turn) {
		seen = nil
	}
	if t.moves.hasMoved(turn) {
		spared = 0
	}
	stamp := state.StampsOfSession(turn.Session, spared, seen).Against(op.Kind)
	// A stamp that is still ahead of the clock would refuse the retry too.
	return stamp > turn.Since && (stamp <= t.now || turn.Since < t.moves.blindUntil) || t.moves.after(turn, op.Key, op.Kind)
}

func (t *turns) overtaken(op *record.Op, stamps record.Stamps) bool {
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
			t.arrivals.raise(t.turn.Session, op.key, record.StampsOf(op.kind, min(t.turn.At, t.now)))
		}
		t.moves.note(&t.turn, op.key, op.kind)
		if floor := t.floorOf(op.key); floor != 0 {
			t.floors.raise(anyone, op.key, record.StampsOf(op.kind, floor))
		}
	}
}
