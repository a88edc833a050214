package sim

import (
	"time"
)

// Two one-way paths in opposite directions start no link. But a link whose ends
// already send on them works, and joins its ends for as long as it does.

const crossedPoll = 10 * time.Millisecond

// noteCrossed brings the list of such links up to date. A link can move onto such paths,
// or wake on them, with no fault to mark it. So it watches for as long as there are any.
func (w *World) noteCrossed() {
	n := w.network
	clear(n.crossed)
	possible := false
	for a := range w.machines {
		for b := range a {
			if n.hearEachOther(a, b) || !n.anyPath(a, b, n.usable) || !n.anyPath(b, a, n.usable) {
				continue
			}
			if possible = true; n.sendsOnOpenPath(a, b) && n.sendsOnOpenPath(b, a) {
				n.crossed[[2]int{a, b}], n.crossed[[2]int{b, a}] = true, true
			}
		}
	}
	if possible && !n.polling {
		n.polling = true
		w.After(crossedPoll, func() {
			n.polling = false
			w.noteIslands()
		})
	}
}

// sendsOnOpenPath reports whether a running node has a link to another, and its packets arrive.
func (n *network) sendsOnOpenPath(from, to int) bool {
	sender, target := n.w.machines[from], n.w.machines[to]
	if !sender.Running() {
		return false
	}
	info, linked := sender.Node.Link(target.ID)
	if !linked {
		return false
	}
	r := routeTo(sender, info.Addr)
	return info.Addr == address(target, r.Link) && n.open(r)
}

// joined reports whether two nodes can talk directly.
func (n *network) joined(a, b int) bool { return n.crossed[[2]int{a, b}] || n.hearEachOther(a, b) }
