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
}

func (p *past) add(s record.State) {
	p.context = s.AppendContext(p.context[:0])
	for _, d := range p.context {
		if i, _ := slices.BinarySearchFunc(p.last, frontier.Dot{Origin: d.Origin}, record.CompareDots); i == len(p.last) || p.last[i].Origin != d.Origin {
			p.last = slices.Insert(p.last, i, d)
		} else {
			p.last[i].Seq = max(p.last[i].Seq, d.Seq)
		}
	}
}

// Past is record.State.Past for all keys together. It can have records that were never applied here, since states travel ahead of them.
func (s *Store) Past() frontier.Frontier {
	defer s.mu.read().RUnlock()
	return record.PastOf(s.states.past.last)
}
