package store

import (
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// A past has each log's last write that any state has seen.
type past struct {
	last    []frontier.Dot // sorted by origin
	context []frontier.Dot // memory for add
	guesses [16]int        // where in last some origins were, by their low bits
}

func (p *past) add(s record.State) {
	p.context = s.AppendContext(p.context[:0])
	for _, d := range p.context {
		i := &p.guesses[d.Origin%frontier.Origin(len(p.guesses))]
		if *i >= len(p.last) || p.last[*i].Origin != d.Origin {
			*i = p.place(d.Origin)
		}
		p.last[*i].Seq = max(p.last[*i].Seq, d.Seq)
	}
}

func (p *past) place(origin frontier.Origin) int {
	i, _ := slices.BinarySearchFunc(p.last, frontier.Dot{Origin: origin}, record.CompareDots)
	if i == len(p.last) || p.last[i].Origin != origin {
		p.last = slices.Insert(p.last, i, frontier.Dot{Origin: origin})
	}
	return i
}

// Past is record.State.Past for all keys together. It can have records that were never applied here, since states travel ahead of them.
func (s *Store) Past() frontier.Frontier {
	defer s.mu.read().RUnlock()
	return record.PastOf(s.states.past.last)
}
