package feed

import (
	"maps"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

const (
	// Batches are kept a little longer than a client waits, since only a batch
	// carries answers. An older gap costs less to fill with changed keys.
	recentAge   = 4 * time.Second
	recentBytes = 16 << 20
)

// recent is the batches that passed through this node lately, oldest first.
type recent struct {
	batches []recentBatch
	bytes   int
	covers  frontier.Frontier
	expired int                 // batches, ever
	answers map[uint64]*answers // by the tickets that have been asked for
}

type recentBatch struct {
	span frontier.Range
	data []byte
	at   time.Duration
}

func (r *recent) add(b recentBatch) {
	r.batches = append(r.batches, b)
	r.bytes += len(b.data)
	r.covers = r.covers.Add(b.span)
}

// size is the bytes of the batches that lie in a gap.
func (r *recent) size(gap frontier.Frontier) (bytes int) {
	for _, b := range r.batches {
		if gap.HasRange(b.span) {
			bytes += len(b.data)
		}
	}
	return bytes
}

func (r *recent) expire(now time.Duration) {
	for len(r.batches) > 0 && (r.bytes > recentBytes || now-r.batches[0].at > recentAge) {
		r.bytes -= len(r.batches[0].data)
		r.covers = r.covers.Minus(frontier.Of(r.batches[0].span))
		r.batches[0] = recentBatch{}
		r.batches, r.expired = r.batches[1:], r.expired+1
	}
	maps.DeleteFunc(r.answers, func(_ uint64, a *answers) bool { return a.read <= r.expired })
}

// RecentBatches yields them.
func (f *Feed) RecentBatches(yield func(record.Batch) bool) {
	for _, recent := range f.recent.batches {
		if b, err := record.ParseBatch(recent.data); err == nil && !yield(b) {
			return
		}
	}
}
