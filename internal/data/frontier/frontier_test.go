package frontier_test

import (
	"math"
	"math/bits"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record/recordtest"
	"atoll/internal/data/wire"
)

type (
	Dot      = frontier.Dot
	Frontier = frontier.Frontier
	Origin   = frontier.Origin
	Range    = frontier.Range
)

func TestMain(m *testing.M) { recordtest.Main(m) }

// A naive set has one bit for each of the first 20 records of three origins.
type naive uint64

const origins, seqs = 3, 20

func dotOf(bit int) Dot { return Dot{Origin: Origin(1 + bit/seqs), Seq: uint64(1 + bit%seqs)} }

func span(origin Origin, first, last uint64) Range {
	return Range{Origin: origin, First: first, Last: last}
}

func naiveOf(r Range) naive { return (1<<r.Len() - 1) << (uint64(r.Origin-1)*seqs + r.First - 1) }

// frontier is the one right form of n.
func (n naive) frontier() Frontier {
	var f Frontier
	for bit := range origins * seqs {
		d, last := dotOf(bit), len(f)-1
		switch {
		case n>>bit&1 == 0:
		case last >= 0 && f[last].Origin == d.Origin && f[last].Last+1 == d.Seq:
			f[last].Last++
		default:
			f = append(f, span(d.Origin, d.Seq, d.Seq))
		}
	}
	return f
}

// ranges may be empty.
var ranges = rapid.Custom(func(t *rapid.T) Range {
	d := dotOf(rapid.IntRange(0, origins*seqs-1).Draw(t, "first"))
	return span(d.Origin, d.Seq, min(d.Seq-1+rapid.Uint64Range(0, 8).Draw(t, "length"), seqs))
})

func draw(t *rapid.T) (f Frontier, n naive) {
	for _, r := range rapid.SliceOfN(ranges, 0, 12).Draw(t, "ranges") {
		f, n = f.Add(r), n|naiveOf(r)
	}
	return f, n
}

func TestAgreesWithNaiveSets(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f, a := draw(t)
		g, b := draw(t)
		expect := func(name string, got Frontier, want naive) {
			if !slices.Equal(got, want.frontier()) {
				t.Fatalf("%s of %v and %v is %v, want %v", name, a.frontier(), b.frontier(), got, want.frontier())
			}
		}
		expect("Union", f.Union(g), a|b)
		expect("Minus", f.Minus(g), a&^b)
		expect("Intersect", f.Intersect(g), a&b)
		expect("Read", frontier.Read(wire.NewReader(f.Append(nil))), a)
		expect("the receiver, afterwards,", f, a)
		expect("the argument, afterwards,", g, b)

		r := ranges.Draw(t, "range")
		if f.Covers(g) != (b&^a == 0) || f.HasRange(r) != (naiveOf(r)&^a == 0) || f.Len() != uint64(bits.OnesCount64(uint64(a))) {
			t.Fatalf("Covers, HasRange or Len is wrong for %v, %v and %v", f, g, r)
		}
		for bit := range origins * seqs {
			if f.Has(dotOf(bit)) != (a>>bit&1 == 1) {
				t.Fatalf("Has is wrong for %v in %v", dotOf(bit), f)
			}
		}
	})
}

func TestReadRefusesWhatBreaksTheInvariant(t *testing.T) {
	for name, f := range map[string]Frontier{
		"seq 0":            {span(1, 0, 3)},
		"backwards":        {span(1, 5, 3)},
		"too far":          {span(1, 1, math.MaxInt64+1)},
		"touching":         {span(1, 1, 3), span(1, 4, 5)},
		"overlapping":      {span(1, 1, 3), span(1, 3, 5)},
		"unsorted":         {span(1, 7, 9), span(1, 1, 3)},
		"unsorted origins": {span(2, 1, 1), span(1, 5, 5)},
	} {
		if r := wire.NewReader(f.Append(nil)); frontier.Read(r) != nil || r.Err() == nil {
			t.Errorf("%s: read without an error", name)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(Frontier{span(1, 1, 4), span(1, 9, 9), span(math.MaxUint64, 2, math.MaxInt64)}.Append(Frontier{span(1, 3, 12)}.Append(nil)))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := wire.NewReader(data)
		a, b := frontier.Read(r), frontier.Read(r)
		for _, got := range []Frontier{a, a.Union(b), a.Minus(b), a.Intersect(b)} {
			if again := frontier.Read(wire.NewReader(got.Append(nil))); !slices.Equal(again, got) {
				t.Fatalf("%v read back as %v", got, again)
			}
		}
		if whole := a.Minus(b).Union(a.Intersect(b)); !slices.Equal(whole, a) {
			t.Fatalf("the parts of %v by %v make %v", a, b, whole)
		}
	})
}
