package cache

import (
	"slices"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/data/wire"
	"atoll/internal/island/order"
)

// When the feed falls out of reach, it still has the answers to the writes that are on their way. The node claims each of those
// from its new source, with a read of the write's keys. So it remembers what they have saved, as for any write through that source.

// claimAnswers leaves the node's own requester with nothing to wait for from the feed.
func (f *Front) claimAnswers(now time.Duration) {
	f.Requester.RefuseUnsent(refusal.LinkFull)
	for claim, r := range f.Requester.Sent {
		j := f.newJob()
		j.claim, j.claimed, j.deadline = claim, slices.Clone(r.Ops), r.Deadline
		for i := range r.Ops {
			j.addKey(r.Ops[i].Key)
		}
		j.arrived, f.waiting = now, append(f.waiting, j)
	}
}

// findAnswer reports whether this node's copy has the answer that j claims.
func (f *Front) findAnswer(j *job) bool {
	results, ok := f.Answer(j.claim.Ticket, j.claim.Seq)
	if ok {
		j.answer = wire.AppendList(nil, results, record.Result.Append)
	}
	return ok
}

// endClaim gives the requester its answer. With none, it goes on waiting for the feed.
func (f *Front) endClaim(now time.Duration, j *job, res *result) {
	r := wire.NewReader(j.answer)
	if results := wire.ReadList(r, record.ReadResult); res.Fate == order.Saved && r.Done() == nil {
		f.Requester.Claimed(now, j.claim, results)
	}
}
