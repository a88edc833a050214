package cache

import (
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/storage/replica"
	"atoll/internal/storage/store"
)

// beginImport leaves a keeper in the middle of a batch's import, before or after it has come to the keys.
func (s *site) beginImport(n *node, b record.Batch, shown bool) {
	n.Replica.AddParcel(s.now, replica.Parcel{Gives: frontier.Of(b.Range), Chunks: store.Pack([]record.Batch{b})})
	for !n.Replica.Seen().HasRange(b.Range) {
		s.run(stepTime)
	}
	if s.later = nil; shown {
		n.Replica.Store().Apply(b)
	}
}

func TestACacheMendsAnImportingKeepersAnswersOnlyIfAnotherHasShownMore(t *testing.T) {
	s := newSite(t, DefaultMemory)
	for _, id := range []string{"second", "second", "first", "first"} {
		s.cache.from.Node = id
		s.cache.want("k", "old")
	}
	b := s.set("k", "new")
	s.beginImport(s.first, b, true)
	s.beginImport(s.second, b, false)
	for range 2 {
		s.cache.want("k", "new")
	}
	if s.cache.hasAllShown == nil {
		t.Error("it checks each answer against its earlier ones")
	}
	s.cache.from.Node = "second"
	for range 2 {
		s.cache.want("k", "new")
	}
}
