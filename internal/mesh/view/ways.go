package view

import (
	"cmp"
	"slices"

	"atoll/internal/mesh/link"
)

// A break may end on a path that only two low-ranked nodes have. A side that waits for the split to be real must hear of that
// within a tenth of a second, and large sides cannot probe every pair so often. So each node remembers its own few
// ways to other sites, and probes just those addresses at a lost peer's pace.

// maxWays bounds those probes. The longest paths come first, since they have the least time to spare.
const maxWays = 4

// noteWay keeps the longest path that has led to a node. A later link may have come while that was down.
func (n *node) noteWay(p link.Path) {
	if p.RTT > 0 && (p.RTT >= n.way.RTT || p.Addr == n.way.Addr || !slices.Contains(n.addresses, n.way.Addr)) {
		n.way = p
	}
}

// waysBack picks the ways worth probing to nodes that have just left. The gateways' own lost links stand for any that is no longer than those, and ends at a hub.
func (m *Mesh) waysBack(left []*node) []*node {
	ways := slices.DeleteFunc(slices.Clone(left), func(n *node) bool {
		return !n.way.Addr.IsValid() || n.site == m.self.site || n.inSite < hubs && n.way.RTT <= m.self.site.longest*3/2+costSlack
	})
	slices.SortStableFunc(ways, func(a, b *node) int { return cmp.Compare(b.way.RTT, a.way.RTT) })
	return ways[:min(len(ways), maxWays)]
}
