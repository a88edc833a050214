package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"atoll/test/drill/check"
	"atoll/test/drill/scenario"
)

// Each test here is a way in which a change of hosts, with no node lost, left writes uncertain or waiting.

var threeClearSites = strings.ReplaceAll(threeSites, "loss: 0.02", "loss: 0")

func busy() Options {
	o := Defaults()
	o.Think = 10 * time.Millisecond
	return o
}

// expectCertain runs a change of hosts, and 3 s more.
func (b bench) expectCertain(change func()) {
	b.t.Helper()
	before := b.uncertainWrites()
	change()
	b.Run(3 * time.Second)
	if n := b.uncertainWrites() - before; n > 0 {
		b.t.Errorf("%d uncertain answers", n)
	}
}

// awaitHandover restarts a-0, and returns as it calls on b-0 and b-1 to hand over.
func (b bench) awaitHandover() {
	b.t.Helper()
	best := b.Machine("a-0")
	b.Kill(best, false)
	b.Run(3 * time.Second)
	b.Start(best, scenario.DiskKept)
	b.awaitInstant("a-0 is ready", func() bool { return best.Node.Status().Ready })
}

// The old host takes its standby's report and the advert of the call in one turn, before its view has changed.
func TestAReportThatOvertakesItsCallIsNotLost(t *testing.T) {
	onSeeds(t, threeClearSites, busy(), func(b bench) {
		b.awaitHandover()
		b.expectCertain(func() {
			b.Do("{do: pause, node: b-0, for: 60ms}")
			if !b.RunUntil(110*time.Millisecond, func() bool { return b.Machine("a-0").follows.Host == "a-0" }) {
				b.t.Error("a-0 is still waiting for a report")
			}
		})
	})
}

func TestACallerWaitsForASlowStandbyThatItsHostStillHears(t *testing.T) {
	onSeeds(t, threeClearSites, busy(), func(b bench) {
		b.awaitHandover()
		b.expectCertain(func() { b.Do("{do: pause, node: b-1, for: 160ms}") })
	})
}

func TestAHostThatCallsForAMergeWaitsForItsOwnSlowStandby(t *testing.T) {
	onSeeds(t, threeClearSites, busy(), func(b bench) {
		b.Do("{do: split, sides: [[a], [rest]]}")
		b.Run(3 * time.Second)
		b.expectCertain(func() {
			b.Do("{do: heal}")
			b.awaitInstant("a-0 sees the others", func() bool { return b.Machine("a-0").Node.Status().Members > 3 })
			b.Do("{do: pause, node: a-1, for: 160ms}")
		})
	})
}

// Two of them often open an epoch that ends before it has taken over either's last writes.
func TestNoAnswerIsUncertainWhenThreeIslandsMeetAtOnce(t *testing.T) {
	onSeeds(t, threeClearSites, busy(), func(b bench) {
		for range 3 {
			b.Do("{do: split, sides: [[a], [b], [c]]}")
			b.Run(3 * time.Second)
			b.expectCertain(func() { b.Do("{do: heal}") })
		}
	}, 8000024, 8030018)
}

func TestAMergeUnderLoadLeavesNoWriteUncertain(t *testing.T) {
	underPeak(t, twoSitesWithCaches, func(b bench, p *Peak) {
		for range 2 {
			b.Do("{do: split, sides: [[base], [rest]]}")
			b.Run(5 * time.Second)
			atSplit := p.Uncertain
			if b.expectCertain(func() { b.Do("{do: heal}") }); p.Uncertain > atSplit {
				b.t.Errorf("%d uncertain answers to the load", p.Uncertain-atSplit)
			}
		}
	})
}

func TestAHostDoesNotWaitForWhatALateJoinerBroughtAlong(t *testing.T) {
	onSeeds(t, strings.ReplaceAll(threeClearSites, "burst: 2, mbit: ", "burst: 2, mbit: 3."), Defaults(), func(b bench) {
		b.Do("{do: split, sides: [[a], [b], [c]]}")
		b.Run(2 * time.Second)
		for i := range 50 { // 7 s of the link
			b.set("b-0", fmt.Sprint("big", i), string(check.AppendValue(nil, uint32(i), check.FirstID, 60<<10)))
		}
		b.Run(5 * time.Second)
		b.Do("{do: split, sides: [[a], [b-2], [c], [rest]]}")
		b.Run(time.Second)
		b.Do("{do: split, sides: [[a, b-2], [c], [rest]]}") // it brings no epoch, so no call waits for it
		b.awaitEpochOf("a-0", "b-2")
		b.Do("{do: split, sides: [[a, b-2, c], [rest]]}")
		if b.RunUntil(4*time.Second, func() bool { return !b.Machine("a-0").Fresh() }) {
			b.t.Errorf("a-0 refuses reads:%s", b.Describe())
		}
		b.Do("{do: heal}")
		b.Run(10 * time.Second)
	})
}

// The new host lacks its predecessor's last batches, so it needs another epoch. That one must not wait out the split again.
func TestASplitJustAfterAHandoverIsWaitedOutOnce(t *testing.T) {
	onSeeds(t, threeClearSites, busy(), func(b bench) {
		b.awaitHandover()
		b.awaitInstant("a-0 is the host", func() bool { return b.Machine("a-0").follows.Host == "a-0" })
		b.Do("{do: split, sides: [[a], [rest]]}")
		b.Run(3500 * time.Millisecond)
		if _, write := b.longestWaits(time.Second, "a-1"); write > 500*time.Millisecond {
			b.t.Errorf("a write waited %v more", write)
		}
	})
}
