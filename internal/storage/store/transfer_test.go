package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"pgregory.net/rapid"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/record/recordtest"
)

func exportOf(t rapid.TB, s *Store, have frontier.Frontier) (chunks [][]byte) {
	if err := s.Export(have, func(chunk []byte) error { chunks = append(chunks, chunk); return nil }); err != nil {
		t.Fatal(err)
	}
	return chunks
}

func importAll(t rapid.TB, s *Store, chunks [][]byte) {
	for _, chunk := range chunks {
		if err := s.Import(chunk); err != nil {
			t.Fatal(err)
		}
	}
}

func drawSome(t *rapid.T, steps []recordtest.Step) []recordtest.Step {
	return rapid.Permutation(steps).Draw(t, "order")[rapid.IntRange(0, len(steps)).Draw(t, "dropped"):]
}

// Stores hold any records at all, and pass them on second hand. So this also covers a loser
// that two hosts archived: whichever record a frontier names, its holder must have the entry.
func TestAStoreIsAlwaysTheJoinOfItsFrontier(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		steps := recordtest.Draw(t)
		nodes := []*host{newHost(0), newHost(0), newHost(0)}
		for range 12 {
			from, to := nodes[rapid.IntRange(0, 2).Draw(t, "from")], nodes[rapid.IntRange(0, 2).Draw(t, "to")]
			for _, i := range rapid.SliceOfN(rapid.IntRange(0, len(steps)-1), 0, 12).Draw(t, "records") {
				from.Apply(steps[i].Batch)
				from.held = from.held.Add(steps[i].Batch.Range)
				if i%3 == 0 {
					from.Mark(from.held)
				}
			}
			importAll(t, to.Store, exportOf(t, from.Store, to.held))
			to.held = to.held.Union(from.held)
			want, _ := storeOf(slices.DeleteFunc(slices.Clone(steps), func(s recordtest.Step) bool { return !to.held.HasRange(s.Batch.Range) }))
			if contents(to.Store) != contents(want) {
				t.Fatalf("holding %v:\n%s\nwant:\n%s", to.held, contents(to.Store), contents(want))
			}
		}
	})
}

func TestPackEqualsApply(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		steps := drawSome(t, recordtest.Draw(t))
		var batches []record.Batch
		for _, s := range steps {
			batches = append(batches, s.Batch)
		}
		want, _ := storeOf(steps)
		got := New()
		importAll(t, got, Pack(batches))
		if contents(got) != contents(want) {
			t.Fatalf("packed:\n%s\napplied:\n%s", contents(got), contents(want))
		}
	})
}

func TestTwoHostsArchiveOneLoser(t *testing.T) {
	set := func(value string) record.Op { return record.Op{Value: []byte(value)} }
	a, b := newHost(1), newHost(2)
	first := []record.Batch{a.write(set("loser")), b.write(set("winner"))}
	a.Apply(first[1])
	b.Apply(first[0])
	fromA, fromB := a.write(set("x")), b.write(set("y"))
	a.Apply(fromB)
	b.Apply(fromA)
	if len(a.Inspect(nil).Conflicts) != 2 || contents(a.Store) != contents(b.Store) {
		t.Fatalf("the hosts disagree: %+v and %+v", a.Stats(), b.Stats())
	}
}

func TestExportIsRepeatableAndSendsOnlyChanges(t *testing.T) {
	var exports [2][][]byte
	for i := range exports {
		h := newHost(1) // each store has a hash seed of its own
		h.fill(6000, 64)
		exports[i] = exportOf(t, h.Store, nil)

		before := h.held
		h.fill(10, 64)
		changed := New()
		importAll(t, changed, exportOf(t, h.Store, before))
		if changed.Stats().Keys != 10 || len(exportOf(t, h.Store, h.held)) != 0 {
			t.Fatalf("sent %d keys for 10 changes", changed.Stats().Keys)
		}
	}
	if !slices.EqualFunc(exports[0], exports[1], bytes.Equal) {
		t.Fatal("equal runs gave different chunks")
	}
	if n := len(exports[0][0]); n < 24<<10 || n > 40<<10 {
		t.Fatalf("a chunk has %d bytes", n)
	}
}

