package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/test/drill/check"
	"atoll/test/drill/scenario"
)

// No second host may save a write before the split is real.

// expectNoEpochOf lets d pass, and fails if a node follows one of the hosts.
func (b bench) expectNoEpochOf(d time.Duration, hosts ...string) {
	b.t.Helper()
	for began := b.now; b.now < began+d; b.Run(5 * ms) {
		for _, m := range b.machines {
			if m.Running() && slices.Contains(hosts, m.follows.Host) {
				b.t.Fatalf("after %v, %s follows %s", b.now-began, m.ID, m.follows.Host)
			}
		}
	}
}

func TestAShortBreakMakesNoSecondHost(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ gap, rtt int }{{1000, 20}, {1900, 20}, {1900, 300}, {1000, 600}, {1200, 700}, {1500, 700}, {1700, 600}, {0, 1600}, {300, 900}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			onSeeds(t, hqAndCamp(3, 3, 20)+spare("hq", "camp", c.rtt), light(), func(b bench) {
				b.runIn()
				if c.rtt >= 900 || c.rtt >= 700 && c.gap >= 1500 { // an expected failure: such a join can miss the promised 5 s
					b.record.Hindered = append(b.record.Hindered, check.Span{From: b.now, To: b.now + 5*time.Duration(c.rtt)*ms})
				}
				b.Do(fmt.Sprintf("{do: swap, from: radio, to: spare, gap: %dms}", c.gap))
				b.expectNoEpochOf(12*time.Second, "camp-0", "camp-1", "camp-2")
				b.awaitHost(0, "hq-0")
				b.Do("{do: link, name: radio, up: true}")
			})
		})
	}
}

// The standby's side goes on at once, so the host's must wait.
func TestAShortBreakBetweenAHostAndItsStandbyMakesNoSecondHost(t *testing.T) {
	onSeeds(t, hqAndCamp(6, 2, 20), light(), func(b bench) {
		b.runIn()
		first := b.Machine("hq-0").follows
		b.Do("{do: split, sides: [[hq-1, hq-5], [rest]]}")
		if b.RunUntil(1900*ms, func() bool { return b.Machine("hq-0").follows != first }) {
			b.t.Errorf("hq-0 has opened %v without its standby", b.Machine("hq-0").follows)
		}
		b.Do("{do: heal}")
		b.Run(5 * time.Second)
	})
}

func TestABreakThatTwoLeavesBridgeMakesNoSecondHost(t *testing.T) {
	onSeeds(t, hqAndCamp(10, 10, 20), light(), func(b bench) {
		b.runIn()
		for _, from := range b.machines {
			for _, to := range b.machines {
				if from.spec.Site != to.spec.Site && !(from.index%10 == 3 && to.index%10 == 3) { // the lowest of each site
					b.Cut(from, to, true)
				}
			}
		}
		b.expectOnlyHost("hq-0", 6*time.Second)
	}, 3, 4)
}

// Their shared switch is so much nearer than the others that they hear each other first.
func TestLeadersThatWakeTogetherSaveNothingBesideTheNewHost(t *testing.T) {
	t.Parallel()
	lock := func(owner string) record.Op {
		return record.Op{Kind: record.Set, Cond: record.IfAbsent, Key: []byte("lock"), Value: []byte(owner)}
	}
	for _, pauses := range [][]time.Duration{{5 * time.Second}, {1900 * ms, 1900 * ms, 1900 * ms}} {
		t.Run(fmt.Sprint(pauses), func(t *testing.T) {
			onSeeds(t, hqAndCamp(2, 2, 20), idle(), func(b bench) {
				b.runIn()
				var at time.Duration
				for _, d := range pauses {
					b.After(at, func() {
						for _, node := range []string{"hq-0", "hq-1"} {
							b.Apply(scenario.Event{Do: scenario.DoPause, Node: node, For: d})
						}
					})
					at += d + 100*ms
				}
				wake := b.now + at - 100*ms
				b.Run(2500 * ms)
				b.save("camp-0", lock("first"))
				b.Run(wake - b.now + 50*time.Microsecond)
				var second order.Outcome
				b.Machine("hq-0").Write(&order.Request{Ops: []record.Op{lock("second")}, Done: func(o order.Outcome) { second = o }})
				if b.Run(8 * time.Second); second.Fate == order.Saved && second.Results[0].Status == record.Applied {
					b.t.Errorf("epoch %s granted the lock again", second.Epoch)
				}
			})
		})
	}
}

func TestTwoShortBreaksMakeNoSecondHost(t *testing.T) {
	onSeeds(t, hqAndCamp(3, 3, 40), light(), func(b bench) {
		b.runIn()
		for _, d := range [][2]time.Duration{{1500 * ms, 300 * ms}, {1150 * ms, 6 * time.Second}} {
			b.Do("{do: link, name: radio, up: false}")
			b.Run(d[0])
			b.Do("{do: link, name: radio, up: true}")
			b.expectNoEpochOf(d[1], "camp-0", "camp-1", "camp-2")
		}
	})
}

// The camp's split was real long before, so it is no reason to wait.
func TestLeadersThatKeepStallingServeWhileASiteIsAway(t *testing.T) {
	onSeeds(t, hqAndCamp(4, 2, 20), idle(), func(b bench) {
		b.runIn()
		b.Do("{do: link, name: radio, up: false}")
		b.Run(6 * time.Second)
		p := b.probe(b.Machine("hq-2"))
		for range 6 {
			for _, node := range []string{"hq-0", "hq-1"} {
				b.Apply(scenario.Event{Do: scenario.DoPause, Node: node, For: 1100 * ms})
			}
			b.Run(2600 * ms)
		}
		if reads, writes := p.stop(); max(reads, writes) > 5*time.Second {
			b.t.Errorf("hq-2 went %v with no read, and %v with no write", reads, writes)
		}
		b.Do("{do: link, name: radio, up: true}")
	})
}

// Writes that are held from the break on run out of time after 2.5 s, and their retries then swamp the new host.
func TestASideElectsAsSoonAsItsSplitIsReal(t *testing.T) {
	onSeeds(t, hqAndCamp(3, 3, 20), idle(), func(b bench) {
		b.runIn()
		p := b.probe(b.Machine("camp-1"))
		b.Do("{do: link, name: radio, up: false}")
		b.expectNoEpochOf(2*time.Second, "camp-0", "camp-1", "camp-2")
		b.Run(3 * time.Second)
		if _, writes := p.stop(); writes > 2500*ms {
			b.t.Errorf("camp-1 went %v with no write", writes)
		}
		b.Do("{do: link, name: radio, up: true}")
	})
}

// A view shows a break almost a second late. To count the split from then would hold reads, and so compare-and-sets, beyond the opening.
func TestReadsReturnWithTheHostOfACutOffSide(t *testing.T) {
	onSeeds(t, hqAndCamp(6, 6, 20), light(), func(b bench) {
		b.runIn()
		b.Do("{do: link, name: radio, up: false}")
		m := b.Machine("camp-2")
		b.RunUntil(3*time.Second, func() bool { return m.follows.Host == "camp-0" })
		if !b.RunUntil(150*ms, m.Fresh) { // two proofs
			b.t.Error("camp-2 has a host, and still holds its reads")
		}
		b.Do("{do: link, name: radio, up: true}")
	})
}
