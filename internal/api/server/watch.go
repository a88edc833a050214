package server

import (
	"golang.org/x/sys/unix"

	"atoll/internal/api/watch"
	"atoll/internal/data/record"
)

// relayedBytes is the room for values in a Door's socket pair, and again in its caller's socket.
const relayedBytes = 16 << 10

var watchCommands = []*command{
	{name: "atoll.watch", arity: 2, kind: barrier, run: (*conn).watchPrefix, summary: "Streams the values of the keys with a prefix, then their changes."},
	{name: "atoll.unwatch", arity: 1, kind: barrier, run: (*conn).unwatch, summary: "Ends ATOLL.WATCH."},
}

// A listener is a connection's watch or its subscriptions. It has one or the other.
type listener struct {
	watcher       *watch.Watcher // nil if it has neither
	subscriptions *subscriptions
	holding       holding
	pacing        pacing
}

func (c *conn) watchPrefix(args [][]byte) {
	switch {
	case c.watcher != nil:
		c.out.Error("ERR a connection that has subscribed cannot watch")
	case len(args[1]) > record.MaxKeyBytes:
		c.out.Error(errKeyTooLarge)
	default:
		c.watcher = c.server.hub.Values(string(args[1]), c.brought, c.callCourier)
		c.queueLittle()
	}
}

// queueLittle keeps values out of the kernel until the client has room for them. There they would grow old, megabytes of them.
func (c *conn) queueLittle() {
	if caller := c.caller(); caller != nil {
		c.sock.setOption(unix.SOL_SOCKET, unix.SO_SNDBUF, relayedBytes)
		caller.sock.setOption(unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, relayedBytes)
	} else {
		c.sock.setOption(unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, smallShareBytes)
	}
}

func (e *endpoint) setOption(level, option, value int) {
	_ = e.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), level, option, value) })
}

func (c *conn) unwatch([][]byte) {
	if c.subscriptions == nil {
		c.stopListening()
	}
	c.out.Status("OK")
}

func (c *conn) stopListening() {
	if c.watcher != nil {
		c.watcher.Close()
	}
	if c.subscriptions != nil {
		c.server.subscribed.Add(-c.subscriptions.bytes)
		c.server.listen(&c.subscriptions.inbox, nil)
	}
	c.listener = listener{}
}

// permitInStream refuses k if its reply could be taken for part of the connection's stream.
func (c *conn) permitInStream(k *call) {
	switch name := k.cmd.name; {
	case name == "ping" || name == "quit" || name == "reset":
	case c.subscriptions == nil:
		if name != "atoll.unwatch" && (name != "atoll.session" || len(k.args) > 1) {
			k.refusal = "ERR Can't execute '" + name + "': only ATOLL.UNWATCH / ATOLL.SESSION / PING / QUIT / RESET are allowed during ATOLL.WATCH"
		}
	case c.onlyListens() && !k.cmd.pubsub:
		k.refusal = "ERR Can't execute '" + name + "': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context"
	}
}

// stream sends a listener its next updates. What the client is not ready for
// stays with the watcher, which bounds it.
func (c *conn) stream() {
	if !c.mayKeepCourier() {
		c.sock.moveApart()
	}
	if c.subscriptions != nil {
		c.renewInterest()
	} else if c.stopping.Load() {
		c.endWatch("this node is stopping")
	}
	if c.appLags() {
		return
	}
	for until := c.server.backend.Now() + briefBurst; c.watcher != nil && !c.ended && c.sock.unsent() == 0; {
		if len(c.out.Buf) >= smallShareBytes || c.server.backend.Now() > until { // its client's commands get a turn
			c.pacing.backlog = c.pacing.backlog || c.watcher.HasUnread()
			c.callCourier()
			return
		}
		if c.holdsStream() {
			return
		}
		sent := c.subscriptions != nil && c.sendPublished()
		switch u := c.watcher.Next(); {
		case u == nil && !sent:
			c.caughtUp()
			return
		case u == nil:
		case u.Kind == watch.Changed && c.hides(u.Key):
		case c.subscriptions != nil:
			c.notify(u)
		default:
			c.sendValue(u)
		}
	}
}

func (c *conn) sendValue(u *watch.Update) {
	switch u.Kind {
	case watch.Changed:
		start := len(c.out.Buf)
		c.out.Push(4)
		kind, value := "value", u.Value
		if u.Type != record.TypeString {
			kind, value = "collection", []byte(u.Type.String())
		}
		c.out.Text(kind)
		c.out.Bulk(u.Key)
		c.out.Value(value, !u.Event.Removes())
		c.out.Text(u.Version)
		c.pacing.sent += len(c.out.Buf) - start
		c.see(c.server.backend.Seen())
	case watch.Synced:
		c.out.Push(1)
		c.out.Text("synced")
		c.pacing.on, c.pacing.sent = true, 0
		c.see(c.server.backend.Seen())
	default:
		c.endWatch(u.Reason)
	}
}

func (c *conn) endWatch(reason string) {
	c.out.Error(c.finalIfLost("STALE the watch has ended: " + reason))
	c.stopListening()
}
