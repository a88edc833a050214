package server

import (
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"atoll/internal/record"
)

const (
	maxRivals = 1 << 14 // bounds each of two generations
	// longestHoldUp is about as long as TCP and proxies try to deliver a write.
	longestHoldUp = 2 * time.Minute
)

// rivals remembers which connection of a machine last wrote a key, and until when. A write that comes
// together with its client's close may have been cancelled, or held up, and that one be its app's next.
type rivals struct {
	mu         sync.Mutex
	young, old map[uint64]rival
}

type rival struct {
	conn  int64
	until time.Duration
	newcomer
}

// A newcomer is the last connection with no token to have changed a key soon after it was opened.
//
// An app opens another connection only while it takes its others for busy or broken. If the node heard nothing on one
// all that time, then what comes on it next may have been held up, and given up. A proxy need not pass the close on.
type newcomer struct {
	raw           syscall.RawConn
	opened, saved time.Duration
}

// replaced reports whether it may have taken the place of a connection that was silent between two times.
// One that has left again is rather a tool's, or a job's.
func (n newcomer) replaced(from, to time.Duration) (stays bool) {
	if n.raw != nil && n.opened > from && n.saved <= to && to-n.opened < longestHoldUp {
		_ = n.raw.Control(func(fd uintptr) { stays = pollNow(fd, unix.POLLRDHUP) == 0 }) // fails once closed
	}
	return stays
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
		key, by := rivalKey(machine, ops[i].Key, ops[i].Kind == record.Incr), by
		if by.raw == nil {
			by.newcomer = r.last(key).newcomer
		}
		r.young[key] = by
	}
}

func (r *rivals) last(key uint64) rival {
	if last, ok := r.young[key]; ok {
		return last
	}
	return r.old[key]
}

// wouldUndo reports whether ops, which follow a silence, would blindly replace what a newcomer has saved in it.
func (r *rivals) wouldUndo(machine uint64, ops []record.Op, from, to time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range ops {
		if op := &ops[i]; (op.Kind == record.Set || op.Kind == record.Del) && op.Cond == record.Always &&
			(r.last(rivalKey(machine, op.Key, false)).replaced(from, to) || r.last(rivalKey(machine, op.Key, true)).replaced(from, to)) {
			return true
		}
	}
	return false
}

// overtook reports whether another connection has had a write under way since then, whose order with ops matters.
func (r *rivals) overtook(machine uint64, ops []record.Op, conn int64, since time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	wrote := func(key uint64) bool {
		last := r.last(key)
		return last.conn != conn && last.until > since
	}
	for i := range ops {
		if op := &ops[i]; wrote(rivalKey(machine, op.Key, false)) || op.Kind != record.Incr && wrote(rivalKey(machine, op.Key, true)) {
			return true
		}
	}
	return false
}
