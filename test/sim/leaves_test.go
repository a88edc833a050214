package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// In each site, nodes 0 to 2 are keepers and the rest are leaves.
const leafySites = `
name: leafy
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 9, ram_gib: [64, 32, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 400}}
  - {name: b, nodes: 9, ram_gib: [16, 12, 8, 4], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 400}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 12ms, jitter: 3ms, loss: 0.02, mbit: 80}
`

// onLeaves runs a script once the links of the start have been given up.
func onLeaves(t *testing.T, o Options, script func(b bench)) {
	onSeeds(t, leafySites, o, func(b bench) {
		b.Run(8 * time.Second)
		script(b)
	})
}

func (b bench) workOf(script func()) map[string]workShare {
	return b.workDuring(func(m *Machine) string { return m.ID }, script)
}

func (b bench) awaitMembers(limit time.Duration, count int) {
	b.t.Helper()
	b.await(limit, fmt.Sprint(count, " members"), func(m *Machine) bool { return m.Node.Status().Members == count })
}

// No apps write, since a node that runs so seldom takes seconds to answer its own.
func TestLeavesThatMissTheirTurnsChangeNoView(t *testing.T) {
	onLeaves(t, idle(), func(b bench) {
		for id, share := range b.workOf(func() {
			for _, m := range b.machines {
				if m.Node.Status().Role == "cache" {
					b.Starve(m, 500*time.Millisecond, 5*time.Second)
				}
			}
			b.Run(8 * time.Second)
		}) {
			if share.views > 0 {
				b.t.Errorf("%s had %d new views", id, share.views)
			}
		}
	})
}

func TestLeavesHearOfEachOtherOnceASecond(t *testing.T) {
	onLeaves(t, Defaults(), func(b bench) {
		shares := b.workOf(func() {
			for _, id := range []string{"a-3", "b-3", "a-4", "b-4", "a-5", "b-5"} {
				b.pauseAll(2*time.Second, id)
				b.Run(400 * time.Millisecond)
			}
			b.Run(3600 * time.Millisecond)
		})
		for _, id := range []string{"a-6", "a-7", "b-6", "b-7"} {
			if views := shares[id].views; views > 8 {
				b.t.Errorf("%s had %d new views in 6 s", id, views)
			}
		}
		b.awaitMembers(0, len(b.machines))
	})
}

func TestEveryNodeLearnsOfADeadLeaf(t *testing.T) {
	onLeaves(t, Defaults(), func(b bench) {
		b.Do("{do: kill, node: b-5}")
		b.await(1400*time.Millisecond, "keepers miss it", func(m *Machine) bool { return m.Node.Status().Role == "cache" || m.Node.Sees("b-5") == nil })
		b.awaitMembers(1100*time.Millisecond, len(b.machines)-1)
		b.Do("{do: start, node: b-5}")
		b.awaitMembers(1300*time.Millisecond, len(b.machines))
	})
}

func TestALeafComesBackThroughItsKeepersAlone(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]func(b bench){
		"from a freeze": func(b bench) { b.pauseAll(2500*time.Millisecond, "b-5") },
		"from a crash": func(b bench) {
			b.Do("{do: kill, node: b-5}")
			b.After(2500*time.Millisecond, func() { b.Do("{do: start, node: b-5}") })
		},
	} {
		t.Run(name, func(t *testing.T) {
			onLeaves(t, Defaults(), func(b bench) {
				away(b)
				m, keepers := b.Machine("b-5"), []string{"b-0", "b-1", "b-2"}
				b.RunUntil(6*time.Second, func() bool {
					if m.Node != nil && slices.ContainsFunc(m.Node.Neighbours(), func(id string) bool { return !slices.Contains(keepers, id) }) {
						b.t.Fatalf("it has links to %v", m.Node.Neighbours())
					}
					return false
				})
				b.set("b-5", "k", "back")
			})
		})
	}
}

// The leaves wake to find their keepers gone, while those still held news from them.
func TestFrozenLeavesOutliveAllTheirKeepers(t *testing.T) {
	onLeaves(t, Defaults(), func(b bench) {
		b.pauseAll(1500*time.Millisecond, "b-3", "b-4", "b-5", "b-6", "b-7", "b-8")
		b.Do("{do: kill, node: a-8}")
		b.Run(1300 * time.Millisecond)
		for _, id := range []string{"b-0", "b-1", "b-2"} {
			b.Do("{do: kill, node: " + id + "}")
		}
		b.Run(200 * time.Millisecond)
		b.set("b-4", "k", "new")
		b.awaitMembers(3*time.Second, len(b.machines)-4)
		b.awaitValues("k", "new")
		b.Mend()
		b.Run(7 * time.Second)
	})
}

func TestTwoFrozenLeavesStrayTogether(t *testing.T) {
	onLeaves(t, Defaults(), func(b bench) {
		b.pauseAll(time.Second, "b-4", "b-5")
		b.Do("{do: split, sides: [[b-4, b-5], [rest]]}")
		b.Run(time.Second)
		b.set("b-4", "k", "strayed")
		b.Run(time.Second)
		b.Do("{do: heal}")
		b.awaitValues("k", "strayed")
		b.Run(5 * time.Second)
	})
}

func TestAFrozenLeafFindsItsOnlyPath(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"b-7", "a-7"} {
		t.Run("through "+way, func(t *testing.T) {
			onLeaves(t, Defaults(), func(b bench) {
				lone := b.Machine("b-5")
				b.pauseAll(1500*time.Millisecond, lone.ID)
				for _, m := range b.machines {
					if m != lone && m.ID != way {
						b.Cut(lone, m, true)
						b.Cut(m, lone, true)
					}
				}
				b.Run(1500 * time.Millisecond)
				b.set(lone.ID, "k", "far")
				b.awaitValues("k", "far")
				b.Mend()
				b.Run(7 * time.Second)
			})
		})
	}
}

func TestTwoLeavesHoldTheOnlyRadio(t *testing.T) {
	onLeaves(t, Defaults(), func(b bench) {
		b.Do("{do: kill, node: a-8}") // so that news is held
		b.Run(time.Second)
		for _, from := range b.machines {
			for _, to := range b.machines {
				if from.spec.Site != to.spec.Site && !(strings.HasSuffix(from.ID, "-5") && strings.HasSuffix(to.ID, "-5")) {
					b.Cut(from, to, true)
				}
			}
		}
		b.Run(2 * time.Second)
		b.awaitMembers(3*time.Second, len(b.machines)-1)
		b.set("b-7", "k", "across")
		b.awaitValues("k", "across")
		b.Mend()
		b.Run(7 * time.Second)
	})
}
