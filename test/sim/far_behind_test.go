package sim

import (
	"fmt"
	"testing"
	"time"

	"atoll/test/drill/check"
	"atoll/test/drill/scenario"
)

// The larger site restarts far behind, and serves the keys that it has. Then its link turns out to be thin.
func TestAKeeperThatIsFreshOnlyInSomeKeysTakesNoIslandOverAThinLink(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		b.Run(6 * time.Second)
		site := b.machines[3:]
		b.killAll(site...)
		b.noteBulk()
		b.burst("a-0", 140)
		b.startAll(scenario.DiskKept, site...)
		b.Run(7 * time.Second)
		b.Do("{do: link, name: ab, mbit: 0.3}")
		for i := range 100 {
			b.insist("a-0", setOp(fmt.Sprint("k", i), string(check.AppendValue(nil, uint32(i), check.FirstID, 4500))))
			b.Run(100 * ms)
			if host := b.Machine("a-2").Node.Status().Host; host != "" && b.Machine(host).Node.Status().Site == "b" {
				b.t.Fatalf("%s is host, though it lacks 8 MB:%s", host, b.Describe())
			}
		}
		b.Do("{do: link, name: ab, mbit: 3}")
		b.Run(50 * time.Second)
	})
}
