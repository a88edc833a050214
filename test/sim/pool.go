package sim

import "slices"

// A connection gives its replies in the order of its commands, and reads only once all before the read have theirs.
type connection struct {
	session uint32
	open    []*reply
}

// A reply has a function once it is ready.
type reply struct{ give func() }

// connection picks as a drill's client does: an idle one, a new one, or the least busy.
func (p *Peak) connection(m *Machine) *connection {
	pool := p.pools[m.process]
	if len(pool) > 0 {
		best := slices.MinFunc(pool, func(a, b *connection) int { return len(a.open) - len(b.open) })
		if len(best.open) == 0 || len(pool) == p.Connections {
			return best
		}
	}
	p.sessions++
	c := &connection{session: p.sessions}
	p.pools[m.process] = append(pool, c)
	return c
}

// expect adds a command. The result takes what to do with its reply.
func (c *connection) expect() (ready func(give func())) {
	r := new(reply)
	c.open = append(c.open, r)
	return func(give func()) {
		for r.give = give; len(c.open) > 0 && c.open[0].give != nil; {
			first := c.open[0]
			c.open = c.open[1:]
			first.give()
		}
	}
}
