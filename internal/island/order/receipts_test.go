package order

import (
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

func newSequencerWithStock() *sequencer {
	dot := frontier.Dot{Origin: 2, Seq: 1}
	stock, _, _ := record.State{}.WithLedger(record.Ledger{{}}, &record.Op{}, record.Write{Dot: dot})
	b, s := record.NewBuilder(dot), newTestSequencer(1, store.New())
	b.Add([]byte("beds"), stock, nil)
	s.store.Apply(b.Finish())
	return s
}

// A client takes SAVED for the OK of each SET in a pipeline. A transaction's other commands must still run.
func TestASetThatMeetsAStockSharesNoReceipt(t *testing.T) {
	for _, shared := range []bool{true, false} {
		s := newSequencerWithStock()
		s.runFor(t, 0, 1000, record.Op{Key: []byte("other"), Name: record.Name{Sender: 1, Number: 1}, Shared: shared}, record.Op{Key: []byte("beds")})
		if _, ran := s.store.Get(nil, []byte("other")); ran == shared || (len(s.book.lines) == 1) != ran {
			t.Errorf("shared is %v: the other write has run: %v, and %d senders have receipts", shared, ran, len(s.book.lines))
		}
	}
}

func TestASetThatMetAStockHasNoReceipt(t *testing.T) {
	s := newSequencerWithStock()
	for i, key := range []string{"beds", "other"} {
		s.runFor(t, 0, 1000, record.Op{Key: []byte(key), Name: record.Name{Sender: 1, Number: uint64(i + 1)}})
		if len(s.book.lines) != i {
			t.Errorf("after a SET of %s, %d senders have receipts", key, len(s.book.lines))
		}
	}
}
