package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// The node that asks may lack the later write too, so the key must be listed though the record changed nothing here.
func TestAKeyIsListedIfALaterWriteOfAnotherLogCameFirst(t *testing.T) {
	first, second := newHost(1), newHost(2)
	early := first.write(record.Op{Key: []byte("beds"), Value: []byte("40")})
	second.Apply(early)
	late := second.write(record.Op{Key: []byte("beds"), Value: []byte("38")}, record.Op{Key: []byte("cots"), Value: []byte("7")})

	s, held := New(), first.held.Union(second.held)
	s.Apply(late)
	s.Mark(second.held)
	s.Apply(early)
	s.Mark(held)

	var listed []string
	err := s.Touched(held, first.held, func() frontier.Frontier { return held }, func(key []byte, touch Touch) {
		if touch == Changed {
			listed = append(listed, string(key))
		}
	})
	if err != nil || !slices.Equal(slices.Compact(listed), []string{"beds"}) {
		t.Errorf("the list is %q: %v", listed, err)
	}
}

func benchmarkTouched(b *testing.B, batches int) {
	h, random := large(), rand.New(rand.NewPCG(5, 6))
	before := h.held
	h.Mark(before)
	for range batches {
		h.Apply(overwrites(h, random, 64))
	}
	keys := 0
	for b.Loop() {
		keys = 0
		if err := h.Touched(h.held, h.held.Minus(before), func() frontier.Frontier { return h.held }, func([]byte, Touch) { keys++ }); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(keys), "keys")
}

func BenchmarkTouchedFew(b *testing.B)   { benchmarkTouched(b, 10) }
func BenchmarkTouchedTenth(b *testing.B) { benchmarkTouched(b, 7025) }
