package view

import (
	"bytes"
	"slices"
	"time"
)

// Each piece of news that a leaf is told costs it a wake-up, and there are ten leaves to a keeper. So leaves get
// their news from their site's top node alone, in batches. Only what may change their host or their keeper goes at once.
// No read depends on a leaf's view alone, since it must also pass its keeper's barrier.

const (
	// leafGap is how long the top node holds news that is only of leaves, and coreGap other news of other sites.
	leafGap = time.Second
	coreGap = 250 * time.Millisecond
	// In case some has been lost, the other hubs offer it after backupFactor times as long, and coreGap at least.
	backupFactor = 4
)

// heldNews is the adverts that some leaves have yet to be told of.
type heldNews struct {
	nodes []*node
	dueAt time.Duration
}

// leavesCanWait is how long this site's leaves can do without what has changed from one view to the next.
func (m *Mesh) leavesCanWait(old, next *View) time.Duration {
	minor := func(slot int32) bool {
		return (old.at(slot) == nil || old.couldBeLeaf(slot)) && (next.at(slot) == nil || next.couldBeLeaf(slot))
	}
	wait := leafGap
	for slot := range int32(len(next.bySlot)) {
		switch was, is := old.at(slot), next.at(slot); {
		case was == is || minor(slot):
		case was == nil || is == nil || !is.sameClaim(was):
			return 0
		case is.Site != next.Self.Site && wait == coreGap:
		case bytes.Equal(was.Account, is.Account) && bytes.Equal(m.withoutLeaves(was, minor), m.withoutLeaves(is, minor)):
		case is.Site == next.Self.Site:
			return 0
		default:
			wait = coreGap
		}
	}
	return wait
}

// sameClaim reports whether an election makes the same of two adverts of one node.
func (a *Advert) sameClaim(b *Advert) bool {
	return a.Boot == b.Boot && a.Standing == b.Standing && a.DiskOK == b.DiskOK && a.Cache == b.Cache && a.Bid == b.Bid &&
		a.Slow() == b.Slow() && a.PartsFrom == b.PartsFrom && bytes.Equal(a.Notice, b.Notice)
}

// withoutLeaves encodes an advert without its links to its site's minor nodes, and without what the loss of those changes.
func (m *Mesh) withoutLeaves(a *Advert, minor func(slot int32) bool) []byte {
	b := *a
	b.Seq, b.Links, b.failures, b.silence, b.searching, b.slowJoin = 0, nil, 0, 0, false, 0
	for i, slot := range a.peers {
		if !minor(slot) || m.nodes[slot].site != m.nodes[a.slot].site {
			b.Links = append(b.Links, a.Links[i])
		}
	}
	return b.encode()
}

// canWait reports whether a neighbour is a leaf whose own links are all in order.
func (v *View) canWait(nb *neighbour) bool {
	slot := nb.node.slot
	return v.isLeaf(slot) && v.at(slot).Boot == nb.boot && v.hasAllLinks(slot)
}

// holdBack returns the neighbours that must have this round's news now. It first gives those what they have missed.
// Only a sound keeper holds news back, since no leaf that has a link to one can be elected.
func (m *Mesh) holdBack(now time.Duration, old *View, news []*node) (prompt []*neighbour) {
	v := m.view
	var waiting []*neighbour
	for _, nb := range m.neighbours {
		if nb.open() && v.Self.soundKeeper() && v.canWait(nb) && old.canWait(nb) {
			waiting = append(waiting, nb)
		} else {
			prompt = append(prompt, nb)
		}
	}
	if len(waiting) == 0 {
		m.tellLeaves(now)
		return prompt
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
	gap := m.leavesCanWait(old, v)
	if !slices.ContainsFunc(waiting, func(nb *neighbour) bool { return !m.topReaches(nb) }) {
		gap = max(backupFactor*gap, coreGap)
	}
	m.held.dueAt = min(m.held.dueAt, now+gap)
	return prompt
}

// HurryNews has the next Step end the leaves' wait.
func (m *Mesh) HurryNews(now time.Duration) {
	if len(m.held.nodes) > 0 {
		m.held.dueAt, m.due = now, now
	}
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
