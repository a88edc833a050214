// Package session says what a client has seen, so that another node can refuse
// to show it anything older, and what keeps its writes in their order.
package session

import (
	"cmp"
	"math"
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// A Token covers all that a session has seen. A running node never shows a key
// older than it has shown it, so the process that a session last used needs no
// proof of its own part. That matters on a cache, whose keeper may have left.
type Token struct {
	Process   uint64 // the last process to show the session anything
	There     frontier.Frontier
	Elsewhere frontier.Frontier

	ID uint64 // the same on all of the session's connections; see NewID
	// Each of its writes that ended uncertain is below the floor of its key, or below Floor.
	Keys  Floors
	Floor int64
	Seal  Seal // of its floors

	Overwrites Overwrites
	Node       uint32 // the record.Writer that last gave it or took it on, or 0
	Left       Moves
}

// maxKeys is how many floors a token keeps apart. The lowest go into the one for all keys.
const maxKeys = 128

// NewID makes a session's ID from random bits.
func NewID(random uint64) uint64 { return max(random>>1, 1) }

// Turn is the session's part of its next request's turn. The app's node adds the times, and RaiseKey the floors of its keys.
func (t Token) Turn() Turn { return Turn{Session: t.ID, Floor: t.Floor} }

// Doubt is t after a write to a key has ended uncertain.
func (t Token) Doubt(turn Turn, key []byte) Token {
	if turn.None() {
		return t
	}
	return t.raise(KeyFloor{hashOf(key), turn.Next(key)})
}

// IfLost is what puts the session above any writes that it makes under a ceiling.
func (t Token) IfLost(ceiling int64) Token {
	lost := Token{ID: t.ID, Seal: t.Seal, Floor: max(ceiling, t.Floor) + gap, Keys: t.Keys.above(ceiling)}
	for i := range lost.Keys {
		lost.Keys[i].Floor += gap
	}
	return lost.raise()
}

// WithWait adds to a token from IfLost for how long its node would now hold a write for the session's Floor.
// Such a token names no process, so the wait takes that place, where Join and older clients ignore it.
func (t Token) WithWait(wait time.Duration) Token {
	t.Process = uint64(wait.Milliseconds())
	return t
}

// Wait is what WithWait added.
func (t Token) Wait() time.Duration {
	return time.Duration(min(t.Process, uint64(MaxLife.Milliseconds()))) * time.Millisecond
}

// Fork is t for a new session, whose writes rank above all that t has made under a ceiling.
func (t Token) Fork(id uint64, ceiling int64) Token {
	t = t.Join(t.IfLost(ceiling))
	t.ID = id
	return t
}

// Lost is t after a connection has broken with writes unanswered. ifLost is the token that its
// node gave for that case. The writes may have had the floors of t, too. With no keys, they may be to any.
func (t Token) Lost(ifLost Token, keys ...[]byte) Token {
	lost := t.Join(ifLost)
	lost = lost.IfLost(lost.Floor)
	if len(keys) == 0 {
		return t.Join(lost)
	}
	t.Seal = lost.Seal
	for _, key := range keys {
		t = t.raise(KeyFloor{hashOf(key), max(lost.Floor, lost.Keys.Of(key))})
	}
	return t
}

// Aged keeps a token short: floors that are long past on this clock need not be told apart.
func (t Token) Aged(meshTime int64) Token {
	for _, k := range t.Keys {
		if k.Floor < meshTime-MaxLife.Milliseconds() {
			t.Floor = max(t.Floor, k.Floor)
		}
	}
	return t.raise()
}

// raise adds floors, and leaves only those that Floor does not cover.
func (t Token) raise(more ...KeyFloor) Token {
	for t.Keys = t.Keys.with(Floors(more).above(t.Floor)...).above(t.Floor); len(t.Keys) > maxKeys; t.Keys = t.Keys.above(t.Floor) {
		t.Floor = slices.MinFunc(t.Keys, func(a, b KeyFloor) int { return cmp.Compare(a.Floor, b.Floor) }).Floor
	}
	return t
}

// Need is what a process must hold before it serves the session.
func (t Token) Need(process uint64) frontier.Frontier {
	if process == t.Process {
		return t.Elsewhere
	}
	return t.There.Union(t.Elsewhere)
}

// Join is t followed by later. It keeps the ID of t, if that has one.
func (t Token) Join(later Token) Token {
	t.ID, t.Floor, t.Seal = cmp.Or(t.ID, later.ID), max(t.Floor, later.Floor), max(t.Seal, later.Seal)
	t = t.raise(later.Keys...)
	later.ID, later.Floor, later.Keys, later.Seal = t.ID, t.Floor, t.Keys, t.Seal
	t.addOverwrites(later.Overwrites...)
	t.Node, t.Left = cmp.Or(later.Node, t.Node), t.Left.join(later.Left...)
	later.Overwrites, later.Node, later.Left = t.Overwrites, t.Node, t.Left
	switch {
	case len(later.There) == 0:
		t.Elsewhere = t.Elsewhere.Union(later.Elsewhere)
		return t
	case later.Process == t.Process:
		later.There = later.There.Union(t.There)
	}
	later.Elsewhere = later.Elsewhere.Union(t.Need(later.Process))
	return later
}

// The ID and the floors travel in Elsewhere, under origins that no log has. A Go
// client from before they were added therefore takes them, and hands them back.
const (
	nodeOrigin       frontier.Origin = moveOrigins - 1
	moveOrigins      frontier.Origin = overwriteOrigins - 1<<32
	overwriteOrigins frontier.Origin = keyOrigins - 1<<32
	keyOrigins       frontier.Origin = idOrigin - 1<<16 // the first, and then one for each hash
	idOrigin         frontier.Origin = math.MaxUint64 - 1
	floorOrigin      frontier.Origin = math.MaxUint64
)

// maxFloor is past the year 9999. Stamps stay far from overflow below it.
const maxFloor = 1 << 48

// Append appends the encoding of t.
func (t Token) Append(b []byte) []byte {
	elsewhere := t.Elsewhere.Union(frontier.Of(frontier.Range{Origin: floorOrigin, First: 1, Last: uint64(max(t.Floor, 0))}))
	if t.ID != 0 {
		elsewhere = elsewhere.Union(frontier.Of(frontier.Range{Origin: idOrigin, First: t.ID, Last: t.ID}))
	}
	var keys []frontier.Range
	if t.Node != 0 {
		keys = append(keys, frontier.Range{Origin: nodeOrigin, First: uint64(t.Node), Last: uint64(t.Node)})
	}
	for _, k := range t.Left {
		keys = append(keys, frontier.Range{Origin: moveOrigins + frontier.Origin(k.Key), First: 1, Last: uint64(k.Floor)})
	}
	for _, k := range Floors(t.Overwrites).with(t.Seal.halves()...) {
		keys = append(keys, frontier.Range{Origin: overwriteOrigins + frontier.Origin(k.Key), First: 1, Last: uint64(k.Floor)})
	}
	for _, k := range t.Keys {
		keys = append(keys, frontier.Range{Origin: keyOrigins + frontier.Origin(k.Key), First: 1, Last: uint64(k.Floor)})
	}
	return elsewhere.Union(keys).Append(t.There.Append(wire.AppendFixed(b, t.Process)))
}

// ReadToken reads what Token.Append wrote.
func ReadToken(r *wire.Reader) Token {
	t := Token{Process: r.Fixed(), There: frontier.Read(r)}
	var halves [2]uint64
	var overwrites Floors
	for _, span := range frontier.Read(r) {
		switch {
		case span.Origin < nodeOrigin:
			t.Elsewhere = append(t.Elsewhere, span)
		case span.Origin == idOrigin && t.ID != 0 && Seal(span.First) >= sealMark: // as builds before 0.5.0 had it
			t.Seal = Seal(span.First)
		case span.Origin == idOrigin:
			t.ID = cmp.Or(t.ID, span.First)
		case span.Last > maxFloor:
			r.Fail()
		case span.Origin == floorOrigin:
			t.Floor = max(t.Floor, int64(span.Last))
		case span.Origin == nodeOrigin:
			t.Node = uint32(span.First)
		case span.Origin < overwriteOrigins:
			t.Left = t.Left.join(KeyFloor{uint32(span.Origin - moveOrigins), int64(span.Last)})
		case span.Origin == overwriteOrigins+sealHalf, span.Origin == overwriteOrigins+otherSealHalf:
			halves[span.Origin-overwriteOrigins-sealHalf] = span.Last
		case span.Origin < keyOrigins:
			overwrites = append(overwrites, KeyFloor{uint32(span.Origin - overwriteOrigins), int64(span.Last)})
		default:
			t = t.raise(KeyFloor{uint32(span.Origin - keyOrigins), int64(span.Last)})
		}
	}
	t.addOverwrites(overwrites...)
	t.Seal = max(t.Seal, sealOfHalves(halves[0], halves[1]))
	return t.raise()
}
