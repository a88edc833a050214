package record

import (
	"fmt"
	"iter"
	"sync"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// A Batch is a run of one origin's log, with the answers to the requests that
// made it. Only ParseBatch and Builder.Finish make one.
//
//	batch   = range, length of answers, answers, origin table, one entry for each seq
//	answers = nothing; or ticket table, then for each: count × 2 + (1 if it is not for the last one's next request),
//	          and if so: ticket number, seq; then results
//	entry   = key length × 2 + (1 if it hides losers), key, state, and if so: count, siblings
type Batch struct {
	Range frontier.Range
	Data  []byte // the whole encoding; never changed

	answers, entries []byte // parts of Data
}

// An Entry is one record of a log: a key's whole state after a write.
type Entry struct {
	Dot    frontier.Dot
	Key    []byte
	State  State     // may be zero, and need not hold Dot
	Hidden []Sibling // losers that this record moves to the key's history
}

// An Answer gives a requester the results of one of its requests.
type Answer struct {
	Ticket, Seq uint64 // the requester's random ID, and its number for the request
	Results     []Result
}

var parsers = sync.Pool{New: func() any { return new(Coder) }}

// ParseBatch checks all of data, so that later walks cannot fail. It keeps data.
func ParseBatch(data []byte) (Batch, error) {
	c := parsers.Get().(*Coder)
	defer parsers.Put(c)
	return parseBatch(data, c, func(Entry) bool { c.Recycle(); return true })
}

// A Parser is memory for the entries of one batch at a time. Its zero value is ready.
type Parser struct {
	coder   Coder
	entries []Entry
}

// Parse is ParseBatch that also gives the entries, which saves a second walk.
// They are valid until the next call.
func (p *Parser) Parse(data []byte) (Batch, []Entry, error) {
	p.entries = p.entries[:0]
	b, err := parseBatch(data, &p.coder, func(e Entry) bool { p.entries = append(p.entries, e); return true })
	return b, p.entries, err
}

func parseBatch(data []byte, c *Coder, yield func(Entry) bool) (Batch, error) {
	b, err := splitBatch(data)
	if err == nil {
		err = b.walkAnswers(func(uint64) bool { return false }, nil)
	}
	if err == nil {
		err = b.walk(c, yield)
	}
	if err != nil {
		return Batch{}, fmt.Errorf("batch: %w", err)
	}
	return b, nil
}

func splitBatch(data []byte) (Batch, error) {
	r := wire.NewReader(data)
	b := Batch{Range: frontier.ReadRange(r), Data: data, answers: r.Bytes(), entries: r.Rest()}
	if b.Range.Origin == 0 {
		r.Fail()
	}
	return b, r.Err()
}

// Answers yields the answers in order, without decoding any state.
func (b Batch) Answers(yield func(Answer) bool) {
	_ = b.walkAnswers(func(uint64) bool { return true }, yield) // ParseBatch has checked them
}

// AnswersTo is Answers for some tickets. It allocates nothing for the others.
func (b Batch) AnswersTo(wants func(ticket uint64) bool) iter.Seq[Answer] {
	return func(yield func(Answer) bool) {
		if b.HasAnswerTo(wants) {
			_ = b.walkAnswers(wants, yield)
		}
	}
}

// HasAnswerTo reads only the table of tickets.
func (b Batch) HasAnswerTo(wants func(ticket uint64) bool) bool {
	tickets := ReadTable(wire.NewReader(b.answers))
	for i := range tickets.len() {
		if wants(tickets.at(i)) {
			return true
		}
	}
	return false
}

// Unanswered is b without its answers.
func (b Batch) Unanswered() Batch {
	bare, _ := splitBatch(b.AppendUnanswered(nil)) // the range is a good one
	return bare
}

// AppendUnanswered appends the Data of Unanswered.
func (b Batch) AppendUnanswered(data []byte) []byte {
	return append(wire.AppendBytes(b.Range.Append(data), ""), b.entries...)
}

func (b Batch) walkAnswers(wants func(ticket uint64) bool, yield func(Answer) bool) error {
	if len(b.answers) == 0 {
		return nil
	}
	r := wire.NewReader(b.answers)
	tickets := ReadTable(r)
	var spare []Result // one allocation serves many answers
	var a Answer
	made, wanted := 0, false
	for first := true; r.Len() > 0; first = false {
		head := r.Uint()
		if a.Seq, a.Results = a.Seq+1, nil; head&1 != 0 {
			a.Ticket, a.Seq = tickets.lookup(r, r.Uint()), r.Uint()
			wanted = wants(a.Ticket)
		}
		if head>>1 > uint64(r.Len()) || first && head&1 == 0 {
			r.Fail()
			break
		}
		n := int(head >> 1)
		if wanted && n > 0 {
			if n > len(spare) {
				spare = make([]Result, max(n, min(2*made, 64)))
				made += len(spare)
			}
			a.Results, spare = spare[:n:n], spare[n:]
		}
		for i := range n {
			if res := ReadResult(r); wanted {
				a.Results[i] = res
			}
		}
		if wanted && !yield(a) {
			break
		}
	}
	return r.Err()
}

// Entries yields the entries in order. They point into b.Data, and may be kept.
func (b Batch) Entries(yield func(Entry) bool) { b.Walk(new(Coder), yield) }

// Walk is Entries in c's memory, so a caller that recycles c causes no allocation.
func (b Batch) Walk(c *Coder, yield func(Entry) bool) {
	if b.Data != nil && b.walk(c, yield) != nil { // ParseBatch or the host has checked them
		panic("record: cannot read the batch " + b.Range.String())
	}
}

func (b Batch) walk(c *Coder, yield func(Entry) bool) error {
	r := wire.NewReader(b.entries)
	c.Origins, c.Stamp = ReadTable(r), 0
	return c.readEntries(r, b.Range, yield)
}

// readEntries reads all of r, given the origins and the last stamp.
func (c *Coder) readEntries(r *wire.Reader, span frontier.Range, yield func(Entry) bool) error {
	c.Known = nil
	c.Recycle()
	var previous []byte
	for seq := span.First; seq <= span.Last; seq++ {
		c.Own = frontier.Dot{Origin: span.Origin, Seq: seq}
		head := r.Uint()
		if head>>1 > uint64(maxRowKeyBytes) {
			r.Fail()
		}
		e := Entry{Dot: c.Own, Key: r.Take(int(head >> 1)), State: c.ReadState(r)}
		if !keyFits(e.Key) {
			r.Fail()
		}
		if head&1 != 0 {
			e.Hidden = c.ReadSiblings(r, r.Count())
			e.nameCounter(previous)
		}
		if previous = e.Key; r.Err() != nil || !yield(e) {
			return r.Err()
		}
	}
	return r.Done()
}

// A Builder makes one Batch. It copies all that it is given.
type Builder struct {
	first        uint64
	coder        Coder // Own is the next entry's dot
	tickets      Table
	answered     Answer // the last, without its results
	finishedSize int
	*buffers     // nil after Finish
}

// buffers pass from one Builder to the next, so that none has to grow its own.
type buffers struct {
	answers, entries []byte
	reader           Coder
}

var spareBuffers = sync.Pool{New: func() any { return new(buffers) }}

// NewBuilder starts a batch whose first entry has the given dot.
func NewBuilder(first frontier.Dot) *Builder {
	spare := spareBuffers.Get().(*buffers)
	spare.answers, spare.entries = spare.answers[:0], spare.entries[:0]
	return &Builder{first: first.Seq, coder: Coder{Own: first}, buffers: spare}
}

// Next is the dot of the next entry.
func (b *Builder) Next() frontier.Dot { return b.coder.Own }

// Len is the number of entries so far.
func (b *Builder) Len() int { return int(b.coder.Own.Seq - b.first) }

// Add adds one entry, which takes one seq. s may be zero, and may lack that dot.
func (b *Builder) Add(key []byte, s State, hidden []Sibling) {
	out := wire.AppendUint(b.entries, uint64(len(key)<<1|min(len(hidden), 1)))
	out = b.coder.AppendState(append(out, key...), s)
	if len(hidden) > 0 {
		out = wire.AppendUint(out, uint64(len(hidden)))
		for i := range hidden {
			out = b.coder.AppendSibling(out, &hidden[i])
		}
	}
	b.entries = out
	b.coder.Own.Seq++
}

// A Position is a place between a Builder's entries.
type Position struct {
	seq              uint64
	stamp            int64
	entries, origins int
}

// Position is the place after the last entry.
func (b *Builder) Position() Position {
	return Position{b.coder.Own.Seq, b.coder.Stamp, len(b.entries), b.coder.Origins.Len()}
}

// Rewind takes back the entries since p. Answers stay.
func (b *Builder) Rewind(p Position) {
	b.coder.Own.Seq, b.coder.Stamp, b.entries = p.seq, p.stamp, b.entries[:p.entries]
	b.coder.Origins.truncate(p.origins)
}

// CanRead reports whether ParseBatch would take the entries since p.
func (b *Builder) CanRead(p Position) bool {
	c, own := &b.reader, b.coder.Own
	c.Origins, c.Stamp = Table{words: b.coder.Origins.words}, p.stamp
	span := frontier.Range{Origin: own.Origin, First: p.seq, Last: own.Seq - 1}
	return c.readEntries(wire.NewReader(b.entries[p.entries:]), span, func(Entry) bool { return true }) == nil
}

// Answer adds an answer.
func (b *Builder) Answer(a Answer) {
	follows := len(b.answers) > 0 && a.Ticket == b.answered.Ticket && a.Seq == b.answered.Seq+1
	if b.answers = wire.AppendUint(b.answers, uint64(len(a.Results))<<1|flag(!follows, 1)); !follows {
		b.answers = wire.AppendUint(wire.AppendUint(b.answers, b.tickets.intern(a.Ticket)), a.Seq)
	}
	for _, res := range a.Results {
		b.answers = res.Append(b.answers)
	}
	b.answered = Answer{Ticket: a.Ticket, Seq: a.Seq}
}

// Size is an upper bound, within 48 bytes, on the length of the batch's Data.
func (b *Builder) Size() int {
	if b.buffers == nil {
		return b.finishedSize
	}
	return 48 + len(b.tickets.words) + len(b.answers) + len(b.coder.Origins.words) + len(b.entries)
}

// Finish is the batch. It must have at least one entry, or it would have no place in its log.
// Nothing may be added afterwards.
func (b *Builder) Finish() Batch {
	if b.Len() == 0 {
		panic("record: a batch needs an entry")
	}
	var answers []byte
	if len(b.answers) > 0 {
		answers = append(b.tickets.Append(nil), b.answers...)
	}
	span := frontier.Range{Origin: b.coder.Own.Origin, First: b.first, Last: b.coder.Own.Seq - 1}
	data := wire.AppendBytes(span.Append(make([]byte, 0, b.Size())), answers)
	batch, err := splitBatch(append(b.coder.Origins.Append(data), b.entries...))
	if err != nil {
		panic("record: a batch cannot have the range " + span.String())
	}
	spareBuffers.Put(b.buffers)
	b.finishedSize, b.buffers = len(batch.Data), nil
	return batch
}
