package store

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"atoll/internal/data/record"
	"atoll/internal/data/record/recordtest"
)

// A memoryFile is a HistoryFile that counts reads, and fails on request.
type memoryFile struct {
	sync.Mutex
	blocks        [][]byte
	synced, reads int
	err           error
}

func (f *memoryFile) Add(block []byte) (int64, error) {
	f.Lock()
	defer f.Unlock()
	f.blocks = append(f.blocks, bytes.Clone(block))
	return int64(len(f.blocks) - 1), nil
}

func (f *memoryFile) Sync() error {
	f.Lock()
	defer f.Unlock()
	if f.err != nil {
		f.blocks = f.blocks[:f.synced]
	}
	f.synced = len(f.blocks)
	return f.err
}

func (f *memoryFile) Read(at int64) ([]byte, error) {
	f.Lock()
	defer f.Unlock()
	if f.reads++; at < 0 || at >= int64(f.synced) {
		return nil, errors.New("no such block")
	}
	return f.blocks[at], f.err
}

// restart is the store that a checkpoint of s would give.
func restart(t rapid.TB, s *Store, index []byte, file HistoryFile) *Store {
	next := New()
	if index != nil {
		if err := next.Restore(index, file); err != nil {
			t.Fatal(err)
		}
	}
	if err := checkpointInto(next, s); err != nil {
		t.Fatal(err)
	}
	return next
}

func TestSealingChangesNothingThatCanBeSeen(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		steps := recordtest.Draw(t)
		h, want, file := newHost(0), New(), new(memoryFile)
		for _, step := range rapid.Permutation(slices.Concat(steps, steps)).Draw(t, "order") {
			h.Apply(step.Batch)
			want.Apply(step.Batch)
			// Seal is told of the records before this one, as if it came during the checkpoint.
			switch then := rapid.IntRange(0, 7).Draw(t, "then"); then {
			case 0, 1:
				if index := must(h.Seal(h.held, file)); then == 1 {
					h.Store = restart(t, h.Store, index, file)
				}
			case 2:
				file.err = errors.New("full")
				_, _ = h.Seal(h.held, file)
				file.err = nil
			}
			h.held = h.held.Add(step.Batch.Range)
		}
		peer, have := storeOf(drawSome(t, steps))
		importAll(t, peer, exportOf(t, h.Store, have))
		if contents(h.Store) != contents(want) || contents(peer) != contents(want) {
			t.Fatalf("sealed:\n%s\nits peer:\n%s\nwant:\n%s", contents(h.Store), contents(peer), contents(want))
		}
	})
}

// storm leaves one more loser, of 40 bytes, in the history of each of the first n keys.
func (h *host) storm(rival *host, n int) {
	rival.fill(n, 40)
	h.fill(n, 40)
	if err := rival.Export(h.held, h.Import); err != nil {
		panic(err)
	}
	h.held = h.held.Union(rival.held)
	h.fill(n, 40)
}

func TestSealedHistoryCostsWhatIsAskedOfIt(t *testing.T) {
	t.Parallel()
	const keys, storms = 3000, 10
	h, rival, file := newHost(1), newHost(2), new(memoryFile)
	h.fill(keys+1, 40)
	for range storms {
		h.storm(rival, keys)
		must(h.Seal(h.held, file))
	}
	if stats, bytes := h.Stats(), h.history.archive.bytes(); stats.History != keys*storms || stats.Unsealed != 0 || bytes > 8*keys+keys*storms {
		t.Fatalf("%+v, with an index of %d bytes", stats, bytes)
	}
	if h.Inspect(keyOf(keys)); file.reads != 0 {
		t.Fatal("read the disk for a key with no history")
	}
	if n := len(h.Inspect(keyOf(7)).Conflicts); n != storms || file.reads != storms {
		t.Fatalf("%d reads for %d conflicts", file.reads, n)
	}
	have := h.held
	h.storm(rival, 10)
	must(h.Seal(h.held, file))
	peer := New()
	file.reads = 0
	if importAll(t, peer, exportOf(t, h.Store, have)); peer.Stats().History != 10 || file.reads != 1 {
		t.Fatalf("%d reads to send %d entries", file.reads, peer.Stats().History)
	}
}

func TestHistoryIsWholeBesideSeals(t *testing.T) {
	t.Parallel()
	h, rival, file := newHost(1), newHost(2), new(memoryFile)
	for round := 1; round <= 10; round++ {
		h.storm(rival, 300)
		held := h.held
		var jobs sync.WaitGroup
		jobs.Go(func() { must(h.Seal(held, file)) })
		jobs.Go(func() {
			peer := New()
			if err := h.Export(nil, peer.Import); err != nil || peer.Stats().History < 300*round {
				t.Errorf("round %d exported %+v: %v", round, peer.Stats(), err)
			}
		})
		jobs.Go(func() {
			for i := 100; i < 200; i++ {
				if info := h.Inspect(keyOf(i)); len(info.Conflicts) != round {
					t.Errorf("round %d has %d conflicts: %v", round, len(info.Conflicts), info.Err)
				}
			}
		})
		h.storm(rival, 50)
		jobs.Wait()
	}
}

func FuzzRestore(f *testing.F) {
	h, file := newHost(1), new(memoryFile)
	h.storm(newHost(2), 3)
	index := must(h.Seal(h.held, file))
	f.Add(index, file.blocks[0])
	f.Fuzz(func(t *testing.T, index, block []byte) {
		s := New()
		if s.Restore(index, &memoryFile{blocks: [][]byte{block}, synced: 1}) != nil {
			return
		}
		s.Apply(newHost(3).write(record.Op{Key: keyOf(0)}))
		for _, err := range []error{s.Inspect(keyOf(0)).Err, s.Export(nil, CheckChunk)} {
			if err != nil && !errors.Is(err, ErrHistory) {
				t.Fatal(err)
			}
		}
	})
}

// checkpointInto uses the compressed kind of checkpoint for about half of all stores, and an image for the rest.
func checkpointInto(next, s *Store) error {
	if s.Stats().Fingerprint[0]%2 == 0 {
		return s.ExportUnsealed(next.Reload)
	}
	return s.ExportImage(next.Reload)
}
