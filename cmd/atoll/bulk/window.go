package bulk

import (
	"context"
	"sync"
	"time"

	"atoll/internal/island/order"
)

// A window bounds the bytes that a load has on their way. A thin link would otherwise
// queue them for longer than a command may take, and every batch would end uncertain.
// It grows while batches take little longer than the quickest did, and halves when they queue.
type window struct {
	entering    sync.Mutex // is held by the batch that is next
	mu          sync.Mutex
	size, inUse int
	quickest    time.Duration
	freed       chan struct{}
}

const (
	loadsInFlight = 32 // batches

	firstWindow, leastWindow, mostWindow = 16 << 10, 2 << 10, inFlight * batchBytes

	growWithin, shrinkAfter = 250 * time.Millisecond, 500 * time.Millisecond
)

func newWindow() *window { return &window{size: firstWindow, freed: make(chan struct{}, 1)} }

// batchBytes is the size at which a batch is full. A small one holds up others' writes only briefly, but it must be large enough to count as bulk work.
func (w *window) batchBytes(alone bool) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	if alone {
		return min(w.size/2, batchBytes)
	}
	return max(w.size/loadsInFlight, min(w.size/2, order.BulkBytes))
}

// enter waits for room, or if the batch goes alone for all others to end. So does one that is larger than the window.
func (w *window) enter(ctx context.Context, bytes int, alone bool) error {
	w.entering.Lock()
	defer w.entering.Unlock()
	for !w.take(bytes, alone) {
		select {
		case <-w.freed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (w *window) take(bytes int, alone bool) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.inUse > 0 && (alone || w.inUse+bytes > w.size) {
		return false
	}
	w.inUse += bytes
	return true
}

// leave ends a batch, which took 0 if it was not sent. Each moves the window by its own share, so a whole round doubles or halves it.
func (w *window) leave(bytes int, took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.inUse -= bytes
	switch queued := took - w.quickest; {
	case took == 0:
	case w.quickest == 0 || queued < 0:
		w.quickest = took
	case queued < growWithin:
		w.size = min(w.size+min(bytes, w.size/inFlight), mostWindow)
	case queued > shrinkAfter:
		w.size = max(w.size-bytes/2, leastWindow)
	}
	select {
	case w.freed <- struct{}{}:
	default:
	}
}
