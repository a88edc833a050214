package cache

import (
	"bytes"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
	"atoll/internal/storage/store"
)

// endServedFirst is endFirst for the values that only this node remembers, whose deadlines its source cannot have seen.
// res has been joined with them. It reports whether the read must wait.
func (f *Front) endServedFirst(now time.Duration, j *job, res *result) bool {
	if j.ops != nil || res.newest && res.page == nil || j.part.Snapshot != 0 || j.part.Take {
		return false
	}
	var overdue [][]byte
	check := func(key []byte, s record.State) {
		if due := s.Due(); due != 0 && record.Due(due, f.dueBy(now, j)) && !s.Within(f.Held()) {
			overdue = append(overdue, bytes.Clone(key))
		}
	}
	for i, reading := range res.readings.all {
		if _, _, _, due := reading.Value(); due != 0 {
			check(j.keys[i], reading.State())
		}
	}
	if res.page != nil && j.query.Listing == store.Keys {
		for _, e := range res.page.Entries {
			check(e.Key, e.State)
		}
	}
	if len(overdue) > 0 {
		f.endServed(now, j, overdue)
	}
	return len(overdue) > 0
}

// endServed sends a write, which carries what was shown of its keys.
func (f *Front) endServed(now time.Duration, read *job, keys [][]byte) {
	read.hostAsked = true
	j := f.newJob()
	j.setOps(record.EndOps(keys))
	j.from, j.arrived, j.deadline = order.Session{Writer: record.WriterOf(f.ID)}, now, read.deadline
	j.write = &order.Request{Done: func(o order.Outcome) {
		if o.Fate == order.Saved {
			f.parked = append(f.parked, read)
		} else {
			f.end(f.now, read, refusedAs(refusal.Unended))
		}
	}}
	f.parked = append(f.parked, j) // the queue may be in use
}
