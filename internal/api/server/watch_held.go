package server

import (
	"time"

	"atoll/internal/data/users"
	"atoll/internal/island/fresh"
)

// heldLimit leaves a held listener time to hear that what it has is old, before that is so.
const heldLimit = fresh.MaxAge - 200*time.Millisecond

// A holding is a listener's wait for news of its user.
type holding struct {
	since time.Duration
	// warned says that its subscriber was told "stale" for this alone, so the watcher will not say "fresh".
	warned bool
}

// holdsStream keeps updates back while the user's rights are in doubt. Saying that they are late shows no data.
func (c *conn) holdsStream() bool {
	s, h := c.server, &c.holding
	if s.doubt(c.user.Name, c.now, false) == users.Sure && c.roster == s.logins.roster.Load() {
		h.since = 0
		return false
	}
	if h.since == 0 && s.cfg.Users != nil {
		h.since = max(1, min(c.now, s.cfg.Users.UsersAsOf())) // which is from before any freeze
	}
	switch c.wakeBy(c.now + meetPoll); {
	case c.now-h.since < heldLimit:
	case c.subscriptions == nil:
		c.endWatch(notReady)
	case !c.subscriptions.stale:
		c.notifyStatus(true)
		h.warned = true
	}
	return true
}

// caughtUp follows the last update that was waiting.
func (c *conn) caughtUp() {
	c.pacing.caughtUp(c.now)
	if c.holding.warned {
		c.notifyStatus(false)
	}
}
