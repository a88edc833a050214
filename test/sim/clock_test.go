package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/status"
	"atoll/test/drill/scenario"
	"atoll/test/sim/memfs"
)

const twoPairs = `
name: pairs
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 2, ram_gib: [32, 16], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 200}}
  - {name: b, nodes: 2, ram_gib: [24, 8], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 100}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 14ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 30}
`

const (
	day    = 24 * time.Hour
	year   = 365 * day
	in1970 = -60 * year
)

func keepingHistoryFor(age time.Duration) Options {
	o := Defaults()
	o.Think = 150 * time.Millisecond
	o.HistoryAge = age
	return o
}

func (b bench) pair(site string) []*Machine {
	return []*Machine{b.Machine(site + "-0"), b.Machine(site + "-1")}
}

func (b bench) switchOff(site string) {
	for _, m := range b.pair(site) {
		b.Kill(m, true)
	}
}

// switchOn starts a cut-off site with its wall clocks so far from the truth. The last error repeats.
func (b bench) switchOn(site string, errors ...time.Duration) {
	for i, m := range b.pair(site) {
		m.wallOffset = errors[min(i, len(errors)-1)]
		b.Start(m, scenario.DiskKept)
	}
	b.set(site+"-1", "started", site)
	b.Run(2 * time.Second)
}

func (b bench) cutOffB() {
	b.Do("{do: split, sides: [[b], [rest]]}")
	b.Run(5 * time.Second)
}

// expectMeshTime merges the sites with the writes in the given order, and checks who wins and when the loser was stamped.
func (b bench) expectMeshTime(first, second string, lag time.Duration) {
	b.t.Helper()
	key := fmt.Sprint("k", b.now)
	b.set(first+"-1", key, "earlier")
	written := wallAtZero.Add(b.now)
	b.Run(8 * time.Second)
	b.set(second+"-1", key, "later")
	b.Do("{do: heal}")
	b.awaitValues(key, "later", "earlier")
	b.Run(3 * time.Second)
	b.awaitValues(key, "later", "earlier")
	stamped := time.UnixMilli(b.Inspect(b.Machine("a-0"), []byte(key)).Infos[0].Conflicts[0].Stamp)
	if behind := written.Sub(stamped); behind < -time.Second || behind > lag+time.Second {
		b.t.Errorf("a write of %v is stamped %v", written, stamped.UTC())
	}
}

// expectRightClocks checks both sites' clocks after a merge.
func (b bench) expectRightClocks() {
	b.t.Helper()
	b.Do("{do: heal}")
	b.awaitHost(10*time.Second, "a-0")
	b.Run(2 * time.Second)
	for _, order := range [][2]string{{"a", "b"}, {"b", "a"}} {
		b.cutOffB()
		b.expectMeshTime(order[0], order[1], 0)
	}
}

// clockWarning is the message of a node's wrong_clock warning.
func (b bench) clockWarning(node string) string {
	m := b.Machine(node)
	warnings := status.WarningsOf(m.Node.Describe(m.Clock(), m.wall()))
	if i := slices.IndexFunc(warnings, func(w status.Warning) bool { return w.Code == "wrong_clock" }); i >= 0 {
		return warnings[i].Message
	}
	return ""
}

func TestASiteBootsWithAWrongClockAndThenARightOne(t *testing.T) {
	t.Parallel()
	for _, wrong := range []time.Duration{in1970, -5 * time.Hour, 54 * year} {
		t.Run(wrong.String(), func(t *testing.T) {
			onSeeds(t, twoPairs, keepingHistoryFor(720*time.Hour), func(b bench) {
				b.cutOffB()
				b.switchOff("b")
				b.switchOn("b", wrong)
				if warning := b.clockWarning("b-1"); !strings.Contains(warning, "b-0") {
					b.t.Errorf("the warning is %q", warning)
				}
				b.switchOff("b")
				b.switchOn("b", 0)
				b.expectMeshTime("b", "a", 0)
				if warning := b.clockWarning("a-0"); warning != "" {
					b.t.Error(warning)
				}
			})
		})
	}
}

