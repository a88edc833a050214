package sim

import (
	"testing"
	"time"
)

// Sites c and d have one node each. Their way to the host is through a and through b, and their own link is a long one.
const twoOutposts = `
name: outposts
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 2, ram_gib: [32, 16], lan: {rtt: 2ms, mbit: 200}}
  - {name: b, nodes: 1, ram_gib: [8], lan: {rtt: 2ms, mbit: 200}}
  - {name: c, nodes: 1, ram_gib: [4], lan: {rtt: 2ms, mbit: 200}}
  - {name: d, nodes: 1, ram_gib: [2], lan: {rtt: 2ms, mbit: 200}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 4ms, mbit: 20}
  - {name: ac, between: [a, c], kind: radio, rtt: 4ms, mbit: 20}
  - {name: bd, between: [b, d], kind: radio, rtt: 4ms, mbit: 20}
  - {name: cd, between: [c, d], kind: radio, rtt: 60ms, mbit: 20}
`

// Each parent has only one silent child, and its stalls keep it from seeing the break. The two children are an island.
func TestTwoSilentNodesUnderDifferentParentsMayHaveAHost(t *testing.T) {
	onSeeds(t, twoOutposts, Defaults(), func(b bench) {
		b.Run(6 * time.Second)
		b.set("a-0", "k", "old")
		b.awaitValues("k", "old")
		b.Do("{do: split, sides: [[a, b], [c, d]]}")
		for i := range time.Duration(20) {
			b.After(i*320*time.Millisecond, func() { b.pauseAll(290*time.Millisecond, "a-0", "a-1", "b-0") })
		}
		b.Run(time.Second)
		b.set("c-0", "k", "new")
		b.neverStale(b.now, 3*time.Second, "a-0", "a-1", "b-0")
		b.Run(3 * time.Second)
		b.Mend()
		b.Run(5 * time.Second)
	})
}
