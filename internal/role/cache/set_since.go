package cache

import (
	"slices"

	"atoll/internal/data/record"
)

// A floor stands for keys that nobody can name any more. All their values are from before its time, so they would lose
// to a later SET or DEL. A command on keys that have been set since then needs nothing from the floor.

// setSince reports whether each key of j has a state whose value wins over all from before a time.
// A collection never does, since it would keep their members. Nor does a history, but a read of a version can do without that.
func (j *job) setSince(at int64, state func(key []byte) record.State) bool {
	return len(j.keys) > 0 && (!j.needsHistory() || j.part.Guards) && !slices.ContainsFunc(j.keys, func(key []byte) bool {
		s := state(key)
		return s.SetAt() <= at+floorWait.Milliseconds() || s.HasHead() || record.IsRow(key)
	})
}

// latestStamp is a time, or any later stamp that a source has told of for a key of j. A plain SET is lifted above those instead.
func (f *Front) latestStamp(j *job, at int64) int64 {
	for i := 0; i < len(j.keys) && f.leads.Top() > at && (j.ops == nil || !blind(j.ops)); i++ {
		at = max(at, f.leads.Of(j.keys[i]))
	}
	return at
}

// servedState is the zero State for a key that the node does not remember.
func (f *Front) servedState(key []byte) record.State {
	state, _, _ := f.served.get(key)
	return state
}
