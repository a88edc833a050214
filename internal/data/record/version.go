package record

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
)

// A version is a rank and, for a counter, its total. The rank is the base and the
// count of increments on it, and rises whenever a write or a join changes the value.
// A base has one value, but two islands can each make as many increments on it.
// So it takes the total to tell those apart, and their order does not matter:
// neither can follow the other. A change of deadline counts as an increment does.

// Version is text that names one value, and sorts in the order in which a key may move.
// Neither Apply nor Join lowers it. It is empty for a key that was never written.
func (s State) Version() string {
	if !s.Written() {
		return ""
	}
	switch winner := s.winner(); {
	case winner.base.kind != TypeString:
		return s.headVersion()
	case winner.base.pin != nil:
		return s.pinnedVersion(winner)
	case s.mayAddWindows(winner):
		return s.windowsVersion(winner)
	default:
		return winner.version()
	}
}

// Written is false for the zero State, and for a key that only has conflicts from a backup.
func (s State) Written() bool { return len(s.siblings) > 0 }

// SameVersion compares the versions of s and t, as a rule without making their text.
func (s State) SameVersion(t State) bool {
	winner, other := s.winner(), t.winner()
	if winner.base.kind != TypeString && (s.Forked() || t.Forked()) || winner.base.pin != nil || other.base.pin != nil || s.mayAddWindows(winner) || t.mayAddWindows(other) {
		return s.Version() == t.Version()
	}
	return winner.sameVersion(other)
}

func (s *Sibling) sameVersion(t *Sibling) bool {
	switch {
	case s.base.compare(&t.base) != 0 || s.steps() != t.steps():
		return false
	case s.life.did(ended) || t.life.did(ended):
		return s.life.did(ended) == t.life.did(ended)
	case len(s.tallies) == 0 || len(t.tallies) == 0:
		return len(s.tallies) == len(t.tallies)
	}
	return s.total() == t.total()
}

func (s *Sibling) steps() uint64 {
	if s.base.kind != TypeString {
		return s.base.extent().steps()
	}
	return s.increments() + s.life.changes()
}

func (s *Sibling) version() string {
	if s.life.did(ended) {
		return s.rank() + "-ended"
	}
	if len(s.tallies) == 0 {
		return s.rank()
	}
	return s.rank() + "-" + string(s.total().appendText(nil))
}

func (s *Sibling) rank() string {
	var room [5 * 17]byte
	return string(appendHex(s.base.appendPrefix(room[:0]), s.steps()))
}

func (a *base) appendPrefix(b []byte) []byte {
	b = append(appendHex(b, a.rank()), '-')
	b = appendHex(append(appendHex(b, uint64(a.dot.Origin)), '-'), a.dot.Seq)
	if a.era != 0 {
		b = appendHex(append(b, '.'), a.era) // a full stop sorts after a hyphen
	}
	return append(b, '-')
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
