package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"

	"atoll/internal/data/record"
	"atoll/internal/data/record/recordtest"
)

func imageOf(s *Store) (chunks [][]byte) {
	must(0, s.ExportImage(func(chunk []byte) error { chunks = append(chunks, bytes.Clone(chunk)); return nil }))
	return chunks
}

// derived is what a store works out from its keys.
func derived(s *Store) string {
	var leads Leads
	s.CopyLeads(&leads, 0)
	markers, _ := s.Markers()
	return fmt.Sprint(contents(s), s.WholeFingerprint(), s.Past(), leads.top, markers, s.states.markers.next(0), s.states.deadlines.blocks)
}

func TestAnImageGivesWhatAnExportGives(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, _ := storeOf(recordtest.Draw(t))
		imported, reloaded := New(), New()
		importAll(t, imported, exportOf(t, s, nil))
		if err := s.ExportImage(reloaded.Reload); err != nil || derived(reloaded) != derived(imported) {
			t.Fatalf("%v: the image gives\n%s\nand the export\n%s", err, derived(reloaded), derived(imported))
		}
	})
}

func TestAnImageBesideWritesOfNewOriginsAndStems(t *testing.T) {
	const keys = 20_000
	h, random, reloaded := newHost(1), rand.New(rand.NewPCG(3, 4)), New()
	h.fill(keys, 64)
	var meanwhile []record.Batch
	err := h.ExportImage(func(chunk []byte) error {
		h.next.Origin, h.next.Seq = h.next.Origin+1, 1
		for range 100 {
			meanwhile = append(meanwhile, h.write(record.Op{Key: keyOf(random.IntN(keys + 500)), Value: randomBytes(random, random.IntN(200))},
				record.Op{Key: fmt.Appendf(nil, "stem%c:1", 'a'+random.IntN(26))}))
		}
		return reloaded.Reload(chunk)
	})
	importAll(t, reloaded, Pack(meanwhile))
	if err != nil || reloaded.WholeFingerprint() != h.WholeFingerprint() || contents(reloaded) != contents(h.Store) {
		t.Fatalf("the copy has %+v, the source %+v: %v", reloaded.Stats(), h.Stats(), err)
	}
}

func TestAnImageHasNoEndOfAnOldValueAndPacksWhatCompresses(t *testing.T) {
	h, random := newHost(1), rand.New(rand.NewPCG(5, 6))
	old := randomBytes(random, 400)
	h.write(record.Op{Key: keyOf(0), Value: old})
	h.write(record.Op{Key: keyOf(0), Value: randomBytes(random, 340)})
	if bytes.Contains(bytes.Join(imageOf(h.Store), nil), old[390:]) {
		t.Error("the image has the end of a replaced value")
	}
	for i := range 1000 {
		h.write(record.Op{Key: keyOf(i), Value: make([]byte, 1000)})
	}
	if size := len(bytes.Join(imageOf(h.Store), nil)); size > 50_000 {
		t.Errorf("a megabyte of zeros takes %d bytes", size)
	}
}

func FuzzReloadImage(f *testing.F) {
	for seed := range 8 {
		s, _ := storeOf(rapid.Custom(recordtest.Draw).Example(seed))
		if chunks := imageOf(s); len(chunks) >= 2 {
			tables, cells := chunks[len(chunks)-2], chunks[len(chunks)-1]
			f.Add(tables, cells)
			f.Add(tables, cells[:len(cells)/2])
			f.Add(tables[:len(tables)/2], cells)
		}
	}
	f.Fuzz(func(t *testing.T, tables, cells []byte) {
		if s, copied := New(), New(); s.Reload(tables) == nil && s.Reload(cells) == nil {
			if importAll(t, copied, exportOf(t, s, nil)); copied.Stats().Keys != s.Stats().Keys {
				t.Fatalf("the copy has %+v of %+v", copied.Stats(), s.Stats())
			}
		}
	})
}

func TestAnImageOfAStoreWhoseFirstPageIsEmpty(t *testing.T) {
	h, reloaded := newHost(1), New()
	h.write(record.Op{Key: keyOf(0), Value: make([]byte, 2*smallPageBytes)})
	h.write(record.Op{Key: keyOf(0)})
	if err := h.ExportImage(reloaded.Reload); err != nil || contents(reloaded) != contents(h.Store) {
		t.Fatal(err, reloaded.Stats())
	}
}
