package sim

import (
	"cmp"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/test/drill/check"
	"atoll/test/drill/scenario"
)

// Each test here is a fault that users of similar systems have reported.

const threeSites = `
name: three
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 3, ram_gib: [32, 16, 8], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 200}}
  - {name: b, nodes: 3, ram_gib: [24, 8, 4], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 100}}
  - {name: c, nodes: 3, ram_gib: [12, 4, 2], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 100}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 14ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 30}
  - {name: bc, between: [b, c], kind: wifi, rtt: 6ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 40}
  - {name: ac, between: [a, c], kind: radio, rtt: 30ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 40}
  - {name: spare, between: [a, b], kind: tunnel, rtt: 50ms, jitter: 10ms, loss: 0.02, burst: 2, mbit: 20, mtu: 1280, up: false}
`

const twoSites = `
name: two
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 2, ram_gib: [32, 16], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 200}}
  - {name: b, nodes: 2, ram_gib: [8, 4], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 100}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 20ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 3}
  - {name: spare, between: [a, b], kind: tunnel, rtt: 50ms, jitter: 10ms, loss: 0.02, burst: 2, mbit: 20, up: false}
`

func slow() Options {
	o := Defaults()
	o.Think = 5 * time.Second
	return o
}

func TestASplitOutlastsEveryTimerAndTheSeedsAreGone(t *testing.T) {
	onSeeds(t, threeSites, slow(), func(b bench) {
		b.Do("{do: split, sides: [[a], [rest]]}")
		for _, seed := range []string{"a-0", "b-0", "b-1", "c-0", "c-1"} {
			b.Kill(b.Machine(seed), true)
		}
		b.Run(time.Minute)
		b.Kill(b.Machine("a-1"), true) // the last seed
		b.Kill(b.Machine("a-2"), true)
		b.Do("{do: start, node: a-2, disk: kept}")
		b.set("c-2", "k", "far")
		b.Run(10 * time.Minute)
		b.Do("{do: heal}")
		b.awaitHost(5*time.Second, "a-2")
		b.awaitValues("k", "far")
	})
}

// healThreeWays has each of three islands write a key twice, and then joins them in two steps.
func (b bench) healThreeWays(first string) {
	b.set("a-0", "k", "before")
	b.awaitValues("k", "before")
	b.Do("{do: split, sides: [[a], [b], [c]]}")
	b.Run(2 * time.Second)
	for _, node := range []string{"c-1", "a-2", "b-0"} {
		b.set(node, "k", "early in "+node)
		b.set(node, "k", "last in "+node)
		b.Run(time.Second)
	}
	b.Do("{do: split, sides: " + first + "}")
	b.Run(3 * time.Second)
	b.Do("{do: heal}")
}

// A loser that has been listed stays listed. So what the history must end as depends on what an app saw in the merge.
func TestAThreeWaySplitHealsInEveryOrder(t *testing.T) {
	t.Parallel()
	for _, first := range []string{"[[a, b], [c]]", "[[a, c], [b]]", "[[b, c], [a]]", "[[a, b, c], [rest]]"} {
		for _, looks := range []bool{false, true} {
			t.Run(fmt.Sprint(first, " looks=", looks), func(t *testing.T) {
				onSeeds(t, threeSites, Defaults(), func(b bench) {
					b.healThreeWays(first)
					healed, listed := b.now, map[string]bool{}
					for ; b.now < healed+2*time.Second; b.Run(5 * ms) {
						for _, m := range b.machines {
							if looks && m.Fresh() {
								values := b.values(m, "k")
								for i, value := range values {
									if node, early := strings.CutPrefix(value, "early in "); early && !listed[value] && slices.Contains(values, "last in "+node) {
										b.t.Fatalf("%s is the first to list %q, though it has what replaced that: %v", m.ID, value, values)
									}
									listed[value] = listed[value] || i > 0
								}
							}
						}
					}
					var want []string
					for _, node := range []string{"b-0", "a-2", "c-1"} {
						if want = append(want, "last in "+node); listed["early in "+node] {
							want = append(want, "early in "+node)
						}
					}
					b.await(8*time.Second, fmt.Sprint("k is ", want), func(m *Machine) bool { return m.Fresh() && slices.Equal(b.values(m, "k"), want) })
				})
			})
		}
	}
}

