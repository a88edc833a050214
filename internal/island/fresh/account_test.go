package fresh

import (
	"slices"
	"testing"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/mesh/view"
)

func TestAMemberThatReturnsFromAShortBreakMustAccountForItself(t *testing.T) {
	for name, c := range map[string]struct {
		account Account
		passes  bool
	}{
		"it holds nothing":               {Account{}, true},
		"it has kept to the epoch":       {Account{Epoch: opening(2, "a0").Epoch}, true},
		"it has missed a failover":       {Account{Epoch: opening(1, "a0").Epoch}, true},
		"it has restarted":               {Account{Beyond: upTo(1, 10)}, true},
		"it has restarted, with news":    {Account{Beyond: upTo(7, 1)}, false},
		"it has followed a foreign host": {Account{Epoch: opening(2, "b1").Epoch}, false},
	} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t)
			g.see(siteA, siteB[1:])
			g.follow(opening(2, "a0", sealed(g.Following(), "a0", g.holds)), g.holds)
			g.run(time.Second)
			g.SetView(g.now, withAccount(viewOf(siteA, siteB), "b0", c.account), nil)
			g.want(c.passes, g.holds, "at once")
			g.see(siteA, siteB[1:])
			g.run(shortBreak)
			g.want(c.passes, g.holds, "when it has left again")
			g.run(realSplit - shortBreak)
			g.want(true, g.holds, "in a real split")
		})
	}
}

func TestANewcomerWaitsForTheAccountsOfEpochsThatItNeverFollowed(t *testing.T) {
	g, first := bootRig(t), opening(1, "a0")
	g.SetView(g.now, withAccount(viewOf(siteA, siteB), "b0", Account{Epoch: first.Epoch}), nil)
	g.follow(opening(2, "a0", sealed(first, "a0", upTo(1, 10))), upTo(1, 10))
	g.run(realSplit)
	g.want(false, g.holds, "before the member has moved on")
	g.hearFrom("b0", g.Following().Epoch, nil)
	g.run(proofEvery)
	g.want(true, g.holds, "after that")
}

func TestAnUnreadableAccountStopsReads(t *testing.T) {
	g := newRig(t)
	g.SetView(g.now, view.Of("me", view.Advert{ID: "me"}, view.Advert{ID: "a0", Account: []byte{0xff}}), nil)
	g.run(realSplit)
	g.want(false, g.holds, "after the lease")
}

func TestARealSplitExemptsNothingIfItBeganWithOldRecordsUnknown(t *testing.T) {
	for _, met := range []time.Duration{proofEvery, realSplit} {
		g, theirs := newRig(t), opening(2, "b0")
		g.see(siteA, []string{"me"})
		g.run(time.Second)
		g.SetView(g.now, viewOf(siteA, siteB), []Rival{{Node: "b0", Epoch: theirs.Epoch}})
		g.run(met)
		g.see(siteA, []string{"me"})
		g.run(3 * MaxAge)
		g.want(true, g.holds, "in the split")
		g.SetView(g.now, viewOf(siteA, siteB), []Rival{{Node: "b0", Epoch: theirs.Epoch}})
		g.follow(opening(3, "a0", sealed(g.Following(), "a0", g.holds), sealed(theirs, "b0", upTo(2, 50))), g.holds)
		g.run(proofEvery)
		g.want(met < MaxAge, g.holds, "in the merge, after a meeting of "+met.String())
	}
}

func TestAnAccountListsWhatTheHostMayLack(t *testing.T) {
	g := newRig(t)
	held := g.holds.Union(upTo(7, 5))
	want := func(changes bool, a Account, when string) {
		t.Helper()
		if changed := g.Hold(g.now, held, true, false); changed != changes || g.Account().Epoch != a.Epoch || !slices.Equal(g.Account().Beyond, a.Beyond) {
			t.Fatalf("%s: the account is %v, changed: %v", when, g.Account(), changed)
		}
	}
	first := g.Following()
	want(true, Account{Epoch: first.Epoch, Beyond: upTo(7, 5)}, "with records of its own")
	g.holds = held
	g.run(proofEvery)
	want(false, Account{Epoch: first.Epoch, Beyond: upTo(7, 5)}, "when the host has them")

	second := opening(2, "a1", sealed(first, "a1", held))
	g.follow(second, held.Minus(upTo(7, 2)))
	held = held.Union(upTo(2, 3))
	want(true, Account{Epoch: second.Epoch, Beyond: upTo(7, 2)}, "in the next epoch")
	g.see(siteB)
	g.now += longFreeze + proofEvery
	want(true, Account{Epoch: second.Epoch, Beyond: held}, "when that has lost its host")
	if g.Hold(g.now, nil, false, false); g.Account().Encode() != nil || g.Account().Epoch != (epoch.Epoch{}) {
		t.Errorf("a cache gives the account %v", g.Account())
	}
}

func TestWhatAStrangerBringsFromAShortBreakIsDueWhoeverElseHasIt(t *testing.T) {
	g := newRig(t)
	first, theirs := g.Following(), upTo(1, 12)
	g.see(siteA[1:], siteB)
	g.now += time.Second
	g.loseSiteA(shortBreak, g.holds)
	v := withAccount(viewOf(siteA, siteB), "a0", Account{Beyond: theirs})
	g.SetView(g.now, withAccount(v, "a1", Account{Epoch: first.Epoch, Beyond: theirs}), nil)
	if g.Explain(frontier.Dot{Origin: 1, Seq: 12}) != "due" {
		t.Errorf("%v is exempt", g.Exempt())
	}
}

func TestAnOldHostThatLeavesAgainUnheardExemptsNothing(t *testing.T) {
	g := newRig(t)
	mine := g.holds
	first := g.loseSiteA(shortBreak, mine)
	g.SetView(g.now, viewOf(siteA, siteB), []Rival{{Node: "a0", Epoch: first.Epoch}})
	g.run(MaxAge)
	g.see(siteB)
	g.run(3 * MaxAge)
	g.merge(first, upTo(1, 500))
	g.want(false, mine, "in the merge")
}
