package order

import (
	"atoll/internal/frontier"
	"atoll/internal/record"
)

// tie picks the tie of the write at dot, which replaces every sibling of state.
// A value has room for one, so it is the one that a side may lack if the merge is cut.
func (s *sequencer) tie(cond record.Cond, state record.State, dot frontier.Dot) frontier.Dot {
	tie := state.Tie()
	if tie.Seq > 0 && !s.inIsland(tie) {
		if cond != record.Always {
			return tie
		}
		tie = frontier.Dot{} // so an island that has only part of that write frees a key by setting it
	}
	for other := range state.Ties {
		switch {
		case other == tie, !s.inIsland(other):
		case tie.Seq == 0:
			tie = other
		case s.everywhere(other):
		case s.everywhere(tie):
			tie = other
		case !s.holds(tie) || !s.holds(other):
			// Each side may lack one. As a write of several keys in a merge, it is ahead of all that it replaces: see fresh.Tear.
			return dot
		}
	}
	return tie
}

// holds reports whether the host has all that the record at dot came with.
func (s *sequencer) holds(dot frontier.Dot) bool { return s.own.Has(dot) || s.Roll.Holds(dot) }

func (s *sequencer) inIsland(dot frontier.Dot) bool { return s.holds(dot) || s.awaits(dot) }

func (s *sequencer) everywhere(dot frontier.Dot) bool { return s.common.Has(dot) && s.holds(dot) }
