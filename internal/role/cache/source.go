package cache

import (
	"cmp"
	"sort"

	"github.com/zeebo/xxh3"

	"atoll/internal/island/fresh"
	"atoll/internal/mesh/view"
)

// Fit reports whether a member's own copy can serve reads and writes.
func Fit(m *view.Advert) bool {
	return m.DiskOK && m.Standing >= view.Lapsed && !m.Lagging() && !fresh.Behind(m)
}

// Merging reports whether a keeper still lacks records of earlier epochs.
func Merging(m *view.Advert) bool { return len(fresh.Awaited(m)) > 0 }

// ChooseKeeper picks the neighbour with a whole copy that a cache should use, or nil.
// It leaves its site only if no keeper there has caught up with a working disk: those that lag need the link,
// and in a merge another site's have the other side's writes. Then comes fitness, and then sparing the host and the standby.
// Among equals the best rank wins: that is the site's gateway, so writes take no detour. A large site uses several.
// But a gateway that other sites depend on is spared too.
// It does not leave the holder of its backlog just to spare it: new writes, and so retries, would wait for all of that.
// Nor does it leave last, its keeper so far, for one that is still in a merge which last has ended: it could not show that merge's keys.
func ChooseKeeper(v *view.View, neighbours []string, host, standby, holder string, last *view.Advert) *view.Advert {
	tree := v.Tree(host)
	merged := last == nil || !Merging(cmp.Or(v.Member(last.ID), last))
	score := func(m *view.Advert) (n int) {
		for _, good := range []bool{m.DiskOK, m.Standing >= view.Lapsed, m.Site == v.Self.Site, Fit(m), !merged || !Merging(m),
			m.ID != host, m.Well(), m.ID == holder, m.ID != standby, m.Standing == view.Ready, !tree.Relays(m.ID)} {
			if n *= 2; good {
				n++
			}
		}
		return n
	}
	var best []*view.Advert
	for _, id := range neighbours {
		switch m := v.Member(id); {
		case m == nil || m.Cache || m.Standing < view.Owing:
		case best == nil || score(m) > score(best[0]):
			best = append(best[:0], m)
		case score(m) == score(best[0]):
			best = append(best, m)
		}
	}
	if best == nil {
		return nil
	}
	sort.Slice(best, func(i, j int) bool { return view.Outranks(best[i], best[j]) })
	return best[shareOfSite(v, best)]
}

// cachesPerKeeper take about as much of a keeper's loop as the feed does, at the main job's rates.
// Each further keeper that serves costs wake-ups and syncs, so a smaller site uses only one. See journal/decisions/large-sites.md.
const cachesPerKeeper = 32

// shareOfSite divides a large site's caches among the first few of its equally good keepers.
func shareOfSite(v *view.View, keepers []*view.Advert) int {
	if !v.Self.Cache || len(keepers) == 1 || keepers[0].Site != v.Self.Site {
		return 0
	}
	caches := 0
	for _, m := range v.Members {
		if m.Cache && m.Site == v.Self.Site {
			caches++
		}
	}
	return int(xxh3.HashString(v.Self.ID) % uint64(min(1+(caches-1)/cachesPerKeeper, len(keepers))))
}
