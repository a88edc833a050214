package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/status"
	"atoll/internal/island/order"
	"atoll/internal/mesh/view"
)

// keepWriting sends increments through some nodes for d, and returns at once.
func (b bench) keepWriting(d time.Duration, nodes ...string) {
	for at := time.Duration(0); at < d; at += 20 * ms {
		b.After(at, func() {
			for _, id := range nodes {
				b.Machine(id).Write(&order.Request{Ops: []record.Op{addOne}, Done: func(order.Outcome) {}})
			}
		})
	}
}

// slowSyncs has some disks finish their jobs only once in each sync, for d.
func (b bench) slowSyncs(sync, d time.Duration, machines ...*Machine) {
	for at := time.Duration(0); at < d; at += sync + time.Microsecond {
		for _, m := range machines {
			b.After(at, func() { b.BreakDisk(m, DiskHangs, sync) })
		}
	}
}

// dutiesDuring lets d pass, and lists each state of a node's epoch and of the claims in its view.
func (b bench) dutiesDuring(node string, d time.Duration) (epochs, claims []string) {
	m := b.Machine(node)
	for end := b.now + d; b.now < end; b.Run(5 * ms) {
		claim := ""
		for _, a := range m.Node.View().Members {
			claim += fmt.Sprintln(a.ID, a.Standing, a.DiskOK, a.Cache, a.Leaf, a.Health)
		}
		epochs, claims = slices.Compact(append(epochs, m.Node.Status().Epoch)), slices.Compact(append(claims, claim))
	}
	return epochs, claims
}

func TestADiskThatAllNodesShareMovesNothing(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ sync, lasts time.Duration }{{1500 * ms, ms}, {9000 * ms, ms}, {400 * ms, 10 * time.Second}, {1100 * ms, 10 * time.Second}} {
		t.Run(fmt.Sprint(c.sync), func(t *testing.T) {
			onSeeds(t, hqAndCamp(7, 6, 40), idle(), func(b bench) {
				b.runIn()
				b.keepWriting(14*time.Second, "hq-6", "camp-5")
				b.Run(time.Second + b.upTo(20*ms))
				b.slowSyncs(c.sync, c.lasts, b.machines...)
				if epochs, claims := b.dutiesDuring("hq-2", 15*time.Second); len(epochs) > 1 || len(claims) > 1 {
					b.t.Errorf("the epochs were %v, and claims changed %d times: %v", epochs, len(claims)-1, claims[:min(2, len(claims))])
				}
			})
		})
	}
}

func TestADiskThatAllNodesShareAddsNoHostToAHeal(t *testing.T) {
	onSeeds(t, hqAndCamp(7, 6, 40), idle(), func(b bench) {
		b.runIn()
		b.keepWriting(16*time.Second, "hq-6", "camp-5")
		b.Do("{do: split, sides: [[hq], [rest]]}")
		b.Run(8 * time.Second)
		b.Do("{do: heal}")
		b.awaitInstant("the sides meet", func() bool { return b.Machine("hq-0").Node.Sees("camp-0") != nil })
		b.slowSyncs(3*time.Second, ms, b.machines...)
		b.onLog = func(m *Machine, message string) {
			if m.spec.Site == 0 && message == "view elects another host" {
				b.t.Errorf("%s elects another host at %v", m.ID, b.now)
			}
		}
		b.Run(10 * time.Second)
		b.onLog = nil
	})
}

func TestASlowNodeLosesItsDutyOnce(t *testing.T) {
	t.Parallel()
	const sick = 30 * time.Second
	faults := map[string]func(b bench, node string){
		"syncs of 0.4 s":  func(b bench, node string) { b.slowSyncs(400*ms, sick, b.Machine(node)) },
		"syncs of 1.1 s":  func(b bench, node string) { b.slowSyncs(1100*ms, sick, b.Machine(node)) },
		"syncs of 4 s":    func(b bench, node string) { b.slowSyncs(4000*ms, sick, b.Machine(node)) },
		"stalls of 0.4 s": func(b bench, node string) { b.After(0, func() { b.stallEvery(600*ms, 400*ms, sick, node) }) },
	}
	for name, fault := range faults {
		for _, node := range []string{"hq-0", "hq-1", "camp-0"} { // the host, the standby and a relay
			t.Run(name+" on "+node, func(t *testing.T) {
				onSeeds(t, hqAndCamp(5, 5, 40), idle(), func(b bench) {
					b.runIn()
					b.keepWriting(sick, "hq-4", "camp-4")
					fault(b, node)
					b.Run(5 * time.Second)
					var slowest time.Duration
					for at := time.Duration(0); at < 20*time.Second; at += 170 * ms {
						b.After(at, func() {
							began := b.now
							b.Machine("camp-4").Write(&order.Request{Ops: []record.Op{addOne}, Done: func(order.Outcome) { slowest = max(slowest, b.now-began) }})
						})
					}
					if epochs, _ := b.dutiesDuring("hq-2", sick-5*time.Second); len(epochs) > 1 || slowest > 300*ms {
						b.t.Errorf("after 5 s the epochs were %v, and a write took %v", epochs, slowest)
					}
					b.awaitHost(20*time.Second, "hq-0")
				})
			})
		}
	}
}

