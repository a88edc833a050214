package view

import (
	"bytes"
	"slices"
	"time"
)

// Most nodes are leaves: they hold no records, have no duty, and link only inside their site. What becomes of one
// changes no other's host, route or keeper. Yet if each were told at once, a leaf that missed its turn would cost
// all the others a round, and more would miss theirs. So keepers hold back news that is only of leaves from their own leaves.
//
// Every other node still hears it at once. No read depends on a leaf's view alone, since it must also pass its keeper's barrier.

const (
	// leafGap is how long the top node of a site holds such news. Any other news takes it along.
	leafGap = time.Second
	// The other hubs offer it after backupGap, in case some has been lost.
	backupGap = 4 * leafGap
)

// heldNews is the adverts that some leaves have yet to be told of.
type heldNews struct {
	nodes []*node
	dueAt time.Duration
}

// bare reports whether a node has no whole copy and no duty. Cache is no guide: a node that is alone elects itself, and so follows the feed.
func (a *Advert) bare() bool {
	return a.Standing <= Member && a.DiskOK && len(a.Notice) == 0
}

// isLeaf reports whether a slot has a bare member that is no hub, and links to no member of another site.
func (v *View) isLeaf(slot int32) bool {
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

// isIdleLeaf is isLeaf for one that does not follow the feed either.
func (v *View) isIdleLeaf(slot int32) bool { return v.isLeaf(slot) && v.at(slot).Cache }

// at is nil for a node outside the view, which may be one that was first heard of since.
func (v *View) at(slot int32) *Advert {
	if int(slot) < len(v.bySlot) {
		return v.bySlot[slot]
	}
	return nil
}

// differsOnlyInLeaves reports whether two views have the same other members, and these say the same but for their leaves.
func (m *Mesh) differsOnlyInLeaves(old, next *View) bool {
	minor := make([]bool, len(m.nodes))
	for slot := range int32(len(minor)) {
		minor[slot] = (old.at(slot) == nil || old.isLeaf(slot)) && (next.at(slot) == nil || next.isLeaf(slot))
	}
	for slot := range int32(len(minor)) {
		was, is := old.at(slot), next.at(slot)
		switch {
		case minor[slot]:
		case was == nil || is == nil || old.isLeaf(slot) || next.isLeaf(slot):
			return false
		case was != is && !bytes.Equal(m.withoutLeaves(was, minor), m.withoutLeaves(is, minor)):
			return false
		}
	}
	return true
}

// withoutLeaves encodes an advert without its links to its site's minor nodes, and without what the loss of those changes.
func (m *Mesh) withoutLeaves(a *Advert, minor []bool) []byte {
	b := *a
	b.Seq, b.Links, b.failures, b.silence, b.searching, b.slowJoin = 0, nil, 0, 0, false, 0
	for i, slot := range a.peers {
		if !minor[slot] || m.nodes[slot].site != m.nodes[a.slot].site {
			b.Links = append(b.Links, a.Links[i])
		}
	}
	return b.encode()
}

// canWait reports whether a neighbour is a leaf whose own links are as they were, and through which no news need travel.
func (v *View) canWait(old *View, nb *neighbour) bool {
	slot := nb.node.slot
	if !v.isIdleLeaf(slot) || old.at(slot) != v.at(slot) || v.at(slot).Boot != nb.boot {
		return false
	}
	return v.hasAllLinks(slot) && old.hasAllLinks(slot) && !slices.ContainsFunc(v.at(slot).peers, func(peer int32) bool {
		return peer != v.Self.slot && (v.isLeaf(peer) || !v.graph.confirms(v.Self.slot, peer))
	})
}

// hasAllLinks reports whether each link that a member names is confirmed by its other end.
func (v *View) hasAllLinks(slot int32) bool {
	return !slices.ContainsFunc(v.at(slot).peers, func(peer int32) bool { return v.at(peer) == nil || !v.graph.confirms(slot, peer) })
}

// holdBack returns the neighbours that must have this round's news now. It first gives those what they have missed.
// Only a sound keeper holds news back, since no leaf that has a link to one can be elected.
func (m *Mesh) holdBack(now time.Duration, old *View, news []*node) (prompt []*neighbour) {
	v := m.view
	var waiting []*neighbour
	for _, nb := range m.neighbours {
		if nb.open() && v.Self.Standing >= Owing && v.Self.DiskOK && v.canWait(old, nb) {
			waiting = append(waiting, nb)
		} else {
			prompt = append(prompt, nb)
		}
	}
	if len(waiting) == 0 || !m.differsOnlyInLeaves(old, v) {
		m.tellLeaves(now)
		return m.neighbours
	}
	m.sendHeld(now, prompt)
	for _, nb := range waiting {
		nb.behind = true
	}
	for _, n := range news {
		if !n.held {
			n.held, m.held.nodes = true, append(m.held.nodes, n)
		}
	}
	gap := backupGap
	if m.plan.top == m.self || slices.ContainsFunc(waiting, func(nb *neighbour) bool { return !m.topReaches(nb) }) {
		gap = leafGap
	}
	m.held.dueAt = min(m.held.dueAt, now+gap)
	return prompt
}

// tellLeaves ends the wait of all.
func (m *Mesh) tellLeaves(now time.Duration) {
	m.sendHeld(now, m.neighbours)
	for _, n := range m.held.nodes {
		n.held = false
	}
	m.held = heldNews{m.held.nodes[:0], never}
}

func (m *Mesh) sendHeld(now time.Duration, to []*neighbour) {
	var behind []*neighbour
	for _, nb := range to {
		if nb.behind {
			nb.behind, behind = false, append(behind, nb)
		}
	}
	if len(behind) == 0 {
		return
	}
	var adverts []*Advert
	for _, n := range m.held.nodes {
		if a := m.view.at(n.slot); a != nil {
			adverts = append(adverts, a)
		}
	}
	if len(adverts) > 0 {
		m.push(now, behind, nil, adverts, m.topReaches)
	}
}

// sheltered reports whether this node is a leaf on a side that has a host. Nothing then waits for what it may find.
func (m *Mesh) sheltered() bool { return m.flaps.Host != "" && m.view.isLeaf(m.self.slot) }

// repairDelay is longer on a leaf, since held news leaves loose ends.
func (m *Mesh) repairDelay() time.Duration {
	if m.sheltered() {
		return repairGap + 2*leafGap
	}
	return repairGap
}

// Outmost reports whether this node is a leaf, and links only to members that are not.
func (v *View) Outmost() bool {
	return v.isLeaf(v.Self.slot) && !slices.ContainsFunc(v.Self.peers, func(peer int32) bool { return v.at(peer) == nil || v.isLeaf(peer) })
}
