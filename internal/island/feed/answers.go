package feed

import (
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// answers are those to one ticket in the recent batches.
type answers struct {
	read  int // so many of all batches, ever
	bySeq map[uint64]answer
}

type answer struct {
	results []record.Result
	batch   frontier.Range
}

// Answer finds the answer to another node's request, in the recent batches that this node holds.
func (f *Feed) Answer(ticket, seq uint64) (results []record.Result, ok bool) {
	r := &f.recent
	found := r.answers[ticket]
	if found == nil {
		found = &answers{bySeq: map[uint64]answer{}}
		r.answers[ticket] = found
	}
	for _, next := range r.batches[max(found.read-r.expired, 0):] {
		if b, err := record.ParseBatch(next.data); err == nil {
			for a := range b.AnswersTo(func(to uint64) bool { return to == ticket }) {
				found.bySeq[a.Seq] = answer{a.Results, b.Range}
			}
		}
	}
	found.read = r.expired + len(r.batches)
	a, ok := found.bySeq[seq]
	return a.results, ok && f.Replica.Held().HasRange(a.batch)
}
