package sim

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/test/drill/scenario"
)

// rebootB leaves site b cut off, with wall clocks that are so far out, after five minutes with no power.
func (b bench) rebootB(wrong time.Duration) {
	b.cutOffB()
	b.switchOff("b")
	b.Run(5 * time.Minute)
	b.switchOn("b", wrong)
}

func TestTheLaterWriteWinsAfterARebootWithWrongClocks(t *testing.T) {
	t.Parallel()
	for wrong, gap := range map[time.Duration]time.Duration{time.Hour: 5 * time.Second, 8 * time.Second: 5 * time.Second, in1970: 70 * time.Second} {
		t.Run(wrong.String(), func(t *testing.T) {
			onSeeds(t, twoPairs, idle(), func(b bench) {
				b.set("a-1", "deleted", "old")
				b.awaitValues("deleted", "old")
				b.rebootB(wrong)
				b.set("b-1", "by a", "earlier")
				b.set("a-1", "by b", "earlier")
				b.set("b-1", "deleted", "earlier")
				b.Run(gap)
				b.set("a-1", "by a", "later")
				b.set("b-1", "by b", "later")
				b.del("a-1", "deleted")
				b.Run(10 * time.Second)
				b.Do("{do: heal}")
				b.Run(6 * time.Second)
				b.awaitValues("by a", "later", "earlier")
				b.awaitValues("by b", "later", "earlier")
				b.wantOn([]string{"a-0", "b-1"}, "deleted", "-", "earlier")
			})
		})
	}
}

func TestAWrongClocksWinnerStaysOnceAnAppHasCountedOnIt(t *testing.T) {
	unjudged(t, twoPairs, idle(), func(b bench) {
		b.rebootB(time.Hour)
		b.set("b-1", "k", "100")
		b.Run(5 * time.Second)
		b.set("a-1", "k", "200")
		b.Do("{do: heal}")
		b.awaitInstant("the host has both", func() bool {
			own := b.Machine("a-0").Node.Store()
			return own != nil && own.State([]byte("k")).Forked()
		})
		b.add("a-0", "k", 1)
		b.Run(6 * time.Second)
		b.awaitValues("k", "101", "200")
	})
}

func TestAValueThatAWrongClockMadeLoseKeepsItsDeadline(t *testing.T) {
	unjudged(t, twoPairs, idle(), func(b bench) {
		b.rebootB(time.Hour)
		b.set("b-1", "lock", "earlier")
		b.Run(5 * time.Second)
		b.save("a-1", lasting(record.Op{Key: []byte("lock"), Value: []byte("later")}, time.Minute))
		b.Do("{do: heal}")
		b.Run(6 * time.Second)
		b.awaitValues("lock", "later", "earlier")
		if left := b.lifeLeft("a-0", "lock"); left < 50*time.Second || left > 55*time.Second {
			b.t.Errorf("the lock has %v left", left)
		}
	})
}

// inBothOrders has site b reboot with clocks that are ahead, and then behind. The later write is the one that those clocks would make lose.
func inBothOrders(t *testing.T, mesh string, script func(b bench, earlier, later string, between func())) {
	t.Parallel()
	for wrong, nodes := range map[time.Duration][2]string{time.Hour: {"b-1", "a-1"}, in1970: {"a-1", "b-1"}} {
		t.Run(wrong.String(), func(t *testing.T) {
			t.Parallel()
			unjudged(t, mesh, idle(), func(b bench) {
				b.rebootB(wrong)
				script(b, nodes[0], nodes[1], func() { b.Run(70 * time.Second) })
			})
		})
	}
}

func TestALaterCountMemberOrTimedValueWinsAfterARebootWithWrongClocks(t *testing.T) {
	inBothOrders(t, twoPairs, func(b bench, earlier, later string, between func()) {
		hash := []byte("ward")
		open, field := record.OpenOp(record.TypeHash, hash, 1), record.AppendRowKey(nil, record.TypeHash, hash, "beds")
		for _, key := range []string{"n", "lock", "brief"} {
			b.set(earlier, key, "100")
		}
		b.save(earlier, open, record.Op{Key: field, Value: []byte("100")})
		between()
		b.set(later, "n", "200")
		b.add(later, "n", 1)
		b.save(later, open, record.Op{Key: field, Value: []byte("200")})
		b.save(later, lasting(plainSet("lock", "200"), time.Minute))
		b.save(later, lasting(plainSet("brief", "200"), time.Second))
		b.Run(3 * time.Second)
		b.Do("{do: heal}")
		b.Run(6 * time.Second)
		b.awaitValues("n", "201", "100")
		b.awaitValues(string(field), "200", "100")
		b.awaitValues("lock", "200", "100")
		b.awaitValues("brief", "-", "100")
		if left := b.lifeLeft("a-0", "lock"); left < 48*time.Second || left > 52*time.Second {
			b.t.Errorf("the lock has %v left", left)
		}
	})
}

