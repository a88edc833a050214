package cache

import (
	"cmp"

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
// Among equals the best rank wins: that is the site's gateway, so writes take no detour.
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
	var best *view.Advert
	for _, id := range neighbours {
		m := v.Member(id)
		if m == nil || m.Cache || m.Standing < view.Owing {
			continue
		}
		if best == nil || score(m) > score(best) || score(m) == score(best) && view.Outranks(m, best) {
			best = m
		}
	}
	return best
}
