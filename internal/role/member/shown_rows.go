package member

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/stream"
	"atoll/internal/island/order"
)

// In a merge, a script, a group or a read in a transaction answers from the host's rows, which this copy may lack. Neither a later
// read here nor a later host may go back on that. The host logs what it has had to fetch or has popped, and the whole state of a string.

const shownRowsGap = 100 * time.Millisecond

// showsRows reports whether the answer to op can rest on rows that the host does not log.
func showsRows(op *record.Op) bool {
	return op.Kind == record.Read || op.Kind == record.Select || op.Kind == record.Declare
}

// noteShownRows comes before the answer of each saved request.
func (n *Node) noteShownRows(ops []record.Op, results []record.Result) {
	for i := range ops {
		op := &ops[i]
		if !showsRows(op) && op.Kind != record.OnStream {
			continue
		}
		ahead := n.barrier.Unmerged(n.replica.Held()).Intersect(n.barrier.HostHolds())
		if len(ahead) == 0 {
			return
		} else if op.Kind == record.OnStream && (i >= len(results) || !stream.HasDelivered(op.Value, results[i].Old)) {
			continue
		}
		if state := n.replica.Store().State(op.Key); state.HasHead() || !state.Written() {
			coming, _ := n.lacks(op.Key, ahead)
			n.addShownRows(op.Key, coming)
		}
	}
}

func (n *Node) addShownRows(key []byte, records frontier.Frontier) {
	if n.lacksShownRows(key, records) {
		n.replica.Store().Shown().Add(key, records)
	}
}

// lacksShownRows reports whether the node may yet answer without what some records did to a collection.
func (n *Node) lacksShownRows(key []byte, records frontier.Frontier) bool {
	if !n.front.Direct() && n.sentTo.Node != n.cfg.ID {
		return len(records.Minus(n.barrier.Lost()).Minus(n.barrier.Void())) > 0 && !n.front.TraceIfHeld(key, records)
	}
	state := n.replica.Store().State(key)
	if len(state.Past().Intersect(records)) > 0 && len(state.Live().Intersect(records)) == 0 { // those rows have ended
		return false
	}
	coming, away := n.lacks(key, records)
	return len(coming)+len(away) > 0
}

// goesBackOnRows reports whether a request would miss such rows, at a host that has or can ask for just some records.
func (n *Node) goesBackOnRows(ops []record.Op, hostHolds, coming frontier.Frontier) bool {
	s := n.replica.Store()
	return s.Shown().Any() && slices.ContainsFunc(ops, func(op record.Op) bool {
		lacked := s.Shown().Of(record.Owner(op.Key)).Minus(hostHolds).Minus(coming)
		if record.IsRow(op.Key) && (op.Kind.ChangesValue() || op.Kind == record.Require) && !order.IsGift(&op) {
			lacked = lacked.Minus(s.State(op.Key).Past())
		} else if !showsRows(&op) && op.Kind != record.Remove && op.Kind != record.Gather {
			return false
		}
		soon, away := n.lacks(op.Key, lacked)
		return len(soon)+len(away) > 0
	})
}

func (n *Node) stepShownRows(now time.Duration) {
	if now >= n.shownRowsAt && n.elector.Open() && n.barrier.Proved() { // until then, it cannot tell what a split holds back
		n.shownRowsAt = now + shownRowsGap
		n.replica.Store().Shown().Keep(n.lacksShownRows)
	}
}
