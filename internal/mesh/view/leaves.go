package view

import (
	"slices"
	"time"
)

// Most nodes are leaves: they hold no records, have no duty, and link only to their site's hubs. Such a node says so in its advert.
// No path then leads through it, so views, trees and elections are worked out among the other members, the core, and a leaf
// only hangs from those. One that is stalled or dead therefore keeps no lost hub in any view.
//
// A leaf joins the core as soon as any of that ends, or it finds that two of its hubs reach each other only through it.

// checkGap is how often a leaf looks for the answers of hubs that have lost each other.
const checkGap = 5 * time.Millisecond

type leafState struct {
	judged  *View
	could   bool          // couldBeLeaf of this node, in that view
	apartAt time.Duration // since when its hubs have not all reached each other, or never
}

// bare reports whether a node has no whole copy and no duty. Cache is no guide: a node that is alone elects itself, and so follows the feed.
func (a *Advert) bare() bool {
	return a.Standing <= Member && a.DiskOK && len(a.Notice) == 0
}

// idle reports whether a node is bare, and has nothing to say that only the core is asked for.
func (a *Advert) idle() bool {
	return a.bare() && a.Cache && len(a.Account) == 0 && !a.searching && a.slowJoin == 0 && a.PartsFrom == ""
}

// at is nil for a node outside the view, which may be one that was first heard of since.
func (v *View) at(slot int32) *Advert {
	if int(slot) < len(v.bySlot) {
		return v.bySlot[slot]
	}
	return nil
}

func (v *View) isLeaf(slot int32) bool { return v.at(slot) != nil && v.at(slot).Leaf }

// couldBeLeaf reports whether a slot has a bare member that is no hub, and links to no member of another site.
// That is a leaf, or most likely a node that has just come back and will soon be one again.
func (v *View) couldBeLeaf(slot int32) bool {
	a := v.at(slot)
	if a == nil || !a.bare() {
		return false
	}
	p := v.graph.places()[slot]
	return p.inCell >= hubs && !p.sound && !slices.ContainsFunc(a.peers, func(peer int32) bool {
		b := v.at(peer)
		return b != nil && b.Site != a.Site
	})
}

// hasAllLinks reports whether each link that a member names is confirmed by its other end.
func (v *View) hasAllLinks(slot int32) bool {
	return !slices.ContainsFunc(v.at(slot).peers, func(peer int32) bool { return v.at(peer) == nil || !v.graph.confirms(slot, peer) })
}

// stepLeaf has a new advert made if this node should become a leaf, or must stop being one.
func (m *Mesh) stepLeaf(now time.Duration) (next time.Duration) {
	if m.leaf.judged == m.view && m.leaf.apartAt == never {
		return never
	}
	m.leaf.judged, m.leaf.could = m.view, m.view.couldBeLeaf(m.self.slot)
	switch leaf := m.judgeLeaf(now); {
	case leaf == m.own.next.Leaf:
	case leaf:
		m.own.changed()
	default:
		m.own.changedUrgently()
	}
	if m.leaf.apartAt == never {
		return never
	}
	return now + checkGap
}

// declareLeaf comes before each advert. A leaf has passed no news on, so one that joins the core offers all that it knows.
func (m *Mesh) declareLeaf(now time.Duration) {
	leaf := m.view != nil && m.judgeLeaf(now)
	if m.own.next.Leaf && !leaf {
		for _, nb := range m.neighbours {
			nb.owedOffer = nb.open()
		}
		m.planOffer(now, m.view.Members)
	}
	m.own.next.Leaf = leaf
}

// judgeLeaf reports whether this node may be a leaf. It must have a link to a sound keeper, so that it would not be elected anyway.
func (m *Mesh) judgeLeaf(now time.Duration) bool {
	v, own, apartAt := m.view, &m.own.next, m.leaf.apartAt
	if m.leaf.apartAt = never; !own.idle() || !v.couldBeLeaf(m.self.slot) {
		return false
	}
	var stems []*neighbour
	outranked := own.Standing == Empty
	for _, nb := range m.neighbours {
		if !nb.open() {
			continue
		}
		// Of two that could be leaves, the better joins the core. It may be a hub already, and that news on its way.
		if m.stranger(nb) || nb.node.site != m.self.site || v.couldBeLeaf(nb.node.slot) && Outranks(v.Self, v.at(nb.node.slot)) {
			return false
		}
		stems, outranked = append(stems, nb), outranked || v.at(nb.node.slot).soundKeeper()
	}
	if !outranked || len(stems) == 0 {
		return false
	}
	if v.joins(stems, stems) {
		return true
	}
	if !own.Leaf {
		return false
	}
	// Most often one of them has died, and this node is only the last to know. So it asks them all, and only those that answer count.
	if m.leaf.apartAt = min(apartAt, now); apartAt == never {
		for _, nb := range stems {
			m.send(nb, []byte{kindOffer})
		}
	}
	return v.joins(stems, slices.DeleteFunc(slices.Clone(stems), func(nb *neighbour) bool {
		info, _ := m.links.Peer(nb.node.id)
		return info.ReachedAt < m.leaf.apartAt
	}))
}

func (a *Advert) soundKeeper() bool { return a.Standing >= Owing && a.DiskOK }

// joins reports whether the edges among some members lead from each of ends to all the others.
func (v *View) joins(among, ends []*neighbour) bool {
	reached := slices.Clone(ends[:min(len(ends), 1)])
	for i := 0; i < len(reached); i++ {
		for _, nb := range among {
			if !slices.Contains(reached, nb) && v.graph.confirms(reached[i].node.slot, nb.node.slot) {
				reached = append(reached, nb)
			}
		}
	}
	return !slices.ContainsFunc(ends, func(nb *neighbour) bool { return !slices.Contains(reached, nb) })
}

// sheltered reports whether this node could be a leaf, on a side that has a host. Nothing then waits for what it may find.
func (m *Mesh) sheltered() bool { return m.flaps.Host != "" && m.leaf.could }

// repairDelay is longer on a leaf, since held news leaves loose ends.
func (m *Mesh) repairDelay() time.Duration {
	if m.sheltered() {
		return repairGap + 2*leafGap
	}
	return repairGap
}
