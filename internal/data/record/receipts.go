package record

import (
	"math"

	"atoll/internal/data/wire"
)

// Receipts list the named requests that a host has run. Every batch has them, so
// they are terse: a host numbers the senders in a book, and spells each out once.
//
//	receipts = seqs back to the book's first record, then runs
//	run      = line × 4 + (2 if the sender follows) + (1 if more follows), sender, first, more

// MaxLines bounds the senders in one book.
const MaxLines = 1 << 16

// A Run is consecutive requests of one sender.
type Run struct {
	Line        int
	Sender      uint64 // 0 if an earlier record of the book has it
	First, Last uint64
}

// Append appends the encoding of r.
func (r Run) Append(b []byte) []byte {
	b = wire.AppendUint(b, uint64(r.Line)<<2|min(r.Sender, 1)<<1|min(r.Last-r.First, 1))
	if r.Sender != 0 {
		b = wire.AppendFixed(b, r.Sender)
	}
	if b = wire.AppendUint(b, r.First); r.Last > r.First {
		b = wire.AppendUint(b, r.Last-r.First)
	}
	return b
}

// ReadRun reads what Run.Append wrote.
func ReadRun(r *wire.Reader) (run Run) {
	head := r.Uint()
	if head&2 != 0 {
		run.Sender = r.Fixed()
	}
	run.First = r.Uint()
	if run.Last = run.First; head&1 != 0 {
		run.Last += r.Uint()
	}
	if run.Line = int(head >> 2); head>>2 >= MaxLines || run.First == 0 || run.Last < run.First || run.Last > math.MaxInt64 {
		r.Fail()
	}
	return run
}
