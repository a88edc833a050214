package record

import (
	"slices"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

func inLog(first, last uint64) frontier.Range {
	return frontier.Range{Origin: 1, First: first, Last: last}
}

func writtenAt(s State, op Op, origin frontier.Origin, seq uint64) State {
	op.Value, op.Delta = []byte("1"), 1
	s, _, _ = s.Apply(op, Write{Dot: frontier.Dot{Origin: origin, Seq: seq}})
	return s
}

func TestEachKindOfWriteOfSeveralKeysIsATie(t *testing.T) {
	s := writtenAt(State{}, Op{}, 1, 3)
	if len(s.Ties()) > 0 {
		t.Errorf("a plain key is tied to %v", s.Ties())
	}
	for i, kind := range []Kind{Set, Incr, Del, Incr, Set} {
		seq := uint64(10 + 10*i)
		s = writtenAt(writtenAt(s, Op{Kind: kind, Several: true}, 1, seq), Op{Kind: Incr}, 1, seq+5)
		if want := frontier.Of(inLog(10, seq)); !slices.Equal(s.Ties(), want) {
			t.Errorf("after write %d the ties are %v, not %v", i, s.Ties(), want)
		}
	}
}

func TestIncrementsThatAddUpBringBothSidesTies(t *testing.T) {
	transfer := Op{Kind: Incr, Several: true}
	s := Join(writtenAt(State{}, transfer, 1, 5), writtenAt(State{}, transfer, 2, 7))
	if want := (frontier.Frontier{inLog(5, 5), {Origin: 2, First: 7, Last: 7}}); !slices.Equal(s.Ties(), want) {
		t.Errorf("the ties are %v, not %v", s.Ties(), want)
	}
}

func TestTiesStayFewAndCoverEveryWriteThatTheIslandHas(t *testing.T) {
	var s State
	var absent frontier.Frontier
	for seq := uint64(10); seq <= 1000; seq += 10 {
		absent = absent.Add(inLog(seq-5, seq-4))
		s = writtenAt(s, Op{Several: true, Absent: absent}, 1, seq)
		for had := uint64(10); had <= seq; had += 10 {
			if !s.Ties().HasRange(inLog(had, had)) {
				t.Fatalf("%v lacks %d", s.Ties(), had)
			}
		}
		if n := len(s.Ties()); n > maxTiesInLog || n < maxTiesInLog && len(s.Ties().Intersect(absent)) > 0 {
			t.Fatalf("at %d the ties are %v", seq, s.Ties())
		}
		if read := ReadState(wire.NewReader(s.Append(nil))); !slices.Equal(read.Ties(), s.Ties()) {
			t.Fatalf("%v was read as %v", s.Ties(), read.Ties())
		}
	}
}
