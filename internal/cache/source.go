package cache

import (
	"github.com/cespare/xxhash/v2"

	"atoll/internal/view"
)

// A site of more than crowdedSite nodes is too much for the one keeper that also relays the feed.
const crowdedSite = 16

// ChooseKeeper picks the neighbour with a whole copy that a cache should use, or
// nil. Fitness comes first, then sparing the host and the standby, then nearness.
// Among equals the best rank wins: that is the site's gateway, so writes take no
// detour. A crowded site shares its caches out, and its standby takes a share.
func ChooseKeeper(v *view.View, neighbours []string, host, standby string) *view.Advert {
	size := 0
	for _, m := range v.Members {
		if m.Site == v.Self.Site {
			size++
		}
	}
	crowded := size > crowdedSite
	score := func(m *view.Advert) (n int) {
		for _, good := range []bool{m.DiskOK, m.Standing >= view.Lapsed, m.ID != host, m.Site == v.Self.Site, m.ID != standby || crowded, m.Standing == view.Ready} {
			if n *= 2; good {
				n++
			}
		}
		return n
	}
	breaksTie := view.Outranks
	if crowded {
		breaksTie = func(a, b *view.Advert) bool {
			return xxhash.Sum64String(v.Self.ID+a.ID) > xxhash.Sum64String(v.Self.ID+b.ID)
		}
	}
	var best *view.Advert
	for _, id := range neighbours {
		m := v.Member(id)
		if m == nil || m.Cache || m.Standing < view.Joined {
			continue
		}
		if best == nil || score(m) > score(best) || score(m) == score(best) && breaksTie(m, best) {
			best = m
		}
	}
	return best
}
