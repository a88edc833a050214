package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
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
			calls, size = append(calls, k), size+sizeOf(command)
		}
		if len(calls) == pipelineCommands || size >= pipelineBytes || i == len(commands)-1 && len(calls) > 0 {
			gaveUp = c.run(ctx, calls)
			calls, size = nil, 0
		}
	}
	return replies
}

func sizeOf(command []any) (size int) {
	for _, arg := range command {
		size += 16
		switch arg := arg.(type) {
		case string:
			size += len(arg)
		case []byte:
			size += len(arg)
		}
	}
	return size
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

// A kind says when a command may be sent again.
type kind uint8

const (
	unknown   kind = iota // only after a refusal
	read                  // at any time
	write                 // only after a refusal
	forbidden             // it would change a connection that later calls use
)

var kinds = map[string]kind{}

func init() {
	for kind, names := range map[kind]string{
		read: "GET MGET EXISTS SCAN DBSIZE PING ECHO INFO COMMAND CONFIG " +
			"ATOLL.GET ATOLL.PEEK ATOLL.CONFLICTS ATOLL.CONFLICTED ATOLL.STATUS ATOLL.OUTCOME",
		write: "SET MSET DEL INCR DECR INCRBY DECRBY ATOLL.SETIF ATOLL.DELIF ATOLL.RESTORE ATOLL.DISMISS",
		forbidden: "HELLO AUTH RESET QUIT MULTI SUBSCRIBE PSUBSCRIBE UNSUBSCRIBE PUNSUBSCRIBE " +
			"ATOLL.WATCH ATOLL.UNWATCH ATOLL.SESSION ATOLL.RECEIPT",
	} {
		for name := range strings.FieldsSeq(names) {
			kinds[name] = kind
		}
	}
}

// A call is one command on its way to a reply.
type call struct {
	command []any
	kind    kind
	reply   *Reply // its error is the last attempt's, until done
	done    bool
}

func newCall(command []any, reply *Reply) (*call, error) {
	var name string
	if len(command) > 0 {
		name, _ = command[0].(string)
	}
	k := &call{command: command, kind: kinds[strings.ToUpper(name)], reply: reply}
	if name == "" {
		return nil, fmt.Errorf("%w: a command starts with its name, as a string", ErrRejected)
	}
	if k.kind == forbidden {
		return nil, fmt.Errorf("%w: %s needs a connection of its own", ErrRejected, name)
	}
	return k, nil
}

func (k *call) next() []any { return k.command }

func (k *call) answered(reply Reply) {
	*k.reply, k.done = reply, !passing(reply.Err)
	if refusal, ok := reply.Err.(*ServerError); ok && errors.Is(refusal, ErrUncertain) {
		id, _, _ := strings.Cut(refusal.Message, " ")
		k.reply.Err, k.done = &UncertainError{ID: id, Cause: refusal}, true
	}
}

func (k *call) lost(err error) {
	if k.unsent(err); k.kind != read {
		k.reply.Err, k.done = &UncertainError{Cause: err}, true
	}
}

func (k *call) unsent(err error) { k.reply.Err, k.done = err, !passing(err) }

func (k *call) giveUp(stopped error) {
	if k.reply.Err == nil {
		k.reply.Err = stopped
	} else if stopped != nil {
		k.reply.Err = fmt.Errorf("%w (%w)", stopped, k.reply.Err)
	}
}

func (k *call) skip(cause error) {
	refusal := ErrTryAgain
	if k.kind == read {
		refusal = ErrStale
	}
	k.reply.Err = fmt.Errorf("%w: not sent, after an earlier command failed (%v)", refusal, cause)
}
