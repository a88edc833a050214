package order

import (
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// bookTime is how long a host writes in one book, which is dropped as a whole.
const bookTime = int64(30 * time.Minute / time.Millisecond)

// A book gathers each batch's receipts.
type book struct {
	first uint64 // the seq at which it was begun
	until int64
	lines map[uint64]*bookLine // by sender
	runs  []record.Run         // of the batch being made
	buf   []byte
}

type bookLine struct {
	number int
	run    int // its latest in runs, if that is still its own
}

// turn comes before each batch.
func (b *book) turn(seq uint64, stamp int64) {
	if stamp >= b.until || len(b.lines) >= record.MaxLines/2 {
		b.first, b.until, b.lines = seq, stamp+bookTime, map[uint64]*bookLine{}
	}
}

func (b *book) add(name record.Name) {
	run := record.Run{First: name.Number, Last: name.Number}
	l := b.lines[name.Sender]
	if l == nil {
		l, run.Sender = &bookLine{number: len(b.lines)}, name.Sender
		b.lines[name.Sender] = l
	} else if l.run < len(b.runs) && b.runs[l.run].Line == l.number && b.runs[l.run].Last+1 == name.Number {
		b.runs[l.run].Last++
		return
	}
	run.Line, l.run = l.number, len(b.runs)
	b.runs = append(b.runs, run)
}

var receiptsKey = record.OfReceipts.Key()

// addReceipts ends a batch that has run a named request.
func (s *sequencer) addReceipts() {
	b := &s.book
	if len(b.runs) == 0 {
		return
	}
	w := s.write(0)
	b.buf = wire.AppendUint(b.buf[:0], w.Dot.Seq-b.first)
	for _, run := range b.runs {
		b.buf = run.Append(b.buf)
	}
	b.runs = b.runs[:0]
	s.builder.Add(receiptsKey, record.State{}, []record.Sibling{record.Holding(w, b.buf)})
}
