package fresh

import (
	"slices"
	"testing"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/mesh/view"
)

func TestOnlyASureProofOfTheFollowedEpochMakesACopyFresh(t *testing.T) {
	for name, c := range map[string]struct {
		spoil  func(p *Proof)
		passes bool
	}{
		"a good one":              {func(*Proof) {}, true},
		"from before the start":   {func(p *Proof) { p.AsOf -= 2 * proofEvery }, false},
		"of another epoch":        {func(p *Proof) { p.Epoch++ }, false},
		"of a host that doubts":   {func(p *Proof) { p.Sure = false }, false},
		"of more than it has":     {func(p *Proof) { p.Holds = upTo(1, 11) }, false},
		"of the host's own debts": {func(p *Proof) { p.Waived = upTo(9, 1) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			g := bootRig(t)
			g.see(siteA, siteB)
			g.follow(opening(1, "a0"), upTo(1, 10))
			g.want(false, g.holds, "before any proof")
			g.now += proofEvery
			p := g.proof()
			c.spoil(&p)
			g.Add(g.now, p)
			g.want(c.passes, g.holds, "after the proof")
		})
	}
}

func TestAProofLastsUnderMaxAge(t *testing.T) {
	g := newRig(t)
	g.now += shortBreak
	g.want(true, g.holds, "within the lease")
	if g.now += MaxAge - shortBreak - MaxAge/100; g.Passable(g.now) {
		t.Error("the lease leaves no room for clocks that run 1% apart")
	}
}

func TestAProofMayOvertakeItsOpening(t *testing.T) {
	g := newRig(t)
	next := opening(2, "a1", sealed(g.Following(), "a1", g.holds))
	g.now += realSplit
	g.Add(g.now, Proof{Epoch: next.Epoch.Tag(), Serial: 1, AsOf: g.now, Holds: g.holds, Sure: true, Mirrored: true})
	g.want(false, g.holds, "before the opening")
	g.follow(next, g.holds)
	g.want(true, g.holds, "after the opening")
	if !g.Mirrored(g.holds) || g.Mirrored(upTo(1, 11)) {
		t.Error("it is wrong about what both leaders have")
	}
}

func TestACopyMayLagByUnderMaxAge(t *testing.T) {
	g := newRig(t)
	old := g.holds
	g.holds = upTo(1, 20)
	g.run(shortBreak)
	g.want(true, old, "while the records are young")
	if owed := g.Owed(old); !slices.Equal(owed, g.holds.Minus(old)) {
		t.Errorf("it owes %v", owed)
	}
	for range 50 {
		g.run(MaxAge - shortBreak)
		g.want(false, old, "once they are old")
		g.want(true, g.holds, "with them")
	}
}

func TestAFailoverRefusesNoReadsAndForgivesNothing(t *testing.T) {
	g := newRig(t)
	old := g.holds
	g.now += 700 * ms
	g.see(siteA[1:], siteB)
	g.follow(opening(2, "a1", sealed(g.Following(), "a1", upTo(1, 12))), upTo(1, 12))
	g.want(true, old, "at the opening")
	g.want(false, upTo(1, 9), "with less than was due")
	g.run(MaxAge - 700*ms)
	g.want(false, old, "without the last epoch's end")
	g.want(true, g.holds, "with it")
}

func TestASideThatLosesItsHostWaitsUntilTheSplitIsReal(t *testing.T) {
	g := newRig(t)
	g.now += 500 * ms // for the view to notice
	g.loseSiteA(shortBreak, g.holds)
	g.want(false, g.holds, "while the old host may be saving")
	g.run(realSplit - shortBreak)
	g.want(true, g.holds, "in a real split")
}

func TestOnlyARealSplitExemptsWhatTheOtherSideSaved(t *testing.T) {
	for _, apart := range []time.Duration{proofEvery, shortBreak, realSplit, time.Minute} {
		t.Run(apart.String(), func(t *testing.T) {
			g := newRig(t)
			mine, all := g.holds, upTo(1, 500)
			g.merge(g.loseSiteA(apart, mine), all)
			for range 3 {
				g.want(apart > MaxAge, mine, "in the merge")
				g.want(true, all, "with everything")
				g.run(MaxAge)
			}
			g.Merged(upTo(1, 100))
			g.want(apart > MaxAge, upTo(1, 100), "with what has come")
			g.want(false, upTo(1, 99), "with less than has come")
		})
	}
}

