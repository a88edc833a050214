package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/record/recordtest"
	"atoll/internal/data/wire"
	"atoll/test/testpace"
)

func TestMain(m *testing.M) {
	testpace.VirtualTime()
	recordtest.Main(m)
}

// A host orders writes on its own store.
type host struct {
	*Store
	next frontier.Dot
	held frontier.Frontier
}

func newHost(origin frontier.Origin) *host {
	return &host{Store: New(), next: frontier.Dot{Origin: origin, Seq: 1}}
}

// write applies ops, which must be on different keys, as one batch.
func (h *host) write(ops ...record.Op) record.Batch {
	builder := record.NewBuilder(h.next)
	for _, op := range ops {
		w := record.Write{Dot: builder.Next(), Stamp: 1_800_000_000_000 + int64(builder.Next().Seq/30), Writer: 1 << 31}
		state, hidden, _ := h.State(op.Key).Apply(op, w)
		builder.Add(op.Key, state, hidden)
	}
	b := builder.Finish()
	h.Apply(b)
	h.next, h.held = builder.Next(), h.held.Add(b.Range)
	return b
}

func keyOf(i int) []byte { return fmt.Appendf(nil, "position:team:%010d", i) }

func randomBytes(random *rand.Rand, n int) []byte {
	var b []byte
	for len(b) < n {
		b = binary.LittleEndian.AppendUint64(b, random.Uint64())
	}
	return b[:n]
}

// fill sets the first n keys to random values of the given size.
func (h *host) fill(n, size int) {
	random := rand.New(rand.NewPCG(uint64(h.next.Origin), h.next.Seq))
	for first := 0; first < n; first += 500 {
		var ops []record.Op
		for i := first; i < min(first+500, n); i++ {
			ops = append(ops, record.Op{Key: keyOf(i), Value: randomBytes(random, size)})
		}
		h.write(ops...)
	}
}

// contents is all that a store shows of a drawn history.
func contents(s *Store) string {
	stats := s.Stats()
	stats.Bytes, stats.Unsealed = 0, 0
	out := fmt.Sprint(stats)
	for _, key := range recordtest.Keys {
		out += fmt.Sprintln(s.State([]byte(key)), s.Inspect([]byte(key)))
	}
	return out
}

func storeOf(steps []recordtest.Step) (s *Store, held frontier.Frontier) {
	s = New()
	for _, step := range steps {
		s.Apply(step.Batch)
		held = held.Add(step.Batch.Range)
	}
	return s, held
}

func TestApplyIsTheJoinInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		steps := recordtest.Draw(t)
		s, _ := storeOf(steps)
		for _, key := range recordtest.Keys {
			var state record.State
			var archived []record.Sibling
			for _, step := range steps {
				if string(step.Op.Key) == key {
					state, archived = record.Join(state, step.After), append(archived, step.Hidden...)
				}
			}
			want := Info{Version: state.Version(), Deadline: state.Deadline(), Conflicts: state.Conflicts(archived)}
			want.Value, want.Exists = state.Value(nil)
			if got := s.Inspect([]byte(key)); fmt.Sprint(got, s.State([]byte(key))) != fmt.Sprint(want, state) {
				t.Fatalf("%q is %v, want %v", key, got, want)
			}
			if got, ok := s.Get([]byte("$"), []byte(key)); string(got) != "$"+string(want.Value) || ok != want.Exists {
				t.Fatalf("Get(%q) is %q, %v; want %v", key, got, ok, want)
			}
		}
		shuffled, _ := storeOf(rapid.Permutation(slices.Concat(steps, steps)).Draw(t, "order"))
		if contents(shuffled) != contents(s) {
			t.Fatalf("in order:\n%s\nshuffled and repeated:\n%s", contents(s), contents(shuffled))
		}
	})
}

func TestFingerprintsDifferWhenStoresDo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		steps := recordtest.Draw(t)
		whole, _ := storeOf(steps)
		part, _ := storeOf(drawSome(t, steps))
		a, b := whole.Stats(), part.Stats()
		alike := a.History == b.History
		for _, key := range recordtest.Keys {
			alike = alike && bytes.Equal(whole.State([]byte(key)).Append(nil), part.State([]byte(key)).Append(nil))
		}
		if (whole.WholeFingerprint() == part.WholeFingerprint()) != alike || alike && a.Fingerprint != b.Fingerprint {
			t.Fatalf("fingerprints mislead for\n%s\nand\n%s", contents(whole), contents(part))
		}
	})
	a, b := newHost(1), newHost(1)
	a.write(record.Op{Value: []byte("40")})
	b.write(record.Op{Value: []byte("41")})
	if a.Stats().Fingerprint == b.Stats().Fingerprint {
		t.Fatal("the fingerprint misses a value that differs under one dot")
	}
}

func TestNoOpEntriesLeaveNoTrace(t *testing.T) {
	h := newHost(1)
	b := h.write(record.Op{Kind: record.Del, Key: []byte("missing")})
	if h.Stats() != (Stats{}) || len(Pack([]record.Batch{b})) != 0 || len(exportOf(t, h.Store, nil)) != 0 {
		t.Fatalf("a skipped DEL left %+v", h.Stats())
	}
}

