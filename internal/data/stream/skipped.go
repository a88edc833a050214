package stream

import (
	"iter"
	"slices"
	"strings"
)

// A group's mark in a run passes over the entries that were removed before it read them. A restore can bring those back.
// So the group keeps their numbers, and takes any entry that has one for new.

// A gap is the numbers from one to another in a run.
type gap struct{ first, last uint64 }

// maxGaps of a run are kept, the latest. Trims make only one, since two are joined once no entry is left between them.
const maxGaps = 16

func (g *group) gapsRow(tag uint64) string { return g.markRow(tag, " skipped") }

func (s *stream) gapsOf(g *group, tag uint64) (gaps []gap) {
	value, _ := s.get(g.gapsRow(tag))
	for pair := range slices.Chunk(strings.Fields(string(value)), 2) {
		gaps = append(gaps, gap{number(pair[0]), number(pair[len(pair)-1])})
	}
	return gaps
}

// inGap yields a run's entries that have such numbers.
func (s *stream) inGap(tag uint64, in gap) iter.Seq[ID] {
	return func(yield func(ID) bool) {
		for rank := s.search(tag, func(id ID, _ int) bool { return id.number() >= in.first }); rank < s.Scored(); rank++ {
			if id := named(s.ScoredAt(rank)); id.tag() != tag || id.number() > in.last || !yield(id) {
				return
			}
		}
	}
}

// restored yields the entries that a group has passed over.
func (s *stream) restored(g *group) iter.Seq[ID] {
	return func(yield func(ID) bool) {
		for first := range s.firsts {
			for _, skipped := range s.gapsOf(g, first.tag()) {
				for id := range s.inGap(first.tag(), skipped) {
					if !id.after(s.placeIn(g, id.tag())) && !yield(id) { // another island's SETID may have moved it back
						return
					}
				}
			}
		}
	}
}

// noteGaps comes before a group's mark in a run is raised past some of the given entries.
func (s *stream) noteGaps(g *group, tag uint64, given []ID) {
	old, place := s.gapsOf(g, tag), s.placeIn(g, tag).number()
	gaps := slices.Clone(old)
	for _, id := range given {
		switch n := id.number(); {
		case id.tag() != tag:
		case n <= place:
			gaps = without(gaps, n)
		case n > place+1:
			gaps, place = append(gaps, gap{place + 1, n - 1}), n
		default:
			place = n
		}
	}
	if slices.Equal(gaps, old) {
		return
	}
	var fields []string
	gaps = s.joined(tag, gaps[max(len(gaps)-2*maxGaps, 0):])
	for _, skipped := range gaps[max(len(gaps)-maxGaps, 0):] {
		fields = append(fields, decimal(skipped.first), decimal(skipped.last))
	}
	s.put(g.gapsRow(tag), fields...)
}

func without(gaps []gap, n uint64) []gap {
	i := slices.IndexFunc(gaps, func(g gap) bool { return g.first <= n && n <= g.last })
	if i < 0 {
		return gaps
	}
	parts := []gap{{gaps[i].first, n - 1}, {n + 1, gaps[i].last}}
	return slices.Replace(gaps, i, i+1, slices.DeleteFunc(parts, func(g gap) bool { return g.first > g.last })...)
}

// joined has one gap for those with no entry between them. If a restore brings such an entry back, the group gets it again.
func (s *stream) joined(tag uint64, gaps []gap) (fewer []gap) {
	for _, next := range gaps {
		if last := len(fewer) - 1; last >= 0 {
			if _, parted := first(s.inGap(tag, gap{fewer[last].last + 1, next.first - 1})); !parted {
				fewer[last].last = next.last
				continue
			}
		}
		fewer = append(fewer, next)
	}
	return fewer
}
