package fresh

import (
	"testing"
	"time"
)

func TestSilentLeavesCountOnlyIfAnotherNodeIsSilentToo(t *testing.T) {
	const unheard = LeafWait + time.Second
	for otherIsLeaf, want := range map[bool]time.Duration{true: 0, false: unheard - leastElection} {
		chain, host, relay, last := newChain(t)
		last.children, last.unheard = []child{{id: "x", leaf: true, nodes: 1}}, map[string]time.Duration{"x": unheard}
		relay.children, relay.unheard = []child{{id: "y", leaf: otherIsLeaf, nodes: 1}}, map[string]time.Duration{"y": unheard}
		chain.run(2*listenEvery + 2*hopTime)
		if got := host.Silence(host.clock()); got < want || got > want+askEvery {
			t.Errorf("with two leaves: %v, the host counts a silence of %v, want %v", otherIsLeaf, got, want)
		}
	}
}

func TestTheSilenceThatAFormerChildToldOfEnds(t *testing.T) {
	chain, host, relay, _ := newChain(t)
	relay.children, relay.unheard = []child{{id: "x", nodes: 2}}, map[string]time.Duration{"x": 2 * leastElection}
	if chain.run(2*listenEvery + 2*hopTime); host.Silence(host.clock()) == 0 {
		t.Fatal("the host has not been told")
	}
	relay.parent = ""
	if chain.run(askEvery + 2*listenEvery); host.Silence(host.clock()) != 0 {
		t.Error("it still counts")
	}
}
