// Package meter counts the commands that a node answers, and how long they waited.
package meter

import (
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// Kind tells reads from writes.
type Kind uint8

// The kinds.
const (
	Read Kind = iota
	Write
	Kinds
)

// Outcome is how a command ended.
type Outcome uint8

// The outcomes. A command that got ERR was Answered.
const (
	Answered Outcome = iota
	Refused          // STALE or TRYAGAIN
	Uncertain
	Outcomes
)

const us, ms = time.Microsecond, time.Millisecond

// Bounds are the longest waits of the buckets. One more bucket has the rest.
var Bounds = [...]time.Duration{
	100 * us, 250 * us, 500 * us, ms, 2 * ms, 3 * ms, 5 * ms, 7500 * us, 10 * ms, 15 * ms, 20 * ms, 30 * ms, 50 * ms,
	75 * ms, 100 * ms, 150 * ms, 250 * ms, 500 * ms, 1000 * ms, 2500 * ms,
}

// A Meter is safe for concurrent use. Its zero value is ready.
type Meter struct {
	// LeftOut counts the writes that have not run, whole or in part, because their clients had closed.
	LeftOut atomic.Uint64

	kinds [Kinds]struct {
		outcomes [Outcomes]atomic.Uint64
		buckets  [len(Bounds) + 1]atomic.Uint64
		waited   atomic.Int64 // in microseconds: nanoseconds would overflow in weeks
	}
}

// Counts is a reading for one kind of command.
type Counts struct {
	Outcomes [Outcomes]uint64
	Buckets  [len(Bounds) + 1]uint64
	Waited   float64 // in seconds
}

// Counts reads the totals so far.
func (m *Meter) Counts(kind Kind) (c Counts) {
	k := &m.kinds[kind]
	for i := range k.outcomes {
		c.Outcomes[i] = k.outcomes[i].Load()
	}
	for i := range k.buckets {
		c.Buckets[i] = k.buckets[i].Load()
	}
	c.Waited = float64(k.waited.Load()) / 1e6
	return c
}

// Total counts the commands so far.
func (m *Meter) Total() (total uint64) {
	for kind := range m.kinds {
		for outcome := range Outcomes {
			total += m.kinds[kind].outcomes[outcome].Load()
		}
	}
	return total
}

// A Tally counts for one connection. Commands that arrive together mostly end
// alike, so it touches the shared Meter once for each such run.
type Tally struct {
	Meter *Meter

	run
	length uint64
	next   Outcome
}

type run struct {
	kind    Kind
	outcome Outcome
	wait    time.Duration
}

// Fail gives the error reply of the command that is counted next.
func (t *Tally) Fail(reply string) {
	switch code, _, _ := strings.Cut(reply, " "); code {
	case "STALE", "TRYAGAIN":
		t.next = Refused
	case "UNCERTAIN":
		t.next = Uncertain
	}
}

// Count adds one command. Flush must follow before the connection sleeps.
func (t *Tally) Count(kind Kind, wait time.Duration) {
	if r := (run{kind, t.next, wait}); r != t.run {
		t.Flush()
		t.run = r
	}
	t.length++
	t.next = Answered
}

// Flush passes the counts on to the Meter.
func (t *Tally) Flush() {
	if t.length == 0 {
		return
	}
	k := &t.Meter.kinds[t.kind]
	bucket, _ := slices.BinarySearch(Bounds[:], t.wait)
	k.outcomes[t.outcome].Add(t.length)
	k.buckets[bucket].Add(t.length)
	if t.wait > 0 {
		k.waited.Add(int64(t.length) * t.wait.Microseconds())
	}
	t.length = 0
}
