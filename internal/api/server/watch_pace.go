package server

import (
	"cmp"
	"time"

	"atoll/internal/island/fresh"
)

// A value that waits in the app's socket cannot be replaced by a newer one. So a watch holds back while the app has some unread.
const (
	lagCheck = 200 * time.Millisecond
	// An app that has lagged for longer than slowLag is checked before every send, for slowFor.
	// Its library may take all that there is at once, and then work through that.
	slowLag = 20 * time.Millisecond
	slowFor = 5 * time.Second
	// longestHold is for an app that polls: what it finds in its socket must be recent, however seldom it looks.
	// One that is at work on its socket is sent nothing until that is empty.
	longestHold = time.Second
	// leastReads tell an app's pace from one pause.
	leastReads = 4
)

type pacing struct {
	on                        bool // from "synced", unless the app's socket is out of sight
	backlog                   bool // one send was not enough, and the rest follows unless the app is at work on it
	checkAt, since, slowUntil time.Duration
	intake                    intake
}

// An intake is how an app has been reading since its socket was last empty.
type intake struct {
	unread          int // at the last look
	reads           int // looks that found less than the one before
	bytes           int64
	firstAt, lastAt time.Duration // of those
}

func (in *intake) look(unread int, now time.Duration) {
	if now-in.lastAt > longestHold {
		in.reads = 0
	}
	if unread < in.unread {
		if in.reads == 0 {
			in.firstAt, in.bytes = now, 0
		} else {
			in.bytes += int64(in.unread - unread)
		}
		in.reads, in.lastAt = in.reads+1, now
	}
	in.unread = unread
}

// outpacedBy reports whether the app would take too long over so many bytes, and is not catching up either.
func (in *intake) outpacedBy(waiting int64) bool {
	took := in.lastAt - in.firstAt
	return in.reads >= leastReads && took >= lagCheck && waiting >= in.bytes && float64(waiting)*took.Seconds() > float64(in.bytes)*fresh.MaxAge.Seconds()
}

// appLags reports whether the watch's updates should stay with the watcher for now.
// If the app reads too slowly to be sent them, the watch ends while its socket is empty, so that it is told at once.
func (c *conn) appLags() bool {
	p, sock := &c.pacing, &c.sock.endpoint
	if !p.on || c.now < p.checkAt || c.watcher == nil || !c.watcher.HasUnread() {
		return false
	}
	if caller := c.caller(); caller != nil {
		sock = &caller.sock
	}
	var unread int
	unread, p.on = sock.unreadByPeer()
	p.intake.look(unread, c.now)
	if unread == 0 {
		if p.on && p.intake.outpacedBy(c.watcher.UnreadBytes()) {
			c.endWatch("the app reads too slowly to stay within 2 s of its keys")
		}
		if p.since, p.intake = 0, (intake{}); c.now >= p.slowUntil {
			p.checkAt = c.now + lagCheck
		}
		return false
	}
	if p.since = cmp.Or(p.since, c.now); c.now-p.since > slowLag {
		p.slowUntil = c.now + slowFor
	}
	held := c.now - p.since
	if p.intake.reads == 0 && (p.backlog || held >= longestHold) {
		p.since = 0
		return false
	}
	c.wakeBy(c.now + time.Millisecond + min(held/4, slowLag))
	return true
}

// caughtUp ends a backlog. The check waits, since a sweep brings a long one in parts.
func (p *pacing) caughtUp(now time.Duration) {
	if p.backlog {
		p.backlog, p.checkAt = false, now+lagCheck
	}
}
