package load

import "time"

// A surge comes from a few apps on each node. They write without waiting for answers, and drop what is refused.
const surgersPerNode = 2

// offerSurge starts so many of its writes.
func (w *worker) offerSurge(due time.Duration, writes float64) {
	for w.surgeCredit += writes; w.surgeCredit >= 1; w.surgeCredit-- {
		node := w.home[w.schedule.IntN(len(w.home))]
		key := w.g.Keys.draw(w.schedule, w.g.Keys.writes, w.g.Nodes[node].Site)
		w.open++
		w.attempt(&task{Job: Job{Due: due, Node: uint16(node), LastNode: uint16(node)}, key: key, kind: w.g.Keys.nextWrite(key), surge: true})
	}
}

// surgerFor picks one of a node's surging connections. Each says that it is a library's, or it could be slowed as a stream.
func (w *worker) surgerFor(node int) *conn {
	slot := &w.nodes[node].surgers[w.chance.IntN(surgersPerNode)]
	if *slot != nil && (*slot).fd >= 0 {
		return *slot
	}
	c := w.dial(node, nil)
	if *slot = c; c != nil {
		c.out = appendWords(c.out, "CLIENT", "SETINFO", "LIB-NAME", "surge")
		w.push(c, command{purpose: forName})
	}
	return c
}
