package merge

import (
	"math"
	"slices"
	"time"

	"atoll/internal/storage/replica"
)

// A parcel is handed to the replica only if the disk and the memory have room for it. One that will have room soon stays
// on the shelf. Any other is given up, and later wants say how large a parcel may be, so that it is not sent again.

// weighEvery is the share of a parcel's chunks that show how much it would grow the store. They are all about as large.
const weighEvery = 8

// A weighing looks those up in the store, off the loop.
type weighing struct {
	replica.Errand
	growth int64
}

func (m *Merger) beginWeighing(p replica.Parcel) *weighing {
	w, own, next, step := new(weighing), m.Replica.Store(), 0, min(weighEvery, 1+len(p.Chunks)/64)
	p.Chunks = slices.Clone(p.Chunks) // the loop may yet move some to the spool
	w.Errand = replica.Errand{Deadline: math.MaxInt64, Turn: func() bool {
		if next >= len(p.Chunks) {
			return true
		}
		chunk, _ := p.Chunk(next) // the replica's check finds any fault
		growth, _ := own.Growth(chunk)
		w.growth += growth * int64(min(step, len(p.Chunks)-next))
		next += step
		return false
	}}
	m.Replica.Begin(&w.Errand)
	return w
}

// awaitsRoom reports whether a whole parcel is being weighed, or waits for a join or a checkpoint that comes first.
func (m *Merger) awaitsRoom(now time.Duration, p *parcel) bool {
	if !m.Replica.FillsGaps() {
		return false
	}
	switch {
	case !m.Replica.MayOutgrow(p.Parcel):
	case m.Replica.HasParcels(): // their growth does not show yet
		return true
	case p.weighing == nil:
		p.weighing = m.beginWeighing(p.Parcel)
	}
	if w := p.weighing; w != nil && !w.Done() {
		return true
	} else if w != nil {
		p.Growth = max(w.growth, 0)
	}
	return !m.Replica.Fits(now, p.Bytes(), p.Growth) && p.Bytes() <= m.Replica.LargestParcel()
}

// inMemory is the bytes of p's chunks that are not in its spool.
func (p *parcel) inMemory() (bytes int64) {
	for _, chunk := range p.Chunks {
		bytes += int64(len(chunk))
	}
	return bytes
}

// keptIdle is how many of the idle parcels stay, the first first. They leave half of the spare memory to the next that comes.
func (m *Merger) keptIdle(idle []*parcel) int {
	room := m.Replica.SpareMemory() / 2
	for i, p := range idle {
		if room -= p.inMemory(); i == maxIdle || room < 0 {
			return i
		}
	}
	return len(idle)
}
