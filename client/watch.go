package client

import (
	"context"
	"iter"
	"time"
)

// An EventKind says what an [Event] reports.
type EventKind uint8

const (
	// Changed gives a key's present value.
	Changed EventKind = iota + 1
	// Deleted says that a key has no value any more.
	Deleted
	// Synced says that every current value has been given, and changes follow.
	Synced
	// Interrupted says that the values may be out of date until the next Synced.
	Interrupted
)

// An Event is one step of a watch.
type Event struct {
	Kind       EventKind
	Key, Value string
	Version    string // empty for a delete that happened during an interruption
	Cause      error  // of an interruption
}

// Watch yields the values of all keys that start with prefix, then Synced, then
// their changes, merges included. A slow loop gets each key's latest value, and
// may miss those between. The values are part of the session.
//
// When its node fails or refuses, the watch yields Interrupted, and tries the
// nodes for as long as it takes. It then yields what has changed, and Synced.
// For that it remembers each key and its version. It ends with an error only if
// the context ends, the client is closed or the watch is rejected.
//
// If Options.RetryFor is negative, the watch ends at its first failure instead.
// It then remembers nothing, so it may repeat a change.
func (c *Client) Watch(ctx context.Context, prefix string) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		w := watch{client: c, prefix: prefix, yield: yield, shown: map[string]shown{}}
		for moves := c.movesNow(); ; moves++ {
			err := w.follow(ctx, c.addrAt(moves))
			if err == nil {
				return
			}
			if stopped := c.stopped(ctx); stopped != nil {
				err = stopped
			}
			if !passing(err) || c.opts.RetryFor < 0 {
				yield(Event{}, err)
				return
			}
			if w.failures++; w.failures == 1 && !yield(Event{Kind: Interrupted, Cause: err}, nil) {
				return
			}
			c.pause(ctx, w.failures)
		}
	}
}

type watch struct {
	client *Client
	prefix string
	yield  func(Event, error) bool

	shown    map[string]shown // the keys that have a value, as far as the app knows
	round    int              // counts connections
	failures int              // since the last Synced
}

type shown struct {
	version string
	round   int // the last in which the node sent the key
}

// follow reads one node's stream. It returns nil if the app has had enough.
//
// Events are held until a token covers them. The next node must then have them
// too, so a key that its values leave out has really been deleted.
func (w *watch) follow(ctx context.Context, addr string) error {
	c := w.client
	cn, err := c.dial(ctx, addr)
	if err != nil {
		return err
	}
	defer cn.close()
	defer context.AfterFunc(ctx, cn.close)()
	w.round++
	cn.send("ATOLL.WATCH", w.prefix)
	urge := make(chan struct{}, 1)
	defer close(urge)
	go askForTokens(cn, urge, c.opts.ReplyTimeout/3)
	var held []Event
	for {
		reply, err := cn.receive()
		if err != nil {
			return err
		}
		if event, ok := eventOf(reply); ok {
			if held = append(held, event); len(held) == 1 {
				select {
				case urge <- struct{}{}:
				default:
				}
			}
			continue
		}
		if err := c.learn(cn, reply); err != nil {
			return err
		}
		for _, event := range held {
			if err := c.stopped(ctx); err != nil || !w.show(event) {
				return err
			}
		}
		clear(held)
		held = held[:0]
	}
}

// askForTokens asks when urged, and in quiet times as a heartbeat.
func askForTokens(cn *conn, urge <-chan struct{}, heartbeat time.Duration) {
	for open := true; open && cn.resp.Flush() == nil; cn.send(sessionCommand) {
		select {
		case _, open = <-urge:
		case <-time.After(heartbeat):
		}
	}
}

func eventOf(reply any) (event Event, ok bool) {
	switch list, _ := reply.([]any); {
	case len(list) == 1 && list[0] == "synced":
		event.Kind = Synced
	case len(list) == 4 && list[0] == "value":
		event.Key, _ = list[1].(string)
		event.Version, _ = list[3].(string)
		if event.Value, ok = list[2].(string); ok {
			event.Kind = Changed
		} else {
			event.Kind = Deleted
		}
	}
	return event, event.Kind != 0
}

// show passes on what is news, and reports whether the app wants more.
func (w *watch) show(event Event) bool {
	if w.client.opts.RetryFor < 0 {
		return w.yield(event, nil)
	}
	last, known := w.shown[event.Key]
	switch event.Kind {
	case Changed:
		if w.shown[event.Key] = (shown{event.Version, w.round}); known && last.version == event.Version {
			return true
		}
	case Deleted:
		if delete(w.shown, event.Key); !known {
			return true
		}
	case Synced:
		w.failures = 0
		for key, state := range w.shown {
			if state.round != w.round && !w.show(Event{Kind: Deleted, Key: key}) {
				return false
			}
		}
	}
	return w.yield(event, nil)
}
