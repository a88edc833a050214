package fresh

import (
	"cmp"
	"slices"
	"time"

	"atoll/internal/data/wire"
)

// These are in milliseconds.
const (
	// Earliest is the start of 2025. A wall clock that reads less has not been set.
	Earliest = 1_735_689_600_000
	// WallTolerance is how far a wall clock may be from the mesh clock and count as right.
	WallTolerance = 60_000
	// longestOff is the most time off that an island believes of its wall clocks. It
	// bounds what wrong ones can do, where they cannot be told from right ones.
	longestOff = 7 * 24 * 3_600_000
	// leastOff is less than any reboot takes.
	leastOff = 997
	// guessCost is far more than two boot clocks drift apart in a split, so a clock
	// that has run throughout outweighs one that stopped, however briefly.
	guessCost = 3_600_000
	// inStep is the difference between two clocks that a message's delay explains.
	inStep = 2_000
)

// An Offer is what a member tells a new host of the time.
type Offer struct {
	Reading
	running         bool
	wall, wallError int64
	heardAt         time.Duration
}

// Offer is this node's part in Settle.
func (c *Clock) Offer(now time.Duration) Offer {
	best, running := c.best(now)
	return Offer{Reading: best, running: running, wall: c.wall().UnixMilli(), wallError: c.wallError}
}

// Append appends the encoding of o.
func (o Offer) Append(b []byte) []byte {
	return wire.AppendInt(wire.AppendInt(wire.AppendBool(o.Reading.Append(b), o.running), o.wall), o.wallError)
}

// ReadOffer is the reverse of Append.
func ReadOffer(r *wire.Reader) Offer {
	return Offer{Reading: ReadReading(r), running: r.Bool(), wall: r.Int(), wallError: r.Int()}
}

// Heard notes when an offer came, so that its wait for the others costs no time.
func (o *Offer) Heard(now time.Duration) { o.heardAt = now }

// Settle gives a new epoch its clock: the best running one, or else a guess from
// all the wall clocks. The offers include this node's own.
func (c *Clock) Settle(now time.Duration, offers []Offer) {
	c.way = 0 // its own offer has that
	var running []Reading
	var walls []int64
	for i := range offers {
		o := &offers[i]
		waited := (now - o.heardAt).Milliseconds()
		if o.wall += waited; o.Time != 0 {
			o.Time += waited
		}
		if walls = append(walls, o.wall); o.running {
			running = append(running, o.Reading)
		}
	}
	if c.running {
		running = append(running, c.Read(now))
	}
	if len(running) == 0 {
		c.set(now, restart(offers))
		return
	}
	best := running[0]
	for _, r := range running[1:] {
		best = choose(best, r, walls)
	}
	c.set(now, best)
}

// SettlePartial is Settle for an epoch with no whole copy. Its writes have not seen the values that they
// replace, and outrank them only by time. So a clock that has lost time goes on from the latest at which it can have stopped.
func (c *Clock) SettlePartial(now time.Duration, offers []Offer) {
	running := c.running || slices.ContainsFunc(offers, func(o Offer) bool { return o.running })
	c.Settle(now, offers)
	if r := c.Read(now); !running && !slices.ContainsFunc(offers, func(o Offer) bool { return o.Blind >= r.Blind }) {
		r.Time, r.Since = r.Time+SaveEvery.Milliseconds(), r.Since+SaveEvery.Milliseconds()
		c.set(now, r)
	}
}

// restart sets a clock that no node has running. It goes on from the best saved
// one by the middle estimate of the time off. Of two estimates it takes the
// lesser, since a write that is stamped in the future beats all until then.
func restart(offers []Offer) Reading {
	offers = slices.Clone(offers)
	slices.SortStableFunc(offers, func(a, b Offer) int {
		return cmp.Or(cmp.Compare(min(b.Time, 1), min(a.Time, 1)), cmp.Compare(b.ran(), a.ran()))
	})
	r := offers[0].Reading
	var estimates []int64
	for _, o := range offers {
		if t, ok := o.estimate(r.Time); ok {
			estimates = append(estimates, t)
		}
	}
	slices.Sort(estimates)
	t := cmp.Or(r.Time, Earliest)
	if len(estimates) > 0 {
		t = max(t, estimates[(len(estimates)-1)/2])
	} else {
		r.Blind++
		t += r.Time % leastOff // or two islands that have each lost time would have one setting
	}
	return r.setAnew(t, t-r.measured()+guessCost)
}

// estimate is the time by one node's wall clock, if that can be believed of a mesh
// clock that stopped at saved. A wall clock that was wrong may be as wrong still, or
// may have been put right, so the lesser of those two counts.
func (o Offer) estimate(saved int64) (t int64, ok bool) {
	if saved == 0 {
		return o.wall, o.wall >= Earliest
	}
	candidates := []int64{o.wall - o.wallError}
	if distance(o.wallError, 0) > WallTolerance {
		candidates = append(candidates, o.wall)
	}
	slices.Sort(candidates)
	i := slices.IndexFunc(candidates, func(t int64) bool { return t > saved-WallTolerance && t <= saved+longestOff })
	return candidates[max(i, 0)], i >= 0
}

// outweighs reports whether r is the better of two clocks by their histories alone.
// As much time has passed for both, so the one that has measured more has guessed less.
func (r Reading) outweighs(other Reading) bool {
	switch {
	case r.SameClock(other):
		return false
	case r.Blind != other.Blind && r.Blind < other.Blind == (r.Time > other.Time):
		return r.Blind < other.Blind // the other is behind, and knows why
	case r.mayComeFrom(other) || other.mayComeFrom(r):
		return r.measured() > other.measured()
	}
	// Each has been guessed since they parted, so a guess less says nothing. It may have been off meanwhile.
	return r.Guesses != other.Guesses && r.ran() > other.ran()+guessCost
}

// choose settles between two running clocks. If their histories do not tell, the wall clocks vote.
func choose(a, b Reading, walls []int64) Reading {
	if a.Time > b.Time {
		a, b = b, a
	}
	forEarlier, forLater := 0, 0
	for _, wall := range walls {
		switch da, db := distance(wall, a.Time), distance(wall, b.Time); {
		case min(da, db) > longestOff:
		case da <= db:
			forEarlier++
		default:
			forLater++
		}
	}
	if a.SameClock(b) || b.outweighs(a) || !a.outweighs(b) && (forEarlier == 0 || forLater > forEarlier) {
		return b
	}
	if b.Time-a.Time <= inStep {
		a.Time = b.Time
	}
	return a
}

func distance(a, b int64) int64 { return max(a-b, b-a) }
