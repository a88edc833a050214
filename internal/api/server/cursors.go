package server

import (
	"cmp"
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
	unused, used shelf[uint64]
}

// A shelf forgets its older half when it is full.
type shelf[K comparable] struct {
	young, old map[K]string
	bytes      int // of young
	room       int // for each half; 0 for shelfBytes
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

func (s *shelf[K]) put(name K, text string) {
	if s.young == nil || s.bytes >= cmp.Or(s.room, shelfBytes) {
		s.old, s.young, s.bytes = s.young, map[K]string{}, 0
	}
	s.young[name] = text
	s.bytes += len(text) + cursorOverhead
}

func (s *shelf[K]) remove(name K) (text string, ok bool) {
	if text, ok = s.young[name]; ok {
		delete(s.young, name)
		s.bytes -= len(text) + cursorOverhead
	} else if text, ok = s.old[name]; ok {
		delete(s.old, name)
	}
	return text, ok
}

// renew gives a text, which is then among the young.
func (s *shelf[K]) renew(name K) (text string, ok bool) {
	if text, ok = s.young[name]; ok {
		return text, true
	}
	if text, ok = s.remove(name); ok {
		s.put(name, text)
	}
	return text, ok
}
