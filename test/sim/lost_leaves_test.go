package sim

import (
	"slices"
	"testing"
	"time"

	"atoll/test/drill/check"
)

// Dead leaves stay in the view for a while. They must not keep the host there too, nor count as an island that may have given it up.
func TestAHostsStallAfterTwoLeavesDieHoldsNoReads(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{350 * ms, 1350 * ms} {
		t.Run(gap.String(), func(t *testing.T) { stallAfterTwoLeavesDie(t, gap) })
	}
}

func stallAfterTwoLeavesDie(t *testing.T, gap time.Duration) {
	onSeeds(t, leafySites, Defaults(), func(b bench) {
		b.Run(8 * time.Second)
		b.Do("{do: kill, node: a-4}")
		b.Do("{do: kill, node: b-4}")
		b.Run(gap)
		stalledAt := b.now
		b.pauseAll(900*ms, "a-0")
		b.Run(5 * time.Second)

		longest, served, refused := time.Duration(0), 0, 0
		for _, session := range b.record.Sessions {
			for op := range session.All() {
				if op.Kind != check.Get || op.Start < stalledAt || b.machines[op.Node].ID == "a-0" {
					continue
				}
				if longest = max(longest, op.End-op.Start); op.Outcome == check.OK {
					served++
				} else {
					refused++
				}
			}
		}
		if served == 0 {
			b.t.Error("no read was served")
		}
		if longest > time.Second {
			b.t.Errorf("the longest read took %v, and %d were refused", longest, refused)
		}
	})
}

func TestAStalledLeafKeepsNoDeadHostInTheView(t *testing.T) {
	onLeaves(t, idle(), func(b bench) {
		b.pauseAll(time.Second, "a-5", "a-6", "a-7")
		b.Do("{do: kill, node: a-0}")
		b.await(600*ms, "the standby has taken over", func(m *Machine) bool { return m.ID != "b-5" || m.Node.Status().Host == "a-1" })
		b.Run(2 * time.Second)
		b.Mend()
	})
}

func TestLeavesJoinAHubThatHasLostAllOthers(t *testing.T) {
	t.Parallel()
	for _, hub := range []string{"a-0", "a-1", "b-0"} {
		t.Run(hub, func(t *testing.T) {
			onLeaves(t, Defaults(), func(b bench) {
				for _, id := range []string{"a-0", "a-1", "a-2", "b-0", "b-1", "b-2"} {
					if id != hub {
						b.Cut(b.Machine(hub), b.Machine(id), true)
						b.Cut(b.Machine(id), b.Machine(hub), true)
					}
				}
				b.Run(1500 * ms)
				b.awaitMembers(0, len(b.machines))
				b.awaitHost(2*time.Second, "a-0")
				b.set(hub, "k", "across")
				b.awaitValues("k", "across")
				b.Mend()
				b.Run(7 * time.Second)
			})
		})
	}
}

func TestNoCacheFetchesACopyWhileItsSiteIsStarved(t *testing.T) {
	onLeaves(t, idle(), func(b bench) {
		caches := slices.DeleteFunc(slices.Clone(b.machines), func(m *Machine) bool { return m.spec.Site == 0 || m.Node.Status().Role != "cache" })
		for _, m := range caches {
			b.stallEvery(time.Second, 320*ms, 6*time.Second, m.ID)
		}
		b.Run(1500 * ms)
		b.pauseAll(3*time.Second, "b-1", "b-2")
		b.RunUntil(3*time.Second, func() bool {
			if i := slices.IndexFunc(caches, func(m *Machine) bool { return !m.Node.View().Self.Cache }); i >= 0 {
				b.t.Fatalf("%s is becoming a keeper", caches[i].ID)
			}
			return false
		})
		b.Run(5 * time.Second)
	})
}

func TestLeavesThatLoseAllTheirKeepersLinkOnlyToTheNextHubs(t *testing.T) {
	const leaves = 27
	onSeeds(t, hqAndCamp(4, 3+leaves, 20), idle(), func(b bench) {
		b.Run(8 * time.Second)
		b.killHubs("camp")
		links := map[[2]string]bool{}
		b.RunUntil(3*time.Second, func() bool {
			for _, m := range b.machines[len(b.machines)-leaves:] {
				for _, peer := range m.Node.Neighbours() {
					links[[2]string{min(m.ID, peer), max(m.ID, peer)}] = true
				}
			}
			return false
		})
		if b.t.Logf("%d links", len(links)); len(links) > 8*leaves { // three each before, and three after
			b.t.Error("that is too many")
		}
		b.awaitMembers(0, len(b.machines)-3)
		b.Mend()
	})
}

// The keeper alone could have no host, so the view must soon lose the leaves too.
func TestLeavesThatMayBeWithALostKeeperGetNoGrace(t *testing.T) {
	onLeaves(t, idle(), func(b bench) {
		b.Do("{do: split, sides: [[a-2, a-3, a-4, a-5], [rest]]}")
		b.Run(1800 * ms)
		if host := b.Machine("a-0"); host.Node.Fresh(host.Clock() + time.Second) {
			b.t.Error("the host's reads would outlast a freeze of a second")
		}
		b.Do("{do: heal}")
		b.Run(5 * time.Second)
	})
}
