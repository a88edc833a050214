package client

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"time"
)

// thriftyBytes is how far a watch that remembers nothing reads ahead of its loop.
const thriftyBytes = 64 << 10

var errMoved = fmt.Errorf("%w: the client has moved to another node", ErrStale)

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
	Type       string // as in an [Entry]. The app reads such a key's members itself
}

// Watch yields the values of all keys that start with prefix, then Synced, then
// their changes, merges included. A slow loop gets each key's latest value, and
// may miss those between. The values are part of the session: they come from the
// node that serves its calls, and none is older than what a call that names its key
// has seen or saved before the loop asks for it.
//
// When its node fails or refuses, or the client moves, the watch yields Interrupted, and tries the
// nodes for as long as it takes. It then yields what has changed, and Synced.
// A collection can come again under one version, since a merge may bring its members after that.
// The watch remembers each key and its version. It ends with an error only if
// the context ends, the client is closed or the watch is rejected.
//
// If Options.RetryFor is negative, the watch ends at its first failure instead.
// It then remembers nothing, so it may repeat a change, and a slow loop over many keys may fall behind.
func (c *Client) Watch(ctx context.Context, prefix string) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		w := watch{client: c, prefix: prefix, yield: yield, shown: map[string]shown{}}
		for {
			s := c.enter(ctx, time.Time{})
			if s == nil {
				yield(Event{}, c.stopped(ctx))
				return
			}
			s.calls.Done()
			err := w.follow(ctx, s)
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
			c.scout(ctx, time.Time{}, s, []any{"SCAN", 0, "MATCH", Prefix(prefix), "COUNT", 1}, served)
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

// follow shows one node's stream. It returns nil if the app has had enough.
// Once the stream has failed, the events that wait are dropped: the next brings them anew.
func (w *watch) follow(ctx context.Context, s *stay) error {
	c, in := w.client, newInbox(w.prefix)
	c.inboxes.Store(in, nil) // before the node is given the session's token, so that no call falls between
	defer c.inboxes.Delete(in)
	stream, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	defer context.AfterFunc(s.present, func() { fail(errMoved) })()
	go func() { fail(c.listen(stream, s, in)) }()
	for w.round++; in.await(stream) && c.stopped(ctx) == nil; {
		if err := c.reread(stream, in); err != nil {
			fail(err)
		} else if !w.show(in) {
			return nil
		}
	}
	return cmp.Or(c.stopped(ctx), context.Cause(stream))
}

// listen fills an inbox until its stream fails.
//
// Events are held until a token covers them. The next node must then have them
// too, so a key that its values leave out has really been deleted.
func (c *Client) listen(ctx context.Context, s *stay, in *inbox) error {
	cn, err := c.dial(ctx, s.addr, s)
	if err != nil {
		return err
	}
	defer cn.close()
	defer context.AfterFunc(ctx, cn.close)()
	cn.send("ATOLL.WATCH", in.prefix)
	urge := make(chan struct{}, 1)
	defer close(urge)
	go keepAsking(cn, sessionCommand, urge, c.opts.ReplyTimeout/3)
	var held []Event
	for {
		reply, err := cn.receive()
		if err != nil {
			return err
		}
		if event, ok := eventOf(reply); ok {
			if held = append(held, event); len(held) == 1 {
				ring(urge)
			}
			continue
		}
		if !c.reenter(s) {
			return errMoved
		}
		err = c.learn(cn, reply)
		if s.calls.Done(); err != nil {
			return err
		}
		in.add(held...)
		clear(held)
		held = held[:0]
		for c.opts.RetryFor < 0 && in.size() > thriftyBytes && ctx.Err() == nil {
			select {
			case <-in.taken:
			case <-ctx.Done():
			}
		}
	}
}

// reread brings the next event up to what the session's calls have seen of its key.
func (c *Client) reread(ctx context.Context, in *inbox) error {
	keys := in.passed()
	if len(keys) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.opts.ReplyTimeout)
	defer cancel()
	replies, calls := make([]Reply, len(keys)), make([]*call, len(keys))
	for i, key := range keys {
		calls[i] = &call{command: []any{"ATOLL.GET", key}, kind: read, reply: &replies[i]}
	}
	_ = c.run(ctx, calls) // each reply has its error
	for i, key := range keys {
		f, err := asFields(replies[i].Value, replies[i].Err)
		if err != nil {
			return fmt.Errorf("%w: a watched key could not be read (%v)", ErrStale, err)
		}
		event := change(key, f.text("value"), f.exists(), f.text("version"))
		event.Type = f.text("type")
		in.correct(event)
	}
	return nil
}

func change(key, value string, exists bool, version string) Event {
	if !exists {
		return Event{Kind: Deleted, Key: key, Version: version}
	}
	return Event{Kind: Changed, Key: key, Value: value, Version: version}
}

// keepAsking sends a command when urged, and in quiet times as a heartbeat.
func keepAsking(cn *conn, command string, urge <-chan struct{}, heartbeat time.Duration) {
	for open := true; open && cn.resp.Flush() == nil; cn.send(command) {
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
	case len(list) == 4 && (list[0] == "value" || list[0] == "collection"):
		key, _ := list[1].(string)
		value, exists := list[2].(string)
		version, _ := list[3].(string)
		if event = change(key, value, exists, version); list[0] == "collection" {
			event.Type, event.Value = value, ""
		}
	}
	return event, event.Kind != 0
}

// show passes on the next event if it is news, and reports whether the app wants more.
func (w *watch) show(in *inbox) bool {
	event := in.take()
	if w.client.opts.RetryFor < 0 {
		return w.yield(event, nil)
	}
	last, known := w.shown[event.Key]
	switch event.Kind {
	case Changed:
		if w.shown[event.Key] = (shown{event.Version, w.round}); known && last.version == event.Version && event.Type == "" {
			return true
		}
	case Deleted:
		if delete(w.shown, event.Key); !known {
			return true
		}
	case Synced:
		var gone []Event
		for key, state := range w.shown {
			if state.round != w.round {
				gone = append(gone, Event{Kind: Deleted, Key: key})
			}
		}
		if len(gone) > 0 { // they wait their turn, since such a key may have been set again
			in.add(append(gone, event)...)
			return true
		}
		w.failures = 0
	}
	return w.yield(event, nil)
}
