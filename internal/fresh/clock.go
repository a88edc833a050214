package fresh

import "time"

// A Clock is the mesh's time, in Unix milliseconds. It starts from the founder's
// wall clock; after that the boot clock advances it and hosts hand it on, so a
// wrong wall clock does not decide which of two concurrent writes wins.
type Clock struct {
	offset  time.Duration // mesh time less boot time
	running bool          // false while it is only a guess from the disk and the wall clock
}

// NewClock starts from a guess, which holds until the node meets a running clock.
func NewClock(now time.Duration, guess int64) *Clock {
	return &Clock{offset: time.Duration(guess)*time.Millisecond - now}
}

// Now is the mesh time.
func (c *Clock) Now(now time.Duration) int64 { return (now + c.offset).Milliseconds() }

// Running reports whether the clock is more than a guess.
func (c *Clock) Running() bool { return c.running }

// Raise takes another running clock's time if that is later, or if this one is a guess.
func (c *Clock) Raise(now time.Duration, t int64) {
	if !c.running || t > c.Now(now) {
		c.offset, c.running = time.Duration(t)*time.Millisecond-now, true
	}
}

// Follow takes the host's time. A reading that looks early was most likely
// delayed, so it pulls this clock back by only a little: enough to cancel drift.
func (c *Clock) Follow(now time.Duration, t int64) {
	c.offset -= time.Millisecond
	c.Raise(now, t)
}
