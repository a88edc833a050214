package replica

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/storage/store"
)

// Touched finds, off the loop, the sorted hashes of the keys that some records in Held may have changed.
// It does nothing, and returns false, while a parcel is being built or joined. That job then stops giving way.
func (r *Replica) Touched(records frontier.Frontier, hash func([]byte, store.Touch) uint32, done func(now time.Duration, hashes []uint32, err error)) bool {
	if r.lanes[BulkLane].busy {
		r.schedule.awaited.Store(true)
		return false
	}
	var hashes []uint32
	held, s := r.Held(), r.Store()
	r.run(BulkLane, func() error {
		err := s.Touched(held, records, r.Seen, func(key []byte, t store.Touch) { hashes = append(hashes, hash(key, t)) })
		slices.Sort(hashes)
		hashes = slices.Compact(hashes)
		return err
	}, func(now time.Duration, err error) { done(now, hashes, err) })
	return true
}