func TestChurnMatchesAMapInBoundedMemory(t *testing.T) {
	const keys = 8000 // enough to split the index several times
	random := rand.New(rand.NewPCG(1, 2))
	h, want := newHost(1), map[string][]byte{}
	for _, longest := range []int{20, 300, 2000, 100, 5, 100} {
		for turn := range slices.Chunk(random.Perm(keys), 100) {
			var ops []record.Op
			for _, i := range turn {
				op := record.Op{Key: keyOf(i), Value: randomBytes(random, random.IntN(longest))}
				want[string(op.Key)] = op.Value
				if random.IntN(10) == 0 {
					op.Kind = record.Del
					delete(want, string(op.Key))
				}
				ops = append(ops, op)
			}
			h.write(ops...)
		}
		copied, data := New(), 0
		importAll(t, copied, exportOf(t, h.Store, nil))
		for i := range keys {
			value, exists := want[string(keyOf(i))]
			data += 64 + len(value)
			for _, s := range []*Store{h.Store, copied} {
				if got, ok := s.Get(nil, keyOf(i)); ok != exists || !bytes.Equal(got, value) {
					t.Fatalf("key %d is %x, want %x", i, got, value)
				}
			}
		}
		stats := h.Stats()
		if stats.Keys != len(want) || stats.Fingerprint != copied.Stats().Fingerprint {
			t.Fatalf("%+v for %d keys; a copy has %+v", stats, len(want), copied.Stats())
		}
		if limit := int64(3*data + 1<<20); stats.Bytes > limit {
			t.Errorf("with values up to %d bytes, %d bytes hold %d of data", longest, stats.Bytes, data)
		}
	}
}

func TestClassesFitAndAreStable(t *testing.T) {
	sizes := map[int]int{}
	for n := 1; n < 1<<19; n++ {
		number, size := classFor(n)
		again, _ := classFor(size)
		if size < n || size-n > max(7, n/16) || again != number || sizes[number] != 0 && sizes[number] != size {
			t.Fatalf("%d bytes go in class %d of size %d", n, number, size)
		}
		sizes[number] = size
	}
}

func TestIndexSurvivesCrowdedHashes(t *testing.T) {
	// One bucket and four tags for all; only the bits that choose a table vary.
	hashAt := func(at place) uint64 { return uint64(at)*0x9e3779b97f4a7c15>>40<<40 | uint64(at&3) }
	hashAll := func(places []place) (hashes [bucketSlots]uint64) {
		for i, at := range places {
			hashes[i] = hashAt(at)
		}
		return hashes
	}
	var x index
	for at := range place(4000) {
		x.insert(hashAt(at), at, hashAll)
	}
	for want := range place(4100) {
		if slot := x.find(hashAt(want), func(at place) bool { return at == want }); (slot != nil) != (want < 4000) {
			t.Fatalf("found %v for %d", slot, want)
		}
	}
}

func TestReadersSeeBatchesWholeAndInOrder(t *testing.T) {
	const rounds = 500
	h, keys := newHost(1), [][]byte{keyOf(0), keyOf(1), keyOf(2)}
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for last := 0; last < rounds; {
				var lengths []int
				h.GetMany(keys, func(value []byte, _ bool) { lengths = append(lengths, len(value)) })
				value, _ := h.Get(nil, keys[0])
				if lengths[0] < last || len(slices.Compact(lengths)) != 1 || len(value) < lengths[0] {
					t.Errorf("after %d, read %v and then %d", last, lengths, len(value))
					return
				}
				last = len(value)
			}
		})
	}
	for n := 1; n <= rounds; n++ {
		value := make([]byte, n)
		h.write(record.Op{Key: keys[0], Value: value}, record.Op{Key: keys[1], Value: value}, record.Op{Key: keys[2], Value: value})
	}
	readers.Wait()
}

func TestApplyAndGetDoNotAllocate(t *testing.T) {
	h, s := newHost(1), New()
	var batches []record.Batch
	for i := range 102 {
		batches = append(batches, h.write(record.Op{Key: keyOf(0), Value: make([]byte, 10+i%2*100)},
			record.Op{Kind: record.Incr, Key: keyOf(1), Delta: 7}))
	}
	s.Apply(batches[0])
	key, buf := keyOf(1), make([]byte, 0, 64)
	if n := testing.AllocsPerRun(100, func() {
		batches = batches[1:]
		s.Apply(batches[0])
		buf, _ = s.Get(buf[:0], key)
	}); n != 0 || string(buf) != "714" {
		t.Fatalf("%v allocations a run; the counter is %s", n, buf)
	}
}

func TestAppendedStatesReadBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, _ := storeOf(recordtest.Draw(t))
		keys := [][]byte{[]byte(recordtest.Keys[0]), []byte("never written"), []byte(recordtest.Keys[1])}
		r := wire.NewReader(s.AppendState(s.AppendState(s.AppendState([]byte("$"), keys[0]), keys[1]), keys[2]))
		r.Byte()
		for _, key := range keys {
			if got, want := fmt.Sprint(record.ReadState(r)), fmt.Sprint(s.State(key)); got != want {
				t.Fatalf("%q is %s, want %s", key, got, want)
			}
		}
		if err := r.Done(); err != nil {
			t.Fatal(err)
		}
	})
}

func TestWhatIsReadSurvivesLaterWrites(t *testing.T) {
	h := newHost(1)
	h.write(record.Op{Value: []byte("old")})
	state, info := h.State(nil), h.Inspect(nil)
	h.write(record.Op{Value: []byte("new")})
	if value, _ := state.Value(nil); string(value) != "old" || string(info.Value) != "old" {
		t.Fatalf("State gave %q and Inspect %q", value, info.Value)
	}
}
