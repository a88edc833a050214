package server

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"atoll/internal/api/watch"
	"atoll/internal/data/glob"
	"atoll/internal/data/record"
)

var subscribeCommands = []*command{
	{name: "subscribe", arity: -2, kind: barrier, pubsub: true, listens: true, run: (*conn).subscribe, summary: "Listens to keyspace notifications."},
	{name: "psubscribe", arity: -2, kind: barrier, pubsub: true, listens: true, run: (*conn).subscribe, summary: "Listens to the keyspace notifications that match patterns."},
	{name: "unsubscribe", arity: -1, kind: barrier, pubsub: true, run: (*conn).unsubscribe, summary: "Stops listening to channels."},
	{name: "punsubscribe", arity: -1, kind: barrier, pubsub: true, run: (*conn).unsubscribe, summary: "Stops listening to patterns."},
}

const (
	keyspaceChannel = "__keyspace@0__:"
	keyeventChannel = "__keyevent@0__:"
	statusChannel   = "__atoll__:status"

	maxSubscriptions     = 10000    // of a connection
	maxSubscribedBytes   = 16 << 20 // of a node
	subscriptionOverhead = 200
)

var (
	eventNames = [...]string{record.WasSet: "set", record.WasDeleted: "del", record.WasIncremented: "incrby",
		record.WasExpired: "expired", record.WasTimed: "expire", record.WasPersisted: "persist"}

	errSubscriptions = fmt.Sprintf("ERR too many subscriptions: the limits are %d for a connection and %d MiB for a node", maxSubscriptions, maxSubscribedBytes>>20)
)

type subscriptions struct {
	channels, patterns map[string]bool
	bytes              int64
	asked              int  // queued commands whose keys the watcher has been asked for
	narrowed           bool // since it was last asked
	stale              bool // the last status that was sent
}

// of returns the subscriptions that a command is about.
func (s *subscriptions) of(command []byte) map[string]bool {
	if isPattern(command) {
		return s.patterns
	}
	return s.channels
}

func isPattern(command []byte) bool { return named(command[:1], "p") }

func (s *subscriptions) count() int { return len(s.channels) + len(s.patterns) }

// onlyListens reports whether replies share the connection with messages, and look like them.
func (c *conn) onlyListens() bool {
	return c.subscriptions != nil && c.subscriptions.count() > 0 && !c.out.RESP3
}

func subscriptionBytes(name string) int64 { return int64(4*len(name) + subscriptionOverhead) }

// keyPatterns match the keys whose changes reach a channel or a pattern.
func keyPatterns(name string, pattern bool) []string {
	if !pattern {
		name = glob.Quote(name)
	}
	for _, event := range eventNames {
		if glob.Match(name, []byte(keyeventChannel+event)) {
			return []string{"*"}
		}
	}
	return glob.After(name, keyspaceChannel)
}

// want asks the watcher for the keys of the subscriptions, and of those that calls are about to add.
func (c *conn) want(calls []call) {
	s := c.subscriptions
	var keys []string
	for name := range s.channels {
		keys = append(keys, keyPatterns(name, false)...)
	}
	for name := range s.patterns {
		keys = append(keys, keyPatterns(name, true)...)
	}
	for _, k := range calls {
		for _, name := range k.args[1:] {
			keys = append(keys, keyPatterns(string(name), isPattern(k.args[0]))...)
		}
	}
	s.asked, s.narrowed = len(calls), false
	c.watcher.Want(glob.NewSet(keys...))
}

func (c *conn) renewInterest() {
	switch s := c.subscriptions; {
	case s.asked > 0:
	case s.count() == 0:
		c.stopListening()
	case s.narrowed:
		c.want(nil)
	}
}

// subscribed holds k until no change after its reply can be missed.
func (c *conn) subscribed(k *call) bool {
	if c.subscriptions == nil {
		c.listener = listener{c.server.hub.Notices(c.sock.wake), &subscriptions{channels: map[string]bool{}, patterns: map[string]bool{}}}
	}
	if c.subscriptions.asked == 0 {
		c.want(c.subscribing(k))
	}
	return c.watcher.InForce()
}

// subscribing lists k and the like commands behind it, so that they wait together.
// It stops at any command that could keep one of them from running.
func (c *conn) subscribing(k *call) []call {
	calls, size := []call{*k}, 0
	for i := range c.queue {
		if &c.queue[i] != k {
			continue
		}
		for _, next := range c.queue[i+1:] {
			if size += next.weight; size > 1<<20 || next.is(barrier) && !next.cmd.pubsub {
				break
			}
			if next.is(barrier) && next.cmd.listens {
				calls = append(calls, next)
			}
		}
	}
	return calls
}

