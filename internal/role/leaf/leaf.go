// Package leaf decides when a node may act as a leaf: a cache that only serves its own apps through a keeper.
// Nearly all of a leaf's passes are for its apps' commands, their answers and proofs of freshness. They need none of the protocol's other parts.
// docs/internals/views.md#leaves has the role. Most passes of a busy keeper need as little, beside the feed.
package leaf

import "time"

// A State is Leaf, or the reason for which a node is more than that.
type State uint8

// The first reason that holds names the state.
const (
	Starting State = iota
	Stopping       // it is handing over whatever it has
	Keeping        // it follows the feed, has a duty, or still has writes of its own copy under way
	Adrift         // it has no host, or no keeper for a neighbour
	Linking        // it is a hub, has a link to another site, or may be another node's only path
	Leaf
)

// Facts are what a node knows of itself after a whole pass.
type Facts struct {
	Stopping bool
	Keeps    bool // see Keeping
	Served   bool // it follows an open epoch, and sends its commands to a neighbour that has a whole copy
	Counting bool // it is timing a break, or waiting for its disk or a proof
	Follows  bool // it serves from its own copy, with no duty, and follows an open epoch's busy feed
	Outmost  bool // its view has it as a leaf, and no news or route need pass through it
}

func (f Facts) state() State {
	switch {
	case f.Stopping:
		return Stopping
	case f.Keeps:
		return Keeping
	case !f.Served:
		return Adrift
	case !f.Outmost:
		return Linking
	}
	return Leaf
}

// Some parts have slow timers, and name no deadline. Those begin with an event, so a rest
// lasts as long as the node has had none, within these bounds.
const shortestRest, longestRest = 25 * time.Millisecond, 175 * time.Millisecond

// followFor is how long a keeper may go with no whole pass, while it Follows.
const followFor = 25 * time.Millisecond

// LongestSleep is a little longer than the time between two proofs, so an idle leaf needs no timer of its own.
// It is half of the gap between passes that counts as a freeze.
const LongestSleep = 150 * time.Millisecond

// A Role is one node's state. The zero Role is Starting.
type Role struct {
	state     State
	calm      bool
	stirred   bool
	stirredAt time.Duration
	until     time.Duration // passes may be short
	dueAt     time.Duration // see Settle
	followsTo time.Duration // see Following
}

// Settle ends a whole pass. The parts that a leaf leaves out have nothing to do before dueAt, unless they are stirred.
func (r *Role) Settle(now time.Duration, f Facts, dueAt time.Duration) {
	if r.stirred || r.state != Leaf || f.Counting {
		r.stirred, r.stirredAt = false, now
	}
	rest := min(max(now-r.stirredAt, shortestRest), longestRest)
	r.state, r.until, r.dueAt = f.state(), min(dueAt, now+rest), dueAt
	r.calm = r.state == Leaf && rest == longestRest
	if r.followsTo = 0; r.state == Keeping && f.Follows && !f.Counting {
		r.followsTo = now + followFor
	}
}

// Proved lets a calm leaf rest until its next deadline, for as long as proofs keep coming.
func (r *Role) Proved(now time.Duration) {
	if r.calm {
		r.until = min(r.dueAt, now+longestRest)
	}
}

// Stir makes the next pass a whole one. Call it for any event but an app's command, its answer or one more proof.
func (r *Role) Stir() {
	r.StirLeaf()
	r.StirKeeper()
}

// StirLeaf is Stir for what is routine on a keeper: a batch, or another node's command.
func (r *Role) StirLeaf() { r.until, r.stirred, r.calm = 0, true, false }

// StirKeeper is Stir for what is routine on a leaf: a proof.
func (r *Role) StirKeeper() { r.followsTo = 0 }

// Following reports whether a keeper's pass may be for the feed and for commands alone, and when the other parts are next due.
func (r *Role) Following(now time.Duration) (dueAt time.Duration, ok bool) {
	return r.dueAt, now < min(r.followsTo, r.dueAt)
}

// Resting reports whether a pass may be for the apps alone, and when the other parts are next due.
func (r *Role) Resting(now time.Duration) (dueAt time.Duration, ok bool) {
	return r.dueAt, r.state == Leaf && now < r.until
}

// Calm reports whether the node may sleep for LongestSleep.
func (r *Role) Calm() bool { return r.calm }
