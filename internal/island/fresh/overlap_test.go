package fresh

import (
	"testing"
	"time"

	"atoll/internal/data/frontier"
)

func TestANodeThatMissesAnOpeningLearnsItFromTheNext(t *testing.T) {
	for _, apart := range []time.Duration{shortBreak, realSplit} {
		g := newRig(t)
		mine, all := g.holds, upTo(1, 500)
		first := g.loseSiteA(apart, mine)
		missed := opening(3, "a0", sealed(first, "a0", all), sealed(g.Following(), "b0", mine))
		parent := sealed(missed, "a1", all)
		parent.Ancestors = missed.Ancestors(nil)
		g.SetView(g.now, viewOf(siteA, siteB), []Rival{{Node: "a0", Epoch: missed.Epoch}})
		g.follow(opening(4, "a0", parent), all)
		g.run(MaxAge)
		g.want(apart > MaxAge, mine, "after "+apart.String())
		g.want(true, all, "with everything")
	}
}

func TestAHolderFromARealSplitDoesNotExcuseAHostFromAShortBreak(t *testing.T) {
	g := newRig(t)
	first := g.Following()
	g.see(siteA, []string{"me", "b0"})
	g.run(realSplit)
	g.see(siteA, []string{"me"})
	g.run(shortBreak)
	theirs := opening(2, "b0")
	g.SetView(g.now, viewOf(siteA, siteB), []Rival{{Node: "b0", Epoch: theirs.Epoch}})
	g.follow(opening(3, "a0", sealed(first, "a0", g.holds), sealed(theirs, "b1", upTo(2, 50))), g.holds)
	g.run(MaxAge)
	g.want(false, g.holds, "in the merge")
}

func TestASplitBecomesRealOnANodeThatOftenStalls(t *testing.T) {
	g := newRig(t)
	g.loseSiteA(0, upTo(1, 4))
	for range 5 {
		g.freeze(400 * ms)
		g.run(time.Second)
	}
	g.want(true, g.holds, "after running for 5 s")
}

func TestAStallDoesNotUndoTheSplitFromNodesNeverSeen(t *testing.T) {
	g := bootRig(t)
	g.see(siteB)
	g.follow(opening(2, "b0"), upTo(1, 10))
	g.run(time.Minute)
	g.freeze(400 * ms)
	g.merge(opening(1, "a0"), upTo(1, 500))
	g.want(true, upTo(1, 10), "in the merge")
}

func TestAHostThatOftenStallsVouchesAfterItsStart(t *testing.T) {
	g := bootRig(t)
	for range 5 {
		g.now += time.Second
		g.freeze(400 * ms)
	}
	if g.follow(opening(1, "me"), nil); !g.vouches(proofEvery) {
		t.Error("it is still blind after running for 5 s")
	}
}

// A node that starts in the first seconds of a split gets its first proof before anything is waived.
func TestAnEarlyRestartDoesNotClearTheIslandsDebt(t *testing.T) {
	g, behind := bootRig(t), upTo(1, 4)
	g.see(siteB)
	g.follow(opening(2, "b0"), behind)
	for i := range 40 {
		g.now += proofEvery
		p := g.proof()
		if p.Sure = i > 10; p.Sure {
			p.Waived = upTo(1, 10).Minus(behind)
		}
		g.Add(g.now, p)
	}
	g.merge(opening(1, "a0"), upTo(1, 500))
	g.want(false, behind, "in the merge")
}

func BenchmarkStep(b *testing.B) {
	for _, state := range []string{"steady", "split", "merge"} {
		b.Run(state, func(b *testing.B) {
			g := newRig(&testing.T{})
			var old frontier.Frontier
			for o := range frontier.Origin(300) {
				old = old.Union(upTo(100+o, 10))
			}
			g.holds = g.holds.Union(old)
			g.run(3 * MaxAge)
			switch state {
			case "split":
				g.loseSiteA(3*MaxAge, old)
			case "merge":
				mine := g.holds
				g.merge(g.loseSiteA(3*MaxAge, mine), mine.Union(upTo(1, 500)))
				g.holds = mine
			}
			l := NewLease(0)
			b.ReportAllocs()
			for b.Loop() {
				l.Step(g.now, g.Barrier, whole(g.holds))
			}
		})
	}
}

func TestAMissedOpeningExemptsNothingWhileARivalFromAShortBreakIsUnaccountedFor(t *testing.T) {
	g, theirs := newRig(t), opening(2, "b0")
	g.see(siteA, []string{"me"})
	g.run(time.Second)
	g.SetView(g.now, viewOf(siteA, siteB), []Rival{{Node: "b0", Epoch: theirs.Epoch}})
	all := g.holds.Union(upTo(2, 50))
	missed := opening(3, "a0", sealed(g.Following(), "a0", g.holds), unsealed(theirs, "b1", upTo(2, 50)))
	parent := sealed(missed, "a1", all)
	parent.Ancestors = missed.Ancestors(nil)
	g.follow(opening(4, "a0", parent), all)
	if len(g.Exempt()) > 0 {
		t.Errorf("%v is exempt", g.Exempt())
	}
}

func TestACallThatMayHaveOpenedIsDoubtedUntilTheSplitIsReal(t *testing.T) {
	g := newRig(t)
	g.now += 700 * ms
	g.see(siteB)
	o := opening(3, "b0", sealed(g.Following(), "b0", g.holds))
	o.Rivals = append(o.Rivals, opening(2, "a1").Epoch)
	g.follow(o, g.holds)
	g.run(shortBreak)
	g.want(false, g.holds, "in a short break")
	g.run(realSplit - shortBreak)
	g.want(true, g.holds, "in a real split")
}

func TestOnlyABriefMeetingLetsASplitGoOn(t *testing.T) {
	for _, met := range []time.Duration{shortBreak, realSplit} {
		g := newRig(t)
		mine := g.holds
		first := g.loseSiteA(realSplit, mine)
		g.SetView(g.now, viewOf(siteA, siteB), []Rival{{Node: "a0", Epoch: first.Epoch}})
		g.run(met)
		g.see(siteB)
		g.run(time.Second)
		g.merge(first, upTo(1, 500))
		g.want(met < MaxAge, mine, "after a meeting of "+met.String())
	}
}
