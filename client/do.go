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
	replies := make([]Reply, len(commands))
	var calls []*call
	var size int
	var gaveUp error
	for i, command := range commands {
		k, err := newCall(command, &replies[i])
		switch {
		case err != nil:
			replies[i].Err = err
		case gaveUp != nil:
			k.skip(gaveUp)
		default:
			calls, size = append(calls, k), size+k.size
		}
		if len(calls) == pipelineCommands || size >= pipelineBytes || i == len(commands)-1 && len(calls) > 0 {
			gaveUp = c.run(ctx, calls)
			calls, size = nil, 0
		}
	}
	return replies
}

// run tries until every call has its reply, or else returns why it gave up.
func (c *Client) run(ctx context.Context, calls []*call) error {
	retry := c.newRetry()
	for {
		stopped := c.attempt(ctx, calls)
		if calls = slices.DeleteFunc(calls, func(k *call) bool { return k.done }); len(calls) == 0 {
			return nil
		}
		var again bool
		if stopped == nil {
			again, stopped = retry.wait(ctx)
		}
		if !again {
			for _, k := range calls {
				k.giveUp(stopped)
			}
			return calls[0].reply.Err
		}
	}
}

// attempt sends the calls to one node. It fails only if it is stopped first.
func (c *Client) attempt(ctx context.Context, calls []*call) error {
	if err := c.stopped(ctx); err != nil {
		return err
	}
	select {
	case c.slots <- struct{}{}:
		defer func() { <-c.slots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	cn, moves := c.take()
	var replies []Reply
	var err error
	if cn == nil {
		cn, err = c.dial(ctx, c.addrAt(moves))
	}
	if cn != nil {
		commands := make([][]any, len(calls))
		for i, k := range calls {
			commands[i] = k.next()
		}
		if replies, err = c.exchange(ctx, cn, commands); err == nil {
			c.putBack(cn, moves)
		} else {
			cn.close()
		}
	}
	refused := false
	for i, k := range calls {
		switch {
		case replies != nil:
			k.answered(replies[i])
		case cn != nil:
			k.lost(err)
		default:
			k.unsent(err)
		}
		refused = refused || !k.done
	}
	if stopped := c.stopped(ctx); stopped != nil {
		return stopped // no fault of the node's
	}
	if refused || replies == nil {
		c.moveOn(moves, replies == nil)
	}
	return nil
}

func (c *Client) stopped(ctx context.Context) error {
	if c.life.Err() != nil {
		return ErrClosed
	}
	return ctx.Err()
}

// A retry paces the attempts of one call.
type retry struct {
	client   *Client
	until    time.Time
	failures int
}

func (c *Client) newRetry() retry { return retry{client: c, until: time.Now().Add(c.opts.RetryFor)} }

// wait reports whether to try again. It pauses once every node has had a turn,
// for a random time, so that many clients do not return together.
func (r *retry) wait(ctx context.Context) (again bool, stopped error) {
	r.failures++
	if nodes := len(r.client.opts.Addrs); r.failures%nodes == 0 {
		longest := 10 * time.Millisecond << min(r.failures/nodes, 5)
		select {
		case <-time.After(min(longest/2+rand.N(longest/2), time.Until(r.until))):
		case <-ctx.Done():
		case <-r.client.life.Done():
		}
	}
	stopped = r.client.stopped(ctx)
	return stopped == nil && time.Now().Before(r.until), stopped
}
