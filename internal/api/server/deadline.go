package server

import "time"

// overduePoll is how often a call that is past its time is looked at.
const overduePoll = 100 * time.Millisecond

// reply answers the call at the front, or reports false if it must wait. Each wait ends by the call's deadline, and may ask
// for an earlier wake. None need ask for that last one, and none could: a call can pass from one wait to another while it sleeps.
func (c *conn) reply(k *call) bool {
	if c.replyUnlessHeld(k) {
		return true
	}
	if due := k.arrived + c.server.backstop; c.now < due {
		c.wakeBy(due)
	} else {
		c.wakeBy(c.now + overduePoll)
	}
	return false
}
