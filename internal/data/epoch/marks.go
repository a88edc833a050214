package epoch

import (
	"maps"
	"slices"

	"atoll/internal/data/wire"
)

// MaxGaps is how many a Mark keeps. Forgetting the oldest is safe, since their requests are then not sent again.
const MaxGaps = 4096

// Marks give, for each requester's ticket, the requests that an epoch may have
// ordered. Any other will never take effect, and is safe to send again.
type Marks map[uint64]Mark

// A Mark is the requests up to Last, but for the Gaps: those that still waited at the host when later ones were ordered.
type Mark struct {
	Last uint64
	Gaps []uint64 // ascending
}

// Has reports whether the request with this number may have been ordered.
func (m Mark) Has(seq uint64) bool {
	_, gap := slices.BinarySearch(m.Gaps, seq)
	return seq <= m.Last && !gap
}

// With adds a request. It reuses m's memory.
func (m Mark) With(seq uint64) Mark {
	if seq <= m.Last {
		if i, gap := slices.BinarySearch(m.Gaps, seq); gap {
			m.Gaps = slices.Delete(m.Gaps, i, i+1)
		}
		return m
	}
	for gap := max(m.Last+1, seq-min(seq, MaxGaps)); gap < seq; gap++ {
		m.Gaps = append(m.Gaps, gap)
	}
	return Mark{seq, m.Gaps[max(0, len(m.Gaps)-MaxGaps):]}
}

// least is the requests that are in both.
func (m Marks) least(other Marks) Marks {
	least := Marks{}
	for ticket, a := range m {
		b := other[ticket]
		last, gaps := min(a.Last, b.Last), slices.Concat(a.Gaps, b.Gaps)
		slices.Sort(gaps)
		least[ticket] = Mark{last, slices.DeleteFunc(slices.Compact(gaps), func(gap uint64) bool { return gap > last })}
	}
	return least
}

// Append appends the encoding of m.
func (m Marks) Append(b []byte) []byte {
	return wire.AppendList(b, slices.Sorted(maps.Keys(m)), func(ticket uint64, b []byte) []byte {
		var previous uint64
		return wire.AppendList(wire.AppendUint(wire.AppendFixed(b, ticket), m[ticket].Last), m[ticket].Gaps, func(gap uint64, b []byte) []byte {
			b, previous = wire.AppendUint(b, gap-previous), gap
			return b
		})
	})
}

// ReadMarks reads what Marks.Append wrote.
func ReadMarks(r *wire.Reader) Marks {
	m := Marks{}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		var gap uint64
		ticket := r.Fixed()
		m[ticket] = Mark{r.Uint(), wire.ReadList(r, func(r *wire.Reader) uint64 { gap += r.Uint(); return gap })}
	}
	return m
}
