package server

import (
	"sync"
	"time"

	"atoll/internal/record"
)

// maxRivals bounds each of two generations.
const maxRivals = 1 << 14

// forgottenSlots is how many times stand for all older keys.
const forgottenSlots = 1 << 16

// rivals remembers which connection of a machine last wrote a key, and until when. A write that comes
// together with its client's close may have been cancelled, or held up, and that one be its app's next.
type rivals struct {
	mu         sync.Mutex
	young, old map[uint64]rival
	forgotten  []time.Duration // the latest until among the dropped keys that share a slot
}

type rival struct {
	conn  int64
	until time.Duration
}

// rivalKey keeps a key's increments apart from its other writes.
func rivalKey(machine uint64, key []byte, increment bool) uint64 {
	if increment {
		machine++
	}
	return hashKey(key) + machine
}

func (r *rivals) note(machine uint64, ops []record.Op, by rival) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range ops {
		if r.young == nil || len(r.young) >= maxRivals {
			r.age()
		}
		r.young[rivalKey(machine, ops[i].Key, ops[i].Kind == record.Incr)] = by
	}
}

func (r *rivals) age() {
	if r.old != nil && r.forgotten == nil {
		r.forgotten = make([]time.Duration, forgottenSlots)
	}
	for key, last := range r.old {
		if _, renewed := r.young[key]; !renewed {
			r.forgotten[key%forgottenSlots] = max(r.forgotten[key%forgottenSlots], last.until)
		}
	}
	r.young, r.old = map[uint64]rival{}, r.young
}

// wrote reports whether another connection may have had a write of key under way since then.
func (r *rivals) wrote(key uint64, conn int64, since time.Duration) bool {
	for _, generation := range [...]map[uint64]rival{r.young, r.old} {
		if last, ok := generation[key]; ok {
			return last.conn != conn && last.until > since
		}
	}
	return r.forgotten != nil && r.forgotten[key%forgottenSlots] > max(since, 0)
}

// overtook reports whether another connection has had a write under way since then, whose order with ops matters.
// That of two increments does not. But if its client may have timed out, the other may be its resend.
func (r *rivals) overtook(machine uint64, ops []record.Op, conn int64, since time.Duration, timedOut bool) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range ops {
		op := &ops[i]
		counts := op.Kind != record.Incr || timedOut
		if r.wrote(rivalKey(machine, op.Key, false), conn, since) || counts && r.wrote(rivalKey(machine, op.Key, true), conn, since) {
			return true
		}
	}
	return false
}
