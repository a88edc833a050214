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

// An expected failure: see journal/bugs/go-set-confirmed-a-rejected-write.md.
func TestOpenASetThatMetAStockSharesTheReceiptOfItsRequest(t *testing.T) {
	s := newSequencerWithStock()
	s.runFor(t, 0, 1000, record.Op{Key: []byte("other"), Name: record.Name{Sender: 1, Number: 1}}, record.Op{Key: []byte("beds")})
	if len(s.book.lines) != 1 || s.results[1].Status != record.WrongType {
		t.Fatalf("%d senders have receipts after %+v, which is not the open bug", len(s.book.lines), s.results)
	}
	t.Skip("open: the request is SAVED, which a client takes for each SET's OK")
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