func TestExportBesideWritesThatMoveCells(t *testing.T) {
	const keys = 6000
	h, random := newHost(1), rand.New(rand.NewPCG(3, 4))
	h.fill(keys, 64)
	var meanwhile []record.Batch
	writer := make(chan struct{})
	var chunks [][]byte
	overwrite := func() {
		for range 100 {
			op := record.Op{Key: keyOf(random.IntN(keys + 500)), Value: randomBytes(random, random.IntN(200))}
			meanwhile = append(meanwhile, h.write(op))
		}
		h.Mark(h.held)
		writer <- struct{}{}
	}
	go overwrite()
	err := h.Export(nil, func(chunk []byte) error {
		<-writer
		go overwrite()
		chunks = append(chunks, chunk)
		return nil
	})
	<-writer
	copied := New()
	importAll(t, copied, slices.Concat(chunks, Pack(meanwhile)))
	if err != nil || copied.Stats().Fingerprint != h.Stats().Fingerprint {
		t.Fatalf("the copy has %+v, the source %+v: %v", copied.Stats(), h.Stats(), err)
	}
}

func TestExportStopsAtAnError(t *testing.T) {
	h, calls, full := newHost(1), 0, errors.New("full")
	h.fill(2000, 64)
	if err := h.Export(nil, func([]byte) error { calls++; return full }); err != full || calls != 1 {
		t.Fatalf("%d calls, error %v", calls, err)
	}
}

func TestAKeyWithManyLargeSiblingsTravels(t *testing.T) {
	all, copied := New(), New()
	key := make([]byte, record.MaxKeyBytes)
	for origin := range frontier.Origin(20) {
		all.Apply(newHost(origin + 1).write(record.Op{Key: key, Value: bytes.Repeat([]byte{byte(origin)}, record.MaxValueBytes)}))
	}
	importAll(t, copied, exportOf(t, all, nil))
	if info := copied.Inspect(key); len(info.Conflicts) != 19 || info.Value[0] != 19 || copied.Stats().Fingerprint != all.Stats().Fingerprint {
		t.Fatalf("%d conflicts, winner %d", len(info.Conflicts), info.Value[0])
	}
}

func TestMarksStayFewAndClose(t *testing.T) {
	upTo := func(n int) frontier.Frontier {
		return frontier.Of(frontier.Range{Origin: 1, First: 1, Last: uint64(n)})
	}
	const day = 86400
	var m marks
	for n := 1; n <= day; n++ {
		m.add(upTo(n), nil)
	}
	for age := 0; age < day; age = 2*age + 1 {
		reread := day - int(m.firstUnseen(upTo(day-age)))
		if len(m.list) > maxMarks || reread < age || reread > 2*age {
			t.Errorf("with %d marks, a peer %d behind costs %d generations", len(m.list), age, reread)
		}
	}
}

func TestBadChunksChangeNothing(t *testing.T) {
	h := newHost(1)
	h.fill(100, 64)
	good := exportOf(t, h.Store, nil)[0]
	body := must(new(chunkReader).open(good))
	flipped := bytes.Clone(good)
	flipped[len(good)/2] ^= 1
	for name, chunk := range map[string][]byte{
		"empty":          nil,
		"unknown format": append([]byte{9}, body...),
		"cut short":      good[:len(good)-1],
		"flipped bit":    flipped,
		"bad last entry": append([]byte{plain}, body[:len(body)-1]...),
		"too large":      must(zstd.NewWriter(nil)).EncodeAll(append(body, bytes.Repeat(body[9:], 200)...), []byte{compressed}),
	} {
		if s := New(); s.Import(chunk) == nil || CheckChunk(chunk) == nil || s.Stats() != (Stats{}) {
			t.Errorf("%s: left %+v", name, s.Stats())
		}
	}
}

func FuzzImport(f *testing.F) {
	for seed := range 8 {
		s, _ := storeOf(rapid.Custom(recordtest.Draw).Example(seed))
		for _, chunk := range exportOf(f, s, nil) {
			f.Add(chunk)
			f.Add(append([]byte{plain}, must(new(chunkReader).open(chunk))...))
		}
	}
	f.Fuzz(func(t *testing.T, chunk []byte) {
		s, copied := New(), New()
		if err := s.Import(chunk); err != nil && s.Stats() != (Stats{}) {
			t.Fatalf("a refused chunk left %+v", s.Stats())
		}
		importAll(t, copied, exportOf(t, s, nil))
		if contents(copied) != contents(s) {
			t.Fatalf("the copy is\n%s\nof\n%s", contents(copied), contents(s))
		}
	})
}
