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
	young, old  generation
	forgotten   *forgotten
	forgottenBy time.Duration // no time in that is later
	latest      time.Duration // of all those writes
}

// A generation keeps its large values apart from its map, so that the map stays in the processor's cache.
type generation struct {
	places map[uint64]uint16
	keys   []keyWrites
}

type keyWrites struct {
	key     uint64
	latest  time.Duration
	renewed bool // the younger generation has the key too
	lastWrites
}

func (g *generation) find(key uint64) *keyWrites {
	if place, ok := g.places[key]; ok {
		return &g.keys[place]
	}
	return nil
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
		key, kind := w.keyOf(&ops[i]), kindOf(&ops[i])
		if w.Left { // only what an app may have been told of needs a trace
			kind = min(kind, tried)
		}
		writes := r.renew(key)
		if last := &writes.lastWrites[kind]; sentBy >= last.at {
			last.conn, last.at, writes.latest = w.Conn, sentBy, max(writes.latest, sentBy)
		}
		if followed(&ops[i]) {
			r.add(key, w.Conn, sentBy, &ops[i])
		}
	}
	return number
}

// renew gives a key's writes in the younger generation.
func (r *Rivals) renew(key uint64) *keyWrites {
	if r.young.places == nil || len(r.young.keys) >= RivalKeys {
		r.age()
	}
	young := &r.young
	if writes := young.find(key); writes != nil {
		return writes
	}
	young.places[key], young.keys = uint16(len(young.keys)), append(young.keys, keyWrites{key: key})
	writes := &young.keys[len(young.keys)-1]
	if old := r.old.find(key); old != nil {
		*writes = *old
		old.renewed = true
	}
	return writes
}

var noWrites lastWrites

// find gives writes that must not be changed.
func (r *Rivals) find(key uint64) (_ *lastWrites, ok bool) {
	writes := r.young.find(key)
	if writes == nil {
		writes = r.old.find(key)
	}
	if writes == nil {
		return &noWrites, false
	}
	return &writes.lastWrites, true
}

func (r *Rivals) age() {
	if r.old.places != nil && r.forgotten == nil {
		r.forgotten = new(forgotten)
	}
	for i := range r.old.keys {
		if writes := &r.old.keys[i]; !writes.renewed {
			r.forgotten.add(writes.key, writes.latest)
			r.forgottenBy = max(r.forgottenBy, writes.latest+time.Millisecond)
		}
	}
	clear(r.old.places)
	if r.young, r.old = (generation{r.old.places, r.old.keys[:0]}), r.young; r.young.places == nil {
		r.young.places = map[uint64]uint16{}
	}
}

// Since reports whether the time that Last gives is after another.
func (r *Rivals) Since(w Writer, op *record.Op, since time.Duration) bool {
	_, at := r.lastAfter(w, op, since)
	return at > since
}

// Last is the last write, by another connection of the machine, that op could undo. Its time is 0 if there is none.
// If the key has been forgotten, any write counts, the time is a bound, and the connection is 0.
func (r *Rivals) Last(w Writer, op *record.Op) (conn int64, at time.Duration) {
	return r.lastAfter(w, op, 0)
}

// lastAfter may give 0 in the place of a time up to since.
func (r *Rivals) lastAfter(w Writer, op *record.Op, since time.Duration) (conn int64, at time.Duration) {
	if op.Cond == record.IfVersion || op.Kind == record.Guard || op.Kind == record.Ask || op.Kind == record.Read || op.Kind == record.Select ||
		op.Kind.MovesStock() || op.Kind == record.ListShares || op.Kind == record.Script {
		return 0, 0
	}
	key := w.keyOf(op)
	writes, known := r.find(key)
	if !known && r.forgottenBy > since {
		return 0, r.forgotten.latest(key)
	} else if !known {
		return 0, 0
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
