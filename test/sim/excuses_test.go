package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/internal/role/cache"
	"atoll/test/drill/scenario"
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

// Word of site c takes 300 ms to get from site b to site a.
const longChain = `
name: chain
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 2, ram_gib: [32, 16], lan: {rtt: 2ms, mbit: 200}}
  - {name: b, nodes: 2, ram_gib: [8, 4], lan: {rtt: 2ms, mbit: 200}}
  - {name: c, nodes: 2, ram_gib: [4, 2], lan: {rtt: 2ms, mbit: 200}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 600ms, mbit: 20}
  - {name: bc, between: [b, c], kind: radio, rtt: 4ms, mbit: 20}
`

// keepersAtRest is a mesh of keepers that has run for a while.
func keepersAtRest(t *testing.T, mesh string) bench {
	t.Parallel()
	sc, err := scenario.Parse([]byte(mesh))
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
	return b
}

func withFullRadio(t *testing.T) bench {
	b := keepersAtRest(t, slowRadio)
	b.Burst(b.Machine("a-0"), bytesIn(10*time.Second, 1))
	b.Run(300 * time.Millisecond)
	return b
}

// heldUpWrite saves a write in site a that takes over 8 s to reach site b.
func heldUpWrite(t *testing.T) (bench, *savedWrite) {
	b := withFullRadio(t)
	return b, b.saveInA("k")
}

func (b bench) saveInA(key string) *savedWrite {
	b.set("a-0", key, "new")
	return b.saved[slices.IndexFunc(b.saved, func(s *savedWrite) bool { return string(s.Key) == key })]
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
	t.Parallel()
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
			b.excusedAfter(20*time.Millisecond, s, true, false)
		})
	}
}

// The host's death makes its absence a real split, but the write's other holders were in reach.
func TestAHostsDeathExcusesNothingThatAShortBreakOrAFreezeHeldUp(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(bench){
		"short break":  func(b bench) { b.Do("{do: split, sides: [[a], [b]]}") },
		"short freeze": func(b bench) { b.pauseEach(500*time.Millisecond, "b-1") },
		"long freeze":  func(b bench) { b.pauseEach(3*time.Second, "b-1") },
	} {
		for _, awaited := range []bool{true, false} { // the first write's OK, which waits for the radio
			t.Run(fmt.Sprint(name, " ", awaited), func(t *testing.T) {
				b := withFullRadio(t)
				backlog := b.Machine("a-0").holds()
				if awaited {
					b.saveInA("k")
				} else {
					b.send("a-0", setOp("k", "new"))
				}
				fault(b)
				b.Run(20 * time.Millisecond)
				s := new(*b.saveInA("later"))
				s.Dot.Seq = backlog[0].Last // a new parent may send the last batches ahead of the backlog
				b.Run(50 * time.Millisecond)
				b.Kill(b.Machine("a-0"), true)
				b.Do("{do: heal}")
				b.excusedAfter(5500*time.Millisecond, s, false, false)
			})
		}
	}
}

func TestNoRestartMakesADebtAMerges(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		ran   time.Duration // since the write was due
		disk  scenario.Disk
		hangs bool
	}{
		"it had time to save the debt": {2100 * time.Millisecond, scenario.DiskKept, false},
		"it had not":                   {1900 * time.Millisecond, scenario.DiskKept, false},
		"its disk hung":                {2100 * time.Millisecond, scenario.DiskKept, true},
		"its disk is new":              {2100 * time.Millisecond, scenario.DiskEmpty, false},
		"its disk was put back":        {2100 * time.Millisecond, scenario.DiskOld, false},
	} {
		t.Run(name, func(t *testing.T) {
			b, s := heldUpWrite(t)
			m := b.Machine("b-1")
			b.Run(lease + 100*time.Millisecond)
			b.Do("{do: split, sides: [[a], [b]]}")
			if c.hangs {
				b.BreakDisk(m, DiskHangs, c.ran)
			}
			b.Run(c.ran - 100*time.Millisecond)
			b.Kill(m, true)
			b.Start(m, c.disk)
			b.excusedAfter(2100*time.Millisecond, s, true, false)
		})
	}
}

func TestOnlyAStopInASplitLetsANodeTakeItsIslandsWord(t *testing.T) {
	t.Parallel()
	for _, later := range []time.Duration{10 * time.Millisecond, 2100 * time.Millisecond} {
		t.Run(fmt.Sprint("a later pause of ", later), func(t *testing.T) {
			b, s := heldUpWrite(t)
			b.Do("{do: split, sides: [[a], [b]]}")
			b.Run(time.Second)
			b.pauseEach(2100*time.Millisecond, "b-1")
			b.Run(1500 * time.Millisecond)
			b.Do("{do: heal}")
			b.RunUntil(detourTime, b.whole)
			b.excusedAfter(1950*time.Millisecond, s, true, false)
			b.excusedAfter(100*time.Millisecond, s, false, false)
			b.pauseEach(later, "b-1")
			b.excusedAfter(later+100*time.Millisecond, s, false, false)
			if witness := b.Machine("b-0"); !b.merging(witness, s) || witness.holds().Has(s.Dot) {
				t.Error("the write is not still in b-0's merge")
			}
		})
	}
}

