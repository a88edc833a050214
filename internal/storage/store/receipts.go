package store

import (
	"cmp"
	"runtime"
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// receipts is the union of the receipts of recent batches. A sender's requests
// nearly all run, so its line stays a few ranges however many it sends.
type receipts []*book

type book struct {
	span  frontier.Range // from its first record to the last one known here
	stamp int64          // the latest
	lines []line
	idling
}

type line struct {
	sender  uint64
	numbers frontier.Frontier // under numberOrigin; the line's own memory
}

const (
	numberOrigin = 1
	crowdedBooks = 256
	// exportBytes keeps an exported part of a book well within a value.
	exportBytes = 16 << 10
)

func (rs *receipts) add(note *record.Sibling) {
	r := wire.NewReader(note.Held())
	back := r.Uint()
	if back >= note.Dot.Seq {
		return
	}
	b := rs.open(frontier.Dot{Origin: note.Dot.Origin, Seq: note.Dot.Seq - back})
	b.span.Last, b.stamp = max(b.span.Last, note.Dot.Seq), max(b.stamp, note.Stamp)
	for r.Len() > 0 {
		runs := make([]record.Run, 0, groupSize)
		for r.Len() > 0 && len(runs) < groupSize {
			if run := record.ReadRun(r); r.Err() == nil {
				runs = append(runs, run)
			}
		}
		b.prefetch(runs)
		for _, run := range runs {
			b.add(run)
		}
	}
}

// prefetch lets the waits for the lines of several runs overlap.
func (b *book) prefetch(runs []record.Run) {
	var touched uint64
	for _, run := range runs {
		if run.Line < len(b.lines) {
			if numbers := b.lines[run.Line].numbers; len(numbers) > 0 {
				touched += numbers[len(numbers)-1].Last
			}
		}
	}
	runtime.KeepAlive(touched)
}

func (rs *receipts) open(first frontier.Dot) *book {
	for _, b := range slices.Backward(*rs) {
		if b.span.Origin == first.Origin && b.span.First == first.Seq {
			return b
		}
	}
	b := &book{span: frontier.Range{Origin: first.Origin, First: first.Seq}}
	*rs = append(*rs, b)
	return b
}

func (b *book) add(run record.Run) {
	for len(b.lines) <= run.Line {
		b.lines = append(b.lines, line{})
	}
	l := &b.lines[run.Line]
	l.sender = max(l.sender, run.Sender)
	numbers := frontier.Range{Origin: numberOrigin, First: run.First, Last: run.Last}
	// Requests run nearly in order, so its place is near the end. Each refusal leaves a gap, so a line can be long.
	end := len(l.numbers)
	for end > 0 && l.numbers[end-1].First > run.Last+1 {
		end--
	}
	first := end
	for ; first > 0 && l.numbers[first-1].Last+1 >= run.First; first-- {
		joined := l.numbers[first-1]
		numbers.First, numbers.Last = min(numbers.First, joined.First), max(numbers.Last, joined.Last)
	}
	l.numbers = slices.Replace(l.numbers, first, end, numbers)
}

// expire follows notes.expire and notes.thin.
func (rs *receipts) expire(now time.Duration, meshTime int64, d *dropped) {
	*rs = slices.DeleteFunc(*rs, func(b *book) bool {
		over := b.idle(now, b.span.Last) > record.ReceiptLife
		if over {
			d.addBook(b, meshTime)
		}
		return over
	})
	spare, old := len(*rs)-crowdedBooks, 0
	if spare <= 0 {
		return
	}
	slices.SortStableFunc(*rs, func(a, b *book) int { return cmp.Or(cmp.Compare(a.since, b.since), cmp.Compare(a.stamp, b.stamp)) })
	for ; old < spare && meshTime-(*rs)[old].stamp > record.ReceiptLife.Milliseconds(); old++ {
		d.addBook((*rs)[old], meshTime)
	}
	*rs = slices.Delete(*rs, 0, old)
}

// Receipt gives records among which the named request ran, or nil if none here says that it did.
func (s *Store) Receipt(name record.Name) frontier.Frontier {
	defer s.mu.read().RUnlock()
	for _, b := range s.history.receipts {
		for _, l := range b.lines {
			if l.sender == name.Sender && l.numbers.Has(frontier.Dot{Origin: numberOrigin, Seq: name.Number}) {
				return frontier.Of(b.span)
			}
		}
	}
	return nil
}

// book exports all of b, or none if the receiver has all its records.
func (x *export) book(b *book) error {
	var parts []record.Sibling
	stripe := x.store.mu.read()
	if !x.have.HasRange(b.span) {
		parts = b.encode()
	}
	stripe.RUnlock()
	for _, part := range parts {
		x.addNote(record.OfReceipts, part)
		if err := x.emitIfFull(); err != nil {
			return err
		}
	}
	return nil
}

func (b *book) encode() (parts []record.Sibling) {
	w := record.Write{Dot: frontier.Dot{Origin: b.span.Origin, Seq: b.span.Last}, Stamp: b.stamp}
	start := slices.Clip(wire.AppendUint(nil, b.span.Last-b.span.First))
	part := start
	for i, l := range b.lines {
		sender := l.sender
		for _, r := range l.numbers {
			if len(part) >= exportBytes {
				parts, part = append(parts, record.Holding(w, part)), start
			}
			part, sender = record.Run{Line: i, Sender: sender, First: r.First, Last: r.Last}.Append(part), 0
		}
	}
	return append(parts, record.Holding(w, part))
}
