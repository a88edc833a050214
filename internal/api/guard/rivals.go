package guard

import (
	"hash/maphash"
	"slices"
	"time"

	"atoll/internal/data/record"
)

// RivalKeys bounds each of two generations.
const RivalKeys = 1 << 14

// Rivals remembers which connection of a machine last wrote a key, and when. An app that cancels a write, or gives up on
// it, sends its next on another connection, and that can get ahead. Its owner must not use it from two goroutines at once.
type Rivals struct {
	recounts
	young, old map[uint64]lastWrites
	forgotten  *forgotten
	latest     time.Duration // of all those writes
}

// A Writer is a connection, and the machine that it comes from.
type Writer struct {
	Machine uint64
	Conn    int64
	Left    bool // its input has ended, so its app is not known to wait for an answer
}

const (
	counted = iota
	deleted
	set
	timed     // given a deadline, or rid of one
	tried     // written from what the host has read; the rest are special cases of it
	rewritten // likewise, and all of it has been replaced
	added     // a stream has got an entry, or a list an item
	edited    // by a script, a STORE or a SETRANGE, in a part that the node does not know
	kinds
)

// lastWrites has a key's last write of each of those kinds.
type lastWrites [kinds]struct {
	conn int64
	at   time.Duration
}

// has reports whether another connection has sent a write of some kinds since some time.
func (l *lastWrites) has(w Writer, since time.Duration, kinds ...int) bool {
	return slices.ContainsFunc(kinds, func(kind int) bool { return l[kind].conn != w.Conn && l[kind].at > since })
}

var keySeed = maphash.MakeSeed()

func (w Writer) keyOf(op *record.Op) uint64 { return maphash.Bytes(keySeed, op.Key) + w.Machine }

func kindOf(op *record.Op) int {
	switch op.Kind {
	case record.Incr, record.AddFloat, record.AddScore:
		return counted
	case record.Expire:
		return timed
	case record.Del:
		if op.Cond == record.Derived || op.Cond == record.IfEqual || op.WantOld {
			return tried
		}
		return deleted
	case record.Copy:
		return rewritten
	case record.SetRange, record.Declare, record.Gather: // which may be from the key itself
		return edited
	case record.Append, record.Read, record.Require,
		record.Supply, record.Take, record.Reclaim, record.ListShares, record.Open, record.Select, record.Remove, record.Script, record.OnStream:
		return tried
	case record.AddEntry, record.Push:
		return added
	}
	if op.Kind == record.Set && (op.Cond != record.Always || op.WantOld) || op.Kind == record.SetScore && (op.Cond != record.Always || op.Delta != 0) {
		return rewritten
	}
	return set
}

// onlyLooks reports whether an op leaves nothing that an earlier write could undo.
func onlyLooks(op *record.Op) bool {
	return op.Kind == record.Read || op.Kind == record.Select || op.Kind == record.Require || op.Kind == record.ListShares
}

// Note takes writes that are starting, and that were sent by some time. It gives a number for Ended.
func (r *Rivals) Note(w Writer, ops []record.Op, sentBy time.Duration) (number uint64) {
	number, r.latest = r.next, max(r.latest, sentBy)
	for i := range ops {
		if onlyLooks(&ops[i]) {
			continue
		}
		if r.young == nil || len(r.young) >= RivalKeys {
			r.age()
		}
		key := w.keyOf(&ops[i])
		writes, _ := r.find(key)
		kind := kindOf(&ops[i])
		if w.Left { // only what an app may have been told of needs a trace
			kind = min(kind, tried)
		}
		if last := &writes[kind]; sentBy >= last.at {
			last.conn, last.at = w.Conn, sentBy
		}
		if r.young[key] = writes; followed(&ops[i]) {
			r.add(key, w.Conn, sentBy, &ops[i])
		}
	}
	return number
}

func (r *Rivals) find(key uint64) (writes lastWrites, ok bool) {
	if writes, ok = r.young[key]; !ok {
		writes, ok = r.old[key]
	}
	return writes, ok
}

func (r *Rivals) age() {
	if r.old != nil && r.forgotten == nil {
		r.forgotten = new(forgotten)
	}
	for key, writes := range r.old {
		if _, renewed := r.young[key]; !renewed {
			var at time.Duration
			for _, last := range writes {
				at = max(at, last.at)
			}
			r.forgotten.add(key, at)
		}
	}
	clear(r.old)
	if r.young, r.old = r.old, r.young; r.young == nil {
		r.young = map[uint64]lastWrites{}
	}
}

// Latest is the time of the last write, by another connection of the machine, that op could undo. It is 0 if there is none.
// If the key has been forgotten, any write counts, and the time is a bound.
func (r *Rivals) Latest(w Writer, op *record.Op) time.Duration {
	_, at := r.Last(w, op)
	return at
}

// Last is Latest, with that connection if it is known.
func (r *Rivals) Last(w Writer, op *record.Op) (conn int64, at time.Duration) {
	if op.Cond == record.IfVersion || op.Kind == record.Guard || op.Kind == record.Ask || op.Kind == record.Read || op.Kind == record.Select ||
		op.Kind.MovesStock() || op.Kind == record.ListShares || op.Kind == record.Script {
		return 0, 0
	}
	key := w.keyOf(op)
	writes, known := r.find(key)
	if !known && r.forgotten != nil {
		return 0, r.forgotten.latest(key)
	}
	for kind, last := range writes {
		harmless := (kind == counted || kind == timed) && op.Kind == record.Incr ||
			kind == counted && op.Kind == record.Expire || kind != deleted && (op.Cond == record.IfAbsent || kind != set && (op.Kind.Edits() || op.Kind == record.Open || op.Kind.PicksRows()))
		if last.conn != w.Conn && !harmless && last.at > at {
			conn, at = last.conn, last.at
		}
	}
	return conn, at
}
