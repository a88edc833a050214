package cache

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// A read may not miss a late merge's records, but it need not wait for all of them. Before any write, the host asks what
// those have made of its key, and logs that. So a node pulls a barred key with a write that changes nothing, and then has it.

const (
	// The states share their links with the merge and with live writes. So a node pulls only so many keys at once,
	// or those of one read, and so many bytes a second. Other reads are refused.
	pullsAtOnce, mostPullKeys = 4, 16
	pullRate                  = 16 << 10
	// mostPulled is how many keys a node remembers having pulled.
	mostPulled = 1 << 15
)

type pulledKeys struct {
	pulled  map[string]pull
	pulling int           // keys
	paidAt  time.Duration // when the bytes so far will have been within pullRate
}

// A pull says that the node's copy or its served states have all that some records have made of a key's state.
type pull struct {
	records frontier.Frontier
	open    bool
	isHead  bool
	retryAt time.Duration
}

// pullable reports whether j reads only the states of its keys. A version can do without its history.
// Whether a collection exists depends on its rows, so no head is pulled.
func (f *Front) pullable(j *job) bool {
	if j.query != nil || j.queries != nil || j.claim.Seq > 0 || len(j.keys) > mostPullKeys || f.Remote() && j.hops > 0 {
		return false
	}
	isHead := func(key []byte) bool {
		return f.pulled[string(key)].isHead || f.Replica.Store().State(key).HasHead() || f.servedState(key).HasHead()
	}
	return (!j.conflicts || j.part.Guards && !f.Remote()) && !slices.ContainsFunc(j.keys, isHead)
}

// sparedByPulls is the part of late that would change nothing in the states of j's keys, beside what spared gives for each.
// If that is not all, it pulls them, and reports whether j should wait for that.
func (f *Front) sparedByPulls(now time.Duration, j *job, late frontier.Frontier, spared func(key int) frontier.Frontier) (all frontier.Frontier, waits bool) {
	var barred [][]byte
	all = late
	for i, key := range j.keys {
		has := spared(i).Union(f.pulled[string(key)].records)
		if all = all.Intersect(has); !has.Covers(late) {
			barred = append(barred, key)
		}
	}
	j.awaitsPull = len(barred) > 0 && now-j.arrived < floorWait && f.pull(now, barred)
	return all, j.awaitsPull
}

// pullIsOpen reports whether j must go on waiting.
func (f *Front) pullIsOpen(now time.Duration, j *job) bool {
	return j.awaitsPull && now-j.arrived < floorWait && slices.ContainsFunc(j.keys, func(key []byte) bool { return f.pulled[string(key)].open })
}

// pull reports whether some keys are on their way.
func (f *Front) pull(now time.Duration, keys [][]byte) bool {
	var wanted [][]byte
	for _, key := range keys {
		if p := f.pulled[string(key)]; now < p.retryAt {
			return false
		} else if !p.open {
			wanted = append(wanted, slices.Clone(key))
		}
	}
	if len(wanted) == 0 || f.pulling > 0 && f.pulling+len(wanted) > pullsAtOnce || f.paidAt > now+time.Second || f.holdWrites {
		return len(wanted) == 0
	}
	if f.pulled == nil || len(f.pulled) >= mostPulled {
		f.pulled = map[string]pull{}
	}
	for _, key := range wanted {
		f.pulled[string(key)] = pull{records: f.pulled[string(key)].records, open: true}
	}
	epoch, asked, all := f.Barrier.Following().Epoch, f.askable(), f.pulled
	write := f.Write
	if f.pulling += len(wanted); !f.Remote() { // it shows nothing, so it need pass no floor
		write = f.Requester.Submit
	}
	write(now, &order.Request{Ops: order.Pulls(wanted), Writer: record.WriterOf(f.ID), Deadline: now + giftWait, Done: func(o order.Outcome) {
		f.pulling -= len(wanted)
		for i, key := range wanted {
			p, bytes := pull{records: all[string(key)].records, retryAt: f.now + floorWait}, pullRate
			if o.Fate == order.Saved && epoch == f.Barrier.Following().Epoch {
				p.isHead = o.Results[i].Status == record.OtherType
				p.records = p.records.Union(asked.Intersect(f.askable().Union(f.Held())))
				bytes = len(key) + giftOverhead + max(f.servedState(key).Size(), f.Replica.Store().State(key).Size())
			}
			all[string(key)], f.paidAt = p, max(f.paidAt, f.now)+time.Duration(bytes)*time.Second/pullRate
		}
	}})
	return true
}

// askable is the records that the source lacks, and that its host has or is told to ask about.
func (f *Front) askable() frontier.Frontier {
	return f.Barrier.Unmerged(nil).Union(f.Barrier.HostHolds()).Intersect(f.Listed())
}
