package fresh

import (
	"slices"
	"time"

	"atoll/internal/view"
)

// A view shows a break only once its links have timed out, which a stall or a long path
// puts off. The other side may be quicker. So each node watches its children in the
// tree, and a proof counts only up to the time at which silent ones can have had a host.

const (
	// leastElection is the least time, besides a link's round trip, from a break to a write on its far side.
	leastElection = 500 * time.Millisecond
	listenEvery   = 50 * time.Millisecond
)

type silence struct {
	tree     *view.Tree
	children []child
	voices   map[string]*voice // of the peers that have asked on their present link
	listenAt time.Duration
	silent   bool          // at the last look
	ownFrom  time.Duration // childrenSilent then
	// A child that leaves the view in silence counts until lostUntil, since the advert that says so may be slower than a proof.
	lostFrom, lostUntil time.Duration
}

type child struct {
	id    string
	nodes int // it and those below it, counted up to two
}

// A voice is what a peer's asks have told.
type voice struct {
	// By the quickest of them, its clock is ahead of this node's by at least ahead, as of at.
	ahead, at time.Duration
	// A child that others depend on was silent from silentFrom until silentUntil, and has not spoken of
	// them since. Its link's acks can come before that. silentFrom is forever once it has.
	silentFrom, silentUntil time.Duration
}

// hear takes an ask, and returns when it was sent, but for the link's least delay.
func (y *Relay) hear(now time.Duration, a asker) (sentAt time.Duration) {
	v := y.voices[a.peer]
	if v == nil {
		v = &voice{a.ahead, now, forever, never}
		y.voices[a.peer] = v
	}
	v.ahead, v.at = max(a.ahead, v.ahead-(now-v.at)/100), now // clocks may drift apart by 1%
	if sentAt = now + a.ahead - v.ahead; sentAt >= v.silentFrom {
		v.silentFrom = forever
	}
	return sentAt
}

// outlast takes what its link says of a child's silence, and returns since when it counts.
func (v *voice) outlast(now, from time.Duration) time.Duration {
	if now-askLife > v.silentUntil { // it has moved on to another parent
		v.silentFrom = forever
	}
	if from < now {
		v.silentFrom, v.silentUntil = min(v.silentFrom, from), now
	}
	return min(from, v.silentFrom)
}

// SetTree takes the tree that leads to the elected node.
func (y *Relay) SetTree(now time.Duration, v *view.View, t *view.Tree) {
	if t == y.tree {
		return
	}
	if y.ownFrom < now {
		y.lostFrom, y.lostUntil = y.ownFrom, now+leastElection
	}
	y.tree, y.children, y.listenAt = t, y.children[:0], 0
	for _, l := range v.Self.Links {
		if t.Parent(l.Peer) != v.Self.ID {
			continue
		}
		c := child{l.Peer, 1}
		if slices.ContainsFunc(v.Member(c.id).Links, func(l view.Link) bool { return t.Parent(l.Peer) == c.id }) {
			c.nodes++
		}
		y.children = append(y.children, c)
	}
}

// Silence is for how long nodes below this one can have had a host of their own, for all that it has heard.
func (y *Relay) Silence(now time.Duration) time.Duration {
	from := min(now, y.childrenSilent(now))
	for _, a := range y.askers {
		// A child that has become the parent must not be told its own silence, or a tree that keeps moving would never let that end.
		if a.peer != y.parent {
			from = min(from, a.silentFrom)
		}
	}
	if now < y.lostUntil {
		from = min(from, y.lostFrom)
	}
	return now - from
}

// childrenSilent is since when two nodes can have had a host, going by this node's own links, or forever.
func (y *Relay) childrenSilent(now time.Duration) time.Duration {
	var first, second time.Duration = forever, forever
	for _, c := range y.children {
		info, linked := y.links.Peer(c.id)
		if !linked { // the view is about to show that
			continue
		}
		from := info.ReachedAt + info.RTT + leastElection
		if v := y.voices[c.id]; v != nil && c.nodes > 1 {
			from = v.outlast(now, from)
		}
		for range c.nodes {
			first, second = min(first, from), min(second, max(first, from))
		}
	}
	return second
}

// listen reports whether a silence has begun or ended.
func (y *Relay) listen(now time.Duration) bool {
	if now < y.listenAt {
		return false
	}
	was := y.silent
	y.ownFrom = y.childrenSilent(now)
	y.silent, y.listenAt = y.Silence(now) > 0, now+listenEvery
	return y.silent != was
}
