package recordtest

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// A HistoryFile is a store.HistoryFile in memory that counts its reads.
type HistoryFile struct {
	Reads atomic.Int64

	mu     sync.Mutex
	blocks [][]byte
}

// Add appends a block.
func (f *HistoryFile) Add(block []byte) (int64, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.blocks = append(f.blocks, bytes.Clone(block))
	return int64(len(f.blocks) - 1), nil
}

// Sync has nothing to do.
func (f *HistoryFile) Sync() error { return nil }

// Read gives a block.
func (f *HistoryFile) Read(at int64) ([]byte, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.Reads.Add(1)
	return f.blocks[at], nil
}

// PastValue is the one that a key had before its conflict number n, counted from 0.
func PastValue(n, size int) []byte { return fmt.Appendf(nil, "%0*d", size, n) }

// Conflicts is a batch that gives each new key so many conflicts, with values of a size.
func Conflicts(first frontier.Dot, count, size int, keys ...string) record.Batch {
	b, states := record.NewBuilder(first), make([]record.State, len(keys))
	for n := range count + 1 {
		for i, key := range keys {
			var hidden []record.Sibling
			states[i], hidden, _ = states[i].Resolve(record.ReplaceOp([]byte(key), PastValue(n, size)), nil, record.Write{Dot: b.Next()})
			b.Add([]byte(key), states[i], hidden)
		}
	}
	return b.Finish()
}
