package cache

import (
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/glob"
	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

func TestACacheGivesNothingBackToAKeeperThatIsFirstInANewEpoch(t *testing.T) {
	s := newSite(t, 1<<20)
	builder := record.NewBuilder(frontier.Dot{Origin: 2, Seq: 1})
	op := record.Op{Key: []byte("beds"), Value: []byte("38")}
	state, _, _ := record.State{}.Apply(op, record.Write{Dot: builder.Next(), Stamp: s.now.Milliseconds()})
	builder.Add(op.Key, state, nil)
	s.feed(builder.Finish(), s.first)
	s.run(10 * stepTime)
	s.cache.want("beds", "38")
	if s.cache.Give(s.now); s.cache.gifts.open > 0 {
		t.Error("it sent a write")
	}
}

func TestANodeWhoseCopyHasAllThatItShowedOwesNoGifts(t *testing.T) {
	s := newSite(t, DefaultMemory)
	s.second.from.Node = "first"
	s.run(stepTime)
	s.second.gifts.dueAt = s.now
	s.second.from.Node = "second"
	if a := s.second.begin(Read{Query: &store.Query{Listing: store.Keys, Match: glob.NewSet("*"), Limit: 10}})(); a.Refusal.Given() {
		t.Error("a scan was refused:", a.Refusal)
	}
}
