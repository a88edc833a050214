package cache

import (
	"slices"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/island/fresh"
	"atoll/internal/storage/store"
)

// A read of a collection is answered by a keeper, and is atomic. A cache remembers only the head, which
// changes with every row. So no member goes back: the next keeper must have that head, and the rows behind it.

// selectLocally runs the queries of a job on this node's copy. It gives nil if the job must wait.
func (f *Front) selectLocally(now time.Duration, j *job, tear *fresh.Tear) (found []*collection.Found) {
	budget := collection.Budget{Work: collection.MaxWork, Bytes: MaxAnswerBytes, Seed: uint64(now) + j.id<<32, Parted: f.Lease.Gate().Parts(f.Replica.Seen()), Coming: f.Lease.Gate().Coming(), Here: f.Lease.Gate().Here}
	infos := f.Replica.Store().Select(j.keys, j.queries, &budget, tear.Witness())
	if f.budget.charge(j, collection.MaxWork-max(budget.Work, 0)+(MaxAnswerBytes-budget.Bytes)/bytesPerWork); store.Unsettled(infos) {
		return nil
	}
	for _, info := range infos[:len(j.queries)] {
		found = append(found, info.Found)
	}
	return found
}

// mayLackRows reports whether a source has a head without all its rows, and may be without one that this node has shown.
func (f *Front) mayLackRows(j *job, res *result) bool {
	if !res.dated || res.held.Covers(*f.seen.Load()) {
		return false
	}
	var shown shownRows
	for i, key := range j.keys {
		if !res.held.Covers(f.rememberedRows(key, res.held)) {
			return true
		}
		read := j.keys[i : i+1]
		if record.IsRow(j.keys[min(i+1, len(j.keys)-1)]) || record.IsRow(key) { // from askForRows
			continue
		} else if i < len(j.queries) && j.queries[i] != nil && j.queries[i].By == collection.Name && len(j.queries[i].Names) > 0 {
			read = appendRowKeys(nil, j.queries[i])
		}
		if slices.ContainsFunc(read, func(key []byte) bool { return !res.held.Covers(shown.of(&f.served, key)) }) {
			return true
		}
	}
	return false
}

// withFound adds the answers of its queries to the result of a read, from a copy that holds some records.
func (f *Front) withFound(j *job, held frontier.Frontier, found []*collection.Found) result {
	if slices.ContainsFunc(found, func(f *collection.Found) bool { return f != nil && f.Status == collection.TooLarge }) {
		return refusedAs(refusal.AnswerTooLarge)
	}
	res := f.readLocally(j, held, false)
	res.found, res.held = found, held
	for _, key := range j.keys { // a write can bring a head ahead of its rows
		if state := f.Replica.Store().Lend(&f.lookup.loan, key); !held.Covers(state.Past()) {
			res.dated = res.dated || !held.Covers(f.Replica.Store().Needed(key, state.Live()))
		}
	}
	return res
}
