package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/role/cache"
)

const threeNearSites = `
name: three-sites
duration: 1s
sites:
  - {name: a, nodes: 2, ram_gib: [64, 32], lan: {rtt: 1ms, loss: 0.02, mbit: 1000}}
  - {name: b, nodes: 2, ram_gib: [16, 8], lan: {rtt: 1ms, loss: 0.02, mbit: 1000}}
  - {name: c, nodes: 2, ram_gib: [4, 2], lan: {rtt: 1ms, loss: 0.02, mbit: 1000}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 6ms, loss: 0.02, mbit: 200}
  - {name: bc, between: [b, c], kind: radio, rtt: 6ms, loss: 0.02, mbit: 200}
  - {name: ac, between: [a, c], kind: radio, rtt: 6ms, loss: 0.02, mbit: 200}
`

// A third island joins at any moment of the others' merge, on nodes that run late, while apps list conflicts everywhere.
func TestNoNodeListsAReplacedValueAsThreeIslandsHeal(t *testing.T) {
	onSeeds(t, threeNearSites, rareCheckpoints(), func(b bench) {
		for _, first := range []string{"[[a, b], [c]]", "[[a, c], [b]]", "[[b, c], [a]]"} {
			key := "k " + first
			b.Run(3 * time.Second)
			b.Do("{do: split, sides: [[a], [b], [c]]}")
			b.Run(time.Duration(3000+b.rand.IntN(2000)) * ms)
			for _, id := range []string{"c-1", "a-1", "b-1"} {
				b.set(id, key, "early in "+id)
				b.set(id, "other", id)
				b.set(id, key, "last in "+id)
				b.Run(300 * ms)
			}
			watch := func(d time.Duration) {
				for end := b.now + d; b.now < end; b.Run(time.Millisecond) {
					if b.rand.IntN(100) == 0 {
						b.Starve(b.machines[b.rand.IntN(len(b.machines))], time.Duration(5+b.rand.IntN(80))*ms, 200*ms)
					}
					for _, m := range b.machines {
						if got := b.values(m, key); len(got) > 1 && slices.ContainsFunc(got[1:], func(v string) bool { return strings.HasPrefix(v, "early") }) {
							b.t.Fatalf("%s lists %q at %v", m.ID, got, b.now)
						}
					}
				}
			}
			b.Do(fmt.Sprintf("{do: split, sides: %s}", first))
			watch(time.Duration(b.rand.IntN(1500)) * ms)
			b.Do("{do: heal}")
			watch(1500 * ms)
			b.awaitValues(key, "last in b-1", "last in a-1", "last in c-1")
		}
	}, 7, 28, 29, 38, 66)
}

// The feed can bring all of a short log before the merge opens. A session may have that write in its token, and must find it.
func TestAListingThatComesBeforeTheMergeOpensWaitsForItsLoser(t *testing.T) {
	onSeeds(t, threeNearSites, rareCheckpoints(), func(b bench) {
		b.Run(3 * time.Second)
		b.Do("{do: split, sides: [[c], [rest]]}")
		b.Run(4 * time.Second)
		b.set("c-1", "k", "earlier")
		b.Run(300 * ms)
		b.set("a-1", "k", "later")
		b.Do("{do: heal}")
		m, listed := b.Machine("a-1"), -1
		b.awaitInstant("a-1 has both values", func() bool { return m.Node.Store().State([]byte("k")).Forked() })
		m.Read(&cache.Read{Keys: [][]byte{[]byte("k")}, Conflicts: true, Done: func(a cache.Answer) {
			if !a.Refusal.Given() {
				listed = len(a.Infos[0].Conflicts)
			}
		}})
		if b.Run(time.Second); listed != 1 {
			b.t.Errorf("it lists %d conflicts", listed)
		}
	})
}
