package replica

import (
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

const (
	maxTailBytes   = 64 << 20
	maxTailBatches = 16 << 10
)

// A tail is the batches that a standby holds for its host and does not show.
type tail struct {
	batches []record.Batch // oldest first; none is covered by Held
	bytes   int
}

// Tail returns the batches given to Hold, in this boot or an earlier one, that
// Held does not cover, oldest first. Some may not be synced yet.
func (r *Replica) Tail() []record.Batch { return slices.Clone(r.tail.batches) }

// InTail finds a batch of the tail by its records.
func (r *Replica) InTail(records frontier.Range) (record.Batch, bool) {
	if i := r.tail.index(records); i >= 0 {
		return r.tail.batches[i], true
	}
	return record.Batch{}, false
}

// Discard takes the batches within records out of the tail, and returns what they had. The logs still have them.
func (r *Replica) Discard(records frontier.Frontier) frontier.Frontier {
	before := r.tail.records()
	r.tail.forget(records)
	discarded := before.Minus(r.tail.records())
	r.log.unlisted = r.log.unlisted.Minus(discarded)
	return discarded
}

// TailLoad is how full the tail is, from 0 to 1 or a little over.
func (r *Replica) TailLoad() float64 {
	return max(float64(r.tail.bytes)/maxTailBytes, float64(len(r.tail.batches))/maxTailBatches)
}

func (t *tail) full() bool { return t.bytes >= maxTailBytes || len(t.batches) >= maxTailBatches }

func (t *tail) index(records frontier.Range) int {
	return slices.IndexFunc(t.batches, func(b record.Batch) bool { return b.Range == records })
}

func (t *tail) has(records frontier.Range) bool { return t.index(records) >= 0 }

func (t *tail) records() (all frontier.Frontier) {
	for _, b := range t.batches {
		all = all.Add(b.Range)
	}
	return all
}

func (t *tail) add(b record.Batch, held frontier.Frontier) {
	if !held.HasRange(b.Range) && !t.has(b.Range) {
		// A log that was cut short under the node may still give a later batch first.
		at := slices.IndexFunc(t.batches, func(later record.Batch) bool {
			return later.Range.Origin == b.Range.Origin && later.Range.First > b.Range.First
		})
		if at < 0 {
			at = len(t.batches)
		}
		t.batches, t.bytes = slices.Insert(t.batches, at, b), t.bytes+len(b.Data)
	}
}

// forget drops what held covers.
func (t *tail) forget(held frontier.Frontier) {
	t.batches = slices.DeleteFunc(t.batches, func(b record.Batch) bool {
		covered := held.HasRange(b.Range)
		if covered {
			t.bytes -= len(b.Data)
		}
		return covered
	})
}
