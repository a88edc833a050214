package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/fresh"
	"atoll/internal/island/order"
	"atoll/test/drill/check"
	"atoll/test/drill/scenario"
)

const unevenSites = `
name: uneven
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 8, ram_gib: [64, 32, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 400}}
  - {name: b, nodes: 14, ram_gib: [16, 12, 8, 4], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 400}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 30ms, jitter: 3ms, loss: 0.02, mbit: 80}
`

// Each fault comes three times, with drawn nodes and lengths, and the next may meet the last one's merge.
// In half of the runs some leaves are starved too, which earns all of them a long grace. The checker judges the answers.
func TestRepeatedFaultsOfLeaves(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(b bench){
		"leaves stray":               func(b bench) { b.stray(b.someLeaves(2 + b.rand.IntN(2))...) },
		"leaves stray with a keeper": func(b bench) { b.stray(append(b.someLeaves(1+b.rand.IntN(2)), b.someHub())...) },
		"strays are not missed":      bench.strayUnmissed,
		"strays restart":             bench.restartStrays,
		"strays return to a call":    bench.returnToACall,
		"leaves change sides":        bench.changeSides,
		"a site loses its keepers":   bench.loseHubs,
		"leaves hold the only radio": bench.leaveOneRadio,
	} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, unevenSites, light(), func(b bench) {
				b.Run(7 * time.Second)
				starved := b.rand.IntN(2) == 0
				for range 3 {
					if starved {
						b.starveHalfTheLeaves()
						b.Run(3 * time.Second)
					}
					fault(b)
					b.Do("{do: heal}")
					b.Run(b.upTo(6 * time.Second))
				}
				b.Run(6 * time.Second)
			})
		})
	}
}

func (b bench) faultLength() time.Duration { return 500*ms + b.upTo(5*time.Second) }

func (b bench) someHub() string { return scenario.NodeID(pick(b.rand, "a", "b"), b.rand.IntN(3)) }

// someLeaves draws among the nodes that are leaves in a calm mesh.
func (b bench) someLeaves(count int) (ids []string) {
	for len(ids) < count {
		if id := scenario.NodeID(pick(b.rand, "a", "b"), 3+b.rand.IntN(5)); !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (b bench) cutOff(ids ...string) {
	b.Do("{do: split, sides: [[" + strings.Join(ids, ", ") + "], [rest]]}")
}

func (b bench) stray(ids ...string) {
	b.cutOff(ids...)
	b.Run(b.faultLength())
}

func (b bench) restartStrays() {
	strays := b.someLeaves(2 + b.rand.IntN(2))
	b.cutOff(strays...)
	for _, id := range strays[:1+b.rand.IntN(2)] {
		b.Kill(b.Machine(id), false)
		b.Run(b.upTo(200 * ms))
		b.Start(b.Machine(id), scenario.DiskKept)
	}
	b.Run(b.faultLength())
}

// The strays have an epoch of their own when the rest open one that waits for no leaf.
func (b bench) returnToACall() {
	b.cutOff(b.someLeaves(2 + b.rand.IntN(3))...)
	b.Run(2500*ms + b.upTo(2*time.Second))
	b.pauseAll(400*ms+b.upTo(2*time.Second), pick(b.rand, "a-0", "a-0", "a-1"))
	b.Run(b.upTo(time.Second))
}

// A leaf that has been starved is slow to drop its old hubs, and so brings their host into its new side's views.
func (b bench) changeSides() {
	for range 3 {
		side := []string{"b-0", "b-1", "b-2", "b-8", "b-9", "b-10", "b-11", "b-12", "b-13"}
		b.stray(append(side, b.someLeaves(5)...)...)
	}
}

func (b bench) loseHubs() {
	site := pick(b.rand, "a", "b")
	hubs := []string{site + "-0", site + "-1", site + "-2"}
	switch d := b.faultLength(); b.rand.IntN(3) {
	case 0:
		b.stray(hubs...)
	case 1:
		b.pauseAll(d, hubs...)
		b.Run(d + ms)
	default:
		b.killHubs(site)
		b.Run(d)
		b.Mend()
	}
}

func (b bench) leaveOneRadio() {
	ends := []string{scenario.NodeID("a", 3+b.rand.IntN(5)), scenario.NodeID("b", b.rand.IntN(14))}
	for _, from := range b.machines {
		for _, to := range b.machines {
			if from.spec.Site != to.spec.Site && !(slices.Contains(ends, from.ID) && slices.Contains(ends, to.ID)) {
				b.Cut(from, to, true)
			}
		}
	}
	b.Run(b.faultLength())
	b.pauseAll(ms+b.upTo(1500*ms), pick(b.rand, ends[0], ends[1], b.someHub()))
	b.Run(1500*ms + b.upTo(2*time.Second))
	b.Mend()
}

// earnLongGrace starves most of site b's leaves, ever more, but not b-3 to b-5.
func (b bench) earnLongGrace() {
	b.record.Hindered = append(b.record.Hindered, check.Span{From: b.now, To: b.now + 11300*ms})
	for i := range 8 {
		m := b.Machine(scenario.NodeID("b", 6+i))
		b.Starve(m, 1200*ms, time.Second)
		b.After(2300*ms, func() { b.Starve(m, 3*time.Second, 6*time.Second) })
	}
	b.Run(4*time.Second + b.upTo(time.Second))
}

func (b bench) strayUnmissed() {
	b.earnLongGrace()
	d := 2*time.Second + b.upTo(3*time.Second)
	b.cutOff("b-3", "b-4", "b-5")
	b.After(b.upTo(d+time.Second), func() {
		if m := b.Machine(b.someHub()); b.oneIn(2) {
			b.pauseAll(ms+b.upTo(2500*ms), m.ID)
		} else {
			b.Kill(m, false)
			b.After(b.upTo(time.Second), func() { b.Start(m, scenario.DiskKept) })
		}
	})
	b.Run(d)
}

// The rest count the strays as members all along, and go on serving. So those must save nothing until the split is real,
// and the rest must merge with an island that they have never missed.
func TestLeavesStrayAndReturnWithinTheirGrace(t *testing.T) {
	onSeeds(t, unevenSites, idle(), func(b bench) {
		b.Run(8 * time.Second)
		b.set("a-0", "k", "old")
		b.awaitValues("k", "old")
		b.earnLongGrace()
		b.cutOff("b-3", "b-4", "b-5")
		splitAt := b.now
		for b.try("b-4", record.Op{Kind: record.Set, Key: []byte("k"), Value: []byte("new")}).Fate != order.Saved {
			if b.Run(10 * ms); b.now > splitAt+5*time.Second {
				b.t.Fatal("the strays saved nothing")
			}
		}
		b.t.Logf("saved after %v; the host still sees them: %v", b.now-splitAt, b.Machine("a-0").Node.Sees("b-4") != nil)
		if b.now-splitAt < fresh.MaxAge {
			b.t.Error("that is too soon")
		}
		b.Do("{do: heal}")
		b.awaitValues("k", "new") // they had shown the old value, so it is no conflict
		b.awaitHost(5*time.Second, "a-0")
	})
}
