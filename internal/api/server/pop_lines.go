package server

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"atoll/internal/data/record"
)

// popLines keeps a push from making every blocked client of a node ask the host. Only the first of a key's line
// goes by the notices, and one that has been served calls as many more as it has left members. The host has the island's lines.
type popLines struct {
	mu    sync.Mutex
	byKey map[popKey][]*popper
}

type popKey struct {
	of  record.Type
	key string
}

// A popper is a connection in those lines.
type popper struct {
	keys   []popKey
	since  int64 // 0 while it is in none
	wake   func()
	called atomic.Bool // until its next try has ended
}

func (l *popLines) join(p *popper, since int64) {
	if p.since == since {
		return
	}
	l.leave(p)
	l.mu.Lock()
	defer l.mu.Unlock()
	if p.since = since; l.byKey == nil {
		l.byKey = map[popKey][]*popper{}
	}
	for _, key := range p.keys {
		at, _ := slices.BinarySearchFunc(l.byKey[key], p.since, func(other *popper, since int64) int { return cmp.Compare(other.since, since) })
		l.byKey[key] = slices.Insert(l.byKey[key], at, p)
	}
}

// leave wakes those that come first in its place.
func (l *popLines) leave(p *popper) {
	if p.since == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, key := range p.keys {
		line := l.byKey[key]
		wasFirst := line[0] == p
		at := slices.Index(line, p)
		if l.byKey[key] = slices.Delete(line, at, at+1); len(line) == 1 {
			delete(l.byKey, key)
		} else if wasFirst {
			line[0].wake()
		}
	}
}

func (l *popLines) isFirst(p *popper) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(p.keys, func(key popKey) bool { return l.byKey[key][0] == p })
}

// call has the first so many of a line try, without the one that calls.
func (l *popLines) call(by *popper, key popKey, count int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, p := range l.byKey[key] {
		if p == by {
			continue
		} else if count--; count < 0 {
			return
		}
		if !p.called.Swap(true) {
			p.wake()
		}
	}
}
