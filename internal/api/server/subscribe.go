package server

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"atoll/internal/api/watch"
	"atoll/internal/data/glob"
	"atoll/internal/data/record"
	"atoll/internal/island/pubsub"
)

var subscribeCommands = []*command{
	{name: "subscribe", arity: -2, kind: barrier, pubsub: true, listens: true, run: (*conn).subscribe, summary: "Listens to channels."},
	{name: "psubscribe", arity: -2, kind: barrier, pubsub: true, listens: true, run: (*conn).subscribe, summary: "Listens to the channels that match patterns."},
	{name: "ssubscribe", arity: -2, kind: barrier, pubsub: true, listens: true, run: (*conn).subscribe, summary: "Listens to shard channels."},
	{name: "sunsubscribe", arity: -1, kind: barrier, pubsub: true, run: (*conn).unsubscribe, summary: "Stops listening to shard channels."},
	{name: "unsubscribe", arity: -1, kind: barrier, pubsub: true, run: (*conn).unsubscribe, summary: "Stops listening to channels."},
	{name: "punsubscribe", arity: -1, kind: barrier, pubsub: true, run: (*conn).unsubscribe, summary: "Stops listening to patterns."},
}

const (
	keyspaceChannel = "__keyspace@0__:"
	keyeventChannel = "__keyevent@0__:"
	statusChannel   = "__atoll__:status"

	maxSubscriptions    = 10000    // of a connection
	maxSubscribedBytes  = 16 << 20 // of a node
	maxIslandTopicBytes = 64 << 20 // the host knows them all
)

var (
	eventNames = [record.Events]string{record.WasSet: "set", record.WasDeleted: "del", record.WasIncremented: "incrby",
		record.WasExpired: "expired", record.WasTimed: "expire", record.WasPersisted: "persist",
		record.FieldSet: "hset", record.FieldRemoved: "hdel", record.FieldIncremented: "hincrby", record.MemberAdded: "sadd", record.MemberRemoved: "srem",
		record.ScoreSet: "zadd", record.ScoreRemoved: "zrem", record.ScoreIncremented: "zincr",
		record.EntryAdded: "xadd", record.EntryRemoved: "xdel", record.StreamTrimmed: "xtrim", record.GroupAdded: "xgroup-create", record.GroupMoved: "xgroup-setid",
		record.GroupRemoved: "xgroup-destroy", record.ConsumerAdded: "xgroup-createconsumer", record.ConsumerRemoved: "xgroup-delconsumer",
		record.LeftPushed: "lpush", record.RightPushed: "rpush", record.LeftPopped: "lpop", record.RightPopped: "rpop",
		record.ItemRemoved: "lrem", record.ItemInserted: "linsert", record.ItemSet: "lset", record.ListTrimmed: "ltrim"}

	errSubscriptions = fmt.Sprintf("ERR too many subscriptions: the limits are %d for a connection, %d MiB for a node and %d MiB for an island",
		maxSubscriptions, maxSubscribedBytes>>20, maxIslandTopicBytes>>20)
)

type subscriptions struct {
	channels, patterns, shards map[string]bool

	since    map[pubsub.Topic]pubsub.Stamp // of the answer that confirmed each
	inbox    inbox
	told     *question // ends once the island knows of the inbox's topics
	bytes    int64
	asked    int  // queued commands whose keys the watcher has been asked for
	narrowed bool // since it was last asked
	stale    bool // the last status that was sent
}

// of returns the subscriptions that a command is about.
func (s *subscriptions) of(command []byte) map[string]bool {
	if isPattern(command) {
		return s.patterns
	} else if isSharded(command) {
		return s.shards
	}
	return s.channels
}

func isPattern(command []byte) bool { return named(command[:1], "p") }

func isSharded(command []byte) bool { return named(command, "ssubscribe", "sunsubscribe") }

func topicKind(command []byte) pubsub.Kind {
	if isPattern(command) {
		return pubsub.Pattern
	}
	return channelKind(isSharded(command))
}

func (s *subscriptions) count() int { return len(s.channels) + len(s.patterns) + len(s.shards) }

// onlyListens reports whether replies share the connection with messages, and look like them.
func (c *conn) onlyListens() bool {
	return c.subscriptions != nil && c.subscriptions.count() > 0 && !c.out.RESP3
}

func subscriptionBytes(name string) int64 { return int64(pubsub.Topic{Name: name}.Weight()) }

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

// want asks the watcher and the island for what the subscriptions need, and those that calls are about to add.
func (c *conn) want(calls []call) {
	s, topics := c.subscriptions, map[pubsub.Topic]bool{}
	for kind, names := range [...]map[string]bool{pubsub.Channel: s.channels, pubsub.Pattern: s.patterns, pubsub.Shard: s.shards} {
		for name := range names {
			topics[pubsub.Topic{Kind: pubsub.Kind(kind), Name: name}] = true
		}
	}
	for _, k := range calls {
		for _, t := range topicsOf(topicKind(k.args[0]), k.args[1:]) {
			if len(t.Name) <= maxPatternBytes {
				topics[t] = true
			}
		}
	}
	var keys []string
	for t := range topics {
		if t.Kind != pubsub.Shard {
			keys = append(keys, keyPatterns(t.Name, t.Kind == pubsub.Pattern)...)
		}
	}
	if s.told = nil; slices.ContainsFunc(c.server.listen(&s.inbox, topics), isForApps) && len(calls) > 0 {
		s.told = c.server.put(pubsub.Question{Verb: pubsub.Totals}, calls[0].arrived+c.server.hold, c.sock.wake)
	}
	s.asked, s.narrowed = len(calls), false
	c.watcher.Want(glob.NewSet(keys...))
}

