package session

import (
	"time"

	"atoll/internal/data/wire"
)

// MaxLife is the longest that a node waits for an answer.
const MaxLife = time.Minute

// A Turn places a request among its session's other writes. Times are on the mesh clock.
//
// A write that ends uncertain may still be in any queue, or saved in another island.
// It is never stamped above its Top, and the session's next writes to its keys are stamped from
// a floor above that. So it ranks below them in a merge, and a host that has one of
// them refuses it. A session that got no answer at all has no floor, unless it had agreed
// on a Ceiling first. So its writes are also stamped by At, and a host refuses one that
// a later one has overtaken. A write may have been held up before it came to its node, so
// the host also refuses one from a connection that the session has since left.
type Turn struct {
	Session uint64 // 0 for a connection with no token, which cannot move
	Author  uint32 // with no Session: the record.Author that its writes would have with its first token
	Floor   int64  // the least stamp of its writes
	Keys    Floors // the same for single keys
	Ceiling int64  // the greatest, unless the floor is above it
	Life    int64  // for how long its node waits for any answer
	At      int64  // when it came to that node; 0 until the node has timed it
	// Joined is when its connection last gave or took a token, and Since when the app was last seen to
	// use that connection. The write was sent after both. Since is 0 if it agreed on a Ceiling.
	// With no Session, Since is set only if the client has gone, and the write was sent by then.
	Joined, Since int64
	// Shared says that two apps are using the session, so that a later write does not show that this one was given up.
	Shared bool
	// Overwrites is for its own keys, and Left is there if it may have increments.
	Overwrites Overwrites
	Left       Moves
	// Epoch is the tag of the one that its node followed then. It does not travel.
	Epoch uint64
}

// None reports whether the app's node has not timed the request.
func (t Turn) None() bool { return t.At == 0 }

// Span is how far a ceiling may be ahead. The rest of a write's life is mostly
// for the answer's way back, and would only lift the next writes further.
func (t Turn) Span() int64 { return t.Life - t.Life/4 }

// Until is the time after which no host runs the request.
func (t Turn) Until() int64 { return t.Ceiling + t.Life/4 }

// Expire has every host refuse the request as too late.
func (t *Turn) Expire() { t.Ceiling = t.At - MaxLife.Milliseconds() }

// FloorOf is the least stamp of the request's write to a key.
func (t Turn) FloorOf(key []byte) int64 { return max(t.Floor, t.Keys.Of(key)) }

// Top is the greatest stamp that the request may give a key, or may replace.
func (t Turn) Top(key []byte) int64 { return max(t.Ceiling, t.FloorOf(key)) }

// gap leaves room below a floor for the step by which a write passes the value that it replaces.
const gap = 2

// Next is the floor of the session's later writes to a key, if this one ends uncertain.
func (t Turn) Next(key []byte) int64 { return t.Top(key) + gap }

// counts keeps a floor that has just passed, since the host's clock may be a little behind.
func (t Turn) counts(floor int64) bool { return floor > max(t.At-t.Life, 0) }

// Raise adds a floor to a turn that is timed. One that is far ahead counts too:
// it comes from another island's clock, which has stamped the write in doubt.
func (t *Turn) Raise(floor int64) {
	if t.counts(floor) {
		t.Floor = max(t.Floor, floor)
	}
}

// RaiseKey is Raise for one key.
func (t *Turn) RaiseKey(key []byte, floor int64) {
	if t.counts(floor) {
		t.Keys = t.Keys.with(KeyFloor{hashOf(key), floor})
	}
}

// RaiseTo takes on the floors of a turn that was not timed.
func (t *Turn) RaiseTo(given Turn) {
	t.Raise(given.Floor)
	t.Keys = t.Keys.with(given.Keys.above(t.At - t.Life)...)
	t.Overwrites, t.Left = given.Overwrites, given.Left
}

// What follows a turn's time and life. A calm write on a plain connection has only its author.
const (
	hasSession = 1 << iota
	hasFloor
	hasCeiling
	hasJoined
	hasSince
	isShared
	hasOverwrites
	hasKeys
	hasLeft
	lifeShift = iota

	hasAuthor = isShared // with no session, which cannot be shared
)

// Append appends the encoding of t.
func (t Turn) Append(b []byte) []byte {
	head, lowered := uint64(t.Life)<<lifeShift, t.At+t.Span()-t.Ceiling
	if t.Session != 0 {
		head |= hasSession
	}
	if t.Floor != 0 {
		head |= hasFloor
	}
	if lowered != 0 {
		head |= hasCeiling
	}
	if t.Joined != 0 {
		head |= hasJoined
	}
	if t.Since != 0 {
		head |= hasSince
	}
	if t.Session != 0 && t.Shared {
		head |= isShared
	} else if t.Session == 0 && t.Author != 0 {
		head |= hasAuthor
	}
	if len(t.Overwrites) > 0 {
		head |= hasOverwrites
	}
	if len(t.Keys) > 0 {
		head |= hasKeys
	}
	if len(t.Left) > 0 {
		head |= hasLeft
	}
	if b = wire.AppendInt(wire.AppendUint(b, head), t.At); t.Session != 0 {
		b = wire.AppendFixed(b, t.Session)
	} else if t.Author != 0 {
		b = wire.AppendFixed32(b, t.Author)
	}
	if t.Floor != 0 {
		b = wire.AppendInt(b, t.Floor-t.At)
	}
	if lowered != 0 {
		b = wire.AppendInt(b, lowered)
	}
	if t.Joined != 0 {
		b = wire.AppendInt(b, t.At-t.Joined)
	}
	if t.Since != 0 {
		b = wire.AppendInt(b, t.At-t.Since)
	}
	if len(t.Overwrites) > 0 {
		b = Floors(t.Overwrites).append(b, t.At)
	}
	if len(t.Keys) > 0 {
		b = t.Keys.append(b, t.At)
	}
	if len(t.Left) > 0 {
		b = Floors(t.Left).append(b, t.At)
	}
	return b
}

// ReadTurn reads what Turn.Append wrote.
func ReadTurn(r *wire.Reader) Turn {
	head := r.Uint()
	t := Turn{Life: int64(head >> lifeShift), At: r.Int()}
	if head&hasSession != 0 {
		t.Session, t.Shared = r.Fixed(), head&isShared != 0
	} else if head&hasAuthor != 0 {
		t.Author = r.Fixed32()
	}
	if head&hasFloor != 0 {
		t.Floor = t.At + r.Int()
	}
	if t.Ceiling = t.At + t.Span(); head&hasCeiling != 0 {
		t.Ceiling -= r.Int()
	}
	if head&hasJoined != 0 {
		t.Joined = t.At - r.Int()
	}
	if head&hasSince != 0 {
		t.Since = t.At - r.Int()
	}
	if head&hasOverwrites != 0 {
		t.Overwrites = Overwrites(readFloors(r, t.At))
	}
	if head&hasKeys != 0 {
		t.Keys = readFloors(r, t.At)
	}
	if head&hasLeft != 0 {
		t.Left = Moves(readFloors(r, t.At))
	}
	if t.None() {
		r.Fail()
	}
	return t
}
