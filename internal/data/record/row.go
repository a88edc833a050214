package record

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// Each member of a collection is a row: an ordinary state under a reserved key. So it is logged, merged,
// freed and given a history as any key is. The collection's own key has its head; see head.go.
//
//	row key = the prefix of OfRow, type, length of the key, key, member

// A Type is what a key holds. A counter and a stock are strings.
type Type uint8

// The types.
const (
	TypeString Type = iota
	TypeHash
	TypeSet
	TypeSortedSet
	TypeStream
	Types // their number
)

var typeNames = [Types]string{"string", "hash", "set", "zset", "stream"}

// String is the name that Redis gives t.
func (t Type) String() string { return typeNames[t] }

// HasValues reports whether the members of a collection have more than a name and a score.
func (t Type) HasValues() bool { return t == TypeHash || t == TypeStream }

func (t Type) isSet() bool { return t == TypeSet || t == TypeSortedSet }

// TypeNamed is the reverse of String, in any case.
func TypeNamed(name string) (_ Type, ok bool) {
	i := slices.Index(typeNames[:], strings.ToLower(name))
	return Type(max(i, 0)), i >= 0
}

const (
	// MaxMemberBytes bounds the name of a field or member.
	MaxMemberBytes = 4096
	maxRowKeyBytes = len(notePrefix) + 4 + MaxKeyBytes + MaxMemberBytes
)

// AppendRowKey appends the key of a member's row.
func AppendRowKey[T []byte | string](b []byte, t Type, key []byte, member T) []byte {
	b = slices.Grow(b, len(notePrefix)+4+len(key)+len(member))
	return append(wire.AppendBytes(append(append(b, notePrefix...), byte(OfRow), byte(t)), key), member...)
}

// IsRow reports whether a key is from AppendRowKey.
func IsRow(key []byte) bool { return TopicOf(key) == OfRow }

func keyFits(key []byte) bool {
	return len(key) <= MaxKeyBytes || len(key) <= maxRowKeyBytes && IsRow(key)
}

// SplitRowKey is the reverse of AppendRowKey.
func SplitRowKey(row []byte) (t Type, key, member []byte) {
	r := wire.NewReader(row[len(notePrefix)+1:])
	return Type(r.Byte()) % Types, r.Bytes(), r.Rest()
}

// Owner is the app's key that a key belongs to: a row's collection, or else the key itself.
func Owner(key []byte) []byte {
	if IsRow(key) {
		_, key, _ = SplitRowKey(key)
	}
	return key
}

// MemberVersion names a conflict of a row among those of its whole collection.
func MemberVersion(version string, t Type, member []byte) string {
	return fmt.Sprintf("%s@%s:%x", version, t, member)
}

// SplitMemberVersion is the reverse of MemberVersion. It gives any other version as it is, with TypeString.
func SplitMemberVersion(text string) (version string, t Type, member []byte) {
	version, rest, _ := strings.Cut(text, "@")
	name, digits, _ := strings.Cut(rest, ":")
	t, _ = TypeNamed(name)
	member, err := hex.DecodeString(digits)
	if t == TypeString || err != nil {
		return text, TypeString, nil
	}
	return version, t, member
}

// Shown is a row without the writes that are no part of the collection. Nor does it have
// a loser that says the same as its winner, unless the row is a field. For a stream's, see stream_rows.go.
func (h *Head) Shown(t Type, row State) State {
	row = h.Woken(t, h.recounted(row.only(func(a *Sibling) bool { return h.shows(t, a) })))
	if t == TypeHash {
		return row
	}
	return row.withoutNeedless(t)
}

// A write that is ahead of the head counts as shown: the head that follows it will have it.
func (h *Head) shows(t Type, a *Sibling) bool {
	return !a.life.did(ended) && (t == h.Type && h.Live.Has(a.Dot) && a.Stamp >= h.LeastStamp(t) || !h.seen.Has(a.Dot))
}

// Lacks reports whether a row has a write that h has yet to hear of.
func (h *Head) Lacks(row State) bool {
	return row.only(func(a *Sibling) bool { return !a.life.did(ended) && !h.seen.Has(a.Dot) }).Written()
}

// only is s with just some of its siblings.
func (s State) only(keep func(*Sibling) bool) State {
	if !s.Forked() {
		if s.Written() && !keep(&s.siblings[0]) {
			s.siblings = nil
		}
		return s
	}
	kept := State{context: s.context}
	for i := range s.siblings {
		if keep(&s.siblings[i]) {
			kept.siblings = append(kept.siblings, s.siblings[i])
		}
	}
	return kept
}

func (s State) withoutEquals() State {
	if !s.Forked() {
		return s
	}
	winner := s.winner()
	value, exists := winner.value(nil)
	return s.only(func(a *Sibling) bool {
		return a.base.compare(&winner.base) == 0 || len(a.tallies) > 0 || a.base.exists != exists || !bytes.Equal(a.base.value, value)
	})
}

// Unaged is State.Without for a row. A shown write has not lost to a hidden one, nor the reverse, so neither ages by the other.
func (h *Head) Unaged(t Type, row State, horizon Horizon) State {
	if !row.Forked() {
		return row
	}
	shown, hidden := h.Shown(t, row), row.only(func(a *Sibling) bool { return !a.life.did(ended) && !h.shows(t, a) })
	rest := row.without(slices.Concat(shown.siblings, hidden.siblings))
	row.siblings = slices.Concat(rest.siblings, shown.Without(horizon).siblings, hidden.Without(horizon).siblings)
	slices.SortFunc(row.siblings, func(a, b Sibling) int { return CompareDots(a.Dot, b.Dot) })
	return row
}