func TestDeletedKeysStayDeleted(t *testing.T) {
	onSeeds(t, threeSites, Defaults(), func(b bench) {
		b.set("a-0", "k", "doomed")
		b.awaitValues("k", "doomed")
		b.Do("{do: kill, node: c-2}") // returns from long ago
		b.Do("{do: split, sides: [[a], [rest]]}")
		b.Run(2 * time.Second)
		b.save("a-1", record.Op{Kind: record.Del, Key: []byte("k")})
		for range 2 {
			b.Run(10 * time.Second) // the small logs fill, so there are checkpoints
			for _, m := range b.machines[:3] {
				b.Kill(m, true)
				b.Start(m, scenario.DiskKept)
			}
		}
		b.Run(5 * time.Second)
		b.Do("{do: heal}")
		b.awaitValues("k", "-")
		b.Do("{do: start, node: c-2, disk: kept}")
		b.servesOnly("c-2", "k", "-", 3*time.Second)
		b.awaitValues("k", "-")
	})
}

func TestTheHostReturnsWithoutItsData(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"empty", "old"} {
		for _, sides := range []string{"[[a-0, a-1], [rest]]", "[[a, b, c], [rest]]"} {
			t.Run(disk+sides, func(t *testing.T) {
				onSeeds(t, threeSites, Defaults(), func(b bench) {
					b.Do("{do: split, sides: " + sides + "}")
					b.Run(2 * time.Second)
					b.set("a-0", "old", "kept")
					b.Do("{do: kill, node: a-0}")
					b.Run(b.upTo(6 * time.Second))
					b.Do("{do: start, node: a-0, disk: " + disk + "}")
					b.servesOnly("a-0", "old", "kept", 4*time.Second)
					if host := b.Machine("a-1").Node.Status().Host; host != "a-0" {
						b.t.Errorf("the host is %q, not the best-ranked node", host)
					}
					b.set("a-0", "new", "too")
					b.Do("{do: heal}")
					b.awaitValues("old", "kept")
					b.awaitValues("new", "too")
				})
			})
		}
	}
}

func TestTheBestNodeReachesOnlyTwoPeersOneOfThemOneWay(t *testing.T) {
	onSeeds(t, threeSites, Defaults(), func(b bench) {
		best := b.Machine("a-0")
		for _, m := range b.machines[1:] {
			b.Cut(best, m, m.ID != "c-2" && m.ID != "a-1")
			b.Cut(m, best, m.ID != "c-2")
		}
		b.Run(5 * time.Second)
		b.awaitHost(0, "a-0")
		if changes := b.hostChanges("b-1", 30*time.Second); changes > 0 {
			b.t.Errorf("the host changed %d times", changes)
		}
	})
}

func TestTheBestNodeRebootsEveryFewSeconds(t *testing.T) {
	onSeeds(t, threeSites, Defaults(), func(b bench) {
		for reboot := range 12 {
			b.Do("{do: kill, node: a-0}")
			changes := b.hostChanges("b-1", time.Second)
			b.Do("{do: start, node: a-0, disk: kept}")
			if changes += b.hostChanges("b-1", 3*time.Second); reboot > 2 && changes > 0 {
				b.t.Errorf("the host still changed at reboot %d", reboot+1)
			}
		}
		b.awaitHost(61*time.Second, "a-0")
	})
}

func TestASiteFarBehindRejoinsOverAThinLinkThatDrops(t *testing.T) {
	o := Defaults()
	o.Think, o.CheckpointBytes = 20*time.Millisecond, 0
	onSeeds(t, twoSites, o, func(b bench) {
		b.Do("{do: link, name: ab, up: false}")
		b.Run(2 * time.Second)
		const keys, size = 100, 40 << 10 // 11 s of the link
		for i := range keys {
			b.set("a-0", fmt.Sprint("big", i), string(check.AppendValue(nil, uint32(i), check.FirstID, size)))
		}
		b.Run(5 * time.Second)
		before := b.network.model.LinkUsage(0).Bytes
		var log strings.Builder
		b.Log = io.MultiWriter(&log, cmp.Or(b.Log, io.Discard))
		queuesTheBacklog := func() bool {
			return slices.ContainsFunc(b.machines, func(m *Machine) bool { return m.Node.Queued("b-0")+m.Node.Queued("b-1") > keys*size/2 })
		}
		for range 2 {
			b.Do("{do: link, name: ab, up: true}")
			if b.RunUntil(6*time.Second, queuesTheBacklog) {
				b.t.Fatal("over half of the backlog waits in a link's queue")
			}
			b.Do("{do: link, name: ab, up: false}")
			b.Run(6 * time.Second)
		}
		b.Do("{do: link, name: ab, up: true}")
		b.await(12*time.Second, "the catch-up resumes and ends", func(m *Machine) bool { return m.Node.Store().Stats().Keys >= keys })
		begun := map[string]bool{} // by each node of site a
		for _, m := range regexp.MustCompile(`receiving a parcel from=(a-\d) records=\d+ chunks=\d\d+ resumes=0`).FindAllStringSubmatch(log.String(), -1) {
			if begun[m[1]] {
				b.t.Errorf("%s sent the backlog from its beginning again", m[1])
			}
			begun[m[1]] = true
		}
		// Each restart from the beginning would add about half. It is a known issue that only the node which built a parcel resumes it.
		used := b.network.model.LinkUsage(0).Bytes - before
		if text := fmt.Sprintf("%d bytes of backlog took %d on the link", keys*size, used); len(begun) > 1 {
			b.expectFailure(used > keys*size*2, "%s, from two nodes", text)
		} else if used > keys*size*2 || len(begun) == 0 {
			b.t.Error(text, begun)
		}
	})
}

