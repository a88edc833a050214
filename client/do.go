package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"
)

// One pipeline stays well inside what a node reads ahead of its answers.
const (
	pipelineCommands = 1000
	pipelineBytes    = 1 << 20
)

// A connection that has rested this long is tried before it carries a write.
// Its node may be gone, and the write would then be in doubt for nothing.
const trustedRest = 100 * time.Millisecond

// A Reply is the result of one command. Value is nil, a string, an int64 or a
// []any of these. A map is a flat list of names and values.
type Reply struct {
	Value any
	Err   error
}

// Do sends any command, with the retries and the session of the other methods,
// and returns a value as in [Reply]. Arguments are strings, byte slices or
// numbers. Commands that change the connection, such as SUBSCRIBE, are rejected.
func (c *Client) Do(ctx context.Context, command ...any) (any, error) {
	reply := c.DoMany(ctx, command)[0]
	return reply.Value, reply.Err
}

// DoMany sends any number of commands in pipelines, and returns a reply for each.
// Each is retried by itself, so they may take effect in any order. Once one has
// run out of retries, those not yet sent fail with ErrTryAgain or ErrStale.
func (c *Client) DoMany(ctx context.Context, commands ...[]any) []Reply {
	return c.doMany(ctx, commands, c.opts.OnceForSets)
}

func (c *Client) doMany(ctx context.Context, commands [][]any, onceForSets bool) []Reply {
	replies := make([]Reply, len(commands))
	var calls []*call
	var size int
	var gaveUp error
	for i, command := range commands {
		k, err := newCall(command, &replies[i])
		switch {
		case err != nil:
			replies[i].Err = err
		case gaveUp == nil:
			k.once = k.once || k.kind == write && (onceForSets || !k.plain) && c.usesIDs()
			calls, size = append(calls, k), size+k.size
		case c.stopped(ctx) != nil:
			k.giveUp(c.stopped(ctx))
		default:
			k.skip(gaveUp)
		}
		if len(calls) == pipelineCommands || size >= pipelineBytes || i == len(commands)-1 && len(calls) > 0 {
			gaveUp = c.run(ctx, calls)
			calls, size = nil, 0
		}
	}
	return replies
}

// usesIDs is false for a second after an island could not keep an ID, which
// spares most writes a refusal first.
func (c *Client) usesIDs() bool {
	refused := c.noIDsAt.Load()
	return c.opts.RetryFor > 0 && (refused == nil || time.Since(*refused) > time.Second)
}

// run tries until every call has its reply, or else returns why it gave up.
func (c *Client) run(ctx context.Context, calls []*call) error {
	until := time.Now().Add(c.opts.RetryFor)
	var kept *conn
	for failures := 1; ; failures++ {
		kept = c.attempt(ctx, calls, kept)
		if calls = slices.DeleteFunc(calls, func(k *call) bool { return k.stage == done }); len(calls) == 0 {
			return nil
		}
		if c.opts.RetryFor > 0 {
			c.pause(ctx, failures)
		}
		if stopped := c.stopped(ctx); stopped != nil || time.Now().After(until) || slices.ContainsFunc(calls, (*call).forgotten) {
			for _, k := range calls {
				k.giveUp(stopped)
			}
			if kept != nil {
				kept.close()
			}
			return calls[0].reply.Err
		}
	}
}

// attempt takes the calls a step further on one node, and leaves that node if it is no help.
// It uses cn if that is not nil, and returns a connection that the next attempt must use.
func (c *Client) attempt(ctx context.Context, calls []*call, cn *conn) *conn {
	if c.stopped(ctx) != nil {
		return cn
	}
	select {
	case c.slots <- struct{}{}:
		defer func() { <-c.slots }()
	case <-ctx.Done():
		return cn
	}
	var replies []Reply
	var err error
	moves := c.movesNow()
	writes := slices.ContainsFunc(calls, func(k *call) bool { return k.kind != read })
	if cn == nil {
		cn, err = c.connect(ctx, moves, writes)
	}
	if cn != nil {
		commands := make([][]any, len(calls))
		for i, k := range calls {
			commands[i] = k.next()
		}
		if replies, err = c.exchange(ctx, cn, commands); replies == nil && writes {
			c.session.lose(cn.ifLost)
		}
	}
	stopped, stuck, keep := c.stopped(ctx), replies == nil, false
	for i, k := range calls {
		before := *k
		switch {
		case replies != nil:
			k.answered(replies[i])
		case cn != nil:
			k.lost(err)
		default:
			k.unsent(err)
		}
		if stopped != nil && replies == nil && k.stage == done {
			k.giveUp(stopped)
		}
		if before.once && !k.once {
			c.noIDsAt.Store(new(time.Now()))
		} else if k.stage == before.stage {
			stuck = true
		}
		keep = keep || k.stage == resending
	}
	if keep {
		return cn
	}
	if err == nil {
		c.putBack(cn)
	}
	if stuck && stopped == nil {
		c.moveOn(moves, replies == nil)
	}
	return nil
}

// connect returns a connection to the node in use.
func (c *Client) connect(ctx context.Context, moves int, forWrite bool) (*conn, error) {
	cn := c.takeIdle()
	if cn == nil {
		return c.dial(ctx, c.addrAt(moves))
	}
	if forWrite && time.Since(cn.used) > trustedRest {
		if _, err := c.exchange(ctx, cn, nil); err != nil {
			return nil, err
		}
	}
	return cn, nil
}

// stopped is the error of a call that must not go on.
func (c *Client) stopped(ctx context.Context) error {
	if c.life.Err() != nil {
		return ErrClosed
	}
	return ctx.Err()
}

// pause waits each time that every node has had a turn. The wait is random, so
// that many clients do not return together.
func (c *Client) pause(ctx context.Context, failures int) {
	if nodes := len(c.opts.Addrs); failures%nodes == 0 {
		least := 5 * time.Millisecond << min(failures/nodes, 5)
		select {
		case <-time.After(least + rand.N(least)):
		case <-ctx.Done():
		case <-c.life.Done():
		}
	}
}
