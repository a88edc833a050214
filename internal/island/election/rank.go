package election

import (
	"slices"

	"atoll/internal/mesh/view"
)

// Host is the node that a view elects: the best-ranked of the members with the
// best standing, and before all one with a neighbour that could stand by. It is nil if no member has both a working
// disk and a place in the mesh. Nodes with the same view name the same host, with no vote.
// A ready incumbent comes before the others that are ready.
func Host(v *view.View) *view.Advert { return elect(v, true) }

// Heir is whom a view would elect if it had no incumbent.
func Heir(v *view.View) *view.Advert { return elect(v, false) }

// claim is a member's standing, raised for what thin links make of it.
func claim(v *view.View, m *view.Advert, incumbents, sides bool) view.Standing {
	claim := m.Standing
	if incumbents && m.Bid&view.Incumbent != 0 && claim == view.Ready {
		claim++
	}
	// From the other side most writes would cross a link that cannot carry them. That may also be why this one has lapsed.
	if sides && m.Standing >= view.Owing && !m.Cache && m.Bid&view.Adrift == 0 && v.OnWideSide(m) {
		claim += view.Ready
	}
	return claim
}

func elect(v *view.View, incumbents bool) *view.Advert {
	// The wide side has most of the nodes, but a rooted site on the other has most of the writes.
	sides := v.Divided() && v.SurelyThin() && !slices.ContainsFunc(v.Core, func(m *view.Advert) bool { return m.Bid&view.Rooted != 0 && !v.OnWideSide(m) })
	standing := func(m *view.Advert) view.Standing { return claim(v, m, incumbents, sides) }
	sound := func(l view.Link) bool {
		peer := v.Member(l.Peer)
		return peer != nil && peer.DiskOK
	}
	var best *view.Advert
	bestPaired := false
	for _, m := range v.Core { // best rank first
		if !m.DiskOK || m.Standing == view.Empty || bestPaired && standing(m) <= standing(best) || relieved(v, m) {
			continue
		}
		if paired := slices.ContainsFunc(m.Links, sound); paired || !bestPaired && (best == nil || standing(m) > standing(best)) {
			best, bestPaired = m, paired
		}
	}
	return best
}

// relieved reports whether a member is slow, and its site has as good a keeper that is not.
// Otherwise it keeps its claim: it still saves writes, and a host at another site might be behind a thin link.
func relieved(v *view.View, m *view.Advert) bool {
	return m.Slow() && slices.ContainsFunc(v.Core, func(mate *view.Advert) bool {
		return mate.Site == m.Site && mate.DiskOK && !mate.Slow() && !mate.Cache && mate.Standing >= m.Standing
	})
}

// chooseStandby picks among the host's direct neighbours: one that will stay and has room, then a ready keeper before
// others, then one in the host's site, then one that is not slow, then the best rank. A standby needs only
// a working disk, so an island of two can write while one of them catches up.
func chooseStandby(v *view.View, host *view.Advert, linked func(peer string) bool) *view.Advert {
	fitness := func(m *view.Advert) (n int) {
		for _, good := range []bool{!m.Stopping(), !m.Room.Outgrown, m.Standing == view.Ready && !m.Cache, !m.Cache, m.Site == host.Site, !m.Slow()} {
			if n *= 2; good {
				n++
			}
		}
		return n
	}
	var best *view.Advert
	for _, m := range v.Members {
		if m != host && m.DiskOK && (best == nil || fitness(m) > fitness(best)) && linked(m.ID) {
			best = m
		}
	}
	return best
}

// NextStandby is the one that the elected node will most likely choose, or "" while the followed epoch's host or standby is in view.
func (e *Elector) NextStandby() string {
	v, host := e.view, e.view.Member(e.Elected())
	if host == nil || v.Member(e.following.Epoch.Host) != nil || v.Member(e.following.Standby) != nil {
		return ""
	}
	if next := chooseStandby(v, host, func(string) bool { return true }); next != nil {
		return next.ID
	}
	return ""
}
