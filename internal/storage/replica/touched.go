package replica

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/storage/store"
)

// Touched finds, off the loop, the sorted hashes of the keys that some records in Held may have changed.
// It does nothing, and returns false, while the lane that it needs is busy.
func (r *Replica) Touched(records frontier.Frontier, done func(now time.Duration, hashes []uint32, err error)) bool {
	held, s, on := r.Held(), r.Store(), ReadLane
	parts, ready := s.TouchedLately(records)
	if !ready {
		parts, on = nil, BulkLane
		r.schedule.awaited.Store(true)
	}
	if r.lanes[on].busy {
		return false
	}
	var hashes []uint32
	r.run(on, func() (err error) {
		if hashes = slices.Concat(parts...); !ready {
			err = s.Touched(held, records, r.Seen, func(key []byte, t store.Touch) { hashes = append(hashes, t.Hash(key)) })
		}
		sortHashes(hashes)
		hashes = slices.Compact(hashes)
		return err
	}, func(now time.Duration, err error) { done(now, hashes, err) })
	return true
}

// sortHashes is a radix sort, which takes a tenth of the time of slices.Sort for a large list.
func sortHashes(hashes []uint32) {
	from, to := hashes, make([]uint32, len(hashes))
	for shift := 0; shift < 32; shift, from, to = shift+8, to, from {
		var starts [257]int
		for _, hash := range from {
			starts[hash>>shift&255+1]++
		}
		for digit := range 256 {
			starts[digit+1] += starts[digit]
		}
		for _, hash := range from {
			digit := hash >> shift & 255
			to[starts[digit]] = hash
			starts[digit]++
		}
	}
}
