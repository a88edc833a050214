package node

import (
	"sync"
	"sync/atomic"
)

// A mailbox passes items to one goroutine, and never blocks a sender. Senders
// bound it: the app port limits reads and writes in flight, and the replica its jobs.
type mailbox[T any] struct {
	ring   func()        // wakes the receiver, or keeps it from its next sleep
	bell   chan struct{} // what that rings, unless it has been replaced
	taken  []T           // the receiver's
	hushed atomic.Bool

	mu    sync.Mutex
	items []T
}

func newMailbox[T any]() *mailbox[T] {
	m := &mailbox[T]{bell: make(chan struct{}, 1)}
	m.ring = m.ringBell
	return m
}

func (m *mailbox[T]) put(item T) {
	m.add(item)
	m.ring()
}

// putQuietly does not ring while the mailbox is hushed.
func (m *mailbox[T]) putQuietly(item T) {
	m.add(item)
	m.ringQuietly()
}

func (m *mailbox[T]) ringQuietly() {
	if !m.hushed.Load() {
		m.ring()
	}
}

func (m *mailbox[T]) add(item T) {
	m.mu.Lock()
	m.items = append(m.items, item)
	m.mu.Unlock()
}

// hush says whether the receiver will soon look by itself. Its end rings for what was put meanwhile.
func (m *mailbox[T]) hush(on bool) {
	if m.hushed.Load() != on {
		m.hushed.Store(on)
		m.ring()
	}
}

func (m *mailbox[T]) ringBell() {
	select {
	case m.bell <- struct{}{}:
	default:
	}
}

// take returns all that was put, in a slice that is valid until the next take.
func (m *mailbox[T]) take() []T {
	clear(m.taken)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.items, m.taken = m.taken[:0], m.items
	return m.taken
}
