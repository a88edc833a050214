package member

import (
	"time"

	"atoll/internal/island/fresh"
	"atoll/internal/role/cache"
)

func (n *Node) stepStandstill(now time.Duration) {
	n.standstill.Step(now, func() fresh.Share {
		return fresh.Share{Shown: n.replica.Seen(), Held: n.replica.Held(), Available: n.available(), Whole: n.whole(), Losers: n.ageing.rescue.losers}
	})
	n.lease.Tally(n.barrier, n.replica.Held(), n.whole())
}

// sourceAt is source, but for a mesh that can save nothing. No copy catches up then, so commands go towards the best.
func (n *Node) sourceAt(now time.Duration) cache.Source {
	keeper := n.standstill.Keeper(now)
	if keeper == "" || n.elector.Open() {
		source := n.source()
		if source.Whole && source.Node != n.cfg.ID {
			n.mesh.Use(now, source.Node)
		}
		return source
	}
	source := cache.Source{Node: n.cfg.ID, Whole: true, Keeps: n.whole()}
	if !n.whole() || !n.barrier.Tallied(n.replica.Held()) {
		source.Node = n.view.Tree(keeper).Parent(n.cfg.ID)
	}
	return source
}
