package server

import (
	"cmp"
	"time"
)

// A value that waits in the app's socket cannot be replaced by a newer one. So a watch holds back while the app has some unread.
const (
	lagCheck = 200 * time.Millisecond
	// An app that has lagged for longer than slowLag is checked before every send, for slowFor.
	// Its library may take all that there is at once, and then work through that.
	slowLag = 20 * time.Millisecond
	slowFor = 5 * time.Second
	// longestHold is for an app that polls: what it finds in its socket must be recent, however seldom it looks.
	longestHold = time.Second
)

type pacing struct {
	on                        bool // from "synced", unless the app's socket is out of sight
	backlog                   bool // one send was not enough, and the rest follows unchecked
	checkAt, since, slowUntil time.Duration
}

// appLags reports whether the watch's updates should stay with the watcher for now.
func (c *conn) appLags() bool {
	p, sock := &c.pacing, &c.sock.endpoint
	if !p.on || p.backlog || c.now < p.checkAt || !c.watcher.HasUnread() {
		return false
	}
	if caller := c.caller(); caller != nil {
		sock = &caller.sock
	}
	var unread int
	if unread, p.on = sock.unreadByPeer(); unread == 0 {
		if p.since = 0; c.now >= p.slowUntil {
			p.checkAt = c.now + lagCheck
		}
		return false
	}
	if p.since = cmp.Or(p.since, c.now); c.now-p.since > slowLag {
		p.slowUntil = c.now + slowFor
	}
	held := c.now - p.since
	if held >= longestHold {
		p.since = 0
		return false
	}
	c.wakeBy(c.now + min(time.Millisecond+held/4, longestHold-held))
	return true
}

// caughtUp ends a backlog. The check waits, since a sweep brings a long one in parts.
func (p *pacing) caughtUp(now time.Duration) {
	if p.backlog {
		p.backlog, p.checkAt = false, now+lagCheck
	}
}
