package server

import "atoll/internal/meter"

// answer is reply, and counts the reads and writes that it answers.
func (c *conn) answer(k *call) bool {
	if !c.reply(k) {
		return false
	}
	if k.refusal != "" {
		c.tally.Fail(k.refusal)
	}
	switch {
	case k.cmd == nil:
	case k.cmd.kind == write:
		c.tally.Count(meter.Write, c.now-k.arrived)
	case k.cmd.kind == read || k.cmd.kind == peek:
		c.tally.Count(meter.Read, c.now-k.arrived)
	}
	return true
}

// Meter counts the commands that the server has answered.
func (s *Server) Meter() *meter.Meter { return &s.meter }
