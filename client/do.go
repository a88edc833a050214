package client

import (
	"cmp"
	"context"
	"fmt"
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
	var replies []Reply
	for len(commands) > 0 {
		next := slices.IndexFunc(commands, c.waitsInTurns)
		switch {
		case next < 0 && replies == nil:
			return c.doMany(ctx, commands, c.opts.OnceForSets)
		case next < 0:
			next = len(commands)
			fallthrough
		case next > 0:
			replies, commands = append(replies, c.doMany(ctx, commands[:next], c.opts.OnceForSets)...), commands[next:]
		default:
			replies, commands = append(replies, c.block(ctx, commands[0])), commands[1:]
		}
	}
	return replies
}

func (c *Client) doMany(ctx context.Context, commands [][]any, onceForSets bool) []Reply {
	replies := make([]Reply, len(commands))
	var calls []*call
	var size int
	var gaveUp error
	for i, command := range commands {
		k, err := c.newCall(command, &replies[i], onceForSets)
		switch {
		case err != nil:
			replies[i].Err = err
		case gaveUp == nil:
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
	c.markInboxes(commands)
	return replies
}

func (c *Client) markInboxes(commands [][]any) {
	c.inboxes.Range(func(in, _ any) bool {
		in.(*inbox).mark(commands)
		return true
	})
}

// newCall also decides whether the call gets an ID.
func (c *Client) newCall(command []any, reply *Reply, onceForSets bool) (*call, error) {
	k, err := newCall(command, reply)
	if err != nil {
		return nil, err
	} else if k.ownID {
		c.doubtedPops.leaveToApp(k.id)
	}
	k.once = k.once || k.kind == write && (onceForSets || !k.plain) && (c.usesIDs() || k.isPop() && c.opts.RetryFor > 0)
	return k, nil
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
	c.awaitCancelled(ctx, calls)
	var kept *conn
	for failures := 1; ; failures++ {
		var failed *stay
		kept, failed = c.attempt(ctx, until, calls, kept)
		if calls = slices.DeleteFunc(calls, func(k *call) bool { return k.stage == done }); len(calls) == 0 {
			return nil
		} else if k := calls[0]; k.leavesDoubt() && k.stage == settling {
			k.giveUp(c.stopped(ctx))
			return k.reply.Err
		}
		if k := calls[failures%len(calls)]; failed != nil && k.stage == settling {
			c.scout(ctx, until, failed, k.next(), settles)
		} else if failed != nil {
			c.scout(ctx, until, failed, k.next(), served)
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

var errCrowded = fmt.Errorf("%w: the call's time ran out behind other calls", ErrUnreachable)

// attempt takes the calls a step further on one node. It uses cn if that is not nil, and returns
// a connection that the next attempt must use. It leaves a node that gives no answer, or refuses a write.
// If the node fails only reads and questions, which others can be asked at no risk, it returns the stay.
func (c *Client) attempt(ctx context.Context, until time.Time, calls []*call, cn *conn) (kept *conn, failed *stay) {
	if c.opts.RetryFor < 0 {
		until = time.Time{}
	}
	var s *stay
	if c.stopped(ctx) == nil && (calls[0].blocks || c.await(ctx, until, nil, c.slots)) {
		if !calls[0].blocks { // or idle workers would keep all other calls waiting
			defer func() { <-c.slots }()
		}
		switch {
		case cn == nil:
			s = c.enter(ctx, until)
		case c.reenter(cn.stay):
			s = cn.stay
		default:
			return c.resendBehind(ctx, calls, cn), nil
		}
	}
	if s == nil {
		for _, k := range calls {
			if k.reply.Err == nil && c.stopped(ctx) == nil {
				k.reply.Err = errCrowded
			}
		}
		return cn, nil
	}
	defer s.calls.Done()
	var replies []Reply
	var err error
	began := time.Now()
	if cn == nil {
		cn, err = c.connect(ctx, s, anyWrite(calls))
	}
	if cn != nil {
		replies, err = c.send(ctx, cn, calls)
	}
	stopped, stuck, refused, keep := c.stopped(ctx), false, false, false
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
			if k.kind == before.kind { // else no island keeps an ID for this one
				c.noIDsAt.Store(new(time.Now()))
			}
		} else if k.stage == before.stage {
			stuck = true
			refused = refused || !k.harmless()
		}
		keep = keep || k.stage == resending
	}
	if keep {
		return cn, nil
	}
	if err == nil && cn != nil {
		c.putBack(cn)
	}
	switch {
	case stopped != nil:
		if replies == nil {
			c.probe(s, calls[0])
		}
	case replies == nil:
		c.closeIdle(s)
		c.moveOn(s, time.Since(began) >= c.opts.ReplyTimeout)
	case refused:
		c.moveOn(s, false)
	case stuck && !slices.ContainsFunc(calls, func(k *call) bool { return k.stage != done && !k.harmless() }):
		return nil, s
	}
	return nil, nil
}

// harmless reports that the call's next command writes nothing.
func (k *call) harmless() bool { return k.kind == read || k.stage == settling }

func anyWrite(calls []*call) bool {
	return slices.ContainsFunc(calls, func(k *call) bool { return k.kind != read })
}

// send exchanges each call's next command.
func (c *Client) send(ctx context.Context, cn *conn, calls []*call) (replies []Reply, err error) {
	commands := make([][]any, len(calls))
	for i, k := range calls {
		commands[i] = k.next()
	}
	if anyWrite(calls) {
		return c.exchangeWrites(ctx, cn, calls, commands)
	}
	return c.exchange(ctx, cn, commands)
}

// resendBehind resends writes on a node that the client has left, and returns cn while that should go on.
// That node may be across a split, so a write that it answers is then settled on the present one.
func (c *Client) resendBehind(ctx context.Context, calls []*call, cn *conn) (kept *conn) {
	cn.stay = nil
	calls = slices.DeleteFunc(slices.Clone(calls), func(k *call) bool { return k.stage != resending })
	replies, err := c.send(ctx, cn, calls)
	for i, k := range calls {
		if err != nil || served(replies[i]) {
			k.stage = settling
		} else if k.answered(replies[i]); k.stage == resending {
			kept = cn
		}
	}
	if kept == nil {
		cn.close()
	}
	return kept
}

// connect returns a connection to the node of s.
func (c *Client) connect(ctx context.Context, s *stay, forWrite bool) (*conn, error) {
	cn := c.takeIdle(s)
	if cn == nil {
		var err error
		if cn, err = c.dial(ctx, s.addr, s); err != nil {
			return nil, err
		}
	}
	if forWrite {
		if err := c.prepareWrite(ctx, cn); err != nil {
			return nil, err
		}
	}
	return cn, nil
}

// prepareWrite tries a connection that has rested, and waits out a floor for all keys. The node would hold
// the write for that too, but a call that ended there would be in doubt, and raise the floor again.
func (c *Client) prepareWrite(ctx context.Context, cn *conn) error {
	for ask := time.Since(cn.used) > trustedRest || c.session.floor() > cn.floor; ask || cn.floor > 0 && cn.wait > 0; ask = false {
		if !ask && !sleep(ctx, cn.stay.life, time.Until(cn.used.Add(cn.wait))) {
			cn.close()
			return unreachable(cn.addr, cmp.Or(ctx.Err(), cn.stay.life.Err()))
		}
		if _, err := c.exchange(ctx, cn, nil); err != nil {
			return err
		}
	}
	return nil
}

// sleep reports false if either context has ended first.
func sleep(ctx, life context.Context, wait time.Duration) bool {
	select {
	case <-time.After(wait):
		return true
	case <-ctx.Done():
	case <-life.Done():
	}
	return false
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
		sleep(ctx, c.life, least+rand.N(least))
	}
}
