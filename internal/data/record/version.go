package record

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"atoll/internal/data/frontier"
)

// A version is made from the siblings alone, since nodes keep different parts of a context once a key has been freed.
//
// A plain one is the base, the count of increments on it, and for a counter its total. Two islands can each make as many
// increments on one base, so it takes the total to tell those apart. Their order does not matter: neither can follow the other.
//
// An end, a change of deadline or a pin can take increments away. From then on, the versions on that base list the place of each
// cell, the greatest first. A write's place is above all that it has seen, and a mark raises its cell's.
// So do all versions of a key that has a head, which may beat a cell and not its next write. And so do those on a blank base,
// which adds up cells on other bases, and those on a branch. A cell that is older than the top base is left out, so a chore can
// archive it. Only if that base does not show, such cells come last, after a comma.
//
// A cell that knows of no deadline can be ended by another's. An island that has missed that counts on with a plain version.
// So if such marks are all that is not plain, the places follow the count of increments, and sort below the next.
//
//	plain  = prefix, "-", increments, and for a counter "-", total
//	placed = prefix with no branch, "/q", the branch, the places with "_" between them
//	marked = prefix, "-", increments, "/q", and the rest as placed
//	prefix = stamp, "-", origin, "-", seq, and for a branch ".", branch

// placedMark sorts above every count of increments, every loser's branch, and the marks of earlier releases.
const placedMark = "/q"

// Version is text that names one value, and sorts in the order in which a key may move.
// Neither Apply nor Join lowers it. It is empty for a key that was never written.
func (s State) Version() string {
	if !s.Written() {
		return ""
	}
	v := s.view()
	if !s.HasHead() {
		return s.stringVersion(&v)
	}
	shown, other := s.stringVersion(&v), s.headVersion()
	if v.underHead || shown == "" {
		shown, other = other, shown
	}
	if shown >= other {
		return shown
	}
	return other + "," + shown // only a pin lets the lesser one show. A comma sorts before all else
}

// Written is false for the zero State, and for a key that only has conflicts from a backup.
func (s State) Written() bool { return len(s.siblings) > 0 }

// SameVersion compares the versions of s and t, as a rule without making their text.
func (s State) SameVersion(t State) bool {
	if len(s.siblings) == 1 && len(t.siblings) == 1 && !s.HasHead() && !t.HasHead() {
		a, b := &s.siblings[0], &t.siblings[0]
		if a.isPlain() && b.isPlain() && a.base.mayBePlain() {
			return a.sameVersion(b)
		}
		x, y := a.life.orNone().end, b.life.orNone().end
		return a.Dot == b.Dot && x.marks == y.marks && x.deadline == y.deadline && x.decidingNotice() == y.decidingNotice()
	}
	if a, b := s.onlyHead(), t.onlyHead(); a != nil && b != nil {
		if a.Write == b.Write && a.base.stamp == b.base.stamp && bytes.Equal(a.base.value, b.base.value) {
			return true
		} else if readWord(a).step != readWord(b).step {
			return false
		}
	}
	return s.Version() == t.Version()
}

func (s State) stringVersion(v *view) string {
	if !slices.ContainsFunc(s.siblings, func(a Sibling) bool { return !a.isOpaque() }) {
		return ""
	}
	if v.hasPlainVersion() && !s.HasHead() && v.winner.base.mayBePlain() {
		return v.winner.version()
	}
	var places, outdated []string
	top := v.top()
	for i := range s.siblings {
		switch a := &s.siblings[i]; {
		case a.isOpaque() || slices.ContainsFunc(s.siblings, a.endedLongBefore):
		case !a.isOutdatedBy(&top):
			places = append(places, a.place(&top))
		case v.winner.base.compare(&top) != 0:
			outdated = append(outdated, a.place(&top))
		}
	}
	// A head's writes take the place of the cells that they beat. But one from before the floor may be freed meanwhile.
	if head, _, _ := s.headTop(); s.HasHead() && (!top.isBlank() || head.stamp >= top.stamp) {
		places = append(places, string(appendSorting(nil, uint64(head.stamp), uint64(head.dot.Origin), head.dot.Seq))+s.headVersion()+",") // so a longer one sorts later
	}
	list := greatestFirst(places)
	if len(outdated) > 0 {
		list += "," + greatestFirst(outdated)
	}
	start := top.rank().appendPrefix(nil)
	if plain := s.plainButForMarks(); plain != nil {
		start = []byte(plain.versionWithoutTotal())
	}
	return string(appendSorting(append(start, placedMark...), uint64(top.branch))) + list
}

func greatestFirst(places []string) string {
	slices.Sort(places)
	slices.Reverse(places)
	return strings.Join(places, "_")
}

// plainButForMarks gives the winner that s would have without the marks of others' deadlines, if its version would then be plain.
func (s State) plainButForMarks() *Sibling {
	if s.HasHead() || !anyOf(s.siblings, (*Sibling).isEndedByAnother) {
		return nil
	}
	s.siblings = slices.Clone(s.siblings)
	for i := range s.siblings {
		if a := &s.siblings[i]; a.isEndedByAnother() {
			a.life = new(*a.life)
			a.life.end = end{}
		}
	}
	if v := s.view(); v.hasPlainVersion() && v.winner.base.mayBePlain() {
		return v.winner
	}
	return nil
}

func (s *Sibling) isEndedByAnother() bool {
	return s.life.isMarked() && !s.life.isArchived() && s.life.step == 0 && len(s.life.timers) == 0
}