func TestAFrozenHostWakesToHeldPackets(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{500 * time.Millisecond, 1500 * time.Millisecond, 2500 * time.Millisecond, 20 * time.Second} {
		t.Run(pause.String(), func(t *testing.T) {
			onSeeds(t, threeSites, Defaults(), func(b bench) {
				host := b.Machine("a-0")
				frozen, wakes := host.Node.Status().Epoch, b.now+pause
				b.Do(fmt.Sprintf("{do: pause, node: a-0, for: %v}", pause))
				var held order.Outcome
				host.Write(&order.Request{Ops: []record.Op{{Kind: record.Incr, Key: []byte("n"), Delta: 1}}, Done: func(o order.Outcome) { held = o }})
				b.set("b-0", "k", "new")
				replaced := b.Machine("b-0").Node.Status().Epoch != frozen
				b.Run(max(wakes-b.now, 0))
				if pause > 2*time.Second {
					b.Run(min(2*time.Second, max(0, 3*time.Second-pause)))
					b.servesOnly("a-0", "k", "new", 2*time.Second)
				}
				b.Run(3 * time.Second)
				if replaced && held.Epoch == frozen {
					b.t.Errorf("the woken host saved a write in its old epoch")
				}
				b.awaitHost(5*time.Second, "a-0")
			})
		})
	}
}

func TestNoKeyGoesBackOnANodeThatRestarts(t *testing.T) {
	onSeeds(t, threeSites, Defaults(), func(b bench) {
		for round := range 8 {
			node, value := pick(b.rand, "a-0", "a-1", "c-1"), fmt.Sprint(round)
			b.set(node, "k", value)
			b.Kill(b.Machine(node), true)
			b.Run(b.upTo(500 * time.Millisecond))
			b.Start(b.Machine(node), pick(b.rand, scenario.DiskKept, scenario.DiskOld, scenario.DiskEmpty))
			b.servesOnly(node, "k", value, 3*time.Second)
			b.awaitValues("k", value)
		}
	})
}

// The checker sees that each increment counts once. This adds that none is left in doubt.
func TestNoAnswerIsUncertainWhileTheStandbyIsInReach(t *testing.T) {
	o := Defaults()
	o.Think = 5 * time.Millisecond
	onSeeds(t, twoSites, o, func(b bench) {
		epoch := b.Machine("b-1").Node.Status().Epoch
		b.Do("{do: swap, from: ab, to: spare, gap: 200ms}")
		b.Run(2 * time.Second)
		b.Do("{do: readdress, node: host}")
		b.Run(2 * time.Second)
		if now := b.Machine("b-1").Node.Status().Epoch; now != epoch {
			b.t.Errorf("a swap and a new address changed the epoch from %s to %q", epoch, now)
		}
		b.Do("{do: kill, node: host}")
		b.Run(2 * time.Second)
		b.Do("{do: start, node: last, disk: kept}")
		b.awaitHost(5*time.Second, "a-0")
		b.Run(time.Second)
		if n := b.uncertainWrites(); n > 0 {
			b.t.Errorf("%d uncertain answers at a swap, a host crash and a handover", n)
		}
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(3 * time.Second)
		atSplit := b.uncertainWrites()
		b.Do("{do: heal}")
		b.Run(3 * time.Second)
		if n := b.uncertainWrites() - atSplit; n > 0 {
			b.t.Errorf("%d uncertain answers at a merge", n)
		}
	})
}

