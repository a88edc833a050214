package order

import (
	"time"

	"atoll/internal/data/record"
)

const (
	// A request that costs more than BulkBytes is bulk work, and so is what one node writes beyond OrdinaryRate bytes a second.
	BulkBytes, OrdinaryRate = 4 << 10, 32 << 10
	// overloadLasts is how long after its last refusal a keeper still counts as overloaded.
	overloadLasts = time.Second
)

// Cost is about how many bytes a request takes on its way to the host.
func Cost(ops []record.Op) int {
	cost := headBytes
	for i := range ops {
		cost += ops[i].Size() + 16
	}
	return cost
}

// Overloaded reports that writes come faster than the island takes them, so that the excess is being refused.
func (q *Requester) Overloaded(now time.Duration) bool { return now < q.overloadedUntil }
