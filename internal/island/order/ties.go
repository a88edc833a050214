package order

import (
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// absent is the records that the next write of a key could be tied to, and that are not in the island.
func (s *sequencer) absent(op *record.Op, state record.State) frontier.Frontier {
	ties := state.TiesAt(s.builder.Next(), op.Several)
	if len(ties) == 0 {
		return nil
	}
	return s.outOfIsland(ties).Minus(s.own)
}