func TestASiteBootsWithWrongClocks(t *testing.T) {
	t.Parallel()
	for _, errors := range [][]time.Duration{{54 * year}, {60 * day}, {in1970}, {5 * time.Hour, 0}, {0, 5 * time.Hour}, {in1970, 0}} {
		t.Run(fmt.Sprint(errors), func(t *testing.T) {
			onSeeds(t, twoPairs, keepingHistoryFor(time.Hour), func(b bench) {
				b.cutOffB()
				b.switchOff("b")
				b.switchOn("b", errors...)
				b.expectMeshTime("b", "a", 4*time.Second) // a crash loses the time since the last save
				b.expectRightClocks()
			})
		})
	}
}

// Five hours ahead on every node looks like five hours off, until the merge.
func TestAGuessedClockYieldsToOneThatRan(t *testing.T) {
	t.Parallel()
	for _, guesser := range []string{"a", "b"} {
		t.Run(guesser, func(t *testing.T) {
			onSeeds(t, twoPairs, keepingHistoryFor(time.Hour), func(b bench) {
				b.cutOffB()
				b.switchOff(guesser)
				b.switchOn(guesser, 5*time.Hour)
				b.set("a-1", "k", "a")
				b.set("b-1", "k", "b")
				b.expectRightClocks()
				if got := b.values(b.Machine("a-0"), "k"); len(got) != 2 {
					b.t.Errorf("the value and its history are %v", got)
				}
				if warning := b.clockWarning("b-1"); !strings.Contains(warning, guesser+"-0 (5 hours ahead)") {
					b.t.Errorf("the warning is %q", warning)
				}
			})
		})
	}
}

func TestAGuessedClockYieldsToALoneNodeThatRan(t *testing.T) {
	onSeeds(t, twoPairs, Defaults(), func(b bench) {
		b.cutOffB()
		b.Kill(b.Machine("b-0"), true)
		b.switchOff("a")
		b.switchOn("a", 5*time.Hour)
		b.Do("{do: heal}")
		b.Run(5 * time.Second)
		b.Start(b.Machine("b-0"), scenario.DiskKept)
		b.expectRightClocks()
	})
}

// With every node off, hours cost the simulator nothing.
func TestTwoGuessedClocks(t *testing.T) {
	t.Parallel()
	for _, wrong := range []time.Duration{in1970, 54 * year, 3 * time.Hour, -3 * time.Hour} {
		t.Run(wrong.String(), func(t *testing.T) {
			onSeeds(t, twoPairs, idle(), func(b bench) {
				b.cutOffB()
				b.switchOff("a")
				b.switchOff("b")
				b.Run(5 * time.Hour)
				b.switchOn("a", wrong)
				b.switchOn("b", 0)
				b.Machine("a-0").wallOffset = 0
				b.expectRightClocks()
			})
		})
	}
}

func TestASiteThatWasOffForHoursStillWinsWithItsLaterWrite(t *testing.T) {
	t.Parallel()
	for _, steady := range []time.Duration{0, 9 * time.Hour, in1970} {
		t.Run(steady.String(), func(t *testing.T) {
			onSeeds(t, twoPairs, idle(), func(b bench) {
				for _, m := range b.pair("b") {
					m.wallOffset = steady
				}
				b.cutOffB()
				b.switchOff("b")
				b.switchOff("a")
				b.Run(5 * time.Hour)
				b.switchOn("a", 0)
				b.set("a-1", "k", "earlier")
				b.switchOn("b", steady)
				b.set("b-1", "k", "later")
				b.Do("{do: heal}")
				b.awaitValues("k", "later", "earlier")
			})
		})
	}
}

