package guard

import (
	"cmp"
	"sync/atomic"
	"time"

	"atoll/internal/data/record"
)

// A plain SET or DEL that got ahead of a write hides it. An increment, a new deadline and a condition that failed do not.
// So Rivals also has the last writes of those kinds, and how each has ended.

const lastFollowed = 4096

// A Certainty says whether Ahead can be relied on.
type Certainty uint64

// The certainties, from best to worst.
const (
	Sure    Certainty = iota
	Pending           // it will be known once some writes have ended
	Unsure            // or the key has been overwritten
	failed            // only of one write

	certaintyBits = 2
)

// Ahead is what other connections have done to a key.
type Ahead struct {
	Sum            int64
	Counted, Timed bool
}

type followedWrite struct {
	key   uint64
	conn  int64
	at    time.Duration
	kind  int
	delta int64
	pops  bool
	makes bool // it sets only a missing key, so an increment can as well follow it
	taken atomic.Pointer[taking]
	ended atomic.Uint64 // its number, and below that its certainty
}

func (n *followedWrite) certainty() Certainty {
	return Certainty(n.ended.Load() % (1 << certaintyBits))
}

type recounts struct {
	last      *[lastFollowed]followedWrite
	next      uint64
	droppedAt time.Duration    // the latest among those that have been replaced
	poppedAt  time.Duration    // see PoppedSince
	unsavedAt atomic.Int64     // see Unsaved
	holds     map[uint64]int64 // the connection that waits for each key's writes to end
}

func followed(op *record.Op) bool {
	kind := kindOf(op)
	return kind != set && kind != deleted && !onlyLooks(op)
}

func (r *recounts) add(key uint64, conn int64, at time.Duration, op *record.Op) {
	if r.last == nil {
		r.last = new([lastFollowed]followedWrite)
	}
	n := &r.last[r.next%lastFollowed]
	r.droppedAt = max(r.droppedAt, n.at)
	n.key, n.conn, n.at, n.kind, n.delta = key, conn, at, kindOf(op), op.Delta
	n.makes = op.Kind == record.Set && op.Cond == record.IfAbsent
	if n.pops = op.Kind == record.Remove && op.WantOld; n.pops {
		r.poppedAt = max(r.poppedAt, at)
	}
	if op.Kind.AddsFloat() { // Sum cannot hold its amount
		n.kind = tried
	}
	n.ended.Store(r.next<<certaintyBits | uint64(Pending))
	r.next++
}

// Ended takes the results of the ops that Note gave a number for. There are none if they were not saved.
// Any goroutine may call it.
func (r *Rivals) Ended(number uint64, ops []record.Op, results []record.Result, uncertain bool) {
	guarded := 0 // ops to come that an ID has kept from running
	for i := range ops {
		if ops[i].Kind == record.Guard && len(results) == len(ops) && results[i].Verdict() != record.Ran {
			guarded = int(ops[i].Delta) + 1
		}
		if ended := failed; followed(&ops[i]) {
			n, pending := &r.last[number%lastFollowed], number<<certaintyBits|uint64(Pending)
			if uncertain {
				ended = Unsure
			} else if len(results) == len(ops) && guarded <= 0 && results[i].Status == record.Applied {
				if ended = Sure; ops[i].Kind == record.Remove && n.ended.Load() == pending {
					n.taken.Store(takingOf(&results[i]))
				}
			}
			n.ended.CompareAndSwap(pending, number<<certaintyBits|uint64(ended))
			number++
		}
		guarded--
	}
}

// Recount gives what other connections of the machine have done to op's key since some time.
// While it is Pending, their next writes of the key wait, until Release.
func (r *Rivals) Recount(w Writer, op *record.Op, since time.Duration) (ahead Ahead, certainty Certainty) {
	key := w.keyOf(op)
	writes, known := r.find(key)
	if !known || writes.replaced(w, since) || r.last == nil || r.droppedAt > max(0, since) {
		return ahead, Unsure
	}
	for i := range r.last {
		n := &r.last[i]
		ended := n.certainty()
		if n.key != key || n.conn == w.Conn || n.at <= since || ended == failed || n.makes && op.Kind.Adds() {
			continue
		}
		switch certainty = max(certainty, ended); {
		case n.kind == counted:
			ahead.Sum, ahead.Counted = ahead.Sum+n.delta, true
		case n.kind == timed:
			ahead.Timed = true
		case ended == Sure:
			return ahead, Unsure
		}
	}
	if certainty == Pending {
		r.hold(key, w)
	}
	return ahead, certainty
}

func (r *recounts) hold(key uint64, w Writer) {
	if r.holds == nil {
		r.holds = map[uint64]int64{}
	}
	r.holds[key] = cmp.Or(r.holds[key], w.Conn)
}

func (l *lastWrites) replaced(w Writer, since time.Duration) bool {
	return l.has(w, since, set, deleted)
}

// Unsaved notes that some write has just been refused, or ended uncertain. Any goroutine may call it.
func (r *Rivals) Unsaved(now time.Duration) { r.unsavedAt.Store(int64(now)) }

// Hides reports whether another connection has sent a plain SET or DEL of op's key since some time, and no write has failed since then.
func (r *Rivals) Hides(w Writer, op *record.Op, since time.Duration) bool {
	writes, _ := r.find(w.keyOf(op))
	since = max(0, since)
	return writes.replaced(w, since) && time.Duration(r.unsavedAt.Load()) <= since
}

// Overwrote says which came last, if another connection has sent a plain SET or DEL of op's key since some time.
func (r *Rivals) Overwrote(w Writer, op *record.Op, since time.Duration) (bySet, byDel bool) {
	writes, _ := r.find(w.keyOf(op))
	replaced, setLast := writes.replaced(w, max(0, since)), writes[set].at > writes[deleted].at
	return replaced && setLast, replaced && !setLast
}

// Spares reports whether op leaves its key the same in either order.
func (a Ahead) Spares(op *record.Op) bool {
	return a == Ahead{} || op.Kind.Adds() || op.Kind == record.Expire && !a.Timed || op.Kind == record.Del && !a.Counted
}

// Beneath appends the ops that leave a key as if op had come first. There may be none.
func (a Ahead) Beneath(ops []record.Op, op record.Op) []record.Op {
	_, integer := record.ParseInt(op.Value)
	always := op.Cond == record.Always || op.Cond == record.Derived
	plainSet, plainDel := op.Kind == record.Set && always, op.Kind == record.Del && always
	switch {
	case a.Spares(&op):
		return append(ops, op)
	case !(plainSet && (integer || !a.Counted) || plainDel && !a.Timed):
		return ops
	case a.Timed: // the deadline may have come
		op.Cond, op.Timing, op.Delta = record.IfPresent, record.KeepDeadline, 0
	}
	if ops = append(ops, op); a.Counted {
		ops = append(ops, record.Op{Kind: record.Incr, Key: op.Key, Delta: a.Sum, Several: op.Several})
	}
	return ops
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
	if len(r.holds) == 0 {
		return
	}
	for key, conn := range r.holds {
		if conn == w.Conn {
			delete(r.holds, key)
		}
	}
}
