package member

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/island/merge"
	"atoll/internal/island/order"
	"atoll/internal/mesh/link"
)

const (
	// A keeper that is short of time means to have a merge's records so long before their excuse ends: sooner if other nodes wait for it.
	spareAhead, hotAhead = 4 * time.Second, 9 * time.Second
	// Live work keeps up while a copy trails its host by less than liveLag and their round trip. That shows a busy host or relay too.
	liveLag = 400 * time.Millisecond
)

// stepScout has a whole copy find out which keys it is behind in, and how soon it must catch up.
func (n *Node) stepScout(now time.Duration) {
	var wanted frontier.Frontier
	_, hosting := n.duty.(*order.Host)
	if n.whole() {
		held := n.replica.Held()
		if wanted = n.barrier.Backlog(held); !n.lease.CaughtUp() { // its site shows those through another, and may be cut off first
			wanted = wanted.Union(n.barrier.Missed(held))
		}
	}
	n.paceMerge(now, wanted)
	n.scout.Step(now, wanted, hosting)
}

// paceMerge has a hot keeper join at once, unless that would be taken from the writes; see journal/decisions/when-a-parcel-is-joined.md.
func (n *Node) paceMerge(now time.Duration, wanted frontier.Frontier) {
	by, hot := n.barrier.ExcusedUntil(wanted)-spareAhead, n.hot(now)
	if hot {
		by += spareAhead - hotAhead
	}
	age, _ := n.lease.Age(now)
	// Until a keeper that has left the feed has caught up, its site's commands cross a full link.
	hurries := now >= by || n.feed.OutOfReach() || hot && age < liveLag+n.route.roundTrip
	n.replica.JoinBy(wanted, by, hurries)
	n.merger.Unhurried = !hurries && !hot && !n.feed.HasChildren()
}

// towards finds the nearest holders of records along the tree.
func (n *Node) towards(records frontier.Frontier) (legs []merge.Leg) {
	type way struct {
		merge.Leg
		hops int
	}
	var ways []way
	tree, up := n.view.Tree(n.elector.Elected()), append([]string{n.cfg.ID}, n.route.path...)
	for holder, has := range n.barrier.Holders {
		w := way{Leg: merge.Leg{Records: has.Intersect(records)}}
		if len(w.Records) == 0 || holder == n.cfg.ID {
			continue
		}
		fork := holder
		for ; fork != "" && !slices.Contains(up, fork); w.hops++ {
			w.Peer, fork = fork, tree.Parent(fork)
		}
		if above := slices.Index(up, fork); above > 0 {
			w.Peer, w.Up, w.hops = up[1], true, w.hops+above
		}
		if fork != "" {
			ways = append(ways, w)
		}
	}
	slices.SortStableFunc(ways, func(a, b way) int { return a.hops - b.hops })
	for _, w := range ways {
		part := w.Records.Intersect(records)
		records = records.Minus(part)
		if i := slices.IndexFunc(legs, func(leg merge.Leg) bool { return leg.Peer == w.Peer }); i >= 0 {
			legs[i].Records = legs[i].Records.Union(part)
		} else if w.Records = part; len(part) > 0 {
			legs = append(legs, w.Leg)
		}
	}
	return legs
}

// feedQueue is order.Host.FeedQueue.
func (n *Node) feedQueue() (most int) {
	for child := range n.feed.Fed {
		most = max(most, n.links.Queued(child, link.Feed))
	}
	return most
}
