package server

import (
	"bytes"
	"slices"
	"time"

	"atoll/internal/island/order"
)

// noteUnsaved takes a request that has failed. One that was first held for long shows that there is a backlog, and that apps will try again.
func (s *Server) noteUnsaved(now, deadline time.Duration) {
	if s.rivals.Unsaved(now); deadline-now < s.hold*2/3 {
		s.hurryUntil.Store(int64(now + s.hold))
	}
}

// hurry lets the writes ahead of a read pass such a backlog. Their own age says nothing: a pool gives a retry to its least busy connection.
func (c *conn) hurry(k *call) {
	if c.queuedWrites == 0 || c.now == c.hurriedAt || int64(c.now) >= c.server.hurryUntil.Load() || k.cmd.lastKey == 0 || len(k.args) < 2 {
		return
	}
	c.hurriedAt = c.now
	if !slices.ContainsFunc(c.queue[:c.passed], func(k call) bool { return k.flight != nil && k.flight.started && !k.flight.landed.Load() }) {
		return
	}
	if r := order.Hurry(bytes.Clone(k.args[1]), uint32(c.id)); checkKeys(r.Ops) == "" {
		r.Deadline = c.now + c.server.hold
		c.server.backend.Write(r)
	}
}
