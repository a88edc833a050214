package order

import (
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

func TestASetThatMetAStockHasNoReceipt(t *testing.T) {
	dot := frontier.Dot{Origin: 2, Seq: 1}
	stock, _, _ := record.State{}.WithLedger(record.Ledger{{}}, &record.Op{}, record.Write{Dot: dot})
	b, s := record.NewBuilder(dot), newTestSequencer(1, store.New())
	b.Add([]byte("beds"), stock, nil)
	s.store.Apply(b.Finish())
	for i, key := range []string{"beds", "other"} {
		s.runFor(t, 0, 1000, record.Op{Key: []byte(key), Name: record.Name{Sender: 1, Number: uint64(i + 1)}})
		if len(s.book.lines) != i {
			t.Errorf("after a SET of %s, %d senders have receipts", key, len(s.book.lines))
		}
	}
}
