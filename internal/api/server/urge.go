package server

import (
	"bytes"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// urgeAfter is a wait that shows a stall, whose backlog will take a while to drain.
const urgeAfter = 500 * time.Millisecond

// urge lets the writes ahead of a read pass a backlog, as retries do. Its app is likely to write next, as when it tries a
// compare-and-set again, and would otherwise wait for the whole backlog before it could even begin.
// It sends a request that changes nothing, and that takes its session's earlier ones along.
func (c *conn) urge(k *call) {
	if c.passed == 0 || c.now-max(c.queue[0].arrived, c.urgedAt) < urgeAfter || k.cmd.lastKey == 0 {
		return
	}
	ahead := c.queue[c.passed-1].flight
	ops := []record.Op{{Kind: record.Read, Key: bytes.Clone(k.args[1]), Retried: true}}
	if ahead == nil || !ahead.started || ahead.landed.Load() || checkKeys(ops)+c.checkLevel(ops) != "" {
		return
	}
	c.urgedAt = c.now
	c.server.backend.Write(&order.Request{Ops: ops, Session: uint32(c.id), Deadline: ahead.request.Deadline, Done: func(order.Outcome) {}})
}