func TestASpareKeeperIsSettledWhileABetterOneIsHeldDown(t *testing.T) {
	onSeeds(t, sixInASite, idle(), func(b bench) {
		count := func(is func(status.Summary) bool) (n int) {
			for _, m := range b.machines {
				if is(m.Node.Status()) {
					n++
				}
			}
			return n
		}
		keeps, unsettled := func(s status.Summary) bool { return s.Joined }, func(s status.Summary) bool { return !s.Settled }
		b.runIn()
		stuck := b.Machine(b.machines[0].Node.Status().Host)
		b.keepWriting(26*time.Second, "a-3")
		b.BreakDisk(stuck, DiskHangs, 25*time.Second)
		if b.Run(31 * time.Second); count(keeps) != 4 || count(unsettled) != 0 {
			b.t.Errorf("during the hold-down:%s", b.Describe())
		}
		if b.Run(12 * time.Second); count(keeps) != 3 || count(unsettled) != 0 {
			b.t.Errorf("after the hold-down:%s", b.Describe())
		}
	})
}

func TestASiteWhoseDisksAllHangLosesTheHost(t *testing.T) {
	onSeeds(t, hqAndCamp(5, 3, 300), idle(), func(b bench) {
		b.runIn()
		p := b.probe(b.Machine("camp-2"))
		b.slowSyncs(12*time.Second, ms, b.machines[:5]...)
		b.Run(11 * time.Second)
		b.expectServed(p)
	})
}

// Its island must know that, to remind its next run of the epoch.
func TestALeafWithAHungDiskSaysThatItsEpochIsUnsaved(t *testing.T) {
	onSeeds(t, hqAndCamp(7, 2, 40), idle(), func(b bench) {
		b.runIn()
		b.BreakDisk(b.Machine("hq-4"), DiskHangs, 40*time.Second)
		b.restartNow("hq-1")
		b.Run(4 * time.Second)
		if leaf := b.Machine("hq-0").Node.Sees("hq-4"); leaf.Health != view.Unsaved || !leaf.Leaf {
			b.t.Errorf("its health is %d, and it is a leaf: %v", leaf.Health, leaf.Leaf)
		}
		b.Run(30 * time.Second)
		b.expectWarning("hq-0", "disk_failed", "hq-4")
	})
}

func TestAKeeperWithASlowDiskServesItsAppsThroughAnother(t *testing.T) {
	onSeeds(t, oneSiteOf(5, 200), Defaults(), func(b bench) {
		b.Run(3 * time.Second)
		b.slowSyncs(1100*ms, 20*time.Second, b.Machine("a-2"))
		b.Run(5 * time.Second)
		b.servedThroughout(10*time.Second, "a-2")
		b.await(20*time.Second, "a-2 uses its own copy", func(m *Machine) bool { return !m.Node.Detouring() })
	})
}

// Its hold-down can last a minute, and is only for its duties.
func TestAKeeperWhoseDiskHasRecoveredSoonServesItsOwnApps(t *testing.T) {
	onSeeds(t, oneSiteOf(5, 200), Defaults(), func(b bench) {
		m := b.Machine("a-2")
		b.Run(3 * time.Second)
		b.slowSyncs(1100*ms, 5*time.Second, m)
		b.awaitInstant("it serves through another", m.Node.Detouring)
		if !b.RunUntil(20*time.Second, func() bool { return !m.Node.Detouring() }) || b.now < 8*time.Second {
			b.t.Errorf("at %v, it serves through another: %v", b.now, m.Node.Detouring())
		}
		if b.Run(time.Second); !m.Node.View().Self.Slow() {
			b.t.Error("its apps waited for its hold-down")
		}
	})
}
