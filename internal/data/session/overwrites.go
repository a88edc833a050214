package session

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"
)

// Overwrites has a floor above each key's last SET or DEL in doubt, for record.Op.Floor.
// Time does not end one, since the write may be in another island for as long as a split
// lasts. So its hash is longer than that of other floors.
type Overwrites Floors

// maxOverwrites is how many a token names. Past that the lower half go, and leave only one floor; see Unnamed.
// A Go client gets its token with each reply, so one with over fewOverwrites also gives up those that are settled.
const fewOverwrites, maxOverwrites = 128, 1024

// The hashes below these two are the seal's.
const (
	unnamedHash = otherSealHalf + 1 + iota
	settledHash // no floor up to this one counts; see Token.Settled
)

// Unnamed is above the writes in doubt whose keys a token has dropped, or 0. To guess which keys those were
// would let the session's writes beat other apps'. So a host refuses what they could undo, while they may turn up.
func (o Overwrites) Unnamed() int64 { return o.under(unnamedHash) }

func (o Overwrites) under(hash uint32) int64 {
	if i, found := Floors(o).find(hash); found {
		return o[i].Floor
	}
	return 0
}

// WithUnnamed raises that floor.
func (o Overwrites) WithUnnamed(floor int64) Overwrites {
	if floor <= 0 {
		return o
	}
	return Overwrites(Floors(o).with(KeyFloor{unnamedHash, floor}))
}

func longHashOf(key []byte) uint32 { return uint32(xxh3.Hash(key)) }

// Of is 0 for a key with no such write.
func (o Overwrites) Of(key []byte) int64 { return Floors(o).by(longHashOf, key) }

// With raises a key's floor.
func (o Overwrites) With(key []byte, floor int64) Overwrites {
	if floor <= 0 {
		return o
	}
	return Overwrites(Floors(o).with(KeyFloor{longHashOf(key), floor}))
}

func (t *Token) addOverwrites(more ...KeyFloor) {
	o := Overwrites(Floors(t.Overwrites).with(more...))
	if settled := o.under(settledHash); settled != 0 { // another copy of the token may have brought them back
		o = o.foldedInto(settledHash, settled)
	}
	if len(o) > maxOverwrites {
		byFloor := slices.SortedFunc(slices.Values(o), func(a, b KeyFloor) int { return cmp.Compare(b.Floor, a.Floor) })
		o = o.foldedInto(unnamedHash, byFloor[maxOverwrites/2].Floor)
	} else if len(o) > fewOverwrites {
		o = o.foldedInto(unnamedHash, o.Unnamed())
	}
	t.Overwrites = o
}

// foldedInto leaves one floor, under a hash, in the place of all those up to a time.
func (o Overwrites) foldedInto(hash uint32, upTo int64) Overwrites {
	var highest int64
	for _, k := range o {
		if k.Floor <= upTo && k.Key != hash && k.Key != settledHash {
			highest = max(highest, k.Floor)
		}
	}
	if highest == 0 {
		return o
	}
	marks := Floors{{hash, max(highest, o.under(hash))}, {settledHash, o.under(settledHash)}}
	return Overwrites(Floors(o).above(highest).with(marks.above(0)...))
}

// IsBurdened reports whether t is long, or can get its session refused. Settled may end that.
func (t Token) IsBurdened() bool {
	return len(t.Overwrites) > fewOverwrites || t.Overwrites.Unnamed() != 0
}

// Settled is t without its doubts up to a time. Those writes must have turned up, if they ever will, and the token must cover them.
func (t Token) Settled(upTo int64) Token {
	t.Overwrites = t.Overwrites.foldedInto(settledHash, upTo)
	return t
}

// Unsettled is for a token that gives up the records which Settled made it cover. It then takes no doubt out of another.
func (o Overwrites) Unsettled() Overwrites {
	return slices.DeleteFunc(slices.Clone(o), func(k KeyFloor) bool { return k.Key == settledHash })
}

// Attempted names an ID, by its key, whose attempt is in doubt and below a floor. Another island can then tell its resend from a first attempt.
func (t Token) Attempted(id []byte, floor int64) Token {
	t.addOverwrites(Overwrites(nil).With(id, floor)...)
	return t
}

// anything stands for the keys and IDs that a token from IFLOST cannot name, since it comes before their writes.
var anything = []byte("ÿany ID")

// AttemptedAny puts in doubt whatever is sent under the token's Floor.
func (t Token) AttemptedAny() Token { return t.Attempted(anything, t.Floor) }

// Lost is that floor, or 0.
func (o Overwrites) Lost() int64 { return o.Of(anything) }

// WithLost raises it.
func (o Overwrites) WithLost(floor int64) Overwrites { return o.With(anything, floor) }

// Overwrote follows Doubt or Lost, if the writes may have replaced what some keys held.
func (t Token) Overwrote(keys ...[]byte) Token {
	for _, key := range keys {
		if t = t.overwrote(key, key); t.ValueFloor(key) < t.floorOf(key) {
			t = t.Created(key)
		}
	}
	return t
}

// Created raises only ValueFloor, and OfValue. It is for writes that may have made a collection, or a value that expires.
func (t Token) Created(keys ...[]byte) Token {
	for _, key := range keys {
		t = t.overwrote(valueOf(key), key)
	}
	return t
}

// Retimed is Overwrote for writes that only change a deadline, and so leave ValueFloor as it is.
func (t Token) Retimed(keys ...[]byte) Token {
	for _, key := range keys {
		t.addOverwrites(Overwrites(nil).WithValue(key, t.ValueFloor(key))...)
		t = t.overwrote(deadlineOf(key), key).overwrote(key, key)
	}
	return t
}

// ValueFloor is above the last write in doubt that may have replaced a key's value.
func (t Token) ValueFloor(key []byte) int64 {
	floor := t.Overwrites.Of(key)
	if floor != 0 && floor <= t.Overwrites.Of(deadlineOf(key)) {
		floor = 0
	}
	return max(floor, t.Overwrites.OfValue(key))
}

// WithValue raises the floor that OfValue gives. A turn carries Token.ValueFloor in this way.
func (o Overwrites) WithValue(key []byte, floor int64) Overwrites {
	if floor <= 0 {
		return o
	}
	return o.With(valueOf(key), floor)
}

// OfValue is 0 for a key with no such floor.
func (o Overwrites) OfValue(key []byte) int64 {
	if len(o) == 0 {
		return 0
	}
	return Floors(o).by(func(key []byte) uint32 { return longHashOf(valueOf(key)) }, key)
}

func valueOf(key []byte) []byte { return append([]byte("ÿvalue "), key...) }

func deadlineOf(key []byte) []byte { return append([]byte("ÿdeadline "), key...) }

// Changed is Overwrote for writes that only count, or change members. Others of that sort need not outrank them.
func (t Token) Changed(keys ...[]byte) Token {
	for _, key := range keys {
		if t.Overwrites.Of(key) < t.floorOf(key) {
			t = t.overwrote(membersOf(key), key)
		}
	}
	return t
}

// Any is Of, with the floor from Changed.
func (o Overwrites) Any(key []byte) int64 {
	if len(o) == 0 {
		return 0
	}
	return max(o.Of(key), o.Of(membersOf(key)))
}

func membersOf(key []byte) []byte { return append([]byte("ÿmembers "), key...) }

func (t Token) floorOf(key []byte) int64 { return max(t.Floor, t.Keys.Of(key)) }

func (t Token) overwrote(name, key []byte) Token {
	t.addOverwrites(Overwrites(nil).With(name, t.floorOf(key))...)
	return t
}
