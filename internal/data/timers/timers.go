// Package timers has the times on which the promises about a split rest, and derives them from the mesh's longest path.
// Each is from the break, unless it says otherwise. The tests say how they must relate.
package timers

import "time"

// The promises.
const (
	// MaxAge is the staleness of a read, and so the length from which a break is a real split.
	MaxAge = 2 * time.Second
	// Outage is for how long a fault may stop an island's writes.
	Outage = 5 * time.Second
)

// Finding a break, and the ways round it.
const (
	// SwapTimeout outlasts a 200 ms gap between transports, with time to try the new one. No link between sites drops sooner.
	SwapTimeout = 550 * time.Millisecond
	// LossLag is when a view shows a break at the latest, unless its links are long or strained.
	LossLag = 1300 * time.Millisecond
	// SearchGap is the time between a search's waves of dials.
	SearchGap = 80 * time.Millisecond
	// SweptAfter is how long after a view's loss each absent node has been dialled.
	SweptAfter = 1300 * time.Millisecond
)

// The patience of a side that has lost its standby.
const (
	// LeastElection is the least time, besides a link's round trip, to a write on such a side. The other side's proofs count on it.
	LeastElection = 500 * time.Millisecond
	// LossWait makes a split real from the view's loss, where the break has no date.
	LossWait = MaxAge + 200*time.Millisecond
	// WaitLimit ends the wait sooner if links were slow to drop, or have flapped. It runs from the last service.
	WaitLimit = 3300 * time.Millisecond
	// LeastWait is what the loss of a host or standby earns, however long writes have waited.
	LeastWait = 700 * time.Millisecond
	// SearchLimit is WaitLimit for a search that has found a path.
	SearchLimit = Outage - LeastWait
)

// A Trip is the longest round trip that any link of a mesh may have.
type Trip time.Duration

const (
	// Satellite is the default, and the most that the promises allow for.
	Satellite = Trip(800 * time.Millisecond)
	// Short is the longest at which a side opens early. Sides that such a path bridges are one again by about when the first write of either is due at the other.
	Short = Trip(200 * time.Millisecond)
	// JoinTrips is how many round trips two sides take from a first probe to one view.
	JoinTrips = 4
)

func (t Trip) String() string { return time.Duration(t).String() }

// OneWay is how long a packet may take on a path that has never answered, with its jitter.
func (t Trip) OneWay() time.Duration { return time.Duration(t) * 11 / 20 }

// FarTimeout is when a link between sites drops if it has such a path. The peer searches too, so one way is enough.
func (t Trip) FarTimeout() time.Duration { return max(310*time.Millisecond+t.OneWay(), SwapTimeout) }

// Search is how long a search lasts with no answer: one way, a wave that is lost, and the flood.
func (t Trip) Search() time.Duration { return t.OneWay() + 2*SearchGap }

// SplitWait is when the other side is given up. It leaves time to hear from a path that came up just before the split was real.
func (t Trip) SplitWait() time.Duration { return MaxAge + t.OneWay() + 10*time.Millisecond }

// OpensEarly reports whether a side that has had one clean break elects a host when its search ends.
func (t Trip) OpensEarly() bool { return t <= Short }