func TestTheLaterWriteWinsThoughTheKeepersWithTheWrongClockRestart(t *testing.T) {
	for _, before := range []time.Duration{5 * time.Second, 0, -700 * ms} { // the heal
		t.Run(before.String(), func(t *testing.T) {
			inBothOrders(t, twoPairs, func(b bench, earlier, later string, between func()) {
				b.set(earlier, "k", "earlier")
				between()
				b.set(later, "k", "later")
				b.After(max(before, 0), func() { b.Do("{do: heal}") })
				b.Run(max(-before, 0))
				for _, m := range b.pair("b") {
					b.Kill(m, false)
				}
				b.startAll(scenario.DiskKept, b.pair("b")...)
				b.Run(12 * time.Second)
				b.awaitValues("k", "later", "earlier")
			})
		})
	}
}

// Site c keeps the true time, and stays away while the other two merge.
func TestTheLaterWriteWinsAfterWrongClocksWhileOthersAreAway(t *testing.T) {
	mesh := strings.Replace(twoPairs, "links:", `  - {name: c, nodes: 2, ram_gib: [4, 2], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 100}}
links:
  - {name: ac, between: [a, c], kind: radio, rtt: 14ms, jitter: 4ms, loss: 0.02, mbit: 30}`, 1)
	inBothOrders(t, mesh, func(b bench, earlier, later string, between func()) {
		b.doAndSettle("{do: split, sides: [[a], [b], [c]]}")
		onlyC := map[string]string{"a-1": "c-1", "b-1": "b-1"}
		b.set(earlier, "k", "earlier")
		b.set(onlyC[earlier], "with c", "earlier")
		between()
		b.set(later, "k", "later")
		b.set(onlyC[later], "with c", "later")
		b.doAndSettle("{do: split, sides: [[a, b], [c]]}")
		b.wantOn([]string{"a-0", "b-1"}, "k", "later", "earlier")
		b.doAndSettle("{do: heal}")
		b.awaitValues("with c", "later", "earlier")
	})
}

// The restore is made after that write, but has the time of its value.
func TestARestoreAfterSlowClocksBeatsNoLaterWriteOfAnAbsentSite(t *testing.T) {
	unjudged(t, threeSites, idle(), func(b bench) {
		site := b.machines[3:6]
		b.doAndSettle("{do: split, sides: [[a], [b], [c]]}")
		b.killAll(site...)
		b.Run(2 * time.Minute)
		for _, m := range site {
			m.wallOffset = in1970
		}
		b.startAll(scenario.DiskKept, site...)
		b.set("a-1", "k", "first")
		b.Run(70 * time.Second)
		b.set("b-1", "k", "second")
		b.Run(5 * time.Second)
		b.set("c-1", "k", "third")
		b.doAndSettle("{do: split, sides: [[a, b], [c]]}")
		b.wantOn([]string{"a-0"}, "k", "second", "first")
		b.doAndSettle("{do: heal}")
		b.awaitValues("k", "third", "second", "first")
	})
}

// See journal/decisions/runs-that-look-the-same-clocks.md. A minute there is 10 s here.
func TestTwoRunsWithTheSameClockReadingsHaveOneWinner(t *testing.T) {
	const minute = 10 * time.Second
	for _, bootsAt := range []time.Duration{5 * minute, 60 * minute} {
		t.Run(bootsAt.String(), func(t *testing.T) {
			unjudged(t, twoPairs, idle(), func(b bench) {
				b.cutOffB()
				b.switchOff("b")
				start := b.now
				steps := map[time.Duration]func(){
					30 * minute: func() { b.set("a-1", "k", "a") },
					bootsAt: func() {
						b.switchOn("b", 60*minute-bootsAt)
						b.set("b-1", "k", "b")
						b.switchOff("b")
					},
					70 * minute: func() {
						b.Do("{do: heal}")
						b.switchOn("b", 0)
					},
				}
				for _, at := range slices.Sorted(maps.Keys(steps)) {
					b.Run(start + at - b.now)
					steps[at]()
				}
				b.Run(10 * time.Second)
				b.awaitValues("k", "b", "a")
			})
		})
	}
}