// Hides reports whether a row takes room for writes that h does not show.
func (h *Head) Hides(t Type, row State) bool {
	return row.Shows() && (len(h.Shown(t, row).siblings) < len(row.siblings) || slices.ContainsFunc(row.siblings, h.recounts))
}

// Lost lists the hidden writes of a row that belong in its history: those that have lost
// with their head, and those that were conflicts already when their collection went.
func (h *Head) Lost(t Type, row State) (lost []Sibling) {
	if t == TypeShelf {
		return nil
	}
	hidden := row.only(func(a *Sibling) bool { return !a.life.did(ended) && !h.shows(t, a) })
	beaten := func(a *Sibling) bool {
		return h.beats(t, a) || !h.deleted.Has(a.Dot) && (h.lapsed.Has(a.Dot) || h.Contested && !h.expired.Has(a.Dot))
	}
	for way := range waysToEnd { // only writes that have ended together were rivals
		rivals := hidden.only(func(a *Sibling) bool { return h.endOf(a.Dot) == way && (!beaten(a) || h.lapsed.Has(a.Dot)) })
		lost = append(lost, h.wokenBefore(t, rivals).withoutNeedless(t).Losing()...)
	}
	lost = slices.DeleteFunc(lost, func(a Sibling) bool { return beaten(&a) && a.exists() })
	lost = append(lost, hidden.only(func(a *Sibling) bool { return beaten(a) && a.exists() }).siblings...)
	for i, a := range lost {
		a.wake(func(d dormant) bool { return beaten(&Sibling{Write: Write{Dot: d.write, Stamp: d.stamp}}) })
		if beaten(&a) && !a.base.exists && !h.lapsed.Has(a.Dot) && !slices.ContainsFunc(hidden.Losing(), a.Is) { // that one is listed already
			a.base.era = h.eraOfLost(&a.base)
		}
		lost[i] = a.losing(&base{dot: a.Dot, stamp: a.Stamp}, lapsed)
	}
	return lost
}

// The ways in which a hidden write may have ended.
const (
	byDeadline = iota
	byEarlierDeadline
	byDelete
	waysToEnd
)

func (h *Head) endOf(write frontier.Dot) int {
	if h.MixesEnds || h.deleted.Has(write) {
		return byDelete
	} else if h.apart.Has(write) {
		return byEarlierDeadline
	}
	return byDeadline
}

// eraOfLost sets a counter that has lost with its head apart from one that the new collection counts from nothing on the same base.
// In a history the two would fold into one, and a tally that has begun again would erase the other.
func (h *Head) eraOfLost(a *base) int64 {
	return int64(Digest(a.era).With(h.deleted.Len()).With(uint64(h.deletedAt))>>16) | leastEraOfLost
}

const leastEraOfLost = 1 << 48

func (a *base) hasEraOfLost() bool { return a.era/leastEraOfLost == 1 }

// CountsFromNothing reports whether a row has a write whose conflict would have such an era. That is fixed only once it is archived.
func (s State) CountsFromNothing() bool {
	return slices.ContainsFunc(s.siblings, func(a Sibling) bool { return a.exists() && !a.base.exists })
}

// Awaits reports whether another island may yet bring a hidden write of a row back, or make a conflict of it.
func (h *Head) Awaits(t Type, row State) bool {
	if t == TypeShelf {
		return !h.wantsBack(row)
	}
	return row.only(func(a *Sibling) bool {
		return a.exists() && !h.shows(t, a) && !h.deleted.Has(a.Dot) && !h.beats(t, a) && (h.expired.Has(a.Dot) || !h.Contested)
	}).Written()
}

// TidyOp asks a host to tidy a row. It counts the expired records, since it says nothing of any that expire before it runs.
func (h *Head) TidyOp(row []byte) Op { return Op{Kind: Tidy, Key: row, Delta: int64(h.expired.Len())} }

// Tidy is the write w that rids a row of what h hides. If nothing is left it ends the row, which beats no other island's write.
// The result shares no memory with the row.
func (h *Head) Tidy(t Type, row State, w Write) (next State, hidden []Sibling) {
	shown := h.Shown(t, row)
	for _, a := range h.Lost(t, row) {
		hidden = append(hidden, a.losing(&base{dot: w.Dot, stamp: w.Stamp}, lapsed))
	}
	if h.canLeave(shown, w.Dot) && !slices.ContainsFunc(row.siblings, h.recounts) && !h.Wakes(t, shown) {
		return row.leaving(w.Dot, shown.siblings...), hidden
	}
	kept := *shown.winner()
	if h.dropWoken(t, &kept); !shown.Written() {
		kept = row.winner().ending(timer{origin: w.Dot.Origin, deadline: forever})
	}
	kept.Dot, kept.Stamp = w.Dot, row.Stamp()
	return row.leaving(w.Dot, kept), append(shown.Losing(), hidden...)
}

func (h *Head) canLeave(row State, dot frontier.Dot) bool {
	return h.Leaves && row.Written() || row.outlasts(dot)
}

// WithoutDismissed is the record at dot that archives a row's loser of some version, or else that would be shown once a DEL hid just its winner.
// hidden is nil if that would take a copy of the winner, which another island's write would make a conflict of.
func (h *Head) WithoutDismissed(t Type, row State, version string, dot frontier.Dot) (next State, hidden []Sibling) {
	losers := h.Shown(t, row).Losing()
	for _, g := range group(losers) {
		if g.version() != version {
			continue
		}
		hidden = slices.DeleteFunc(losers, func(a Sibling) bool { return a.base.id() != g.base.id() })
		if rest := row.without(hidden); h.canLeave(rest, dot) && h.Shown(t, rest).SameVersion(h.Shown(t, row)) {
			return row.leaving(dot, rest.siblings...), hidden
		}
	}
	return row, nil
}
