package sim

import (
	"slices"
	"time"

	"atoll/internal/drill/check"
	"atoll/internal/drill/netmodel"
)

// crossedPoll is how often a link over crossed paths is looked at again.
const crossedPoll = 10 * time.Millisecond

// noteCrossed records turmoil while a link between two islands lives on over two
// one-way paths in opposite directions. Such paths start no link, so they make no
// island. But a link whose ends already use them works, so its nodes are not apart.
func (w *World) noteCrossed() {
	if !w.crossed() {
		return
	}
	span := len(w.record.Turmoil)
	w.record.Turmoil = append(w.record.Turmoil, check.Span{From: w.now})
	var watch func()
	watch = func() {
		w.record.Turmoil[span].To = w.now
		if w.crossed() {
			w.After(crossedPoll, watch)
		}
	}
	watch()
}

func (w *World) crossed() bool {
	n, islands := w.network, w.network.islands()
	linked := func(a, b *Machine) bool { return a.Node != nil && slices.Contains(a.Node.Neighbours(), b.ID) }
	for i, a := range w.machines {
		for k, b := range w.machines[:i] {
			if islands[i] != islands[k] && min(islands[i], islands[k]) >= 0 &&
				n.reaches(i, k) && n.reaches(k, i) && !n.hearEachOther(i, k) && linked(a, b) && linked(b, a) {
				return true
			}
		}
	}
	return false
}

// reaches reports whether packets pass from one node to another on any medium.
func (n *network) reaches(from, to int) bool {
	return slices.ContainsFunc(n.media(n.w.machines[from]), func(link int) bool {
		return n.open(netmodel.Route{From: from, To: to, Link: link})
	})
}
