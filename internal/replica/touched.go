package replica

import (
	"slices"
	"time"

	"atoll/internal/frontier"
)

// Touched finds, off the loop, the sorted hashes of the keys that some records in Held may have changed.
// It does nothing, and returns false, while a parcel is being built or joined.
func (r *Replica) Touched(records frontier.Frontier, add func(hashes []uint32, key []byte, recounted bool) []uint32, done func(now time.Duration, hashes []uint32, err error)) bool {
	if r.lanes[BulkLane].busy {
		return false
	}
	var hashes []uint32
	held, s := r.Held(), r.Store()
	r.run(BulkLane, func() error {
		err := s.Touched(held, records, func(key []byte, recounted bool) { hashes = add(hashes, key, recounted) })
		slices.Sort(hashes)
		hashes = slices.Compact(hashes)
		return err
	}, func(now time.Duration, err error) { done(now, hashes, err) })
	return true
}
