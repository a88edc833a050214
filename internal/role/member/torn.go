package member

import (
	"iter"

	"atoll/internal/data/record"
)

// torn judges the reads of a transaction that this node runs as host.
func (n *Node) torn(states iter.Seq2[[]byte, record.State]) bool {
	_, intact := n.lease.Intact()
	tear := n.lease.Gate().Tear(true)
	if tear == nil || !intact {
		return !intact
	}
	for key, state := range states {
		tear.Add(key, state)
	}
	return tear.Torn(n.replica.Seen().Union(n.barrier.Following().Own()))
}
