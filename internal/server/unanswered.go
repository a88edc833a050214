package server

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A client whose calls overlap on one connection resends only those that it has no reply to.
// Its resend can therefore start at any increment that was the first without one.

// A firstUnanswered is such an increment.
type firstUnanswered struct {
	outset
	repliedAt time.Duration // 0 until its reply has been sent
	end       int64         // the reply bytes up to then
}

// tidyEvery is how many of them come between two looks at what the client has taken.
const tidyEvery = 16

// noteIncrement comes as k is parsed, and before it is added to the input.
func (c *conn) noteIncrement(k *call, key uint64) {
	k.start = outset{extent: c.input, key: key, at: k.arrived}
	if c.justWoke(c.now, 0) { // it may have waited in the kernel
		k.start.at -= c.server.leastTimeout()
	}
	if c.first.key == 0 {
		c.setFirst(k.start)
	}
}

// noteAnswers comes before the replies so far are sent.
func (c *conn) noteAnswers() {
	if c.trail != nil && len(c.out.Buf) > 0 && c.first.key == 0 && c.opening.key == 0 && c.answeredAll() {
		c.noteClosingBurst()
	}
	if c.first.key == 0 {
		return
	}
	if i := slices.IndexFunc(c.queue, func(k call) bool { return k.start.key != 0 }); i < 0 {
		c.first, c.answered = outset{}, true
		c.trail.resendsAtOnce.Store(false)
	} else if c.queue[i].start != c.first {
		c.answered = true
		c.setFirst(c.queue[i].start)
	}
}

func (c *conn) setFirst(s outset) {
	c.first = s
	all, tr := &c.server.attempts, c.trail
	tr.resendsAtOnce.Store(c.library)
	all.record(c.id, func() {
		tr.overlaps = c.library && c.overlaps
		if len(tr.firsts)%tidyEvery == tidyEvery-1 {
			all.dropTaken(tr)
		}
		if len(tr.firsts) == maxStarts { // the oldest are those that a lost reply leaves
			tr.firsts = slices.Delete(tr.firsts, maxStarts/2, maxStarts*3/4)
		}
		tr.firsts = append(tr.firsts, firstUnanswered{outset: s})
	})
}

// noteReplies comes after they have been sent.
func (c *conn) noteReplies() {
	tr := c.trail // only this goroutine changes it
	if len(tr.firsts) == 0 || !c.answered && tr.sent == c.sock.sent || len(c.out.Buf) > 0 || c.sock.broken.Load() {
		return
	}
	c.answered = false
	now := c.server.backend.Now() // the process may have stalled since it read the clock
	c.server.attempts.update(func() {
		tr.sent = c.sock.sent
		for i := len(tr.firsts) - 1; i >= 0 && tr.firsts[i].repliedAt == 0; i-- {
			if f := &tr.firsts[i]; f.outset != c.first {
				f.repliedAt, f.end = now, tr.sent
			}
		}
		c.tidyFirsts()
	})
}

// tidyFirsts needs the lock. An old one must not be in doubt again while a later reply is being sent.
func (c *conn) tidyFirsts() {
	if tr := c.trail; len(tr.firsts) > 0 && c.now-tr.firsts[0].at > c.server.leastTimeout() {
		c.server.attempts.dropTaken(tr)
	}
}

func (t *attempts) dropTaken(tr *trail) {
	tr.firsts = slices.Delete(tr.firsts, 0, len(tr.firsts)-max(len(t.untaken(tr, true)), len(t.mayBeUnread(tr))))
}

// mayBeUnread is the last of a trail's firsts, from those whose replies a busy app may have left in its kernel. If the node is killed,
// a library whose calls overlap learns that as it writes. It throws those replies away, and resends their commands.
func (t *attempts) mayBeUnread(tr *trail) []firstUnanswered {
	if !tr.overlaps {
		return nil
	}
	firsts, now := tr.firsts[max(0, len(tr.firsts)-savedUnread):], t.now()
	for len(firsts) > 0 && firsts[0].repliedAt != 0 && now-firsts[0].repliedAt > t.leastTimeout {
		firsts = firsts[1:]
	}
	return firsts
}

// untaken is those of a trail's firsts whose replies the client may not have read. Its kernel has acked
// the others. A late one can cross with its timeout, and it then resets the connection at once.
func (t *attempts) untaken(tr *trail, mayReset bool) []firstUnanswered {
	now, acked := t.now(), tr.sent-int64(tr.sock.unsent()+tr.sock.queued(unix.SIOCOUTQ))
	for i, f := range slices.Backward(tr.firsts) {
		crossed := mayReset && f.repliedAt-f.at > t.leastTimeout && now-f.repliedAt <= t.leastTimeout
		if f.repliedAt != 0 && f.end <= acked && !crossed {
			return tr.firsts[i+1:]
		}
	}
	return tr.firsts
}
