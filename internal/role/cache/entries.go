package cache

import (
	"slices"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// afterLastEntries gives a request that does what r does, with its entries after this node's earlier ones.
// A cache may change keepers in a merge, so it cannot leave that to them.
func (f *Front) afterLastEntries(r *order.Request) *order.Request {
	if f.Direct() || !slices.ContainsFunc(r.Ops, func(op record.Op) bool { return op.Kind == record.AddEntry }) {
		return r
	}
	next := *r
	next.Ops = slices.Clone(r.Ops)
	for i := range next.Ops {
		if op := &next.Ops[i]; op.Kind == record.AddEntry {
			op.Value = f.Requester.LastEntries.Follow(op.Key, op.Value)
		}
	}
	next.Done = func(o order.Outcome) {
		for key, reply := range order.AddedEntries(next.Ops, o) {
			f.Requester.LastEntries.Note(key, reply)
		}
		r.Done(o)
	}
	return &next
}
