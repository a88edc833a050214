package client

import (
	"cmp"
	"context"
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

// Subscribe yields the messages of the channels that match a pattern. If its node fails, it tries the nodes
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

// hear gives one node's messages to more, until that reports false.
func (c *Client) hear(ctx context.Context, s *stay, pattern string, more func(Message) bool) error {
	cn, err := c.dial(ctx, s.addr, s)
	if err != nil {
		return err
	}
	defer cn.close()
	defer context.AfterFunc(ctx, cn.close)()
	cn.send("PSUBSCRIBE", pattern)
	ended := make(chan struct{})
	defer close(ended)
	go keepAsking(cn, "PING", ended, c.opts.ReplyTimeout/3)
	for {
		reply, err := cn.receive()
		if err != nil {
			return err
		}
		var m Message
		if list, _ := reply.([]any); len(list) == 4 {
			m.Channel, _ = list[2].(string)
			m.Payload, _ = list[3].(string)
		} else if m.Subscribed = len(list) == 3; !m.Subscribed {
			continue // the answer to a PING
		}
		if !more(m) {
			return nil
		}
	}
}
