package record

import (
	"fmt"

	"atoll/internal/data/frontier"
)

// IsSimpleFork reports whether Value and Shows take their short way.
func (s State) IsSimpleFork() bool { return s.simpleTop() != nil }

// ByWinner is Value and Shows without it.
func (s State) ByWinner() (value []byte, ok, shows bool) {
	value, ok = s.winner().value(nil)
	return value, ok, s.winner().exists() || len(s.Losing()) > 0
}

// BothWays gives what a write and a read make of s by its short way for earlier lives, and without that. They are empty if it has no such way.
func (s State) BothWays() (short, full string) {
	if len(s.siblings) < 2 || s.lastOfLives() == nil {
		return "", ""
	}
	describe := func(v view) string {
		value, ok := v.winner.value(nil)
		left := s.with(frontier.Dot{Origin: 1, Seq: 1}, v.appendEnded(nil, nil)...)
		return fmt.Sprint(value, ok, v.winner.timer(), v.winner.births(nil), v.winner.ties, v.due(), v.losing(), s.stringVersion(&v), left)
	}
	return describe(s.view()), describe(s.fullView())
}

// CountsOn is the start of the version of any loser that is on the base of the value of s.
func (s State) CountsOn() string { return string(s.winner().base.appendPrefix(nil)) }

// SpareOfAnySize is Spare while a node is away.
func (s State) SpareOfAnySize() Spare { return s.spare(nil, 0) }
