// Package frontier names writes, and sets of them, by their place in origin logs.
package frontier

import (
	"fmt"
	"math"

	"atoll/internal/data/wire"
)

// An Origin is the random, non-zero name of one log. Only one host at a time
// appends to a log, and every copy of it agrees, so a log never forks.
type Origin uint64

// A Dot names one record. Sequence numbers start at 1.
type Dot struct {
	Origin Origin
	Seq    uint64
}

// Append appends the encoding of d, which may be the zero Dot.
func (d Dot) Append(b []byte) []byte {
	return wire.AppendUint(wire.AppendFixed(b, uint64(d.Origin)), d.Seq)
}

// ReadDot reads what Dot.Append wrote.
func ReadDot(r *wire.Reader) Dot { return Dot{Origin(r.Fixed()), r.Uint()} }

// A Range is the records First to Last of one origin, both included.
// It is empty if Last is less than First.
type Range struct {
	Origin      Origin
	First, Last uint64
}

// Len is the number of records in r.
func (r Range) Len() uint64 {
	if r.Last < r.First {
		return 0
	}
	return r.Last - r.First + 1
}

func (r Range) String() string {
	return fmt.Sprintf("%016x:%d-%d", uint64(r.Origin), r.First, r.Last)
}

// Append appends the encoding of r, which must not be empty.
func (r Range) Append(b []byte) []byte {
	b = wire.AppendFixed(b, uint64(r.Origin))
	return wire.AppendUint(wire.AppendUint(b, r.First), r.Last-r.First)
}

// ReadRange reads what Range.Append wrote.
func ReadRange(r *wire.Reader) Range {
	origin, first, more := Origin(r.Fixed()), r.Uint(), r.Uint()
	if first == 0 || first > math.MaxInt64 || more > math.MaxInt64-first {
		r.Fail()
	}
	return Range{origin, first, first + more}
}

// before reports whether r ends before s starts.
func (r Range) before(s Range) bool {
	return r.Origin < s.Origin || r.Origin == s.Origin && r.Last < s.First
}

// A Frontier is a set of records: sorted ranges that are not empty and do not
// touch. It is never changed in place, so goroutines may share one.
type Frontier []Range

// Of is the frontier that holds just r.
func Of(r Range) Frontier {
	if r.Len() == 0 {
		return nil
	}
	return Frontier{r}
}

// Has reports whether f holds d.
func (f Frontier) Has(d Dot) bool { return f.HasRange(Range{d.Origin, d.Seq, d.Seq}) }

// HasRange reports whether f holds all of r.
func (f Frontier) HasRange(r Range) bool {
	if r.Len() == 0 {
		return true
	}
	i := 0
	for end := len(f); i < end; { // slices.BinarySearchFunc takes three times as long, and every write comes here
		if middle := (i + end) / 2; f[middle].before(r) {
			i = middle + 1
		} else {
			end = middle
		}
	}
	return i < len(f) && f[i].Origin == r.Origin && f[i].First <= r.First && r.Last <= f[i].Last
}

// Covers reports whether f holds all of g.
func (f Frontier) Covers(g Frontier) bool {
	if len(g) == 1 {
		return f.HasRange(g[0])
	}
	for _, r := range g {
		for len(f) > 0 && f[0].before(r) {
			f = f[1:]
		}
		if len(f) == 0 || f[0].Origin != r.Origin || r.First < f[0].First || f[0].Last < r.Last {
			return false
		}
	}
	return true
}

// Add is f with r.
func (f Frontier) Add(r Range) Frontier {
	if f.HasRange(r) {
		return f
	}
	return f.Union(Frontier{r})
}

// Union is all that f or g holds.
func (f Frontier) Union(g Frontier) Frontier {
	if f.Covers(g) {
		return f
	}
	out := make(Frontier, 0, len(f)+len(g))
	for len(f)+len(g) > 0 {
		if len(f) == 0 || len(g) > 0 && (g[0].Origin < f[0].Origin || g[0].Origin == f[0].Origin && g[0].First < f[0].First) {
			f, g = g, f
		}
		next := f[0]
		f = f[1:]
		if n := len(out) - 1; n >= 0 && out[n].Origin == next.Origin && next.First <= out[n].Last+1 {
			out[n].Last = max(out[n].Last, next.Last)
		} else {
			out = append(out, next)
		}
	}
	return out
}

// Minus is what f holds and g lacks.
func (f Frontier) Minus(g Frontier) Frontier {
	var out Frontier
	for i, r := range f {
		for len(g) > 0 && g[0].before(r) {
			g = g[1:]
		}
		for _, cut := range g {
			if r.Len() == 0 || r.before(cut) {
				break
			}
			if r.First < cut.First {
				out = out.with(Range{r.Origin, r.First, cut.First - 1}, len(f)-i)
			}
			r.First = cut.Last + 1
		}
		if r.Len() > 0 {
			out = out.with(r, len(f)-i)
		}
	}
	return out
}

// Intersect is what both f and g hold.
func (f Frontier) Intersect(g Frontier) Frontier {
	var out Frontier
	for len(f) > 0 && len(g) > 0 {
		a, b := f[0], g[0]
		if both := (Range{a.Origin, max(a.First, b.First), min(a.Last, b.Last)}); a.Origin == b.Origin && both.Len() > 0 {
			out = out.with(both, min(len(f), len(g)))
		}
		if a.Origin < b.Origin || a.Origin == b.Origin && a.Last < b.Last {
			f = f[1:]
		} else {
			g = g[1:]
		}
	}
	return out
}

// with appends r to a frontier that is being made, and has about so many ranges to come.
func (f Frontier) with(r Range, toCome int) Frontier {
	if f == nil {
		f = make(Frontier, 0, toCome)
	}
	return append(f, r)
}

// Len is the number of records in f.
func (f Frontier) Len() uint64 {
	var n uint64
	for _, r := range f {
		n += r.Len()
	}
	return n
}

// Append appends the encoding of f.
func (f Frontier) Append(b []byte) []byte { return wire.AppendList(b, f, Range.Append) }

// Read reads what Frontier.Append wrote.
func Read(r *wire.Reader) Frontier {
	var f Frontier
	for n := r.Count(); n > 0 && r.Err() == nil; n-- { // wire.ReadList would move r to the heap
		f = append(f, ReadRange(r))
	}
	for i := 1; i < len(f); i++ {
		widened := f[i-1]
		widened.Last++
		if !widened.before(f[i]) {
			r.Fail()
		}
	}
	if r.Err() != nil {
		return nil
	}
	return f
}
