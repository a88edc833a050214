package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// ErrHistory marks a failure to read sealed history.
var ErrHistory = errors.New("the conflict history cannot be read")

// A HistoryFile keeps blocks, and only grows.
type HistoryFile interface {
	// Add appends a block, and says where it is. An error from Add or Sync
	// gives up the blocks added since the last good Sync.
	Add(block []byte) (at int64, err error)
	Sync() error
	// Read returns a synced block, checked. Any goroutine may call it.
	Read(at int64) ([]byte, error)
}

// An archive is the index of the history on disk. It never changes: Seal makes
// the next one. Entries lie in blocks, in the order of their archiving dots:
//
//	block = for each entry, how many blocks back its chain goes on, or 0 (a list); then a chunk
//
// So Export finds entries by a block's span, and Inspect by a key's chain.
type archive struct {
	file    HistoryFile
	sealed  frontier.Frontier // every entry of these records is here, and no other
	blocks  []block
	heads   []head // sorted
	entries int
	sum     fingerprint
	pruned  int64 // the mark of a horizon that removes no entry here

	outlines *outlines // shared by the archives of one file
}

type block struct {
	at   int64
	span frontier.Range // bounds the archiving dots
}

// A head names the last block of a chain.
type head struct {
	chain chain
	block uint32 // counted from 1
}

func compareHeads(a, b head) int { return cmp.Compare(a.chain, b.chain) }

// lastBlock is 0 for a chain with no entry.
func (a *archive) lastBlock(c chain) uint32 {
	if a == nil {
		return 0
	}
	if i, ok := slices.BinarySearchFunc(a.heads, head{chain: c}, compareHeads); ok {
		return a.heads[i].block
	}
	return 0
}

// read returns the entries of block n, counted from 1, and their steps back.
// The entries are valid until the next use of c.
func (a *archive) read(c *chunkReader, n uint32) (entries []record.Entry, steps []uint64, err error) {
	data, err := a.file.Read(a.blocks[n-1].at)
	if err == nil {
		r := wire.NewReader(data)
		steps = wire.ReadList(r, (*wire.Reader).Uint)
		entries, err = c.read(r.Rest())
	}
	if err == nil && (len(steps) != len(entries) || slices.ContainsFunc(steps, func(step uint64) bool { return step >= uint64(n) })) {
		err = wire.ErrMalformed
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrHistory, err)
	}
	return entries, steps, nil
}

// follow gives the entries of key in block n, each valid only during the call. It returns the block before n in key's chain, or 0.
func (a *archive) follow(n uint32, key []byte, each func(loser *record.Sibling, by frontier.Dot)) (next uint32, err error) {
	c := chunkReaders.Get().(*chunkReader)
	defer chunkReaders.Put(c)
	entries, steps, err := a.read(c, n)
	link := chainOf(key)
	for i, e := range entries {
		if steps[i] != 0 && chainOf(e.Key) == link {
			next = n - uint32(steps[i])
		}
		for j := 0; j < len(e.Hidden) && bytes.Equal(e.Key, key); j++ {
			each(&e.Hidden[j], e.Dot)
		}
	}
	return next, err
}

func (a *archive) bytes() int64 {
	if a == nil {
		return 0
	}
	return int64(32*cap(a.blocks) + 8*cap(a.heads))
}

func (a *archive) appendIndex(b []byte) []byte {
	b = wire.AppendUint(a.sealed.Append(slices.Grow(b, 24*len(a.blocks)+6*len(a.heads))), uint64(a.entries))
	b = wire.AppendFixed(wire.AppendFixed(b, a.sum[0]), a.sum[1])
	b = wire.AppendList(b, a.blocks, func(k block, b []byte) []byte { return k.span.Append(wire.AppendInt(b, k.at)) })
	var last chain
	b = wire.AppendList(b, a.heads, func(h head, b []byte) []byte {
		b, last = wire.AppendUint(b, uint64(h.chain-last)), h.chain
		return wire.AppendUint(b, uint64(h.block))
	})
	return append(wire.AppendInt(b, a.pruned), indexOfFormat8)
}

// indexOfFormat8 ends an index. Any other has the sum of its entries as they were before they converted.
const indexOfFormat8 = 8

// sumUp reads every block.
func (a *archive) sumUp() error {
	var c chunkReader
	a.sum = fingerprint{}
	for n := range a.blocks {
		entries, _, err := a.read(&c, uint32(n+1))
		if err != nil {
			return err
		}
		for _, e := range entries {
			for i := range e.Hidden {
				a.sum.add(digestOfEntry(e.Key, &e.Hidden[i], e.Dot))
			}
		}
	}
	return nil
}

// Restore gives an empty store the sealed history that an index from Seal describes.
// It reads nothing from file, unless the index is from an earlier disk format.
func (s *Store) Restore(index []byte, file HistoryFile) error {
	r := wire.NewReader(index)
	a := &archive{file: file, outlines: new(outlines), sealed: frontier.Read(r), entries: int(r.Uint()), sum: fingerprint{r.Fixed(), r.Fixed()}}
	a.blocks = wire.ReadList(r, func(r *wire.Reader) block { return block{r.Int(), frontier.ReadRange(r)} })
	a.heads = make([]head, r.Count())
	var last uint64
	for i := range a.heads {
		step, n := r.Uint(), r.Uint()
		if step == 0 && i > 0 || step > math.MaxUint32-last || n == 0 || n > uint64(len(a.blocks)) {
			r.Fail()
			break
		}
		last += step
		a.heads[i] = head{chain(last), uint32(n)}
	}
	if r.Len() > 0 {
		a.pruned = r.Int()
	}
	old := r.Len() == 0
	if !old && r.Byte() != indexOfFormat8 {
		r.Fail()
	}
	if err := r.Done(); err != nil {
		return fmt.Errorf("history index: %w", err)
	}
	if old {
		if err := a.sumUp(); err != nil {
			return err
		}
	}
	s.mu.lock()
	defer s.mu.unlock()
	s.history = history{archive: a, entries: a.entries, sum: a.sum, pruned: a.pruned}
	return nil
}
