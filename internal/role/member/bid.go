package member

import (
	"time"

	"atoll/internal/island/election"
	"atoll/internal/mesh/view"
)

// A node that joins from a smaller side may be behind a link that cannot carry the larger side's writes. Once it is host,
// that takes long to undo: all that it has ordered must cross the same link. So a busy host of most of the mesh
// keeps its duty until a better node of another site has shown that it keeps up with the feed.
const (
	// busyFeed, in bytes a second, is half of the thinnest expected path.
	busyFeed  = 64 << 10
	probation = 5 * time.Second
	// adriftAfter is how old a copy may be for its node to become host only because it is on the wide side of a thin link.
	adriftAfter = 10 * time.Second
)

type incumbency struct {
	holds bool
	view  *view.View
	heir  *view.Advert  // whom that view would otherwise elect, if not this node
	since time.Duration // the heir has kept up
}

func (n *Node) bid(now time.Duration) (bid view.Bid) {
	if n.cfg.Solo {
		bid = view.Solo
	}
	if n.rooted(now) {
		bid |= view.Rooted
	}
	if n.mesh.OnlyDelayed() {
		bid |= view.Delayed
	}
	if n.incumbent(now) {
		return bid | view.Incumbent
	}
	if n.whole() && n.view.OnWideSide(n.view.Self) {
		if age, known := n.lease.WholeAge(now); !known || age > adriftAfter {
			return bid | view.Adrift
		}
	}
	return bid
}

func (n *Node) incumbent(now time.Duration) bool {
	c, v := &n.handover.incumbency, n.view
	busy := n.feed.Rate() >= busyFeed && n.elector.Open() || c.holds && n.feed.Rate() >= busyFeed/2
	if n.elector.Elected() != n.cfg.ID || len(v.Members) <= v.Absent || !busy {
		*c = incumbency{}
		return false
	}
	if c.view != v {
		heir := election.Heir(v)
		if heir == v.Self {
			heir = nil
		}
		if heir == nil || c.heir == nil || heir.ID != c.heir.ID {
			c.since = now
		}
		c.view, c.heir = v, heir
	}
	if c.heir == nil || !c.heir.Well() || n.barrier.Merging() {
		c.since = now
	}
	c.holds = now-c.since < probation && (c.heir == nil || c.heir.Site != n.cfg.Site)
	return c.holds
}
