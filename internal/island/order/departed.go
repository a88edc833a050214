package order

import "atoll/internal/data/record"

// overwrittenSince reports whether a write whose client has gone goes before another node's SET or DEL of its key, which then hides it.
// It has waited in its node, so its app may have moved on with no token. That node puts its own writes in order.
func (s *sequencer) overwrittenSince(st *step, state record.State) bool {
	turn := s.turns.turn
	if turn.Session != 0 || turn.Since == 0 || len(s.results) < s.lastUntil || s.scripting.running {
		return false
	}
	// A node's clock is behind by the way from its host, and the request has come back that way.
	sent := turn.Since + max(0, s.turns.now-turn.At)/2
	last, ok := state.Overwrite()
	return ok && last.Writer != st.writer && last.Stamp > sent && last.Stamp <= s.turns.now
}
