package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"atoll/test/drill/scenario"
)

// The write is due when the cache crashes, at any point between two of its saves. It starts beside a keeper that lacks the write.
func TestACrashDoesNotClearTheDebtOfACacheThatChangesSides(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < 2*time.Second; phase += 500 * ms {
		t.Run(phase.String(), func(t *testing.T) {
			onSeeds(t, thinPair, idle(), func(b bench) {
				b.splitWithOld("[[b-2], [rest]]")
				b.Run(phase)
				b.set("a-0", "k", "new")
				saved, m := b.now, b.Machine("b-4")
				b.Run(2050 * ms)
				b.Kill(m, true)
				b.Do("{do: split, sides: [[b-2, b-4], [rest]]}")
				b.Run(time.Second)
				b.Start(m, scenario.DiskKept)
				b.neverStale(saved, 10*time.Second, "b-4")
				b.Mend()
			})
		})
	}
}

// A node of site c is with site a until the write is due there, and crashes. Its next run meets site b,
// which then takes the write from site a. That is away again when b and c merge.
func TestACrashDoesNotClearADebtThatAThirdSiteBrings(t *testing.T) { crashWithADebt(t, debtFaults{}) }

// The same, but the node has not even saved which epoch it follows.
func TestAHungDiskAndACrashDoNotClearADebtThatAThirdSiteBrings(t *testing.T) {
	crashWithADebt(t, debtFaults{diskHangs: true})
}

// The same, and all who know of its failed disk restart too.
func TestADebtOutlastsAHungDiskAndTheRestartOfItsWitnesses(t *testing.T) {
	crashWithADebt(t, debtFaults{diskHangs: true, witnessesRestart: true})
}

// Eight other nodes have left with failed disks before it, and a keeper notes the epochs of no more than that.
func TestTheNinthHungDiskClearsNoDebt(t *testing.T) {
	crashWithADebt(t, debtFaults{diskHangs: true, earlierHung: 8})
}

// The node sleeps through most of the new epoch, and so crashes before it knows that its disk hangs.
func TestADebtOutlastsAHungDiskThatItsNodeHadNoTimeToReport(t *testing.T) {
	t.Parallel()
	for _, sleep := range []time.Duration{1900 * ms, 4 * time.Second} {
		t.Run(sleep.String(), func(t *testing.T) { crashWithADebt(t, debtFaults{sleep: sleep}) })
	}
}

// To the others that looks like a link that flaps, and so they note only its site.
func TestOneOfManyThatWakeAndCrashTogetherKeepsItsDebtThoughItsDiskHangs(t *testing.T) {
	crashWithADebt(t, debtFaults{sleep: 1900 * ms, alongside: 20})
}

type debtFaults struct {
	diskHangs, witnessesRestart bool
	earlierHung                 int
	sleep                       time.Duration // until half a second before the crash, with a disk that hangs as the epoch opens
	alongside                   int           // so many others sleep and crash with it
}

// splitAsTheySleep returns as site a opens its epoch. The sleepers wake about 2 s later.
func (b bench) splitAsTheySleep(sides string, sleep time.Duration, sleepers []string) {
	b.Run(6 * time.Second)
	b.set("a-0", "k", "old")
	b.awaitValues("k", "old")
	b.Do("{do: split, sides: " + sides + "}")
	b.After(4400*ms-sleep, func() { b.pauseAll(sleep, sleepers...) })
	b.RunUntil(5*time.Second, func() bool { return b.Machine("a-0").follows.Host == "a-0" })
}

func crashWithADebt(t *testing.T, faults debtFaults) {
	t.Parallel()
	mesh := `
name: relay
seed: 1
duration: 1s
sites:
  - {name: a, nodes: ` + fmt.Sprint(2+faults.earlierHung) + `, ram_gib: [16, 8], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 200}}
  - {name: b, nodes: 2, ram_gib: [64, 32], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 200}}
  - {name: c, nodes: ` + fmt.Sprint(4+faults.alongside) + `, ram_gib: [12, 8, 6, 2], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 200}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 10ms, jitter: 0s, loss: 0, mbit: 100}
  - {name: ac, between: [a, c], kind: radio, rtt: 10ms, jitter: 0s, loss: 0, mbit: 3}
  - {name: bc, between: [b, c], kind: radio, rtt: 10ms, jitter: 0s, loss: 0, mbit: 3}
`
	const id = "c-2"
	crashing := []string{id}
	for i := range faults.alongside {
		crashing = append(crashing, fmt.Sprint("c-", 4+i))
	}
	sides := "[[a, " + strings.Join(crashing, ", ") + "], [rest]]"
	run := func(t *testing.T, mesh string, o Options, script func(bench)) { onSeeds(t, mesh, o, script) }
	if faults.alongside > 0 {
		run = unjudged
	}
	for _, phase := range []time.Duration{0, 330 * ms, 660 * ms} { // of the node's saves
		t.Run(phase.String(), func(t *testing.T) {
			run(t, mesh, idle(), func(b bench) {
				m := b.Machine(id)
				for _, other := range b.machines[2 : 2+faults.earlierHung] {
					b.BreakDisk(other, DiskHangs, time.Minute)
					b.After(9*time.Second, func() { b.Kill(other, true) })
				}
				if faults.diskHangs {
					b.After(5500*ms, func() { b.BreakDisk(m, DiskHangs, time.Minute) })
				}
				if faults.sleep == 0 {
					b.splitWithOld(sides)
					b.noteBulk()
					b.Run(phase)
				} else {
					b.Run(phase)
					b.splitAsTheySleep(sides, faults.sleep, crashing)
					b.noteBulk()
					b.BreakDisk(m, DiskHangs, 3*time.Second)
				}
				b.burst("a-0", 40)
				b.set("a-0", "k", "new")
				saved := b.now
				b.Run(2050 * ms)
				for _, id := range crashing {
					b.Kill(b.Machine(id), true)
				}
				b.Do("{do: split, sides: [[a], [rest]]}")
				b.Run(time.Second)
				b.Start(m, scenario.DiskKept)
				b.Run(6 * time.Second)
				b.Do("{do: split, sides: [[a, b], [c]]}")
				b.Run(8 * time.Second)
				for range 7 { // so that no opening names a host of site a any more
					b.restartNow("b-1")
					b.Run(3 * time.Second)
				}
				b.Do("{do: split, sides: [[a], [b], [c]]}")
				if faults.witnessesRestart {
					b.Run(3 * time.Second)
					b.restartNow("b-0")
					b.restartNow("b-1")
				}
				b.Run(5 * time.Second)
				b.Do("{do: split, sides: [[a], [rest]]}")
				b.await(5*time.Second, "the merge begins", func(o *Machine) bool { return o != m || m.follows.Host == "b-0" })
				b.neverStale(saved, 8*time.Second, id)
				b.Mend()
			})
		})
	}
}