// isForApps is false for the topics of a node's own notices, which need not wait for the host.
func isForApps(t pubsub.Topic) bool {
	return !strings.HasPrefix(t.Name, "__key") && t.Name != statusChannel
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

// subscribed holds k until no change or message after its reply can be missed.
func (c *conn) subscribed(k *call) bool {
	if c.subscriptions == nil {
		c.listener = listener{watcher: c.server.hub.Notices(c.callCourier), subscriptions: &subscriptions{channels: map[string]bool{}, patterns: map[string]bool{}, shards: map[string]bool{},
			since: map[pubsub.Topic]pubsub.Stamp{}}}
		c.subscriptions.inbox.sock = c.sock
	}
	if !k.wanted {
		c.want(c.subscribing(k))
	}
	told := c.subscriptions.told
	return c.watcher.InForce() && (told == nil || told.ended.Load())
}

// subscribing marks and lists k and the like commands behind it, so that they wait together.
// It stops at any command that could keep one of them from running.
func (c *conn) subscribing(k *call) []call {
	k.wanted = true
	calls, size := []call{*k}, 0
	for i := range c.queue {
		if &c.queue[i] != k {
			continue
		}
		for j := i + 1; j < len(c.queue); j++ {
			next := &c.queue[j]
			if size += next.weight; size > 1<<20 || next.is(barrier) && !next.cmd.pubsub {
				break
			}
			if next.is(barrier) && next.cmd.listens {
				next.wanted, calls = true, append(calls, *next)
			}
		}
	}
	return calls
}

// endWanted takes a call that want has asked for, once it is answered in any way.
func (c *conn) endWanted(k *call) {
	if s := c.subscriptions; s != nil {
		if s.asked, s.narrowed = s.asked-1, s.narrowed || k.refusal != ""; s.narrowed {
			c.renewInterest()
		}
	}
}

func (c *conn) subscribe(args [][]byte) {
	s := c.subscriptions
	if refusal := c.checkSubscriptions(args); refusal != "" {
		c.out.Error(refusal)
		s.narrowed = true
		return
	}
	for _, name := range args[1:] {
		c.setSubscribed(args[0], string(name), true)
	}
	if s.stale && !isSharded(args[0]) {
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
	if told := c.subscriptions.told; count > maxSubscriptions || size > maxSubscribedBytes || told != nil && told.answer != nil && told.answer.Counts[1] > maxIslandTopicBytes {
		return errSubscriptions
	}
	return ""
}

func (c *conn) unsubscribe(args [][]byte) {
	for c.subscriptions != nil && len(c.out.Buf) < maxReplyBytes && c.sendPublished() { // their publishers have counted this one
	}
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
		size, t := subscriptionBytes(name), pubsub.Topic{Kind: topicKind(command), Name: name}
		if s.of(command)[name] = true; !on {
			delete(s.of(command), name)
			delete(s.since, t)
			size, s.narrowed = -size, true
		} else if s.told != nil && s.told.answer != nil {
			s.since[t] = s.told.answer.Stamp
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
	if s := c.subscriptions; s == nil {
		c.out.Int(0)
	} else if isSharded(command) {
		c.out.Int(int64(len(s.shards)))
	} else {
		c.out.Int(int64(s.count() - len(s.shards)))
	}
}

// sendPublished sends the next message of another app, and reports whether there was one.
func (c *conn) sendPublished() bool {
	switch m := c.server.audience.next(&c.subscriptions.inbox); {
	case m == nil:
		return false
	case m.to.Kind == pubsub.Channel:
		c.publish([]byte(m.to.Name), m.payload, m.stamp)
	case c.subscriptions.shards[m.to.Name] && !m.stamp.Before(c.subscriptions.since[m.to]):
		c.message("smessage", []byte(m.to.Name), m.payload)
	}
	return true
}

// notify sends an update as the messages that the connection has subscribed to.
func (c *conn) notify(u *watch.Update) {
	if u.Kind != watch.Changed {
		c.notifyStatus(u.Kind != watch.Fresh)
		c.ended = c.ended || u.Kind == watch.Ended // a subscriber reads its keys again when it reconnects
		return
	}
	kind := u.Event
	if c.subscriptions.stale && (kind == record.GroupUsed || kind == record.StreamTended) { // it stands for the stream's earlier writes too
		kind = record.EntryAdded
	}
	event, classes := eventNames[kind], c.server.eventClasses()
	if classes.allow(kind, 'K') {
		c.scratch = append(append(c.scratch[:0], keyspaceChannel...), u.Key...)
		c.publish(c.scratch, []byte(event), pubsub.Stamp{})
	}
	if classes.allow(kind, 'E') {
		c.scratch = append(append(c.scratch[:0], keyeventChannel...), event...)
		c.publish(c.scratch, u.Key, pubsub.Stamp{})
	}
}

// publish sends a message to the subscriptions that were confirmed before it was published. A node's own has the zero stamp.
func (c *conn) publish(channel, payload []byte, stamp pubsub.Stamp) {
	s := c.subscriptions
	if s.channels[string(channel)] && !stamp.Before(s.since[pubsub.Topic{Name: string(channel)}]) {
		c.message("message", channel, payload)
	}
	for pattern := range s.patterns {
		if glob.Match(pattern, channel) && !stamp.Before(s.since[pubsub.Topic{Kind: pubsub.Pattern, Name: pattern}]) {
			c.patternMessage(pattern, channel, payload)
		}
	}
}

func (c *conn) notifyStatus(stale bool) {
	c.subscriptions.stale, c.holding.warned = stale, false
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
		c.message("message", []byte(name), status)
	}
}

func (c *conn) message(kind string, channel, payload []byte) {
	c.out.Push(3)
	c.out.Text(kind)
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