// isOutdatedBy reports whether the last write of s is older than a SET or DEL. Its floors and pins are then older too, so it has no part in
// a value on that base. No write is stamped below one that it replaces, so a cell that a version lists never gives way to such a one.
func (s *Sibling) isOutdatedBy(top *base) bool {
	return s.Stamp < top.stamp && top.mayBePlain() && top.dot != frontier.Dot{} && top.dot != s.base.dot
}

func (a *base) mayBePlain() bool { return !a.isBlank() && a.branch == 0 }

// endedLongBefore reports whether a count on a blank base has found s ended, and from before the floor.
// Another host may free s meanwhile, and nothing would then take its place in the version.
func (s *Sibling) endedLongBefore(count Sibling) bool {
	return s.life.isMarked() && count.base.isBlank() && s.Stamp < count.base.stamp && s.life.step < count.life.orNone().step
}

// versionStamp is the time that starts the version of s.
func (s State) versionStamp() int64 {
	v := s.view()
	return s.highest(&v).stamp
}

// top is the base that starts the version of s alone.
func (s *Sibling) top() base {
	if lift := s.life.orNone().lift; lift > s.base.stamp {
		return base{stamp: lift}
	}
	return s.base.bare()
}

// top is the greatest of those.
func (v *view) top() (top base) {
	if v.cells == nil {
		return v.winner.top()
	}
	if !v.underHead {
		top = v.winner.base.bare()
	}
	for i := range v.siblings {
		if a := &v.siblings[i]; !a.isOpaque() {
			if own := a.top(); own.compare(&top) > 0 {
				top = own
			}
		}
	}
	return top
}

// liftAbove is the stamp that keeps the version of a write on a base above all that v can have been a part of.
// A pin may void a greater base. And another island's version may count increments after a doubt that the write leaves behind.
func (v *view) liftAbove(next *base, held pins) (lift int64) {
	if top := v.top(); top.compare(next) > 0 {
		lift = top.stamp + int64(flag(top.dot != frontier.Dot{}, 1))
	}
	for _, p := range held {
		lift = max(lift, p.values)
	}
	for i := 0; i < len(v.siblings) && (!v.winner.exists() || v.winner.base.isText()); i++ {
		lift = max(lift, v.siblings[i].highestFloor())
	}
	return lift
}

func (s *Sibling) isPlain() bool { return s.life == nil || s.life.step == 0 && !s.life.isMarked() }

// hasPlainVersion reports whether only losers have a place that a plain version would leave out.
// One whose floor carries increments to the winner is no mere loser, since an end can take those away. It counts even
// if it has no deadline, because it may replace a cell that another island's deadline has ended.
func (v *view) hasPlainVersion() bool {
	if v.cells == nil {
		return v.winner.isPlain()
	}
	top := v.top()
	needsPlace := func(c cell) bool { return !c.beaten && !c.isPlain() || c.beaten && c.floorFor(0) > top.stamp }
	return v.winner.base.compare(&top) >= 0 && !slices.ContainsFunc(v.cells, needsPlace)
}

func (v *view) lastStep() (step uint64) {
	for i := range v.siblings {
		step = max(step, v.siblings[i].life.orNone().step)
	}
	return step
}

// place sorts as the writes of a key follow each other. It is short for a cell on the top base.
func (s *Sibling) place(top *base) string {
	text, l := []byte("t"), s.life.orNone()
	if own := s.top(); own.compare(top) != 0 {
		text = appendSorting(text[:0], uint64(own.stamp), uint64(own.dot.Origin), own.dot.Seq, uint64(own.branch))
	}
	text = appendSorting(text, l.step, s.increments(), uint64(s.Dot.Origin), s.Dot.Seq, l.end.marks, uint64(l.end.deadline))
	if notice := l.end.decidingNotice(); notice != (frontier.Dot{}) {
		text = appendSorting(text, uint64(notice.Origin), notice.Seq)
	}
	return string(text)
}

// appendSorting gives each number in hexadecimal, after one digit for its length.
func appendSorting(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = strconv.AppendUint(strconv.AppendInt(b, int64(max(bits.Len64(n)-1, 0)/4), 16), n, 16)
	}
	return b
}

// sameVersion and version are plain, as a loser's always is.
func (s *Sibling) sameVersion(t *Sibling) bool {
	return s.base.compare(&t.base) == 0 && s.increments() == t.increments() && (len(s.tallies) == 0 || s.total() == t.total())
}

func (s *Sibling) version() string {
	if len(s.tallies) == 0 {
		return s.versionWithoutTotal()
	}
	return s.versionWithoutTotal() + "-" + string(s.total().appendText(nil))
}

func (s *Sibling) versionWithoutTotal() string {
	var room [5 * 17]byte
	return string(appendHex(append(s.base.appendPrefix(room[:0]), '-'), s.increments()))
}

func (a *base) appendPrefix(b []byte) []byte {
	b = a.rank().appendPrefix(b)
	if a.branch != 0 {
		b = appendHex(append(b, '.'), a.branch) // a full stop sorts after a hyphen
	}
	return b
}

func (a rank) appendPrefix(b []byte) []byte {
	b = append(appendHex(b, a.stamp), '-')
	return appendHex(append(appendHex(b, uint64(a.dot.Origin)), '-'), a.dot.Seq)
}

// appendHex is %016x. Through fmt, versions took a hundredth of a busy mesh's processor time.
func appendHex[N int64 | uint64](b []byte, n N) []byte {
	if n < 0 {
		return fmt.Appendf(b, "%016x", n)
	}
	var bytes [8]byte
	binary.BigEndian.PutUint64(bytes[:], uint64(n))
	return hex.AppendEncode(b, bytes[:])
}
