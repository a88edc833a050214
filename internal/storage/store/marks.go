package store

import (
	"math"
	"slices"

	"atoll/internal/data/frontier"
)

const maxMarks = 48

// A generation is the number of marks made so far. Each change carries one.
type generation uint32

// A mark says that every change of a generation before next came from records in seen.
// Their states had seen only writes in past, which may be more.
type mark struct {
	seen, past frontier.Frontier
	next       generation
}

// marks are dense in the recent past and sparse in the distant past.
type marks struct {
	now  generation
	list []mark // oldest first
}

func (m *marks) add(seen, past frontier.Frontier) {
	m.now++
	if n := len(m.list) - 1; n >= 0 && slices.Equal(m.list[n].seen, seen) {
		m.list[n].past, m.list[n].next = past, m.now
		return
	}
	m.list = append(m.list, mark{seen, past, m.now})
	if len(m.list) <= maxMarks {
		return
	}
	// Drop the mark that leaves the smallest gap for its age.
	drop, least := 0, math.Inf(1)
	for i := 1; i < len(m.list)-1; i++ {
		older, newer := m.list[i-1].next, m.list[i+1].next
		if gap := float64(newer-older) / float64(m.now-newer+1); gap < least {
			drop, least = i, gap
		}
	}
	m.list = slices.Delete(m.list, drop, drop+1)
}

// firstUnseen is the first generation whose changes a holder of have may lack.
func (m *marks) firstUnseen(have frontier.Frontier) generation {
	return m.firstAfter(func(k mark) bool { return have.Covers(k.seen) })
}

// firstAfter is the generation after the last mark that suits.
func (m *marks) firstAfter(suits func(mark) bool) generation {
	for _, k := range slices.Backward(m.list) {
		if suits(k) {
			return k.next
		}
	}
	return 0
}
