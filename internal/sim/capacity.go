package sim

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"atoll/internal/drill/check"
	"atoll/internal/order"
	"atoll/internal/record"
)

// Once a run has bulk data, its links may be too thin for what must cross them, and no system could then
// keep a write's wait short. A fluid model tells when, from the sizes of the records and the links' rates alone.
// Each record crosses once, and again for each merge that follows a break in which it was made.

const (
	bulkValue    = 24 << 10
	capacityTick = 100 * time.Millisecond
	// usableShare of a link's rate is left after headers, acks, lost packets and the protocol's own traffic.
	usableShare = 0.5
	// A backlog that takes less than this to cross excuses nothing.
	backlogWorthNoting = time.Second
)

type capacity struct {
	watching bool
	backlog  float64 // bytes that have yet to cross the thinnest link
	missed   float64 // bytes that were ordered since the mesh was last whole
	full     []check.Span
}

// bulk makes sets of about size bytes in all, which do not compress.
func (w *World) bulk(prefix string, size int) (ops []record.Op) {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], w.rand.Uint64())
	noise := rand.NewChaCha8(seed)
	for i := range (size + bulkValue - 1) / bulkValue {
		value := make([]byte, bulkValue)
		_, _ = noise.Read(value) // it never fails
		ops = append(ops, record.Op{Kind: record.Set, Key: fmt.Append(nil, prefix, ":", i), Value: value})
	}
	return ops
}

func newRequest(op record.Op) *order.Request {
	return &order.Request{Ops: []record.Op{op}, Done: func(order.Outcome) {}}
}

// noteBulk starts the model.
func (w *World) noteBulk() {
	if !w.watching {
		w.watching = true
		w.drain()
	}
}

// mustCross adds bytes that the links must carry.
func (w *World) mustCross(bytes int) {
	if w.watching {
		w.backlog += float64(bytes)
		w.missed += float64(bytes)
	}
}

// noteMerge follows a change that has joined two parts.
func (w *World) noteMerge() { w.backlog = max(w.backlog, w.missed) }

func (w *World) drain() {
	w.After(capacityTick, w.drain)
	mbit := math.Inf(1)
	for i := range w.scenario.Links {
		if l := w.topology.Link(i); l.Up {
			mbit = min(mbit, l.Mbit)
		}
	}
	rate := usableShare * mbit * 1e6 / 8
	w.noteSpan(&w.full, w.backlog > rate*backlogWorthNoting.Seconds())
	w.backlog = max(w.backlog-rate*capacityTick.Seconds(), 0)
	if w.whole() {
		w.missed = w.backlog
	}
}