func TestPowerLossOfTheLeadersAndThenOfAll(t *testing.T) {
	onSeeds(t, threeSites, Defaults(), func(b bench) {
		b.set("a-0", "first", "saved")
		b.Do("{do: kill, node: a-0}")
		b.Do("{do: kill, node: a-1}")
		b.Run(3 * time.Second)
		b.set("b-0", "second", "saved")
		for _, m := range b.machines {
			b.Kill(m, true)
		}
		for _, weakestFirst := range []string{"c-2", "c-1", "b-2", "a-2", "b-1", "c-0", "a-1", "b-0", "a-0"} {
			b.Run(1500 * time.Millisecond)
			b.Start(b.Machine(weakestFirst), scenario.DiskKept)
		}
		b.awaitValues("first", "saved")
		b.awaitValues("second", "saved")
	})
}

func TestADamagedFileIsRepairedFromPeers(t *testing.T) {
	onSeeds(t, threeSites, Defaults(), func(b bench) {
		for round := range 6 {
			m, value := b.Machine(pick(b.rand, "a-0", "a-1", "b-2")), fmt.Sprint(round)
			b.set(m.ID, "k", value)
			b.Kill(m, true)
			b.Damage(m)
			b.Start(m, scenario.DiskKept)
			b.servesOnly(m.ID, "k", value, 3*time.Second)
			b.awaitValues("k", value)
		}
	})
}

func TestALeadersDiskFails(t *testing.T) {
	t.Parallel()
	for _, fault := range []DiskFault{DiskFull, DiskHangs, DiskFailsSync} {
		for _, leader := range []string{"a-0", "a-1"} {
			t.Run(fmt.Sprint(leader, " ", fault), func(t *testing.T) {
				onSeeds(t, threeSites, Defaults(), func(b bench) {
					b.BreakDisk(b.Machine(leader), fault, 8*time.Second)
					b.Run(10 * time.Millisecond)
					b.set("c-1", "k", "within 5 s")
					if s := b.Machine("c-1").Node.Status(); s.Host == leader || s.Standby == leader {
						b.t.Errorf("%s still leads: %+v", leader, s)
					}
					b.Run(8 * time.Second)
					b.awaitValues("k", "within 5 s")
					b.await(10*time.Second, "both lead again", func(m *Machine) bool {
						return m.Node.Status().Host == "a-0" && m.Node.Status().Standby == "a-1"
					})
				})
			})
		}
	}
}

// A process looks at its interfaces every 5 s.
func TestTwoNodesThatMoveAtOnceFindEachOtherThroughAThird(t *testing.T) {
	onSeeds(t, twoSites, Defaults(), func(b bench) {
		b.Do("{do: readdress, node: b-0}")
		b.Do("{do: readdress, node: b-1}")
		b.Run(5 * time.Second)
		if slices.Contains(b.Machine("b-0").Node.Neighbours(), "b-1") {
			b.t.Fatal("they never lost each other")
		}
		for _, m := range b.machines[2:] {
			m.inLoop(m.process, func() { m.Node.SetAddresses(b.network.addresses(m)) })
		}
		b.Run(3 * time.Second)
		b.Do("{do: split, sides: [[a], [b]]}")
		b.set("b-1", "k", "saved by the two")
		b.Do("{do: heal}")
		b.awaitValues("k", "saved by the two")
	})
}

func TestAWokenNodeAndAnEmptyOneDoNotMakeAnIslandOfTheirOwn(t *testing.T) {
	onSeeds(t, twoSites, Defaults(), func(b bench) {
		b.Do("{do: pause, node: b-0, for: 5s}")
		b.Do("{do: kill, node: b-1}")
		b.set("a-0", "k", "while it slept")
		b.Run(4950*time.Millisecond - b.upTo(100*time.Millisecond))
		b.Do("{do: start, node: b-1, disk: empty}")
		b.servesOnly("b-0", "k", "while it slept", 3*time.Second)
	})
}

func TestAHostThatFailsJustAfterAPauseIsReplacedInTime(t *testing.T) {
	onSeeds(t, threeSites, Defaults(), func(b bench) {
		for range 3 { // each wake acks a run of held pings
			b.Do("{do: pause, node: a-0, for: 250ms}")
			b.Run(300 * time.Millisecond)
		}
		b.Do("{do: kill, node: a-0}")
		b.awaitHost(2500*time.Millisecond, "b-0")
	})
}
