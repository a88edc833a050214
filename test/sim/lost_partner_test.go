package sim

import (
	"fmt"
	"testing"
	"time"
)

// answersOnly keeps reading a key as an app does. A refusal is allowed.
func (b bench) answersOnly(node, key, value string, d time.Duration) {
	b.t.Helper()
	for end := b.now + d; b.now < end; {
		if got := b.together(node, key); got != nil && got[0] != value {
			b.t.Fatalf("%s answers %v for %s, not %s", node, got, key, value)
		}
	}
}

// Two nodes were an island. One joins the others without the writes that it had, just as its partner freezes.
func TestANodeThatStartsWithoutItsWritesTimesTheBreakFromItsPartner(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			onSeeds(t, twoSites, idle(), func(b bench) {
				b.set("a-0", "k", "old")
				b.awaitValues("k", "old")
				b.cutOffB()
				b.set("b-0", "k", "new")
				b.Run(3 * time.Second)
				b.Do("{do: kill, node: b-1}")
				b.Do("{do: pause, node: b-0, for: 1700ms}")
				b.Do("{do: heal}")
				b.Do(fmt.Sprintf("{do: start, node: b-1, disk: %s}", disk))
				b.answersOnly("b-1", "k", "new", 4*time.Second)
				b.awaitValues("k", "new")
			})
		})
	}
}

func TestAStarvedHostTakesAnotherSitesWordThatItsStandbyIsLost(t *testing.T) {
	onSeeds(t, hqAndCamp(2, 1, 20), idle(), func(b bench) {
		b.runIn()
		b.Starve(b.Machine("hq-0"), 200*ms, 8*time.Second)
		b.Run(500 * ms)
		b.Do("{do: split, sides: [[hq-1], [rest]]}")
		b.await(3*time.Second, "the standby has left the view", func(m *Machine) bool { return m.Node.Status().Members < 3 })
		b.Mend()
	})
}