func TestWallClocksStepWhileTheyRun(t *testing.T) {
	onSeeds(t, twoPairs, keepingHistoryFor(time.Hour), func(b bench) {
		for i, m := range b.machines {
			m.wallOffset = []time.Duration{54 * year, 54 * year, 54 * year, -2 * time.Hour}[i]
		}
		b.expectRightClocks()
		if warning := b.clockWarning("a-1"); !strings.Contains(warning, "a-0 (54 years ahead)") || !strings.Contains(warning, "b-1 (2 hours behind)") {
			b.t.Errorf("the warning is %q", warning)
		}
		for _, m := range b.machines { // too late to be saved
			m.wallOffset = 0
		}
		b.switchOff("a")
		b.switchOff("b")
		b.switchOn("a", 0)
		b.switchOn("b", 0)
		b.expectRightClocks()
	})
}

// foundAnew starts the mesh anew from empty disks.
func (b bench) foundAnew(errors ...time.Duration) {
	b.switchOff("a")
	b.switchOff("b")
	for i, m := range b.machines {
		m.wallOffset = errors[min(i, len(errors)-1)]
		m.Disk = memfs.New(*firstSeed)
	}
	if err := b.Machine("a-0").found(); err != nil {
		b.t.Fatal(err)
	}
	for _, m := range b.machines {
		b.Start(m, scenario.DiskKept)
	}
	b.awaitHost(10*time.Second, "a-0")
}

func TestAFounderWithAWrongClock(t *testing.T) {
	t.Parallel()
	for _, wrong := range []time.Duration{in1970, 54 * year, 5 * time.Hour} {
		t.Run(wrong.String(), func(t *testing.T) {
			unjudged(t, twoPairs, idle(), func(b bench) {
				b.foundAnew(wrong, 0)
				b.expectRightClocks()
				if warning := b.clockWarning("b-1"); !strings.Contains(warning, "a-0") || strings.Contains(warning, "a-1") {
					b.t.Errorf("the warning is %q", warning)
				}
			})
		})
	}
}

func TestAMeshTakesTheTimeThatMostOfItsNodesJoinedWith(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		founders [2]time.Duration
		restarts bool
	}{
		"both founders are slow": {[2]time.Duration{-day, -day}, false},
		"both are fast":          {[2]time.Duration{day, day}, false},
		"neither has a clock":    {[2]time.Duration{in1970, in1970}, false},
		"the right one restarts": {[2]time.Duration{-day, 0}, true},
	} {
		t.Run(name, func(t *testing.T) {
			unjudged(t, pairAndThree, idle(), func(b bench) {
				b.machines[0].wallOffset, b.machines[1].wallOffset = c.founders[0], c.founders[1]
				b.refound(2)
				b.save("a-1", lasting(plainSet("k", "v"), time.Minute))
				joiners := b.machines[2:]
				if c.restarts {
					b.crashAndStart("a-1")
					joiners = joiners[:1]
				}
				b.startAll(scenario.DiskKept, joiners...)
				b.Run(10 * time.Second)
				host := b.Machine("a-0")
				if wrong := time.UnixMilli(host.Node.MeshTime(host.Clock())).Sub(wallAtZero.Add(b.now)); c.founders[0] < 0 && wrong.Abs() > time.Second {
					b.t.Errorf("the mesh clock is off by %v", wrong)
				}
				if warning := b.clockWarning("b-0"); !strings.Contains(warning, "a-0") || strings.Contains(warning, "b-0") {
					b.t.Errorf("the warning is %q", warning)
				}
				if left := b.lifeLeft("b-0", "k"); left < 40*time.Second || left > 51*time.Second {
					b.t.Errorf("a key has %v left", left)
				}
			})
		})
	}
}

func TestHistoryAgesOnlyByTimeThatHasPassed(t *testing.T) {
	t.Parallel()
	const age = 40 * time.Second
	unjudged(t, twoPairs, keepingHistoryFor(age), func(b bench) {
		b.cutOffB()
		b.set("a-1", "k", "earlier")
		b.Run(time.Second)
		b.set("b-1", "k", "later")
		b.Do("{do: heal}")
		b.awaitValues("k", "later", "earlier")
		b.switchOff("a")
		b.switchOff("b")
		b.switchOn("a", 3*day)
		b.switchOn("b", 3*day)
		b.Run(age / 2)
		b.awaitValues("k", "later", "earlier")
		b.Run(age)
		b.awaitValues("k", "later")
	})
}

