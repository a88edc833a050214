package server

import (
	"bytes"

	"atoll/internal/island/order"
)

// hurry lets the writes ahead of a read pass a backlog, once they have waited for long enough to show that there is one.
func (c *conn) hurry(k *call) {
	if c.passed == 0 || c.now-max(c.queue[0].arrived, c.hurriedAt) < c.server.hold/3 || k.cmd.lastKey == 0 || len(k.args) < 2 {
		return
	}
	ahead := c.queue[c.passed-1].flight
	if ahead == nil || !ahead.started || ahead.landed.Load() {
		return
	}
	if r := order.Hurry(bytes.Clone(k.args[1]), uint32(c.id)); checkKeys(r.Ops) == "" {
		c.hurriedAt, r.Deadline = c.now, c.now+c.server.hold
		c.server.backend.Write(r)
	}
}