// The host returns at once with no disk, so the only real split is that from the standby.
func TestARealSplitFromTheOnlyHolderMakesAMerge(t *testing.T) {
	b, s := heldUpWrite(t)
	b.pauseEach(4*time.Second, s.standby.ID)
	for _, m := range b.machines[:3] {
		if m != s.standby {
			b.Kill(m, true)
			b.Start(m, scenario.DiskEmpty)
		}
	}
	b.excusedAfter(1990*time.Millisecond, s, false, false)
	b.excusedAfter(20*time.Millisecond, s, true, true)
}

func TestADeadSaverDoesNotMakeALaterSplitsDebtAMerges(t *testing.T) {
	t.Parallel()
	for _, saver := range []string{"a-0", "a-1"} {
		t.Run(saver, func(t *testing.T) {
			b, s := heldUpWrite(t)
			b.Kill(b.Machine(saver), true)
			b.Run(2100 * time.Millisecond)
			b.Do("{do: split, sides: [[a], [b]]}")
			b.excusedAfter(2100*time.Millisecond, s, true, false)
		})
	}
}

func TestAStandbysReturnExcusesNoWriteOfThisSidesHost(t *testing.T) {
	b, _ := heldUpWrite(t)
	b.pauseEach(2100*time.Millisecond, "a-1")
	b.Run(2100 * time.Millisecond)
	b.RunUntil(detourTime, b.whole)
	s := b.saveInA("later")
	s.standby, s.epoch = b.Machine("a-1"), "one that b-1 has missed"
	b.excusedAfter(0, s, false, false)
}

// Site a has yet to hear of the break when it is mended, so its view is whole only by being out of date.
func TestABreakEndsWhenWordOfThatHasCome(t *testing.T) {
	b := keepersAtRest(t, longChain)
	b.Do("{do: split, sides: [[a, b], [c]]}")
	b.RunUntil(lease, func() bool { return b.Machine("b-0").Node.Sees("c-0") == nil })
	b.Do("{do: heal}")
	healed := b.now
	b.RunUntil(detourTime, b.whole)
	if took := b.now - healed; took < 300*time.Millisecond || took > 600*time.Millisecond {
		t.Errorf("the break ended %v after the heal", took)
	}
}

func TestABreakIsRealOnlyForNodesThatHeardOfItsEndTooLate(t *testing.T) {
	t.Parallel()
	for length, want := range map[time.Duration][2]bool{
		1400 * time.Millisecond: {false, false},
		1750 * time.Millisecond: {false, true},
		2010 * time.Millisecond: {true, true},
	} {
		t.Run(length.String(), func(t *testing.T) {
			b := keepersAtRest(t, longChain)
			b.Do("{do: split, sides: [[a, b], [c]]}")
			b.Run(length)
			b.Do("{do: heal}")
			healed := b.now
			b.Run(detourTime)
			for i, id := range []string{"b-0", "a-0"} {
				if g, _ := b.gapAt(b.Machine(id).index, b.Machine("c-0").index, healed); g.realBy(b.now) != want[i] {
					t.Errorf("for %s the break %v is real: %v", id, g, !want[i])
				}
			}
		})
	}
}

func TestTheSetUpWaitsLongerOnlyForAHoldDown(t *testing.T) {
	t.Parallel()
	t.Run("a keeper is held down", func(t *testing.T) {
		b := keepersAtRest(t, slowRadio)
		for m, flaps := b.Machine("b-1"), 0; flaps < 6; flaps++ {
			b.Kill(m, false)
			b.Start(m, scenario.DiskKept)
			b.Run(3 * time.Second)
		}
		began := b.now
		if err := b.preload(); err != nil || b.now-began <= mergeLimit {
			t.Errorf("after %v: %v", b.now-began, err)
		}
	})
	t.Run("a keeper is behind", func(t *testing.T) {
		b := keepersAtRest(t, slowRadio)
		b.Burst(b.Machine("a-0"), bytesIn(45*time.Second, 1))
		began := b.now
		if err := b.preload(); err == nil || b.now-began > mergeLimit {
			t.Errorf("after %v: %v", b.now-began, err)
		}
	})
}

// The break from a dead host never ends, so every later pause lies in it.
func TestADeadHostDoesNotLetALaterPauseTakeAnIslandsWord(t *testing.T) {
	t.Parallel()
	for _, later := range []time.Duration{10 * time.Millisecond, 2100 * time.Millisecond} {
		t.Run(later.String(), func(t *testing.T) {
			b, s := heldUpWrite(t)
			b.Do("{do: split, sides: [[a], [b]]}")
			b.Kill(b.Machine("a-0"), true)
			b.Run(time.Second)
			b.pauseEach(2100*time.Millisecond, "b-1")
			b.Run(1500 * time.Millisecond)
			b.Do("{do: heal}")
			b.excusedAfter(3500*time.Millisecond, s, false, false)
			b.pauseEach(later, "b-1")
			b.excusedAfter(later+100*time.Millisecond, s, false, false)
			if witness := b.Machine("b-0"); !b.merging(witness, s) || witness.holds().Has(s.Dot) {
				t.Error("the write is not still in b-0's merge")
			}
		})
	}
}
