package fresh

import (
	"testing"
	"time"
)

// A relay that elects another host stops asking. Its link still works, and its adverts may be stuck in a queue.
func TestARelayThatStopsAskingVouchesForNobodyBelowIt(t *testing.T) {
	for name, told := range map[string]time.Duration{"of no silence": 0, "of a silence": 2 * leastElection} {
		t.Run("it has told "+name, func(t *testing.T) {
			chain, host, relay, _ := newChain(t)
			host.setChildren(host.clock(), child{id: "relay", nodes: 2})
			relay.setChildren(relay.clock(), child{id: "leaf", nodes: 2})
			if chain.run(3 * time.Second); host.Silence(host.clock()) != 0 {
				t.Fatal("it counts a silence between two asks")
			}
			relay.unheard = map[string]time.Duration{"leaf": told}
			chain.run(2*listenEvery + 2*hopTime)
			least := host.Silence(host.clock()) + MaxAge
			if told == 0 {
				least -= askEvery + leastElection + hopTime
			}
			relay.parent = ""
			if chain.run(MaxAge); host.Silence(host.clock()) < least {
				t.Errorf("the host counts a silence of %v, not %v", host.Silence(host.clock()), least)
			}
			relay.unheard, relay.parent = nil, "host"
			if chain.run(2 * askEvery); host.Silence(host.clock()) != 0 {
				t.Error("the silence does not end")
			}
		})
	}
}

// Old adverts can put the silent nodes under another child, which knows nothing of them.
func TestASilenceOutlastsAMoveOfTheTree(t *testing.T) {
	chain, host, _, _ := newChain(t)
	host.setChildren(host.clock(), child{id: "first", nodes: 2})
	host.unheard = map[string]time.Duration{"first": 2 * MaxAge}
	chain.run(2 * listenEvery)
	host.setChildren(host.clock(), child{id: "second", nodes: 2})
	for range 20 {
		if chain.run(100 * ms); host.Silence(host.clock()) < MaxAge {
			t.Fatalf("the silence is down to %v with no word of those nodes", host.Silence(host.clock()))
		}
	}
}