func TestADebtIsWaivedInARealSplitAndReturnsAtTheMerge(t *testing.T) {
	g := newRig(t)
	due, behind := g.holds, upTo(1, 4)
	first := g.loseSiteA(shortBreak, behind)
	g.want(false, behind, "in a short break")
	g.run(realSplit - shortBreak)
	g.want(true, behind, "in a real split")
	g.want(false, upTo(1, 3), "without what the island has")
	if p := g.Vouch(g.now, g.proof()); !slices.Equal(p.Waived, due.Minus(behind)) || g.Owed(behind) != nil {
		t.Errorf("it has waived %v, and owes %v", p.Waived, g.Owed(behind))
	}
	g.merge(first, upTo(1, 500))
	g.want(false, behind, "in the merge")
	g.want(true, due, "with the debt paid")
}

func TestARestartDoesNotClearTheIslandsDebt(t *testing.T) {
	g, behind := bootRig(t), upTo(1, 4)
	g.see(siteB)
	g.follow(opening(2, "b0"), behind)
	g.now += proofEvery
	p := g.proof()
	p.Waived = upTo(1, 10).Minus(behind)
	g.Add(g.now, p)
	g.run(realSplit)
	g.merge(opening(1, "a0"), upTo(1, 500))
	g.want(false, behind, "in the merge")
	g.want(true, upTo(1, 10), "with the debt paid")
}

func TestAnyHolderInViewKeepsARecordFromBeingWaived(t *testing.T) {
	due, behind := upTo(1, 10), upTo(1, 4)
	for name, c := range map[string]struct {
		member  view.Advert
		holder  epoch.Holder
		inReach bool
	}{
		"it is well":                       {view.Advert{DiskOK: true}, epoch.Holder{Unsynced: due}, true},
		"its disk has failed since":        {view.Advert{}, epoch.Holder{}, true},
		"its disk failed before it synced": {view.Advert{}, epoch.Holder{Unsynced: due}, false},
		"it has restarted":                 {view.Advert{DiskOK: true, Boot: 2}, epoch.Holder{}, false},
	} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t)
			c.member.ID, c.holder.Node, c.holder.Position = "b1", "b1", due
			g.SetView(g.now, view.Of("me", view.Advert{ID: "me"}, view.Advert{ID: "b0"}, c.member), nil)
			g.follow(opening(2, "b0", epoch.Parent{Epoch: g.Following().Epoch, Holders: []epoch.Holder{c.holder}}), behind)
			g.run(3 * MaxAge)
			g.want(!c.inReach, behind, "long after")
			g.hearFrom("b0", g.Following().Epoch, due)
			g.run(proofEvery)
			g.want(false, behind, "once a member says that it has the records")
		})
	}
}

func TestWhatALateMemberBringsIsExemptOnlyAfterARealSplit(t *testing.T) {
	for _, away := range []time.Duration{shortBreak, realSplit} {
		g := newRig(t)
		g.see(siteA, siteB[1:])
		g.run(away)
		g.see(siteA, siteB)
		g.hearFrom("b0", epoch.Epoch{}, upTo(7, 5))
		g.want(away > MaxAge, g.holds, "after "+away.String())

		g.run(realSplit)
		g.hearFrom("b0", g.Following().Epoch, upTo(8, 5))
		g.want(false, g.holds.Union(upTo(7, 5)), "when the split is long over")
	}
}

func TestARivalFromAShortBreakStopsReadsAtOnce(t *testing.T) {
	for _, away := range []time.Duration{shortBreak, realSplit} {
		g := newRig(t)
		g.see(siteA, []string{"me"})
		g.run(away)
		g.SetView(g.now, viewOf(siteA, siteB), []Rival{{Node: "b0", Epoch: opening(2, "b0").Epoch}})
		for range 3 {
			g.want(away > MaxAge, g.holds, "after "+away.String())
			g.run(MaxAge)
		}
	}
}

func TestANodesOwnFreezeIsNoSplit(t *testing.T) {
	g := newRig(t)
	first := g.loseSiteA(proofEvery, upTo(1, 4))
	g.freeze(time.Minute)
	g.run(shortBreak)
	g.want(false, g.holds, "soon after the freeze")
	g.merge(first, upTo(1, 500))
	g.want(false, upTo(1, 10), "in the merge")
}