func TestNoConflictIsRemovedWhileANodeIsAway(t *testing.T) {
	t.Parallel()
	const age = 20 * time.Second
	unjudged(t, twoPairs, keepingHistoryFor(age), func(b bench) {
		b.set("a-1", "k", "earlier")
		b.save("a-1", record.ReplaceOp([]byte("k"), []byte("later")))
		b.Run(age / 4)
		b.Kill(b.Machine("b-1"), true)
		b.Run(2 * age)
		if got := b.values(b.Machine("a-1"), "k"); len(got) != 2 {
			b.t.Error("with a node off, the key has", got)
		}
		b.Start(b.Machine("b-1"), scenario.DiskKept)
		b.Run(age / 2)
		b.awaitValues("k", "later")
	})
}

// The site's clock is behind by the time that it was off, so its new write looks old to the other.
func TestAHorizonSparesACutOffSitesNewWrites(t *testing.T) {
	t.Parallel()
	const age = 20 * time.Second
	unjudged(t, twoPairs, keepingHistoryFor(age), func(b bench) {
		b.cutOffB()
		b.switchOff("b")
		b.Run(3 * age)
		b.switchOn("b", in1970)
		b.set("a-1", "k", "a")
		b.set("b-1", "k", "b")
		b.Do("{do: heal}")
		b.awaitValues("k", "a", "b")
		b.Run(age * 3 / 4)
		b.awaitValues("k", "a", "b")
		b.Run(age)
		b.awaitValues("k", "a")
	})
}

// The time in storage is too long to believe at first.
func TestAMeshThatWasStoredForMonthsTakesTheTimeThatItsWallClocksAgreeOn(t *testing.T) {
	unjudged(t, twoPairs, idle(), func(b bench) {
		b.switchOff("a")
		b.switchOff("b")
		b.switchOn("a", 200*day)
		b.switchOn("b", 200*day)
		b.save("a-1", lasting(plainSet("k", "v"), 7*time.Hour))
		for _, m := range b.machines { // boot clocks count a sleep
			b.Do("{do: pause, node: " + m.ID + ", for: 6h}")
		}
		b.Run(6*time.Hour - time.Minute)
		if warning := b.clockWarning("a-0"); !strings.Contains(warning, "b-1 (200 days ahead)") {
			b.t.Errorf("the warning is %q", warning)
		}
		b.Run(time.Minute + 5*time.Second)
		if warning := b.clockWarning("b-1"); warning != "" {
			b.t.Error(warning)
		}
		b.Kill(b.Machine("b-1"), false)
		b.Start(b.Machine("b-1"), scenario.DiskKept)
		b.awaitValues("k", "v")
		if left := b.lifeLeft("b-1", "k"); left < 59*time.Minute || left > time.Hour {
			b.t.Errorf("after the correction a key has %v left, of an hour", left)
		}
	})
}

// Only the processes stop, so the boot clocks know how long that took.
func TestAnIslandThatRestartsWithNoRebootAsksNoWallClock(t *testing.T) {
	t.Parallel()
	for _, wrong := range []time.Duration{time.Hour, in1970} {
		t.Run(wrong.String(), func(t *testing.T) {
			onSeeds(t, twoPairs, idle(), func(b bench) {
				b.cutOffB()
				for _, m := range b.pair("b") {
					b.Kill(m, false)
				}
				b.Run(20 * time.Second)
				b.switchOn("b", wrong)
				b.expectMeshTime("b", "a", 0)
			})
		})
	}
}

func TestAClockIsNotTheBetterOneForHavingBeenOffThroughPowerCuts(t *testing.T) {
	onSeeds(t, twoPairs, idle(), func(b bench) {
		b.cutOffB()
		b.switchOff("b")
		for range 2 {
			b.switchOff("a")
			b.switchOn("a", 0)
		}
		b.switchOn("b", 3*day)
		b.expectRightClocks()
	})
}
