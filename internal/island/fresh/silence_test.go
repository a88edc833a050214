package fresh

import (
	"testing"
	"time"
)

func TestTheHostLearnsOfASilenceThatCanHideAnIsland(t *testing.T) {
	const unheard = 3 * leastElection
	for name, c := range map[string]struct {
		children []child
		silent   bool
	}{
		"one leaf":             {[]child{{id: "x", nodes: 1}, {id: "heard", nodes: 2}}, false},
		"two leaves":           {[]child{{id: "x", nodes: 1}, {id: "heard", nodes: 1}, {id: "y", nodes: 1}}, true},
		"a node with children": {[]child{{id: "x", nodes: 2}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			chain, host, _, leaf := newChain(t)
			leaf.children, leaf.unheard = c.children, map[string]time.Duration{"x": leastElection / 2, "y": leastElection / 2}
			if chain.run(time.Second); host.Silence(host.clock()) != 0 {
				t.Fatal("it counts a silence that is too short for an election")
			}
			leaf.unheard["x"], leaf.unheard["y"] = unheard, unheard
			chain.run(2*listenEvery + 2*hopTime)
			if got := host.Silence(host.clock()); (got >= unheard-leastElection) != c.silent {
				t.Errorf("the host counts a silence of %v", got)
			}
			clear(leaf.unheard)
			if chain.run(2*listenEvery + 2*hopTime); host.Silence(host.clock()) != 0 {
				t.Error("the silence does not end")
			}
		})
	}
}

func TestAProofCountsOnlyUpToASilence(t *testing.T) {
	g := newRig(t)
	for silence := proofEvery; silence <= realSplit; silence += proofEvery {
		g.now += proofEvery
		p := g.proof()
		p.Silence = silence
		g.Add(g.now, p)
		g.want(silence < MaxAge, g.holds, "after "+silence.String())
	}
	g.run(proofEvery)
	g.want(true, g.holds, "when all are heard again")
}

func TestASilenceOutlastsItsLinkUntilTheNewsCanHaveSpread(t *testing.T) {
	chain, host, _, leaf := newChain(t)
	leaf.children, leaf.unheard = []child{{id: "x", nodes: 2}}, map[string]time.Duration{"x": 2 * leastElection}
	chain.run(time.Second)
	alone := viewOf([]string{"me"})
	leaf.SetTree(leaf.clock(), alone, alone.Tree("me"))
	if chain.run(leastElection / 2); host.Silence(host.clock()) == 0 {
		t.Error("it ends with the link")
	}
	if chain.run(leastElection + 2*hopTime); host.Silence(host.clock()) != 0 {
		t.Error("it does not end")
	}
}

// A link's acks say that a child is back, but only its own word says that those below it are.
func TestASilenceLastsUntilTheChildHasSpokenOfThoseBelowIt(t *testing.T) {
	chain, host, relay, _ := newChain(t)
	host.children = []child{{id: "relay", nodes: 2}}
	chain.run(time.Second)
	host.unheard, relay.parent = map[string]time.Duration{"relay": 2 * leastElection}, ""
	chain.run(2 * listenEvery)
	clear(host.unheard)
	if chain.run(2 * listenEvery); host.Silence(host.clock()) < leastElection {
		t.Error("it ends at an ack")
	}
	relay.parent = "host"
	if chain.run(3 * hopTime); host.Silence(host.clock()) != 0 {
		t.Error("it does not end")
	}
}

func TestWordOfASilenceLosesNoTimeOnItsWay(t *testing.T) {
	const delay = 400 * ms
	chain, host, relay, _ := newChain(t)
	chain.run(time.Second)
	relay.children, relay.unheard = []child{{id: "x", nodes: 2}}, map[string]time.Duration{"x": 2 * leastElection}
	relay.Step(relay.clock()+listenEvery, relay.parent)
	chain.now += listenEvery + delay
	if chain.run(hopTime); host.Silence(host.clock()) < leastElection+delay-hopTime {
		t.Errorf("the host counts a silence of only %v", host.Silence(host.clock()))
	}
}

func TestNodesThatExchangePlacesKeepNoSilenceUp(t *testing.T) {
	chain, _, relay, leaf := newChain(t)
	leaf.children, leaf.unheard = []child{{id: "x", nodes: 2}}, map[string]time.Duration{"x": 2 * leastElection}
	chain.run(time.Second)
	clear(leaf.unheard)
	leaf.parent, relay.parent = "host", "leaf"
	if chain.run(askLife / 2); leaf.Silence(leaf.clock()) != 0 {
		t.Error("the leaf is told its own silence")
	}
}

func TestSilentNodesUnderDifferentParentsAddUpUnlessTheyAreOne(t *testing.T) {
	for other, counts := range map[string]bool{"y": true, "x": false} {
		chain, host, relay, leaf := newChain(t)
		chain.run(time.Second)
		leaf.children, leaf.unheard = []child{{id: "x", nodes: 1}}, map[string]time.Duration{"x": 2 * leastElection}
		relay.children, relay.unheard = []child{{id: other, nodes: 1}}, map[string]time.Duration{other: 2 * leastElection}
		if chain.run(2*listenEvery + 3*hopTime); (host.Silence(host.clock()) > 0) != counts {
			t.Errorf("with x and %s silent, the host counts %v", other, host.Silence(host.clock()))
		}
	}
}