func TestAShortStallDoesNotUndoARealSplit(t *testing.T) {
	g := newRig(t)
	first := g.loseSiteA(realSplit, upTo(1, 4))
	g.freeze(400 * ms)
	g.want(true, g.holds, "after the stall")
	g.merge(first, upTo(1, 500))
	g.want(true, upTo(1, 10), "in the merge")
}

func TestANodeThatLosesAnIslandOnWakingGoesBackToItsOldProofs(t *testing.T) {
	g := newRig(t)
	g.freeze(900 * ms)
	g.run(200 * ms)
	g.see(siteB)
	g.run(time.Second)
	g.want(false, g.holds, "MaxAge after the freeze began")
	g.run(realSplit)
	g.want(true, g.holds, "in a real split")
}

func TestAnOpeningThatKnowsNothingOfTheNodeExcusesNothing(t *testing.T) {
	g := newRig(t)
	mine := g.holds
	first := g.loseSiteA(realSplit, mine)
	g.see(siteA, siteB)
	g.follow(opening(3, "a0", sealed(first, "a0", upTo(1, 500))), upTo(1, 500))
	g.run(proofEvery)
	g.want(false, mine, "without what the epoch took over")
}

func TestTheLeaseFollowsTheVerdictOnTheCopy(t *testing.T) {
	g := newRig(t)
	l := NewLease(g.now)
	step := func(fresh bool, held frontier.Frontier, when string) {
		t.Helper()
		if l.Step(g.now, g.Barrier, whole(held)); l.Fresh(g.now) != fresh {
			t.Fatalf("%s: fresh is %v", when, !fresh)
		}
	}
	l.Heard(g.now)
	step(false, g.holds, "on a proof from before the copy")
	if _, known := l.Age(g.now); known || l.CaughtUp() {
		t.Error("a copy that never passed has an age")
	}
	g.run(proofEvery)
	step(true, g.holds, "on a new proof")
	if age, _ := l.Age(g.now + ms); age != ms || !l.Met() || !l.Ample(g.now) || !l.Continuous(g.now) {
		t.Errorf("a copy that has just passed has the age %v, or has not kept up", age)
	}
	if l.Void(); l.Fresh(g.now) {
		t.Error("a void lease is fresh")
	}
	step(false, upTo(1, 9), "without a due record")
	g.run(MaxAge)
	step(false, g.holds, "when nobody hears the node")
	l.Heard(g.now)
	step(true, g.holds, "when a peer hears it again")
	if l.Interrupt(g.now); l.Continuous(g.now) {
		t.Error("an interrupted node is continuous")
	}
	if l.Follow(); l.Met() || !l.Fresh(g.now) {
		t.Error("a new epoch must keep the lease, and call for a new proof")
	}
	l.Forget(g.now)
	step(false, g.holds, "on another copy")
}

func TestACopyHasNoLagToShowWhileItsDebtIsBack(t *testing.T) {
	g, behind := newRig(t), upTo(1, 4)
	l := NewLease(g.now)
	keepsUp := func(held frontier.Frontier) bool {
		l.Step(g.now, g.Barrier, whole(held))
		_, ok := l.Lag(g.now, Grace(0))
		return ok
	}
	first := g.loseSiteA(shortBreak, behind)
	if !keepsUp(behind) {
		t.Error("it has all that its island has, and does not keep up")
	}
	g.run(MaxAge)
	g.merge(first, upTo(1, 500))
	l.Follow()
	keepsUp(behind)
	if g.run(leastGrace); keepsUp(behind) || !keepsUp(upTo(1, 10)) {
		t.Error("in the merge it must keep up only once it has paid")
	}
}

func TestAFloodOfProofsLeavesFewEntriesAndDatesNoCopyLate(t *testing.T) {
	g := newRig(t)
	const gap, count = 100 * time.Microsecond, 15_000
	began := g.now
	for i := range uint64(count) {
		g.now, g.holds = g.now+gap, upTo(1, 11+i)
		g.Add(g.now, g.proof())
	}
	if len(g.young) > 300 || g.AsOf(g.holds) != g.now {
		t.Errorf("%d entries, and a whole copy is as of %v ago", len(g.young), g.now-g.AsOf(g.holds))
	}
	for had := range uint64(count) {
		if early := began + time.Duration(had)*gap - g.AsOf(upTo(1, 10+had)); early < 0 || early > youngGrain {
			t.Fatalf("a copy with %d of them is dated %v early", had, early)
		}
	}
}
