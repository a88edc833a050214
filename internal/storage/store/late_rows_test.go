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
