package cache

import (
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
)

// A copy shows a value until the host has logged its end, so no clock can make a key go back. A read that finds
// one past its deadline asks the host to end it, and waits. So it is right however far behind the host's sweep is.

// dueBy is the time by which a read judges deadlines. Once the host has looked, the way from there no longer counts.
// A key that is kept alive for less than that could otherwise never be read.
func (f *Front) dueBy(now time.Duration, j *job) int64 {
	if j.hostAsked || f.Way == nil {
		return f.Clock(now).Now
	}
	return f.Clock(now).Now + f.Way()
}

// overdueKeys is those of a read of keys. A snapshot's are old on purpose.
func (f *Front) overdueKeys(now time.Duration, j *job) [][]byte {
	if own := f.Replica.Store(); own.MayHaveOverdue() && j.part.Snapshot == 0 && !j.part.Take {
		return own.Overdue(j.keys, f.dueBy(now, j))
	}
	return nil
}

// endFirst has a read tried again once the host has looked at its overdue keys. It reports false if j must stay in the queue.
func (f *Front) endFirst(now time.Duration, j *job, keys [][]byte) bool {
	if f.holdWrites {
		return false
	}
	f.Requester.Submit(now, &order.Request{Ops: record.EndOps(keys), Deadline: j.deadline, Done: func(o order.Outcome) {
		if o.Fate != order.Saved && f.now >= j.deadline-replyMargin {
			f.end(f.now, j, refusedAs(refusal.Unended))
		} else {
			j.hostAsked = j.hostAsked || o.Fate == order.Saved
			f.parked = append(f.parked, j)
		}
	}})
	return true
}
