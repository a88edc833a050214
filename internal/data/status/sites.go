package status

import (
	"cmp"
	"slices"
)

// SitesOf sums up nodes by site, in the order of the sites' names.
func SitesOf(nodes []Node) []Site {
	sites, index := []Site{}, map[string]int{}
	for _, n := range nodes {
		if _, ok := index[n.Site]; !ok {
			index[n.Site], sites = len(sites), append(sites, Site{Name: n.Site})
		}
		sites[index[n.Site]].add(n)
	}
	slices.SortFunc(sites, func(a, b Site) int { return cmp.Compare(a.Name, b.Name) })
	return sites
}

func (s *Site) add(n Node) {
	s.Nodes++
	if n.Role == "keeper" {
		s.Keepers++
	}
	if n.Behind {
		s.Behind++
	}
	if n.Reachable {
		s.Reachable++
	}
	if s.Reachable > 0 {
		s.UnreachableSince = nil
	} else if lost := n.UnreachableSince; lost != nil && (s.UnreachableSince == nil || lost.After(*s.UnreachableSince)) {
		s.UnreachableSince = lost
	}
}
