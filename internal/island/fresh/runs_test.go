package fresh

import (
	"slices"
	"testing"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/mesh/view"
)

var truck = []string{"t0", "t1"}

// takeIn brings the truck back from a real split, in the next epoch of the run.
func (g *rig) takeIn(theirs frontier.Frontier) {
	last, away := g.Following(), opening(g.Following().Epoch.Number+1, "t0")
	g.SetView(g.now, viewOf(siteA, siteB, truck), []Rival{{Node: "t0", Epoch: away.Epoch}})
	next := opening(away.Epoch.Number+1, "a0", sealed(last, "a0", g.holds), sealed(away, "t0", theirs))
	next.Earlier = next.Epoch.Number - last.Run().First
	g.follow(next, g.holds)
	g.run(proofEvery)
}

func TestAnAccountStandsWhileASmallSideIsTakenIn(t *testing.T) {
	g, theirs := newRig(t), upTo(2, 40)
	held := g.holds
	g.Hold(g.now, held, true, false)
	g.takeIn(theirs)
	if g.Hold(g.now, held, true, false) || g.Hold(g.now+AwaitAfter/2, held.Union(theirs), true, false) {
		t.Fatalf("a brief merge has changed the account to %+v", g.Account())
	}
	g.see(siteA, siteB)
	if g.Hold(g.now, held.Union(theirs), true, false); !slices.Equal(g.Account().Beyond, theirs) {
		t.Errorf("the side has left before the host had its records, and the account lists %v", g.Account().Beyond)
	}
}

func TestAMergeThatLastsIsInTheAccount(t *testing.T) {
	for records, wait := range map[uint64]time.Duration{fewRecords: AwaitFewAfter, fewRecords + 1: AwaitAfter} {
		g, theirs := newRig(t), upTo(2, records)
		g.Hold(g.now, g.holds, true, false)
		g.takeIn(theirs)
		g.absent.view.Self.Standing = view.Ready
		if g.Hold(g.now, g.holds, true, false) || g.Hold(g.now+wait-ms, g.holds, true, false) {
			t.Errorf("it says within %v that it awaits %d records", wait, records)
		}
		if g.Hold(g.now+wait, g.holds, true, false); !slices.Equal(g.Account().Awaits, theirs) {
			t.Errorf("after %v it awaits %v", wait, g.Account().Awaits)
		}
	}
}

// The member may be in any later epoch of that run by now.
func TestAnAccountFromEarlyInARunIsARivalsUnlessTheRunHasEnded(t *testing.T) {
	for name, c := range map[string]struct {
		parents func(last *epoch.Opening) []epoch.Parent
		passes  bool
	}{
		"its last epoch is sealed": {func(last *epoch.Opening) []epoch.Parent { return []epoch.Parent{sealed(last, "a1", nil)} }, true},
		"only by the next of the run": {func(last *epoch.Opening) []epoch.Parent {
			return []epoch.Parent{{Epoch: epoch.Epoch{Number: 4, Host: "b0"}, Sealed: true, Ancestors: []epoch.Ancestor{{Epoch: last.Epoch}}}}
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t)
			first := g.Following().Epoch
			g.takeIn(nil)
			g.run(3 * MaxAge)
			g.hearFrom("b1", first, nil)
			g.run(realSplit)
			g.want(true, g.holds, "in the run")
			g.follow(opening(5, "b0", c.parents(g.Following())...), g.holds)
			g.run(realSplit)
			g.want(c.passes, g.holds, "under another host")
		})
	}
}
