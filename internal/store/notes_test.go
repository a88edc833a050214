package store

import (
	"testing"
	"time"

	"atoll/internal/frontier"
	"atoll/internal/record"
)

// addReceipt gives s a book of its own for request 1 of a sender.
func addReceipt(s *Store, sender uint64) {
	w := record.Write{Dot: frontier.Dot{Origin: frontier.Origin(sender), Seq: 1}, Stamp: 1}
	b := record.NewBuilder(w.Dot)
	b.Add(record.OfReceipts.Key(), record.State{}, []record.Sibling{record.Holding(w, record.Run{Sender: sender, First: 1, Last: 1}.Append([]byte{0}))})
	s.Apply(b.Finish())
}

func TestReceiptsOutlastALeapOfTheMeshClockAndStayBounded(t *testing.T) {
	s, leapt := New(), (24 * time.Hour).Milliseconds()
	expectAt := func(now time.Duration, kept bool) {
		t.Helper()
		if s.ExpireNotes(now, leapt); (s.Receipt(record.Name{Sender: 1, Number: 1}) != nil) != kept {
			t.Fatalf("at %v, with %d books: want kept to be %v", now, len(s.history.receipts), kept)
		}
	}
	addReceipt(s, 1)
	expectAt(0, true)
	expectAt(record.ReceiptLife, true)
	expectAt(record.ReceiptLife+time.Second, false)
	for sender := range uint64(crowdedBooks + 9) { // as a start finds them, if starts come too often
		addReceipt(s, 1+sender)
	}
	expectAt(0, false)
	if n := len(s.history.receipts); n != crowdedBooks+1 || !s.Crowded(record.OfReceipts) {
		t.Errorf("%d books are left, and must show that some went early", n)
	}
}
