package member

import (
	"iter"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// torn judges the reads of a transaction that this node runs as host.
func (n *Node) torn(carried frontier.Frontier, states iter.Seq2[[]byte, record.State]) bool {
	intact := n.lease.IntactWith(n.barrier, n.replica.Held(), carried)
	tear := n.lease.Gate().Tear(true)
	if tear == nil || !intact {
		return !intact
	}
	tear.Carried = carried
	for key, state := range states {
		tear.Add(key, state)
	}
	return tear.Torn(n.replica.Seen().Union(n.barrier.Following().Own()))
}
