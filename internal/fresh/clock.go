package fresh

import (
	"time"

	"atoll/internal/wire"
)

// A Clock is the mesh's time, in Unix milliseconds. The boot clock advances it
// and hosts hand it on, so a wall clock does not decide which of two concurrent
// writes wins. Wall clocks are asked only how long an island was off, when none
// of its nodes has a running clock; see settle.go.
type Clock struct {
	reading Reading // at boot time zero
	running bool    // false until the node has met a host; reading then lacks the time that it was off
	guess   int64   // of that time, by this node alone

	wall      func() time.Time
	wallError int64 // the wall clock less the mesh clock, when that last ran
}

// A Reading is a clock's time, and how far to trust it. Clocks that differ in
// more than Time have been set apart from each other.
type Reading struct {
	Time int64 // 0 if the node has never had a running clock
	// Since is Time less the span that boot clocks have measured, where each guess forfeits guessCost.
	Since int64
	// Guesses counts how often the clock was set with no running one to copy.
	// Blind counts those at which no wall clock could be believed, so that it lost time.
	Guesses, Blind uint64
}

// Append appends the encoding of r.
func (r Reading) Append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendInt(wire.AppendInt(b, r.Time), r.Since), r.Guesses), r.Blind)
}

// ReadReading is the reverse of Append.
func ReadReading(r *wire.Reader) Reading { return Reading{r.Int(), r.Int(), r.Uint(), r.Uint()} }

// SameClock reports whether two readings come from one setting of the clock.
func (r Reading) SameClock(other Reading) bool {
	return r.Since == other.Since && r.Guesses == other.Guesses
}

func (r Reading) measured() int64 { return r.Time - r.Since }

// SaveEvery is how often a node saves its clock at least.
const SaveEvery = time.Minute

// Saved is what a node keeps of its clock across restarts.
type Saved struct {
	Reading
	WallError int64
}

// NewClock goes on from what a node saved, until it meets a running clock.
func NewClock(now time.Duration, saved Saved, wall func() time.Time) *Clock {
	c := &Clock{reading: saved.Reading, wall: wall, wallError: saved.WallError}
	if saved.Time != 0 {
		c.reading.Time -= now.Milliseconds()
	}
	c.guess = restart([]Offer{c.Offer(now)}).Time - c.Now(now)
	return c
}

// Now is the mesh time.
func (c *Clock) Now(now time.Duration) int64 { return c.reading.Time + now.Milliseconds() + c.guess }

// Running reports whether the clock is more than this node's own guess.
func (c *Clock) Running() bool { return c.running }

// Read is Now with its history, and without this node's own guess.
func (c *Clock) Read(now time.Duration) Reading {
	r := c.reading
	if r != (Reading{}) {
		r.Time += now.Milliseconds()
	}
	return r
}

// WallError is how far the wall clock is ahead of the mesh clock, in milliseconds.
func (c *Clock) WallError(now time.Duration) int64 { return c.wall().UnixMilli() - c.Now(now) }

func (c *Clock) set(now time.Duration, r Reading) {
	r.Time -= now.Milliseconds()
	c.reading, c.running, c.guess = r, true, 0
}

// Follow takes the host's reading, since an island has one clock. If this node's
// was the better one, it is returned, for the host to Consider.
func (c *Clock) Follow(now time.Duration, host Reading) (own Reading, better bool) {
	own = c.Read(now)
	if c.running && own.SameClock(host) {
		// A reading that looks early was most likely delayed, so it pulls this clock back only by enough to cancel drift.
		host.Time = max(host.Time, own.Time-1)
	}
	better = c.running && own.outweighs(host)
	c.set(now, host)
	return own, better
}

// Consider takes a member's reading if it is the better one.
func (c *Clock) Consider(now time.Duration, r Reading) {
	if own := c.Read(now); c.running && r.outweighs(own) {
		c.set(now, choose(own, r, nil))
	}
}

// Correct moves the clock by some milliseconds, as one that all others must yield to.
func (c *Clock) Correct(now time.Duration, by int64) {
	r := c.Read(now)
	r.Time, r.Since, r.Guesses = r.Time+by, r.Since+by-guessCost, r.Guesses+1
	c.set(now, r)
}