func (c *conn) subscribe(args [][]byte) {
	s := c.subscriptions
	s.asked--
	if refusal := c.checkSubscriptions(args); refusal != "" {
		c.out.Error(refusal)
		s.narrowed = true
		c.renewInterest()
		return
	}
	for _, name := range args[1:] {
		c.setSubscribed(args[0], string(name), true)
	}
	if s.stale {
		for _, name := range args[1:] {
			c.sendStatus(string(name), isPattern(args[0]))
		}
	}
}

func (c *conn) checkSubscriptions(args [][]byte) (refusal string) {
	count, size := c.subscriptions.count(), c.server.subscribed.Load()
	for _, name := range args[1:] {
		if len(name) > maxPatternBytes {
			return errPatternTooLarge
		}
		if !c.subscriptions.of(args[0])[string(name)] {
			count, size = count+1, size+subscriptionBytes(string(name))
		}
	}
	if count > maxSubscriptions || size > maxSubscribedBytes {
		return errSubscriptions
	}
	return ""
}

func (c *conn) unsubscribe(args [][]byte) {
	names := args[1:]
	if s := c.subscriptions; s != nil && len(names) == 0 {
		for _, name := range slices.Sorted(maps.Keys(s.of(args[0]))) {
			names = append(names, []byte(name))
		}
	}
	if len(names) == 0 {
		c.confirm(args[0], "", false)
	}
	for _, name := range names {
		c.setSubscribed(args[0], string(name), false)
	}
	if s := c.subscriptions; s != nil && s.count() == 0 && s.asked == 0 {
		c.stopListening()
	}
}

// setSubscribed adds or removes one subscription, and confirms it.
func (c *conn) setSubscribed(command []byte, name string, on bool) {
	if s := c.subscriptions; s != nil && s.of(command)[name] != on {
		size := subscriptionBytes(name)
		if s.of(command)[name] = true; !on {
			delete(s.of(command), name)
			size, s.narrowed = -size, true
		}
		s.bytes += size
		c.server.subscribed.Add(size)
	}
	c.confirm(command, name, true)
}

func (c *conn) confirm(command []byte, name string, hasName bool) {
	c.out.Push(3)
	c.out.Text(strings.ToLower(string(command)))
	c.out.Value([]byte(name), hasName)
	if c.subscriptions == nil {
		c.out.Int(0)
	} else {
		c.out.Int(int64(c.subscriptions.count()))
	}
}

// notify sends an update as the messages that the connection has subscribed to.
func (c *conn) notify(u *watch.Update) {
	if u.Kind != watch.Changed {
		c.notifyStatus(u.Kind != watch.Fresh)
		c.ended = c.ended || u.Kind == watch.Ended // a subscriber reads its keys again when it reconnects
		return
	}
	event, classes := eventNames[u.Event], c.server.eventClasses()
	if classes.allow(u.Event, 'K') {
		c.scratch = append(append(c.scratch[:0], keyspaceChannel...), u.Key...)
		c.publish(c.scratch, []byte(event))
	}
	if classes.allow(u.Event, 'E') {
		c.scratch = append(append(c.scratch[:0], keyeventChannel...), event...)
		c.publish(c.scratch, u.Key)
	}
}

func (c *conn) publish(channel, payload []byte) {
	if c.subscriptions.channels[string(channel)] {
		c.message(channel, payload)
	}
	for pattern := range c.subscriptions.patterns {
		if glob.Match(pattern, channel) {
			c.patternMessage(pattern, channel, payload)
		}
	}
}

func (c *conn) notifyStatus(stale bool) {
	c.subscriptions.stale = stale
	for channel := range c.subscriptions.channels {
		c.sendStatus(channel, false)
	}
	for pattern := range c.subscriptions.patterns {
		c.sendStatus(pattern, true)
	}
}

// sendStatus uses a message, since stock clients take an error out of turn for
// another command's reply. It spares keyevent channels, whose payloads are keys.
func (c *conn) sendStatus(name string, pattern bool) {
	status := []byte("fresh")
	if c.subscriptions.stale {
		status = []byte("stale")
	}
	switch {
	case pattern && (len(keyPatterns(name, true)) > 0 || glob.Match(name, []byte(statusChannel))):
		c.patternMessage(name, []byte(statusChannel), status)
	case !pattern && (name == statusChannel || strings.HasPrefix(name, keyspaceChannel)):
		c.message([]byte(name), status)
	}
}

func (c *conn) message(channel, payload []byte) {
	c.out.Push(3)
	c.out.Text("message")
	c.out.Bulk(channel)
	c.out.Bulk(payload)
}

func (c *conn) patternMessage(pattern string, channel, payload []byte) {
	c.out.Push(4)
	c.out.Text("pmessage")
	c.out.Text(pattern)
	c.out.Bulk(channel)
	c.out.Bulk(payload)
}
