package cache

import (
	"slices"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/data/wire"
	"atoll/internal/island/order"
)

// In a merge over a thin link, no keeper has both sides' rows of a collection that this side has written.
// The host can fetch them. So a read of one goes there, as it would in a transaction.

// readsOwnRows reports whether j is such a read.
func (f *Front) readsOwnRows(j *job) bool {
	if len(j.queries) != 1 || j.queries[0] == nil || j.queries[0].Snapshot != 0 || len(j.keys) > record.MaxOps {
		return false
	}
	own := f.askedOfOwnSide(f.keeper.held)
	return len(own) > 0 && slices.ContainsFunc(j.keys, func(key []byte) bool { return len(f.Replica.Store().State(key).Past().Intersect(own)) > 0 })
}

// readAtHost ends j with the answer of a write that changes nothing.
func (f *Front) readAtHost(now time.Duration, read *job) {
	var ops []record.Op
	for _, key := range read.keys[1:] {
		ops = append(ops, record.Op{Kind: record.Read, Key: slices.Clone(key)})
	}
	j := f.newJob()
	j.setOps(append(ops, record.Op{Kind: record.Select, Key: slices.Clone(read.keys[0]), Value: read.queries[0].Append(nil), Cond: record.Derived}))
	j.bar, j.hops, j.arrived, j.deadline = read.bar, read.hops, now, read.deadline
	j.from = order.Session{Writer: record.WriterOf(f.ID), Number: ^uint32(f.sent.count)} // so that it waits for no other
	j.write = &order.Request{Done: func(o order.Outcome) {
		res := refusedAs(refusal.OnItsWay)
		if o.Fate == order.Saved {
			res, read.spared, read.under = f.resultOf(read, o.Results[len(ops)]), f.Listed(), f.keeper.under
		}
		f.finish(f.now, read, res, *f.seen.Load(), false)
	}}
	f.parked = append(f.parked, j) // the queue is in use
}

// resultOf is that of a read, from the result of its Select and the states that this has brought.
func (f *Front) resultOf(read *job, selected record.Result) (res result) {
	found := collection.ReadFound(wire.NewReader(selected.Old))
	if selected.Status == record.OtherType {
		found = &collection.Found{Status: collection.WrongType}
	}
	for _, key := range read.keys {
		reading, _ := f.served.find(key)
		if reading == nil || found == nil {
			return refusedAs(refusal.OnItsWay)
		}
		res.readings.add(reading)
	}
	res.found = []*collection.Found{found}
	return res
}
