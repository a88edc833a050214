package store

import (
	"fmt"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/glob"
	"atoll/internal/data/record"
	"atoll/internal/data/record/recordtest"
)

func TestARowThatComesBehindItsHeadIsAChangeOfItsKey(t *testing.T) {
	for kind := record.TypeHash; kind < record.Types; kind++ {
		ward, b := recordtest.NewCollection{Type: kind, Key: []byte("ward")}, record.NewBuilder(frontier.Dot{Origin: 1, Seq: 1})
		key, row := ward.Row("beds", []byte("1"), b.Next())
		b.Add(key, row, nil)
		head := ward.Head(b.Next())
		b.Add(ward.Key, head, nil)
		whole, carrier := b.Finish(), record.NewBuilder(frontier.Dot{Origin: 2, Seq: 1})
		carrier.Add(ward.Key, head, nil)

		s, q := New(), Query{Listing: Changes, Match: glob.NewSet("*"), Limit: 100}
		changes(s, &q)
		var counts []int
		for _, batch := range []record.Batch{carrier.Finish(), whole, whole} {
			s.Apply(batch)
			counts = append(counts, len(changes(s, &q)))
		}
		if fmt.Sprint(counts) != "[1 1 0]" {
			t.Errorf("the head of a %s, its row and a repeat give %v changes", kind, counts)
		}
	}
}

func TestASearchFindsAKeyWhoseRowHasComeBehindItsHead(t *testing.T) {
	ward, b := recordtest.NewCollection{Type: record.TypeHash, Key: []byte("ward")}, record.NewBuilder(frontier.Dot{Origin: 1, Seq: 1})
	key, row := ward.Row("beds", []byte("1"), b.Next())
	b.Add(key, row, nil)
	head := ward.Head(b.Next())
	ofRow := b.Finish()
	for _, origin := range []frontier.Origin{1, 2} { // the head has overtaken the row in its own log, or was carried in another
		ahead := record.NewBuilder(frontier.Dot{Origin: origin, Seq: 2})
		ahead.Add(ward.Key, head, nil)
		s, had := New(), frontier.Of(frontier.Range{Origin: origin, First: 2, Last: 2})
		s.Apply(ahead.Finish())
		s.Mark(had)
		s.Apply(ofRow)
		if got := changes(s, &Query{Listing: Changes, Match: glob.NewSet("*"), Limit: 100, At: Nowhere, Since: had}); len(got) != 1 {
			t.Errorf("with the head from log %d, the search gives %v", origin, got)
		}
	}
}
