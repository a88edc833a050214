package check

import (
	"math/big"
	"time"
)

// modelClient sends one command at a time, and sometimes moves with its token.
type modelClient struct {
	*model
	session      *Session
	token        *big.Int
	node         int
	until, pause time.Duration
}

func (c *modelClient) reconnect() {
	c.session, c.token = new(Session), new(big.Int)
	c.run.Sessions = append(c.run.Sessions, c.session)
}

func (c *modelClient) next() {
	c.after(c.between(0, c.pause), func() {
		if c.now >= c.until {
			return
		}
		if c.rng.IntN(10) == 0 {
			if c.node = c.rng.IntN(len(c.nodes)); c.rng.IntN(3) == 0 {
				c.reconnect()
			}
		}
		key := uint32(c.rng.IntN(len(c.run.Keys)))
		switch {
		case key == 1 || key == 3 && c.rng.IntN(3) == 0:
			c.read(key, func(v Value) { c.write(Op{Key: key, Kind: SetIf, Arg: v, Due: c.now}) })
		case c.rng.IntN(2) == 0:
			c.read(key, func(Value) { c.next() })
		case c.run.Keys[key].Counter:
			c.write(Op{Key: key, Kind: Incr, Due: c.now})
		case key >= 2 && c.rng.IntN(2) == 0:
			c.write(Op{Key: key, Kind: Del, Due: c.now})
		default:
			c.write(Op{Key: key, Kind: Set, Due: c.now})
		}
	})
}

func (c *modelClient) holdsToken() bool {
	return c.bug == ignoreTokens || and(c.token, c.nodes[c.node].has).Cmp(c.token) == 0
}

func (c *modelClient) fresh() bool {
	node := c.nodes[c.node]
	if node.group == nil || node.behind {
		return c.bug == serveAlone && c.islands[c.node] >= 0 && len(c.members(c.islands[c.node])) == 1
	}
	for w, saved := range node.owed {
		if node.has.Bit(w) == 1 {
			delete(node.owed, w)
		} else if saved+2*time.Second < c.now && c.bug != ignoreFreshness {
			return false
		}
	}
	return c.bug == ignoreFreshness || c.bug == excuseAnyBreak || !c.owes(c.node)
}

func (c *modelClient) read(key uint32, then func(Value)) {
	op := Op{Start: c.now, Key: key, Node: uint16(c.node), Outcome: Refused}
	if has := c.nodes[c.node].has; c.fresh() && c.holdsToken() {
		op.Value, _ = c.value(key, has)
		op.Outcome, c.token = OK, has
	}
	c.finish(op, nil, func() {
		if op.Outcome == OK {
			then(op.Value)
		} else {
			c.next()
		}
	})
}

func (c *modelClient) finish(op Op, saver *group, then func()) {
	c.after(c.between(0, 2*tick), func() {
		op.End = c.now + time.Millisecond
		c.session.Add(op)
		if saver != nil {
			c.session.AddReceipt(saver.epoch, c.run.Nodes[saver.host], c.run.Nodes[saver.standby])
		}
		c.after(tick, then)
	})
}

func (c *modelClient) write(op Op) {
	op.Start, op.Node, op.Outcome, op.Value = c.now, uint16(c.node), Refused, c.nextID
	c.nextID++
	if op.Kind == Incr {
		op.Arg, op.Value = Delta(uint64(op.Value)), 0
		if n := len(each(c.ofKey[op.Key])); c.exact && n >= 50 {
			c.next()
			return
		} else if c.exact {
			op.Arg = 1 << n
		}
	}
	node := c.nodes[c.node]
	g := node.group
	if g == nil || node.behind || !c.holdsToken() {
		c.finish(op, nil, func() { c.retry(op) })
		return
	}
	c.after(c.between(0, 4*tick), func() {
		if node.group != g {
			op.Outcome = Uncertain
			c.finish(op, nil, c.next)
			return
		}
		result := c.order(&op, g, node)
		c.after(c.between(0, 4*tick), func() {
			switch {
			case c.bug == applyRefused && c.rng.IntN(20) == 0:
				op.Outcome = Refused
			case node.group != g || c.rng.IntN(40) == 0:
				op.Outcome = Uncertain
			default:
				node.has = or(node.has, result)
				c.token = node.has
			}
			c.finish(op, g, c.next)
		})
	})
}

func (c *modelClient) retry(op Op) {
	switch {
	case c.now >= c.until:
	case !c.holdsToken() && c.rng.IntN(4) == 0, c.nodes[c.node].behind:
		c.reconnect()
		c.next()
	default:
		c.after(c.between(0, 6*tick), func() { c.write(op) })
	}
}

// order runs a write on the host, and returns the key's state afterwards.
func (c *modelClient) order(op *Op, g *group, node *modelNode) *big.Int {
	g.knows = or(g.knows, and(node.has, c.ofKey[op.Key]))
	state := and(g.knows, c.ofKey[op.Key])
	old, losers := c.value(op.Key, state)
	w := modelWrite{value: op.Value, stamp: c.now + g.skew + time.Duration(len(c.writes)), hidden: losers, saved: c.now, writer: c.node, host: g.host}
	op.Outcome = OK
	switch op.Kind {
	case Incr:
		if w.value = op.Arg; c.bug == countTwice && c.rng.IntN(20) == 0 {
			w.value *= 2
		}
		op.Value = old + op.Arg
	case Del:
		if w.value = Absent; old == Absent {
			op.Outcome = Skipped
		}
	case SetIf:
		if old != op.Arg && c.bug != blindCompare {
			op.Outcome = Skipped
		}
	}
	if c.bug == dropLosers {
		w.hidden = nil
	}
	if op.Outcome == OK {
		for _, seen := range each(state) {
			w.stamp = max(w.stamp, c.writes[seen].stamp+1)
		}
		index := len(c.writes)
		state.SetBit(state, index, 1)
		w.saw, c.ofKey[op.Key] = state, or(c.ofKey[op.Key], state)
		c.writes = append(c.writes, w)
		c.feed(g, index)
	}
	g.knows = or(g.knows, state)
	for _, n := range []int{g.host, g.standby} {
		c.nodes[n].has = or(c.nodes[n].has, state)
	}
	return state
}

func (c *modelClient) feed(g *group, index int) {
	for _, n := range g.members {
		node := c.nodes[n]
		node.owed[index] = c.now
		c.after(c.between(0, time.Duration(1+n)*500*time.Millisecond), func() {
			if node.group == g {
				node.has = or(node.has, c.writes[index].saw)
			}
		})
	}
}
