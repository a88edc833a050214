package sim

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/test/drill/check"
)

// Once a run has bulk data, its links may be too thin for what must cross them, and no system could then
// keep a write's wait short. A fluid model tells when, from the sizes of the records and the links' rates alone.
// Each record crosses once, and again for each merge that follows a break in which it was made.
// The bulk data crosses again for each copy that is made in a site that has none.
// A burst needs no credit, so its requests fill the way up even if they are refused in the end.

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
	backlog  float64        // bytes that have yet to cross the thinnest link
	requests float64        // the same, on the way up
	missed   float64        // bytes that were ordered since the mesh was last whole
	bulkSize map[string]int // by the keys' prefix
	full     []check.Span
}

// bulk makes sets of about size bytes in all, which do not compress.
func (w *World) bulk(prefix string, size int) (ops []record.Op) {
	w.bulkSize[prefix] = max(w.bulkSize[prefix], size)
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

// loadBallast writes a few values at a time, since more would hold up the feed.
func (w *World) loadBallast() error {
	if w.Ballast == 0 {
		return nil
	}
	unsaved := 0
	var send func(op record.Op)
	send = func(op record.Op) {
		w.machines[w.scenario.Founder()].Write(&order.Request{Ops: []record.Op{op}, Done: func(o order.Outcome) {
			if o.Fate == order.Saved {
				unsaved--
			} else {
				w.After(pollEvery, func() { send(op) })
			}
		}})
	}
	for ops := range slices.Chunk(w.bulk("ballast", w.Ballast), 3) {
		unsaved = len(ops)
		for _, op := range ops {
			send(op)
		}
		if !w.RunUntil(time.Minute, func() bool { return unsaved == 0 && w.identical() }) {
			return fmt.Errorf("the ballast was not loaded:%s", w.Describe())
		}
	}
	return nil
}

// lastFull is the last moment at which a link was full, or else since.
func (w *World) lastFull(since time.Duration) time.Duration {
	if n := len(w.full); n > 0 {
		return max(since, min(w.full[n-1].To, w.now))
	}
	return since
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

// copiesFromAfar reports whether a node wants a copy that it must get from another site.
func (m *Machine) copiesFromAfar() bool {
	if s := m.Node.Status(); s.Joined || s.Settled {
		return false
	}
	return !slices.ContainsFunc(m.w.machines, func(k *Machine) bool {
		return k.spec.Site == m.spec.Site && k.Running() && k.Node.Status().Joined && together(m.w.phase().parts, m.index, k.index)
	})
}

func (w *World) drain() {
	w.After(capacityTick, w.drain)
	for _, m := range w.machines {
		if !m.Running() {
			continue
		}
		was := m.copying
		if m.copying = m.copiesFromAfar(); m.copying && !was {
			for _, size := range w.bulkSize {
				w.mustCross(size)
			}
		}
	}
	mbit := math.Inf(1)
	for i := range w.scenario.Links {
		if l := w.topology.Link(i); l.Up {
			mbit = min(mbit, l.Mbit)
		}
	}
	rate := usableShare * mbit * 1e6 / 8
	full := max(w.backlog, w.requests) > rate*backlogWorthNoting.Seconds()
	if was := len(w.full) > 0 && w.full[len(w.full)-1].To == forever; was != full {
		w.logf("a link is full: %v", full)
	}
	w.noteSpan(&w.full, full)
	w.backlog = max(w.backlog-rate*capacityTick.Seconds(), 0)
	w.requests = max(w.requests-rate*capacityTick.Seconds(), 0)
	if w.whole() {
		w.missed = w.backlog
	}
}
