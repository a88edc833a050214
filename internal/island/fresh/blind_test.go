package fresh

import (
	"testing"
	"time"

	"atoll/internal/data/wire"
)

// vouches lets d pass, and makes a proof as host.
func (g *rig) vouches(d time.Duration) bool {
	g.now += d
	return g.Vouch(g.now, g.proof()).Sure
}

func TestAHostVouchesOnlyForAnIslandThatItHasWatched(t *testing.T) {
	start := func(g *rig) {
		*g = *bootRig(g.t)
		g.follow(opening(1, "me"), nil)
	}
	for name, c := range map[string]struct {
		before func(g *rig)
		sure   bool
	}{
		"started":                     {start, false},
		"running":                     {func(*rig) {}, true},
		"stalled":                     {func(g *rig) { g.freeze(400 * ms) }, true},
		"stalled, and lost one node":  {func(g *rig) { g.freeze(400 * ms); g.see(siteA[:1], siteB) }, true},
		"stalled, and lost an island": {func(g *rig) { g.freeze(900 * ms); g.see(siteB) }, false},
		"frozen":                      {func(g *rig) { g.freeze(5 * time.Second) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t)
			c.before(g)
			if soon, later := g.vouches(shortBreak), g.vouches(realSplit-shortBreak); soon != c.sure || !later {
				t.Errorf("it is sure within MaxAge: %v, and after it: %v", soon, later)
			}
		})
	}
}

func TestOnlyANodeThatHasStartedOrWokenNeedsItsHostsWord(t *testing.T) {
	for _, frozen := range []time.Duration{0, 5 * time.Second} {
		g := newRig(t)
		if frozen > 0 {
			g.freeze(frozen)
		}
		g.now += realSplit
		p := g.proof()
		p.Sure = false
		g.Add(g.now, p)
		g.want(frozen == 0, g.holds, "on the proof of a host that doubts")
		g.run(proofEvery)
		g.want(true, g.holds, "on its word")
	}
}

func TestTheWordOfAHostThatLacksWhatIsDuePassesNoCopyWithoutIt(t *testing.T) {
	host, woken := newRig(t), newRig(t)
	host.hearFrom("b0", host.Following().Epoch, upTo(7, 5)) // the other has not heard this member
	woken.freeze(5 * time.Second)
	woken.now += realSplit
	host.now = woken.now
	word := host.Vouch(host.now, host.proof())
	sent, err := readProof(wire.NewReader(word.encode()[1:]))
	if err != nil {
		t.Fatal(err)
	}
	woken.Add(woken.now, sent)
	for _, g := range []*rig{host, woken} {
		g.want(false, g.holds, "without a member's records")
		g.want(true, g.holds.Union(upTo(7, 5)), "with them")
	}
}

func TestANewHostWaitsOutTheLossOfOneNodeThatItKnowsNothingOf(t *testing.T) {
	g := bootRig(t)
	g.see(siteA[:1], siteB)
	g.now += realSplit
	g.see(siteB)
	g.follow(opening(2, "me"), nil)
	if g.vouches(shortBreak) {
		t.Error("it vouches in a short break")
	}
	if !g.vouches(realSplit - shortBreak) {
		t.Error("it does not vouch in a real split")
	}
}

func TestAWokenHostGivesNoWordOnItsOldProofs(t *testing.T) {
	g := newRig(t)
	g.freeze(realSplit)
	g.now += proofEvery
	p := g.proof()
	if p.Silence = realSplit + proofEvery; g.Vouch(g.now, p).Sure {
		t.Error("it vouches for an island that it has not heard since the freeze")
	}
}

func TestAShortStallIsNoPartOfASplit(t *testing.T) {
	g := bootRig(t)
	g.follow(opening(1, "me"), nil)
	g.now += 2 * proofEvery
	g.Stalled(g.now-2*proofEvery, g.now)
	if soon, later := g.vouches(shortBreak+proofEvery), g.vouches(2*proofEvery); soon || !later {
		t.Errorf("it is sure before it has run for MaxAge: %v, and after: %v", soon, later)
	}
}

func TestANodeThatLosesAnIslandAfterAFreezeGoesBackToItsProofsFromBefore(t *testing.T) {
	for name, before := range map[string]func(g *rig){
		"it had none for a while": func(g *rig) { g.now += shortBreak },
		"it had only just woken":  func(g *rig) { g.freeze(900 * ms); g.run(proofEvery); g.freeze(800 * ms); g.run(proofEvery) },
	} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t)
			before(g)
			g.freeze(400 * ms)
			g.run(proofEvery)
			g.see(siteA, []string{"me"})
			g.want(false, g.holds, "on a proof from after the freeze")
			g.run(realSplit)
			g.want(true, g.holds, "in a real split")
		})
	}
}

func TestANodeThatStartsInASplitTimesItForItself(t *testing.T) {
	g := bootRig(t)
	g.see(siteB)
	g.follow(opening(2, "b0"), upTo(1, 10))
	for _, d := range []time.Duration{shortBreak, realSplit - shortBreak} {
		g.now += d
		p := g.proof()
		p.Split = true
		g.Add(g.now, p)
		g.want(d != shortBreak, g.holds, "after "+d.String()+" more")
	}
}
