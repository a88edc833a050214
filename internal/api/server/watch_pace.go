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
	// An app is sent firstPart of a burst, which is more than most libraries take at once, and the rest only as it reads.
	// Each part that it takes at one go makes the next partGrowth times as large, for slowFor.
	firstPart, largestPart, partGrowth = 2 * smallShareBytes, 8 << 20, 8
)

type pacing struct {
	on                        bool // from "synced", unless the app's socket is out of sight
	backlog                   bool // one send was not enough, and the rest follows unless the app is at work on it
	checkAt, since, slowUntil time.Duration
	intake                    intake

	sent, part int           // bytes since its socket was last empty, and how many it may have
	partUntil  time.Duration // after which that is firstPart again
}

// An intake is how an app has been reading since it was last sent all that there was.
type intake struct {
	atWork          bool // it has taken only some of what is in its socket
	unread          int  // at the last look
	reads           int  // looks that found less than the one before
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
		in.reads, in.lastAt, in.atWork = in.reads+1, now, in.atWork || unread > 0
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
	if c.now >= p.partUntil {
		p.part = firstPart
	}
	if !p.on || c.now < p.checkAt && p.sent < p.part || c.watcher == nil || !c.watcher.HasUnread() {
		return false
	}
	if caller := c.caller(); caller != nil {
		sock = &caller.sock
	}
	var unread int
	if unread, p.on = sock.unreadByPeer(); !p.on {
		return false
	}
	holds, tooSlow := p.judge(unread, c.watcher.UnreadBytes(), c.now)
	if tooSlow {
		c.endWatch("the app reads too slowly to stay within 2 s of its keys")
	} else if holds {
		c.wakeBy(c.now + time.Millisecond + min((c.now-p.since)/4, slowLag))
	}
	return holds
}

// judge takes a look at the app's socket, while so many bytes wait in the node.
func (p *pacing) judge(unread int, waiting int64, now time.Duration) (holds, tooSlow bool) {
	if p.intake.look(unread, now); unread == 0 {
		return false, p.emptied(waiting, now)
	}
	if p.since = cmp.Or(p.since, now); now-p.since > slowLag {
		p.slowUntil = now + slowFor
	}
	switch {
	case p.intake.atWork:
		return true, false
	case now-p.since >= longestHold:
		p.part, p.partUntil = p.sent+largestPart, now+longestHold
	case !p.backlog || p.sent >= p.part:
		return true, false
	}
	p.since = 0
	return false, false
}

// emptied reports whether the app is too slow for what waits. If not, it sets the size of the next part.
func (p *pacing) emptied(waiting int64, now time.Duration) (tooSlow bool) {
	in, took := &p.intake, now-cmp.Or(p.since, now)
	tooSlow = in.outpacedBy(waiting) || in.atWork && took > fresh.MaxAge && waiting >= int64(p.sent)
	if in.atWork {
		p.part, p.partUntil = min(max(int(float64(p.sent)*longestHold.Seconds()/max(took, time.Millisecond).Seconds()), firstPart), largestPart), now+slowFor
	} else if p.sent >= p.part {
		p.part, p.partUntil = min(p.part*partGrowth, largestPart), now+slowFor
	}
	if !in.atWork || waiting < int64(p.part) { // or else its pace may take several parts to show
		*in = intake{}
	}
	if in.atWork, p.since, p.sent = false, 0, 0; now >= p.slowUntil {
		p.checkAt = now + lagCheck
	}
	return tooSlow
}

// caughtUp ends a backlog. The check waits, since a sweep brings a long one in parts.
func (p *pacing) caughtUp(now time.Duration) {
	if p.backlog {
		p.backlog, p.checkAt = false, now+lagCheck
	}
}
