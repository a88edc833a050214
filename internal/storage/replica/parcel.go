package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/storage/disk"
	"atoll/internal/storage/store"
)

const (
	// These bound the parcels that are accepted and not yet joined. An empty
	// queue takes a parcel of any size.
	maxParcels     = 64
	maxParcelBytes = 256 << 20
)

// A Parcel is the states of changed keys. To a holder of Requires, its Chunks
// add exactly Gives.
type Parcel struct {
	Requires, Gives frontier.Frontier
	Chunks          [][]byte // nil for those in Spool
	Spool           *disk.Spool
	Milestones      []Milestone // in order
	Growth          int64       // of the store's memory, if it has been weighed
}

// A Milestone says what a parcel's first Chunks give.
type Milestone struct {
	Chunks int
	store.Start
}

// An arrival is a parcel on its way to the store.
type arrival struct {
	Parcel
	number  uint64 // of its file
	bytes   int    // in memory
	size    int64  // of its file
	checked bool
	written bool
}

type parcelState struct {
	queue      []*arrival   // written and joined in this order
	next       uint64       // the next file's number
	passedOver bool         // the meta file went first; it may not again
	retry      backoff      // of the first that is unwritten
	joined     atomic.Int64 // see Joined

	orders    []order
	exporting bool
	meanwhile []record.Batch // applied since the export began
	unpacked  *build
}

// unchecked is the index of the first parcel that may yet be malformed, or -1.
func (s *parcelState) unchecked() int {
	return slices.IndexFunc(s.queue, func(p *arrival) bool { return !p.checked })
}

// unwritten is the index of the first parcel that is ready for its file, or -1.
func (s *parcelState) unwritten() int {
	return slices.IndexFunc(s.queue, func(p *arrival) bool { return p.checked && !p.written })
}

// bytes adds up the files of those in the queue.
func (s *parcelState) bytes() (sum int64) {
	for _, p := range s.queue {
		sum += p.size
	}
	return sum
}

// firstUnjoined is a file number below which every parcel is joined or given up.
func (s *parcelState) firstUnjoined() uint64 {
	if len(s.queue) > 0 {
		return s.queue[0].number
	}
	return s.next
}

// AddParcel syncs p as a file and, once Held covers p.Requires, joins it off the
// loop. It keeps p. It returns false if Accepted does not cover p.Requires, too many
// parcels wait, or it does not fit the Budget. A parcel with nothing new is taken and thrown away.
func (r *Replica) AddParcel(now time.Duration, p Parcel) bool {
	if !r.accepted.Covers(p.Requires) || r.declines {
		return false
	}
	if r.accepted.Covers(p.Gives) {
		return true
	}
	s := &r.parcels
	arrived := &arrival{Parcel: p, number: s.next, size: p.Bytes()}
	for _, chunk := range p.Chunks {
		arrived.bytes += len(chunk)
	}
	total := arrived.bytes
	for _, waiting := range s.queue {
		total += waiting.bytes
	}
	if len(s.queue) >= maxParcels || len(s.queue) > 0 && total > maxParcelBytes || !r.Fits(now, arrived.size, p.Growth) {
		return false
	}
	r.charge(arrived.size)
	s.queue, s.next = append(s.queue, arrived), s.next+1
	r.accepted = r.accepted.Union(p.Gives)
	return true
}

// checkParcel comes before the file, so that no join can stop half way. It is about a quarter of the work.
func (r *Replica) checkParcel(p *arrival) {
	r.runPaced(p.Parcel, r.timeFor(p)/4, store.CheckChunk, func(_ time.Duration, err error) {
		if p.checked = true; err != nil {
			r.dropParcel(p, err)
		}
	})
}

func (r *Replica) canJoin() bool {
	queue := r.parcels.queue
	return len(queue) > 0 && queue[0].written && r.Held().Covers(queue[0].Requires)
}

// awaitsJoin reports whether the store is about to take in a parcel.
func (r *Replica) awaitsJoin() bool { return r.canJoin() || r.HasParcels() && r.Healthy() }

// Joined is how many chunks the store has taken in, of the parcel that is being joined.
func (r *Replica) Joined() int { return int(r.parcels.joined.Load()) }

func (r *Replica) joinParcel() {
	p := r.parcels.queue[0]
	r.willShow(p.Gives, false)
	r.Store().Expect(r.Held().Union(p.Gives))
	join := func(chunk []byte) error {
		defer r.parcels.joined.Add(1)
		return r.Store().ImportUnder(r.cfg.Pacer, chunk)
	}
	r.runPaced(p.Parcel, r.timeFor(p), join, func(_ time.Duration, err error) {
		r.parcels.joined.Store(0)
		if errors.Is(err, errSpool) { // the store stays as it is half way through any join, until the records come again
			r.dropParcel(p, err)
			return
		} else if err != nil {
			panic(fmt.Sprintf("replica: a chunk that was checked did not import: %v", err))
		}
		r.parcels.queue = slices.Delete(r.parcels.queue, 0, 1)
		r.didShow(p.Gives)
		r.checkpoint.pile.bytes += p.size
		r.checkpoint.pile.files++
		r.checkpoint.parcelBytes += p.size
		r.checkpoint.cramped.measuredUntil = 0
		r.files.metaVersion++ // only the ledger or a note can tell if the file goes missing
		r.log.unnoted.joins++
	})
}

// HasParcels reports whether any parcel has yet to be joined in full.
func (r *Replica) HasParcels() bool { return len(r.parcels.queue) > 0 }
