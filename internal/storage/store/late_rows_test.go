package store

import (
	"fmt"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/glob"
	"atoll/internal/data/record"
)

func TestARowThatComesBehindItsHeadIsAChangeOfItsKey(t *testing.T) {
	for kind := record.TypeHash; kind < record.Types; kind++ {
		open, b := record.OpenOp(kind, []byte("ward"), 1), record.NewBuilder(frontier.Dot{Origin: 1, Seq: 1})
		op := record.Op{Key: record.AppendRowKey(nil, kind, open.Key, "beds"), Value: []byte("1")}
		row, _, _ := record.State{}.Apply(op, record.Write{Dot: b.Next()})
		b.Add(op.Key, row, nil)
		head, _ := record.State{}.WithRows(&open, row.Event().In(kind), false, record.Write{Dot: b.Next()})
		b.Add(open.Key, head, nil)
		whole, carrier := b.Finish(), record.NewBuilder(frontier.Dot{Origin: 2, Seq: 1})
		carrier.Add(open.Key, head, nil)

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
	open, b := record.OpenOp(record.TypeHash, []byte("ward"), 1), record.NewBuilder(frontier.Dot{Origin: 1, Seq: 1})
	op := record.Op{Key: record.AppendRowKey(nil, record.TypeHash, open.Key, "beds"), Value: []byte("1")}
	row, _, _ := record.State{}.Apply(op, record.Write{Dot: b.Next()})
	b.Add(op.Key, row, nil)
	head, _ := record.State{}.WithRows(&open, row.Event().In(record.TypeHash), false, record.Write{Dot: b.Next()})
	ofRow := b.Finish()
	for _, origin := range []frontier.Origin{1, 2} { // the head has overtaken the row in its own log, or was carried in another
		ahead := record.NewBuilder(frontier.Dot{Origin: origin, Seq: 2})
		ahead.Add(open.Key, head, nil)
		s, had := New(), frontier.Of(frontier.Range{Origin: origin, First: 2, Last: 2})
		s.Apply(ahead.Finish())
		s.Mark(had)
		s.Apply(ofRow)
		if got := changes(s, &Query{Listing: Changes, Match: glob.NewSet("*"), Limit: 100, At: Nowhere, Since: had}); len(got) != 1 {
			t.Errorf("with the head from log %d, the search gives %v", origin, got)
		}
	}
}
