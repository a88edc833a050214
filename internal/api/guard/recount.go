package guard

import (
	"sync/atomic"
	"time"

	"atoll/internal/data/record"
)

// A SET or DEL can be put before increments that got ahead of it, by adding those again on top of it.
// So Rivals also has the last increments, and how each has ended.

const lastIncrements = 4096

// A Certainty says whether a sum can be relied on.
type Certainty uint64

// The certainties, from best to worst.
const (
	Sure    Certainty = iota
	Pending           // it will be known once some increments have ended
	Unsure
	notCounted // only of one increment

	certaintyBits = 2
)

type increment struct {
	key   uint64
	conn  int64
	at    time.Duration
	delta int64
	ended atomic.Uint64 // its number, and below that its certainty
}

type recounts struct {
	increments *[lastIncrements]increment
	next       uint64
	droppedAt  time.Duration    // the latest among those that have been replaced
	holds      map[uint64]int64 // the connection that waits for each key's increments
}

func (r *recounts) add(key uint64, conn int64, at time.Duration, delta int64) {
	if r.increments == nil {
		r.increments = new([lastIncrements]increment)
	}
	n := &r.increments[r.next%lastIncrements]
	r.droppedAt = max(r.droppedAt, n.at)
	n.key, n.conn, n.at, n.delta = key, conn, at, delta
	n.ended.Store(r.next<<certaintyBits | uint64(Pending))
	r.next++
}

// Ended takes the results of the ops that Note gave a number for. There are none if they were not saved.
// Any goroutine may call it.
func (r *Rivals) Ended(number uint64, ops []record.Op, results []record.Result, uncertain bool) {
	guarded := 0 // ops to come that an ID has kept from running
	for i := range ops {
		switch ended := notCounted; ops[i].Kind {
		case record.Guard:
			if len(results) == len(ops) && results[i].Verdict() != record.Ran {
				guarded = int(ops[i].Delta) + 1
			}
		case record.Incr:
			if uncertain {
				ended = Unsure
			} else if len(results) == len(ops) && guarded <= 0 && results[i].Status == record.Applied {
				ended = Sure
			}
			r.increments[number%lastIncrements].ended.CompareAndSwap(number<<certaintyBits|uint64(Pending), number<<certaintyBits|uint64(ended))
			number++
		}
		guarded--
	}
}

// Recount gives what other connections of the machine have added to op's key since some time. It is Unsure
// unless op can go beneath that. While it is Pending, their next writes of the key wait, until Release.
func (r *Rivals) Recount(w Writer, op *record.Op, since time.Duration) (sum int64, certainty Certainty) {
	key := w.keyOf(op)
	writes, known := r.find(key)
	_, integer := record.ParseInt(op.Value)
	replaced := func(kind int) bool { return writes[kind].conn != w.Conn && writes[kind].at > since }
	if !known || replaced(set) || replaced(deleted) || replaced(timed) || r.increments == nil || r.droppedAt > since ||
		op.Cond != record.Always || op.Kind != record.Del && (op.Kind != record.Set || !integer) {
		return 0, Unsure
	}
	for i := range r.increments {
		if n := &r.increments[i]; n.key == key && n.conn != w.Conn && n.at > since {
			if ended := Certainty(n.ended.Load() % (1 << certaintyBits)); ended != notCounted {
				sum, certainty = sum+n.delta, max(certainty, ended)
			}
		}
	}
	if certainty == Pending && r.holds[key] == 0 {
		if r.holds == nil {
			r.holds = map[uint64]int64{}
		}
		r.holds[key] = w.Conn
	}
	return sum, certainty
}

// Held reports whether a write must wait for another connection's Release.
func (r *Rivals) Held(w Writer, ops []record.Op) bool {
	for i := 0; i < len(ops) && len(r.holds) > 0; i++ {
		if conn := r.holds[w.keyOf(&ops[i])]; conn != 0 && conn != w.Conn {
			return true
		}
	}
	return false
}

// Release lets the writes go on that wait for a connection.
func (r *Rivals) Release(w Writer) {
	for key, conn := range r.holds {
		if conn == w.Conn {
			delete(r.holds, key)
		}
	}
}
