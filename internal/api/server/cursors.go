package server

import (
	"math/rand/v2"
	"sync"
)

const (
	// Each generation of a shelf has this many bytes: keys, and cursorOverhead for each.
	shelfBytes     = 1 << 20
	cursorOverhead = 40
	// Some JavaScript clients keep a cursor in a float.
	cursorLimit = 1 << 53
)

// cursors stand for the keys at which scans go on, since a key does not fit in
// the number that clients expect. They are the node's, so they outlast a
// connection and a cache's keeper.
type cursors struct {
	mu sync.Mutex
	// Used ones are kept apart, for retries, so a fast scan cannot push out a slow one's.
	unused, used shelf
}

// A shelf forgets its older half when it is full.
type shelf struct {
	young, old map[uint64]string
	bytes      int // of young
}

func (c *cursors) give(key string) uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	cursor := 1 + rand.Uint64N(cursorLimit-1)
	c.unused.put(cursor, key)
	return cursor
}

func (c *cursors) take(cursor uint64) (key string, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if key, ok = c.unused.remove(cursor); !ok {
		key, ok = c.used.remove(cursor)
	}
	if ok {
		c.used.put(cursor, key)
	}
	return key, ok
}

func (s *shelf) put(cursor uint64, key string) {
	if s.young == nil || s.bytes >= shelfBytes {
		s.old, s.young, s.bytes = s.young, map[uint64]string{}, 0
	}
	s.young[cursor] = key
	s.bytes += len(key) + cursorOverhead
}

func (s *shelf) remove(cursor uint64) (key string, ok bool) {
	if key, ok = s.young[cursor]; ok {
		delete(s.young, cursor)
		s.bytes -= len(key) + cursorOverhead
	} else if key, ok = s.old[cursor]; ok {
		delete(s.old, cursor)
	}
	return key, ok
}
