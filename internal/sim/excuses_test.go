package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/internal/cache"
	"atoll/internal/drill/scenario"
)

// These ask what would excuse a node that lacked a write, whatever the node really does.

const slowRadio = `
name: far
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 3, ram_gib: [32, 16, 8], lan: {rtt: 2ms, mbit: 200}}
  - {name: b, nodes: 2, ram_gib: [4, 2], lan: {rtt: 2ms, mbit: 200}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 20ms, mbit: 1}
`

// heldUpWrite saves a write in site a that takes over 8 s to reach site b.
func heldUpWrite(t *testing.T) (bench, *savedWrite) {
	t.Parallel()
	sc, err := scenario.Parse([]byte(slowRadio))
	if err != nil {
		t.Fatal(err)
	}
	o := slow()
	o.Roles, o.Log = []cache.Role{cache.RoleKeeper}, logWriter()
	w, err := New(sc, 1, o)
	if err != nil {
		t.Fatal(err)
	}
	b := bench{w, t}
	b.Run(3 * time.Second)
	b.Burst(b.Machine("a-0"), bytesIn(10*time.Second, 1))
	b.Run(300 * time.Millisecond)
	b.set("a-0", "k", "new")
	return b, b.saved[slices.IndexFunc(b.saved, func(s *savedWrite) bool { return string(s.Key) == "k" })]
}

// excusedAfter lets d pass, and requires these excuses for b-1.
func (b bench) excusedAfter(d time.Duration, s *savedWrite, waived, merging bool) {
	b.t.Helper()
	b.Run(d)
	m := b.Machine("b-1")
	if m.holds().Has(s.Dot) {
		b.t.Fatalf("b-1 has the write at %v", b.now)
	}
	if got := b.waived(m, s, b.now); got != waived {
		b.t.Errorf("at %v the waiver is %v", b.now, got)
	}
	if got := b.merging(m, s); got != merging {
		b.t.Errorf("at %v the merge is %v: %s", b.now, got, b.whyNoMerge(m, s))
	}
}

func (b bench) pauseEach(d time.Duration, nodes ...string) {
	for _, id := range nodes {
		b.Do(fmt.Sprintf("{do: pause, node: %s, for: %v}", id, d))
	}
}

func TestARealSplitWaivesAnOldWriteUntilItsHolderIsBack(t *testing.T) {
	b, s := heldUpWrite(t)
	b.excusedAfter(2100*time.Millisecond, s, false, false)
	b.Do("{do: split, sides: [[a], [b]]}")
	b.excusedAfter(1990*time.Millisecond, s, false, false)
	b.excusedAfter(20*time.Millisecond, s, true, false)
	b.Do("{do: heal}")
	b.RunUntil(detourTime, b.whole)
	b.excusedAfter(1950*time.Millisecond, s, true, false)
	b.excusedAfter(100*time.Millisecond, s, false, false)
}

func TestAWriteThatARealSplitCaughtYoungWaitsForTheMerge(t *testing.T) {
	b, s := heldUpWrite(t)
	b.Do("{do: split, sides: [[a], [b]]}")
	b.excusedAfter(1990*time.Millisecond, s, false, false)
	b.excusedAfter(20*time.Millisecond, s, true, true)
	b.Do("{do: heal}")
	b.RunUntil(detourTime, b.whole)
	b.excusedAfter(2100*time.Millisecond, s, false, true)
}

func TestAShortStallOfEveryHolderExcusesNothing(t *testing.T) {
	b, s := heldUpWrite(t)
	b.pauseEach(time.Second, "a-0", "a-1", "a-2")
	b.excusedAfter(2100*time.Millisecond, s, false, false)
	b.excusedAfter(time.Second, s, false, false)
}

func TestLostLeadersExcuseNothingWhileAKeeperHasTheWrite(t *testing.T) {
	b, s := heldUpWrite(t)
	b.RunUntil(time.Second, func() bool { return b.Machine("a-2").holds().Has(s.Dot) })
	b.BreakDisk(b.Machine("a-2"), DiskHangs, 5*time.Second)
	b.Kill(b.Machine("a-0"), true)
	b.pauseEach(5*time.Second, "a-1")
	b.excusedAfter(4*time.Second, s, false, false)
}

// The host's death is a real split, but not from the write's other holders.
func TestADeadHostAndAShortStallExcuseNothing(t *testing.T) {
	b, s := heldUpWrite(t)
	b.Kill(b.Machine("a-0"), true)
	b.Run(3 * time.Second)
	b.pauseEach(100*time.Millisecond, "a-1", "a-2")
	b.excusedAfter(time.Second, s, false, false)
}

func TestOnlyANodesOwnRunningTimeMakesASplitReal(t *testing.T) {
	for name, stop := range map[string]func(b bench){
		"freeze": func(b bench) {
			b.pauseEach(3*time.Second, "b-0", "b-1")
			b.Run(3 * time.Second)
		},
		"restart": func(b bench) {
			b.Kill(b.Machine("b-0"), true)
			b.Kill(b.Machine("b-1"), true)
			b.Run(time.Second)
			b.Start(b.Machine("b-0"), scenario.DiskKept)
			b.Start(b.Machine("b-1"), scenario.DiskKept)
		},
	} {
		t.Run(name, func(t *testing.T) {
			b, s := heldUpWrite(t)
			b.Run(2100 * time.Millisecond)
			b.Do("{do: split, sides: [[a], [b]]}")
			b.Run(time.Second)
			stop(b)
			b.excusedAfter(1990*time.Millisecond, s, false, false)
			b.excusedAfter(20*time.Millisecond, s, true, name == "restart") // which forgets what it owed
		})
	}
}

// The host's death makes its absence a real split, but the write's other holders were in reach.
func TestAHostsDeathExcusesNothingThatAShortBreakOrAFreezeHeldUp(t *testing.T) {
	for name, fault := range map[string]func(bench){
		"short break":  func(b bench) { b.Do("{do: split, sides: [[a], [b]]}") },
		"short freeze": func(b bench) { b.pauseEach(500*time.Millisecond, "b-1") },
		"long freeze":  func(b bench) { b.pauseEach(3*time.Second, "b-1") },
	} {
		t.Run(name, func(t *testing.T) {
			b, _ := heldUpWrite(t)
			fault(b)
			b.Run(20 * time.Millisecond)
			b.set("a-0", "later", "new")
			s := b.saved[slices.IndexFunc(b.saved, func(s *savedWrite) bool { return string(s.Key) == "later" })]
			b.Run(50 * time.Millisecond)
			b.Kill(b.Machine("a-0"), true)
			b.Do("{do: heal}")
			b.excusedAfter(5500*time.Millisecond, s, false, false)
		})
	}
}
