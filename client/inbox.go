package client

import (
	"context"
	"fmt"
	"hash/maphash"
	"strings"
	"sync"
	"time"

	"atoll/internal/data/record"
)

const (
	// markFor is well past the 2 s by which a node's stream may trail its reads.
	markFor = 10 * time.Second
	// rereadAhead is how many waiting events are checked along with one that a call may have passed.
	rereadAhead = 256

	eventOverhead = 100
)

// An inbox holds the events of one connection until the app takes them. It keeps
// only each key's latest, so a slow loop does not fall behind.
type inbox struct {
	prefix string
	added  chan struct{} // rung when it gains events
	taken  chan struct{} // and when it loses one

	mu     sync.Mutex // guards all below
	queue  []*Event
	latest map[string]*Event // the queue's, by key
	bytes  int

	marks    [2]marks // the newer first
	markedAt time.Time
}

// marks are what an inbox knows of the session's calls, which may be ahead of the stream.
type marks struct {
	named  map[uint64]bool   // hashes of what may be keys that calls have read or written
	floors map[string]string // the versions that such keys then turned out to have
}

func newMarks() marks { return marks{map[uint64]bool{}, map[string]string{}} }

var keySeed = maphash.MakeSeed()

func newInbox(prefix string) *inbox {
	return &inbox{prefix: prefix, added: make(chan struct{}, 1), taken: make(chan struct{}, 1),
		latest: map[string]*Event{}, marks: [2]marks{newMarks(), newMarks()}, markedAt: time.Now()}
}

func ring(bell chan<- struct{}) {
	select {
	case bell <- struct{}{}:
	default:
	}
}

func (e *Event) size() int { return len(e.Key) + len(e.Value) + eventOverhead }

// add takes events from the stream.
func (in *inbox) add(events ...Event) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if time.Since(in.markedAt) > markFor {
		in.marks, in.markedAt = [2]marks{newMarks(), in.marks[0]}, time.Now()
	}
	for _, e := range events {
		in.addLocked(e)
	}
}

// size is about the bytes that wait, and 0 only if no event does.
func (in *inbox) size() int {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.bytes
}

func (in *inbox) addLocked(e Event) {
	var waiting *Event
	if e.Kind != Synced {
		waiting = in.latest[e.Key]
		if e.Version < max(in.marks[0].floors[e.Key], in.marks[1].floors[e.Key]) || waiting != nil && e.Version < waiting.Version {
			return
		}
	}
	if in.bytes += e.size(); waiting != nil {
		in.bytes -= waiting.size()
		*waiting = e
		return
	}
	if in.queue = append(in.queue, &e); e.Kind != Synced {
		in.latest[e.Key] = &e
	}
	ring(in.added)
}

// mark notes the keys of commands that have been answered. It takes any argument
// for a key, since a wrong guess costs only a read.
func (in *inbox) mark(commands [][]any) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, command := range commands {
		for _, arg := range command {
			if key := textOf(arg); len(key) <= record.MaxKeyBytes && strings.HasPrefix(key, in.prefix) {
				in.marks[0].named[maphash.String(keySeed, key)] = true
			}
		}
	}
}

// passed returns nothing unless a call may have seen more of the next event's key.
// It then lists that key, and others like it close behind, and clears their marks.
func (in *inbox) passed() (keys []string) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, e := range in.queue[:min(len(in.queue), rereadAhead)] {
		if hash := maphash.String(keySeed, e.Key); e.Kind != Synced && (in.marks[0].named[hash] || in.marks[1].named[hash]) {
			delete(in.marks[0].named, hash)
			delete(in.marks[1].named, hash)
			keys = append(keys, e.Key)
		} else if len(keys) == 0 {
			break
		}
	}
	return keys
}

// correct takes what a read has given for a key, and bars its older events.
func (in *inbox) correct(e Event) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.addLocked(e)
	in.marks[0].floors[e.Key] = e.Version
}

// await waits for an event, and reports whether ctx is still alive.
func (in *inbox) await(ctx context.Context) bool {
	for in.size() == 0 && ctx.Err() == nil {
		select {
		case <-in.added:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// take gives the oldest event, which must be there.
func (in *inbox) take() Event {
	in.mu.Lock()
	defer in.mu.Unlock()
	e := in.queue[0]
	if in.queue[0], in.queue, in.bytes = nil, in.queue[1:], in.bytes-e.size(); e.Kind != Synced {
		delete(in.latest, e.Key)
	}
	ring(in.taken)
	return *e
}

// textOf is an argument as a node gets it.
func textOf(arg any) string {
	switch arg := arg.(type) {
	case string:
		return arg
	case []byte:
		return string(arg)
	}
	return fmt.Sprint(arg)
}
