package store

import (
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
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
	if n := len(s.history.receipts); n != crowdedBooks {
		t.Errorf("%d books are left", n)
	}
}

func TestOnlyTheHoursOfDroppedReceiptsAreInDoubt(t *testing.T) {
	const hour = int64(time.Hour / time.Millisecond)
	nameAt := func(h int64) record.Name {
		return record.Name{Sender: record.NewSender(record.HourOf(h*hour), 1<<60), Number: 1}
	}
	s := New()
	for i := range int64(crowdedBooks + 100) { // in hours 0, 10, 20…
		addReceipt(s, nameAt(10*i).Sender)
	}
	s.ExpireNotes(0, 5000*hour)
	copied := New()
	if err := s.ExportNotes(nil, copied.Import); err != nil {
		t.Fatal(err)
	}
	for _, s := range []*Store{s, copied} {
		for i := range int64(crowdedBooks + 100) {
			if name := nameAt(10 * i); s.LacksReceipt(name, 10*i*hour) != (s.Receipt(name) == nil) {
				t.Fatalf("hour %d has the receipt %v", 10*i, s.Receipt(name))
			}
		}
		if n := len(s.history.dropped.hours); n != maxHourRanges || s.LacksReceipt(nameAt(1<<16-1), (1<<16-1)*hour) {
			t.Errorf("%d ranges of hours, or they count again once hours have wrapped", n)
		}
	}
}

func TestDroppedIDsAreMissedWhereverTheirRecordsGoAndOnlyForAWindow(t *testing.T) {
	s, big := New(), make([]byte, record.MaxValueBytes)
	records := frontier.Range{Origin: 7, First: 1, Last: crowdedBytes/record.MaxValueBytes + 1}
	for seq := range records.Last {
		w := record.Write{Dot: frontier.Dot{Origin: 7, Seq: seq + 1}, Stamp: 1}
		b := record.NewBuilder(w.Dot)
		b.Add(record.KeyOfID(w.Dot.Append(nil)), record.State{}, []record.Sibling{record.Holding(w, big)})
		s.Apply(b.Finish())
	}
	if s.ExpireNotes(0, 1); s.LacksIDs() {
		t.Fatal("young IDs were dropped")
	}
	s.ExpireNotes(time.Minute, (24 * time.Hour).Milliseconds())
	lacking, holding := New(), New()
	if s.ExportNotes(frontier.Of(frontier.Range{Origin: 7, First: 2, Last: records.Last}), lacking.Import) != nil || s.ExportNotes(frontier.Of(records), holding.Import) != nil {
		t.Fatal("the export failed")
	}
	if ids, _ := s.NoteBytes(); ids > crowdedBytes || holding.LacksIDs() {
		t.Errorf("%d bytes are left, or a store that has the notes misses them", ids)
	}
	for _, s := range []*Store{s, lacking} {
		for _, now := range []time.Duration{0, keepTime, keepTime + time.Second} {
			if s.ExpireNotes(now, 1); s.LacksIDs() != (now <= keepTime) {
				t.Errorf("at %v, it lacks IDs: %v", now, s.LacksIDs())
			}
		}
	}
}
