package view

import (
	"errors"
	"slices"
)

// Each node has a tenure: a count that is odd while it is forgotten. Any node
// can make an absent node's tenure odd, and only the node itself makes it even
// again, when it hears of that. Tenures are part of the directory, and the greater
// wins, so islands agree in whatever order they meet.
//
// Being forgotten keeps a node out of nothing. Its links, views and data are
// as before; it is only not missed.

// The refusals of Forget.
var (
	ErrUnknown = errors.New("no node of that name has been met")
	ErrAlive   = errors.New("the node is running in this island; stop it first")
	ErrAlone   = errors.New("this node is alone, so it cannot tell which nodes are running")
	ErrHolding = errors.New("it stopped before its island had all its writes, so its folder may have the only copy of them; " +
		"start it again, and stop it once atoll status --wait succeeds there. If its folder is gone, add --lost")
	ErrFewCopies = errors.New("fewer than two nodes of this island have caught up with a whole copy, so its folder may yet be needed; " +
		"try again once atoll status --wait succeeds, and start it again if that fails. If its folder is gone, add --lost")
)

func (n *node) forgotten() bool { return n.tenure%2 == 1 && !n.member }

// Forget marks an absent node as retired, here and on every node that comes to hear of it.
// lost is the operator's word that the node's folders are gone for good, but for one that
// runs in this island, and left no island of unknown nodes. It reports whether anything is news.
func (m *Mesh) Forget(id string, lost bool) (bool, error) {
	n := m.find([]byte(id))
	if n == nil || !n.listed() {
		return false, ErrUnknown
	}
	doubtful := m.doubtful(n)
	writeOff := lost && len(doubtful) > 0
	switch {
	case n.member && !writeOff, !n.member && n.neighbour != nil:
		return false, ErrAlive
	case n.forgotten() && !writeOff:
		return false, nil
	case len(m.view.Members) == 1:
		return false, ErrAlone
	case lost:
		for _, f := range doubtful {
			m.noteFolder(n, f.in(writtenOff))
		}
	case slices.ContainsFunc(doubtful, func(f folder) bool { return f.state() == Holding }):
		return false, ErrHolding
	case m.view.copies() < 2:
		return false, ErrFewCopies
	}
	if !n.member && !n.forgotten() {
		tenure := n.tenure | 1
		if handedOver := !slices.ContainsFunc(doubtful, func(f folder) bool { return f.state() != HandedOver }); handedOver != (tenure%4 == retired) {
			tenure += 2
		}
		m.noteTenure(n, tenure)
	}
	m.spreadEntries(nil, []*node{n})
	return true, nil
}

// retired is the tenure, modulo 4, of a node that was forgotten after it had stopped and handed over.
const retired = 3

// Retired reports whether a node was, and is written off.
func (m *Mesh) Retired(id string) bool {
	n := m.find([]byte(id))
	return n != nil && n.forgotten() && n.tenure%4 == retired && len(m.doubtful(n)) == 0
}

// copies counts the members that have caught up with a whole copy, and mean to keep it.
func (v *View) copies() (count int) {
	for _, a := range v.Members {
		if !a.Cache && a.Standing >= Lapsed {
			count++
		}
	}
	return count
}

// noteTenure takes the greater tenure, and reports whether that is news.
func (m *Mesh) noteTenure(n *node, tenure uint64) bool {
	if tenure <= n.tenure || tenure >= maxSeq/2 {
		return false
	}
	if n.tenure = tenure; n == m.self && n.tenure%2 == 1 {
		n.tenure++
		m.log.Info("this node had been forgotten, and is a member again")
	} else if n.forgotten() && m.view != nil {
		m.log.Info("forgot a retired node", "peer", n.id)
	}
	m.touch()
	return true
}

// Known returns the sorted IDs of this node and of every peer that any node has met, but
// for those that are forgotten.
func (m *Mesh) Known() []string {
	return m.ids(func(n *node) bool { return n.site != nil && !n.forgotten() })
}

// Names is Known with the forgotten nodes, whose writes are still around.
func (m *Mesh) Names() []string {
	return m.ids((*node).listed)
}

func (m *Mesh) ids(wanted func(*node) bool) []string {
	ids := make([]string, 0, len(m.nodes))
	for _, n := range m.nodes {
		if wanted(n) {
			ids = append(ids, n.id)
		}
	}
	slices.Sort(ids)
	return ids
}
