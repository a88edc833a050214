package store

import (
	"runtime"
	"sync"
	"unsafe"
)

const maxStripes = 16

// A stripedLock is a read-write lock whose readers mostly do not share a cache
// line: a reader takes one stripe, and a writer takes them all.
type stripedLock []struct {
	sync.RWMutex
	_ [64 - unsafe.Sizeof(sync.RWMutex{})]byte
}

func newStripedLock() stripedLock { return make(stripedLock, min(runtime.GOMAXPROCS(0), maxStripes)) }

// read takes a read lock, which the caller releases with RUnlock.
func (l stripedLock) read() *sync.RWMutex {
	// Any stripe would be right. The stack's address keeps a goroutine on the same one.
	var here byte
	spread := uint64(uintptr(unsafe.Pointer(&here))>>11) * 0x9e3779b97f4a7c15 >> 32
	stripe := &l[spread*uint64(len(l))>>32].RWMutex
	stripe.RLock()
	return stripe
}

func (l stripedLock) lock() {
	for i := range l {
		l[i].Lock()
	}
}

func (l stripedLock) unlock() {
	for i := range l {
		l[i].Unlock()
	}
}
