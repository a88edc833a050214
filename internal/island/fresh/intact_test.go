package fresh

import (
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

func TestACopyIsIntactOnlyWithNoGapThatASplitDoesNotExplain(t *testing.T) {
	span := func(origin frontier.Origin, first, last uint64) frontier.Frontier {
		return frontier.Of(frontier.Range{Origin: origin, First: first, Last: last})
	}
	g := newRig(t)
	l, held := NewLease(0), upTo(1, 10)
	want := func(intact bool, when string) {
		t.Helper()
		if _, ok := l.Intact(); ok != intact {
			t.Fatalf("%s: intact is %v", when, ok)
		}
	}
	take := func(records frontier.Frontier, during, after bool, when string) {
		t.Helper()
		l.Showing(g.Barrier, held, records, true)
		want(during, when)
		held = held.Union(records)
		l.Step(g.now, g.Barrier, whole(held))
		want(after, "after "+when)
	}
	take(span(1, 11, 12), true, true, "the next batch")
	take(span(1, 15, 16), false, false, "a batch past a gap")
	take(span(1, 13, 14), false, true, "the batch of the gap")

	l.Showing(g.Barrier, held, span(1, 17, 20), false)
	g.run(proofEvery)
	l.Step(g.now, g.Barrier, whole(held))
	want(false, "in the middle of a parcel")
	take(span(1, 17, 20), false, true, "the parcel's end")

	take(upTo(2, 1), false, false, "a batch that overtakes its opening")
	g.follow(opening(2, "a1", sealed(g.Following(), "a1", upTo(1, 22))), upTo(1, 22))
	take(span(2, 2, 2), false, false, "a new epoch's batch, before the end of the last")
	take(span(1, 21, 22), false, true, "the end of the last")

	g.holds = held
	g.run(3 * MaxAge)
	second := g.Following()
	g.see(siteB)
	g.follow(opening(3, "b0", unsealed(second, "b0", held)), held)
	g.run(realSplit)
	g.SetView(g.now, viewOf(siteA, siteB), []Rival{{Node: "a1", Epoch: second.Epoch}})
	g.follow(opening(4, "a1", sealed(second, "a1", held.Union(upTo(2, 9))), sealed(g.Following(), "b0", held)), held.Union(upTo(2, 9)))
	take(span(2, 9, 9).Union(upTo(4, 1)), true, true, "batches past a merge's backlog")
}

func TestAGapThatNobodyNamesTearsAReadInASplit(t *testing.T) {
	g := newRig(t)
	l := NewLease(0)
	g.run(realSplit)
	g.SetUnaccounted(true)
	l.Step(g.now, g.Barrier, whole(g.holds))
	later := frontier.Dot{Origin: 9, Seq: 5}
	records := frontier.Of(frontier.Range{Origin: later.Origin, First: later.Seq, Last: later.Seq})
	g.hearFrom("b0", g.Following().Epoch, records)
	l.Showing(g.Barrier, g.holds, records, true)
	tear := l.Gate().Tear(true)
	if tear == nil {
		t.Fatal("no read is judged")
	}
	ahead, _, _ := record.State{}.Apply(record.Op{}, record.Write{Dot: later})
	tear.Add([]byte("left"), record.State{})
	if tear.Add([]byte("right"), ahead); !tear.Torn(g.holds.Union(records)) {
		t.Error("a write is shown without the ones before it in its log")
	}
}
