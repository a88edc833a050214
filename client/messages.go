package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"
)

// A Message is one that an app has published.
type Message struct {
	Channel, Payload string
	// Subscribed marks a step that is no message. It says that the subscription is in force, at first and after each loss of its node.
	Subscribed bool
}

// Publish sends a message to a channel's subscribers in this island, at most once, and counts them.
func (c *Client) Publish(ctx context.Context, channel, payload string) (int64, error) {
	return as[int64](c.Do(ctx, "PUBLISH", channel, payload))
}

// Subscribe yields the messages of the channels that match a pattern. If its node fails or is cut off, it tries the nodes
// for as long as it takes, and misses what is published meanwhile. If Options.RetryFor is negative, it ends instead.
func (c *Client) Subscribe(ctx context.Context, pattern string) iter.Seq2[Message, error] {
	return func(yield func(Message, error) bool) {
		for failures := 1; ; failures++ {
			s := c.enter(ctx, time.Time{})
			if s == nil {
				yield(Message{}, c.stopped(ctx))
				return
			}
			s.calls.Done()
			err := c.hear(ctx, s, pattern, func(m Message) bool { failures = 1; return yield(m, nil) })
			if err == nil {
				return
			}
			if err = cmp.Or(c.stopped(ctx), err); !passing(err) || c.opts.RetryFor < 0 {
				yield(Message{}, err)
				return
			}
			c.scout(ctx, time.Time{}, s, []any{"PING"}, served)
			c.pause(ctx, failures)
		}
	}
}

// statusChannel has the node's word that it is stale, or fresh again.
const statusChannel = "__atoll__:status"

// hear gives one node's messages to more, until that reports false.
func (c *Client) hear(ctx context.Context, s *stay, pattern string, more func(Message) bool) error {
	cn, err := c.dial(ctx, s.addr, s)
	if err != nil {
		return err
	}
	defer cn.close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, cn.close)
	mayMove := len(c.opts.Addrs) > 1
	if cn.send("PSUBSCRIBE", pattern); mayMove {
		cn.send("PSUBSCRIBE", statusChannel)
	}
	go keepAsking(cn, "PING", ctx.Done(), c.opts.ReplyTimeout/3)
	trust := func() {} // ends the doubt of a node that is stale
	defer func() { trust() }()
	for subscribed := false; ; {
		reply, err := cn.receive()
		if err != nil && (!subscribed || !errors.Is(err, ErrRejected)) { // a node of 0.4.0 may keep its status from the user
			return err
		}
		var m Message
		list, _ := reply.([]any)
		switch {
		case len(list) == 3 && !subscribed:
			m.Subscribed, subscribed = true, true
		case len(list) != 4: // the answer to a PING
			continue
		default:
			m.Channel, _ = list[2].(string)
			m.Payload, _ = list[3].(string)
		}
		if len(list) == 4 && list[1] == statusChannel && mayMove {
			if trust(); m.Payload == "stale" {
				trust = c.doubt(ctx, cn)
			}
			if pattern != statusChannel {
				continue
			}
		}
		if !more(m) {
			return nil
		}
	}
}

// doubt looks after a subscriber whose node is stale, until it is told to stop. If the node has no host, no message
// can reach it. The connection is then closed as soon as the client has a better node.
func (c *Client) doubt(ctx context.Context, cn *conn) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	go func() {
		s, askHost := cn.stay, []any{"PUBSUB", "NUMPAT"}
		for ctx.Err() == nil {
			if reply, answered := c.try(s, s.index, askHost, false); ctx.Err() == nil && (!answered || reply.Err != nil) {
				if c.scout(ctx, time.Time{}, s, askHost, served); s.present.Err() != nil {
					cn.close()
					return
				}
			}
			sleep(ctx, c.life, c.opts.ReplyTimeout/3)
		}
	}()
	return stop
}
