package cache

import (
	"slices"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/island/fresh"
	"atoll/internal/storage/store"
)

// A read of a collection is answered by a keeper, and is atomic. A cache remembers only the head, which
// changes with every row. So no member goes back: the next keeper must have that head, and the rows behind it.

// selectLocally runs the queries of a job on this node's copy. It gives nil if the job must wait.
func (f *Front) selectLocally(now time.Duration, j *job, tear *fresh.Tear) (found []*collection.Found) {
	budget := collection.Budget{Work: collection.MaxWork, Bytes: MaxAnswerBytes, Seed: uint64(now) + j.id<<32}
	infos := f.Replica.Store().Select(j.keys, j.queries, &budget, tear.Witness())
	if f.budget.charge(j, collection.MaxWork-max(budget.Work, 0)+(MaxAnswerBytes-budget.Bytes)/bytesPerWork); store.Unsettled(infos) {
		return nil
	}
	for _, info := range infos[:len(j.queries)] {
		found = append(found, info.Found)
	}
	return found
}

// withFound adds the answers of its queries to the result of a read.
func withFound(res result, found []*collection.Found) result {
	if slices.ContainsFunc(found, func(f *collection.Found) bool { return f != nil && f.Status == collection.TooLarge }) {
		return refusal(TooLarge)
	}
	res.found = found
	return res
}
