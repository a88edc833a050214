package member

import (
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// In a merge, a script or a read in a transaction answers from the host's rows, which this copy may lack.
// A later read here must not go back on that. The host logs what it has had to fetch or has popped, and the whole state of a string.

const shownRowsGap = 100 * time.Millisecond

// noteShownRows comes before the answer of each saved request.
func (n *Node) noteShownRows(ops []record.Op) {
	for i := range ops {
		op, s := &ops[i], n.replica.Store()
		if op.Kind != record.Read && op.Kind != record.Select && op.Kind != record.Declare {
			continue
		}
		ahead := n.barrier.Unmerged(n.replica.Held()).Intersect(n.barrier.HostHolds())
		if len(ahead) == 0 {
			return
		}
		// A stream's readers get no entry until all before it have come.
		if state := s.State(op.Key); state.Type() != record.TypeStream && (state.HasHead() || !state.Written()) {
			if coming, _ := n.lacks(op.Key, ahead); len(coming) > 0 {
				s.Shown().Add(op.Key, coming)
			}
		}
	}
}

func (n *Node) stepShownRows(now time.Duration) {
	if now >= n.shownRowsAt {
		n.shownRowsAt = now + shownRowsGap
		n.replica.Store().Shown().Keep(func(key []byte, records frontier.Frontier) bool {
			coming, away := n.lacks(key, records)
			return len(coming)+len(away) > 0
		})
	}
}
