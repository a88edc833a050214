package replica

import (
	"math"
	"time"

	"atoll/internal/storage/store"
)

const (
	// unfitFor is how long a refused parcel counts. Its fetcher asks again well within that.
	unfitFor = 20 * time.Second
	// swellFor is how long later parcels are taken to be like one that would have grown the store too far.
	swellFor = time.Minute
)

// unfit is the last parcel that was refused for lack of room.
type unfit struct {
	bytes int64
	until time.Duration
	// swell is its growth for each byte, if that was the cause.
	swell      float64
	swellUntil time.Duration
}

// memoryPerByte is the least that a parcel is expected to take, on its way and in the store.
func (r *Replica) memoryPerByte() (bytes float64) {
	if r.spoolPast == 0 {
		bytes++
	}
	if r.now < r.unfit.swellUntil {
		bytes += r.unfit.swell
	}
	return bytes
}

// SpareMemory is what the Budget leaves for parcels.
func (r *Replica) SpareMemory() int64 { return r.budget.Memory }

func (r *Replica) largestInMemory() int64 {
	if each := r.memoryPerByte(); each > 0 && r.budget.Memory < math.MaxInt64 {
		return int64(min(float64(r.budget.Memory)/each, 1<<62))
	}
	return math.MaxInt64
}

// LargestParcel is the most Bytes of one that AddParcel would take, now or after a checkpoint.
func (r *Replica) LargestParcel() int64 {
	room := r.budget.Parcel
	return min(max(room.Now, room.AfterCheckpoint, room.ByRewrite), r.largestInMemory())
}

// MayOutgrow reports whether p could take more memory than is left after those in the queue, so that it must be weighed.
func (r *Replica) MayOutgrow(p Parcel) bool {
	chunks := len(p.Chunks)
	for _, waiting := range r.parcels.queue {
		chunks += len(waiting.Chunks)
	}
	return 2*(p.Bytes()+r.parcels.bytes())+int64(chunks)*store.MostGrowth > r.budget.Memory
}

// Fits reports whether there is room now for a parcel of so many Bytes, and so much Growth. If not, Files says so.
func (r *Replica) Fits(now time.Duration, bytes, growth int64) bool {
	room, memory := r.budget.Parcel, growth
	if r.spoolPast == 0 {
		memory += bytes
	}
	if memory > r.budget.Memory && growth > 0 {
		r.unfit.swell, r.unfit.swellUntil = float64(growth)/float64(bytes), now+swellFor
	}
	fits := memory <= r.budget.Memory && bytes <= r.largestInMemory() && (bytes <= room.Now || bytes > room.AfterCheckpoint && bytes <= room.ByRewrite)
	if !fits {
		r.unfit.bytes, r.unfit.until = bytes, now+unfitFor
	}
	return fits
}

// charge takes an accepted parcel out of the budget, until the next one counts it.
func (r *Replica) charge(bytes int64) {
	if room := &r.budget.Parcel; room.Now < math.MaxInt64 {
		*room = ParcelRoom{room.Now - bytes, room.AfterCheckpoint - bytes, room.ByRewrite - bytes}
	}
	r.unfit, r.checkpoint.cramped.inherited = unfit{}, false
}
