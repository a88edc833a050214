package member

import (
	"atoll/internal/data/frontier"
	"atoll/internal/island/order"
)

// coming is the records of the island that both this node and the host lack.
func (n *Node) coming() order.Coming {
	all := n.barrier.Unmerged(n.replica.Held()).Minus(n.barrier.HostHolds())
	if len(all) == 0 || !n.whole() {
		return order.Coming{}
	}
	// What is due here may be exempt at the host, which then does not wait for it.
	return order.Coming{All: all, Unexcused: all.Intersect(n.barrier.Unexcused())}
}

// learned wakes the requests that wait for a key's state.
func (n *Node) learned(key []byte) {
	if h, ok := n.duty.(*order.Host); ok {
		h.Learned(key)
	}
}

// lacks gives those of some records that may have changed a key, and that this node's copy is without: in the island, and out of it.
func (n *Node) lacks(key []byte, records frontier.Frontier) (coming, away frontier.Frontier) {
	held := n.replica.Held()
	if held.Covers(records) {
		return nil, nil
	}
	records = n.scout.Lists().Touching(key, records.Minus(held).Minus(n.barrier.Lost()).Minus(n.barrier.Void()))
	away = n.barrier.OutOfIsland(records)
	return records.Minus(away), n.lease.Gate().Lacked(key, away, held)
}

// forgone gives those of some records that may have changed a key, and that no node in reach has. Nothing waits for
// those that are lost, but a node that was written off may yet bring them, and so may its file.
func (n *Node) forgone(key []byte, records frontier.Frontier) frontier.Frontier {
	if records = records.Minus(n.replica.Held()); len(records) == 0 {
		return nil
	}
	records = n.barrier.OutOfIsland(records).Union(records.Intersect(n.barrier.Lost()))
	return n.scout.Lists().Touching(key, records.Minus(n.barrier.Void()))
}
