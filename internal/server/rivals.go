package server

import (
	"sync"
	"time"

	"atoll/internal/record"
)

// maxRivals bounds each of two generations.
const maxRivals = 1 << 14

// rivals remembers which connection of a machine last wrote a key, and until when. A write that comes
// together with its client's close may have been cancelled, or held up, and that one be its app's next.
type rivals struct {
	mu         sync.Mutex
	young, old map[uint64]rival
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
			r.young, r.old = map[uint64]rival{}, r.young
		}
		r.young[rivalKey(machine, ops[i].Key, ops[i].Kind == record.Incr)] = by
	}
}

// overtook reports whether another connection has had a write under way since then, whose order with ops matters.
func (r *rivals) overtook(machine uint64, ops []record.Op, conn int64, since time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	wrote := func(key uint64) bool {
		last, ok := r.young[key]
		if !ok {
			last = r.old[key]
		}
		return last.conn != conn && last.until > since
	}
	for i := range ops {
		if op := &ops[i]; wrote(rivalKey(machine, op.Key, false)) || op.Kind != record.Incr && wrote(rivalKey(machine, op.Key, true)) {
			return true
		}
	}
	return false
}
