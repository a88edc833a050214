package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/internal/role/cache"
)

const poweredSites = `
name: powered
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 12, ram_gib: [64, 32, 16, 8, 6, 5, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 200}}
  - {name: b, nodes: 8, ram_gib: [24, 12, 8, 2], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 200}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 24ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 50}
`

var poweredKeepers = []string{"a-0", "a-1", "a-2", "b-0", "b-1", "b-2"}

// doToRange gives an event to the nodes of site a from first to last.
func (b bench) doToRange(event string, first, last int) {
	for i := first; i <= last; i++ {
		b.Do(fmt.Sprintf("{node: a-%d, do: %s}", i, event))
	}
}

// onlyKeep fails if any other node gets a whole copy during d.
func (b bench) onlyKeep(d time.Duration, keepers ...string) {
	b.t.Helper()
	var others []string
	b.RunUntil(d, func() bool {
		for _, m := range b.machines {
			if m.Running() && m.Node.Status().Joined && !slices.Contains(keepers, m.ID) && !slices.Contains(others, m.ID) {
				others = append(others, m.ID)
			}
		}
		return false
	})
	if len(others) > 0 {
		b.t.Errorf("%v fetched copies that nobody needs", others)
	}
}

func TestASiteThatStartsWaitsForItsKeepersToOpenTheirFolders(t *testing.T) {
	onSeeds(t, poweredSites, Defaults(), func(b bench) {
		b.Run(3 * time.Second)
		b.doToRange("kill", 0, 11)
		b.Run(4 * time.Second)
		b.doToRange("start, disk: kept", 3, 11)
		b.onlyKeep(3*time.Second, poweredKeepers...)
		b.set("a-7", "k", "through the other site")
		b.onlyKeep(3*time.Second, poweredKeepers...)
		b.doToRange("start, disk: kept", 0, 2)
		b.onlyKeep(4*time.Second, poweredKeepers...)
		b.awaitKeepers(5*time.Second, poweredKeepers...)
	})
}

func TestASiteThatStartsWithoutItsKeepersGetsNewOnes(t *testing.T) {
	o := Defaults()
	o.Think = 300 * time.Millisecond
	onSeeds(t, poweredSites, o, func(b bench) {
		b.Run(3 * time.Second)
		b.doToRange("kill", 0, 11)
		b.Run(4 * time.Second)
		b.doToRange("start, disk: kept", 3, 11)
		b.awaitKeepers(25*time.Second, "a-3", "a-4", "a-5", "b-0", "b-1", "b-2")
	})
}

func TestACacheOnTheWayOfTheFeedGetsACopyOnlyIfThatLasts(t *testing.T) {
	const chain = `
name: chain
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 2, ram_gib: [64, 32], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 200}}
  - {name: b, nodes: 2, ram_gib: [24, 12], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 200}}
  - {name: c, nodes: 1, ram_gib: [8], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 200}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 10ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 50}
  - {name: ac, between: [a, c], kind: radio, rtt: 10ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 50}
  - {name: bc, between: [b, c], kind: radio, rtt: 10ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 50}
`
	o := Defaults()
	o.Roles = []cache.Role{4: cache.RoleCache}
	onSeeds(t, chain, o, func(b bench) {
		b.Do("{do: kill, node: b-0}")
		b.Do("{do: kill, node: b-1}")
		b.Do("{do: link, name: ab, up: false}")
		b.set("a-0", "k", "missed")
		b.Run(8 * time.Second)
		b.Do("{do: start, node: b-0, disk: kept}")
		b.Do("{do: start, node: b-1, disk: kept}")
		b.onlyKeep(4*time.Second, "a-0", "a-1", "b-0", "b-1")
		if m := b.Machine("b-1"); !m.Node.Status().Ready || !slices.Equal(b.values(m, "k"), []string{"missed"}) {
			b.t.Errorf("b-1 has not caught up through the cache:%s", b.Describe())
		}
		b.awaitKeepers(5*time.Second, "a-0", "a-1", "b-0", "b-1", "c-0")
	})
}
