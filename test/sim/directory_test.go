package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/cmd/atoll/console"
	"atoll/internal/data/record"
	"atoll/internal/data/status"
	"atoll/internal/island/order"
	"atoll/internal/island/retry"
	"atoll/internal/mesh/view"
	"atoll/internal/role/cache"
	"atoll/test/drill/scenario"
)

// stop ends a node as SIGTERM does.
func (b bench) stop(m *Machine) {
	m.inLoop(m.process, func() { m.Node.Retire(m.Clock()); m.Node.Drained(m.Clock()) })
	b.Run(time.Millisecond)
	b.RunUntil(6*time.Second, func() bool { return m.Node.Relieved(m.Clock()) })
	m.Node.SayGoodbye(m.Clock())
	b.Kill(m, false)
}

func (b bench) forget(at, id string, lost bool) error {
	m := b.Machine(at)
	_, err := m.Node.Forget(m.Clock(), id, lost)
	b.Run(time.Second)
	return err
}

func (b bench) mustForget(at string, lost bool, ids ...string) {
	b.t.Helper()
	for _, id := range ids {
		if err := b.forget(at, id, lost); err != nil {
			b.t.Fatalf("forgetting %s: %v", id, err)
		}
	}
}

// unsettled is why atoll status --wait would go on waiting at a node.
func (m *Machine) unsettled() string {
	s := m.Node.Describe(m.Clock(), m.wall())
	s.Warnings = status.WarningsOf(s)
	return console.Unsettled(s, m.Node.Status().Settled)
}

func TestNewNodesThatReplaceASiteStillMissTheOtherOne(t *testing.T) {
	unjudged(t, pairAndThree, idle(), func(b bench) {
		b.refound(3)
		b.Do("{do: split, sides: [[a], [rest]]}")
		b.startAll(scenario.DiskKept, b.machines[3:]...)
		b.Run(10 * time.Second)
		b.stop(b.Machine("b-0"))
		b.Run(5 * time.Second)
		b.mustForget("b-1", false, "b-0")
		b.expectOnce("a-1", "x", record.Ran, 1)
		b.expectOutcome("b-1", "x", record.Unknown)
		b.Do("{do: heal}")
		b.Run(10 * time.Second)
		b.expectOutcome("b-1", "x", record.Saved)
		b.expectOutcome("b-1", "unused", record.Unknown)
		b.mustForget("b-1", true, "b-0")
		b.expectOutcome("b-1", "unused", record.NotSaved)
	})
}

func TestAnEmptyFolderDoesNotAnswerForThoseThatTheOldOneTookIn(t *testing.T) {
	unjudged(t, pairAndThree, idle(), func(b bench) {
		b.refound(3)
		b.Do("{do: split, sides: [[a], [rest]]}")
		if got := b.outcomeOfNewcomersWrite(scenario.DiskEmpty); got != record.Unknown {
			b.t.Errorf("the outcome is %v", got)
		}
	})
}

func TestAForgottenNodeMayHaveSavedAWriteUntilItIsWrittenOff(t *testing.T) {
	unjudged(t, pairAndThree, idle(), func(b bench) {
		b.Run(time.Second)
		b.Do("{do: split, sides: [[a], [rest]]}")
		b.Run(5 * time.Second)
		b.expectOnce("a-1", "x", record.Ran, 1)
		b.mustForget("b-1", false, "a-0", "a-1")
		b.expectOutcome("b-1", "x", record.Unknown)
		b.killAll(b.machines[:2]...)
		b.mustForget("b-2", true, "a-0", "a-1")
		b.expectOutcome("b-1", "x", record.NotSaved)
	})
}

func TestANodeThatWasSeenToStopMayHaveRunSince(t *testing.T) {
	t.Parallel()
	t.Run("and is forgotten", func(t *testing.T) {
		unjudged(t, pairAndThree, idle(), func(b bench) {
			b.Run(time.Second)
			moved := b.machines[3:]
			for _, m := range moved {
				b.stop(m)
			}
			b.Do("{do: split, sides: [[b-1, b-2], [rest]]}")
			b.startAll(scenario.DiskKept, moved...)
			b.Run(10 * time.Second)
			b.expectOnce("b-1", "x", record.Ran, 1)
			b.mustForget("a-1", false, "b-1", "b-2")
			b.expectOutcome("a-1", "x", record.Unknown)
		})
	})
	t.Run("and is emptied", func(t *testing.T) {
		unjudged(t, pairAndThree, idle(), func(b bench) {
			b.refound(3)
			b.stop(b.Machine("b-0"))
			b.Do("{do: split, sides: [[a], [rest]]}")
			b.Start(b.Machine("b-0"), scenario.DiskKept)
			if got := b.outcomeOfNewcomersWrite(scenario.DiskEmpty); got != record.Unknown {
				b.t.Errorf("the outcome is %v", got)
			}
		})
	})
}

// showBirths restarts machines on disks that tell when a file was made. An old disk is then a plain copy, and no snapshot.
func (b bench) showBirths(machines ...*Machine) {
	b.killAll(machines...)
	for _, m := range machines {
		m.Disk.Birth = 1
	}
	b.startAll(scenario.DiskKept, machines...)
	b.Run(10 * time.Second)
}

func (b bench) outcomeAfterAnOldDisk() record.Verdict {
	b.Do("{do: split, sides: [[a], [rest]]}")
	old := b.Machine("b-0")
	old.oldDisk = old.Disk.Clone()
	return b.outcomeOfNewcomersWrite(scenario.DiskOld)
}

func TestACopiedFolderDoesNotAnswerForThoseThatItsOriginalTookIn(t *testing.T) {
	unjudged(t, pairAndThree, idle(), func(b bench) {
		b.refound(3)
		b.showBirths(b.Machine("b-0"))
		if got := b.outcomeAfterAnOldDisk(); got != record.Unknown {
			b.t.Errorf("the outcome is %v", got)
		}
	})
}

// The folder is just as after a crash at the split; see journal/bugs/unaccounted-folders.md.
func TestOpenASnapshotAnswersForThoseThatItsFolderTookInSince(t *testing.T) {
	unjudged(t, pairAndThree, idle(), func(b bench) {
		b.refound(3)
		got := b.outcomeAfterAnOldDisk()
		b.expectFailure(got == record.NotSaved, "the outcome is %v", got)
	})
}

// outcomeOfNewcomersWrite has b-0, which is cut off, take in two nodes and then return alone. It asks there for a write that those save.
func (b bench) outcomeOfNewcomersWrite(disk scenario.Disk) record.Verdict {
	old, newcomers := b.machines[2], b.machines[3:]
	b.Run(3 * time.Second)
	b.startAll(scenario.DiskKept, newcomers...)
	b.Run(10 * time.Second)
	b.Kill(old, true)
	b.Do("{do: split, sides: [[b-1, b-2], [rest]]}")
	b.Start(old, disk)
	b.Run(10 * time.Second)
	b.expectOnce("b-1", "x", record.Ran, 1)
	question, _ := retry.Question([]byte("x"), true)
	s := b.answerTo(b.send("a-1", question))
	if s.Fate != order.Saved {
		b.t.Fatalf("the question is %+v", s.Outcome)
	}
	return s.Results[0].Verdict()
}

// fill saves 500 kB that do not compress, and returns the last key.
func (b bench) fill(node string) (last string) {
	for i := range 100 {
		value := make([]byte, 5000)
		for j := range value {
			value[j] = byte(b.rand.Uint32())
		}
		last = fmt.Sprint("key-", i)
		b.set(node, last, string(value))
	}
	return last
}

// aloneWithWrites leaves a-0 as the only node with a large backlog, starts it behind a thin link, and returns the backlog's last key.
func (b bench) aloneWithWrites() (last string) {
	b.Run(time.Second)
	b.Do("{do: split, sides: [[a], [rest]]}")
	b.Run(5 * time.Second)
	last = b.fill("a-0")
	b.killAll(b.machines[:2]...)
	b.Do("{do: heal}")
	b.Do("{do: link, name: ab, mbit: 0.5}")
	b.Start(b.machines[0], scenario.DiskKept)
	return last
}

func TestANodeIsUnsettledUntilTheLeadersHaveItsWrites(t *testing.T) {
	unjudged(t, strings.Replace(pairAndThree, "[64, 32]", "[2, 1]", 1), idle(), func(b bench) {
		last := b.aloneWithWrites()
		holder := b.machines[0]
		if !b.RunUntil(time.Minute, func() bool { return holder.unsettled() == "" }) {
			t.Fatal(holder.unsettled())
		}
		b.stop(holder)
		b.Run(10 * time.Second)
		if slices.Equal(b.values(b.Machine("b-0"), last), []string{"-"}) {
			t.Fatal("the writes left with the node")
		}
		b.mustForget("b-1", false, holder.ID)
	})
}

func TestANodeThatStopsInMidMergeIsNotForgotten(t *testing.T) {
	unjudged(t, strings.Replace(pairAndThree, "[64, 32]", "[2, 1]", 1), idle(), func(b bench) {
		b.aloneWithWrites()
		b.Run(time.Second)
		b.stop(b.machines[0])
		b.Run(10 * time.Second)
		if err := b.forget("b-1", "a-0", false); !errors.Is(err, view.ErrHolding) {
			t.Fatalf("got %v", err)
		}
	})
}

func TestASiteKeepsItsCopiesUntilLargerNewNodesHaveTheirs(t *testing.T) {
	t.Parallel()
	for _, disk := range []scenario.Disk{scenario.DiskEmpty, scenario.DiskKept} {
		t.Run(string(disk), func(t *testing.T) { largerNodesJoin(t, disk, func(bench, []*Machine) {}) })
	}
}

func TestASiteKeepsItsCopiesWhileLargerNewNodesRestart(t *testing.T) {
	largerNodesJoin(t, scenario.DiskEmpty, func(b bench, larger []*Machine) {
		b.Run(8 * time.Second)
		b.stopPolitely(larger...)
		b.startAll(scenario.DiskKept, larger...)
	})
}

func largerNodesJoin(t *testing.T, disk scenario.Disk, meanwhile func(b bench, larger []*Machine)) {
	unjudged(t, strings.Replace(pairAndThree, "nodes: 3, ram_gib: [16, 8, 4]", "nodes: 5, ram_gib: [16, 16, 16, 4, 4]", 1), idle(), func(b bench) {
		site, larger := b.machines[2:], b.machines[2:5]
		b.killAll(larger...)
		b.Run(25 * time.Second)
		b.fill("a-0")
		b.Run(5 * time.Second)
		data := b.machines[0].Node.Copy()
		b.Do("{do: link, name: ab, mbit: 0.5}")
		b.startAll(disk, larger...)
		for _, small := range site[3:] { // so that the new nodes ask the other site
			b.Do("{do: pause, node: " + small.ID + ", for: 3s}")
		}
		meanwhile(b, larger)
		hasCopy := func(m *Machine) bool { return m.Node.Copy().Covers(data) }
		if b.RunUntil(time.Minute, func() bool { return !slices.ContainsFunc(site, hasCopy) }) {
			t.Fatalf("the site has no copy:%s", b.Describe())
		}
		if slices.ContainsFunc(site[3:], hasCopy) {
			t.Errorf("the small nodes never gave up theirs:%s", b.Describe())
		}
	})
}

// The keeper is the only node that the cache misses. With a newcomer, it is an island all the same.
func TestAnIDThatALoneKeeperHadDoesNotAlsoRunWithANewcomer(t *testing.T) {
	o := idle()
	o.Roles = []cache.Role{cache.RoleAuto, cache.RoleAuto, cache.RoleAuto, cache.RoleCache}
	unjudged(t, pairAndThree, o, func(b bench) {
		b.refound(4)
		b.BreakDisk(b.Machine("b-1"), DiskFull, 10*time.Second) // so the keeper has no standby, and holds the write
		b.Do("{do: split, sides: [[a], [rest]]}")
		b.Run(8 * time.Second)
		first := b.sendOnce("b-1", "x")
		b.Run(10 * time.Millisecond)
		b.Do("{do: split, sides: [[b-0, b-2], [rest]]}")
		b.Start(b.Machine("b-2"), scenario.DiskKept)
		b.expectUncertain(first)
		b.Run(5 * time.Second)
		b.once("b-1", "x")
		b.Mend()
		b.Run(10 * time.Second)
		b.once("b-1", "x")
		b.awaitValues("n", "1")
	})
}

func TestANodeOfAnyRoleThatStopsUnderLoadCanBeForgotten(t *testing.T) {
	underPeak(t, twoSitesWithCaches, func(b bench, p *Peak) {
		ids := []string{"base-1", "base-0", "camp-0", "camp-5"}
		for _, id := range ids {
			p.Spare = b.Machine(id)
			b.stop(p.Spare)
			b.Run(2 * time.Second)
			b.mustForget("pier-2", false, id)
		}
		expectUnaccounted := func(want []string) {
			for _, m := range b.machines {
				if !m.Running() {
					continue
				}
				if got := m.Node.Describe(m.Clock(), m.wall()).Unaccounted; !slices.Equal(got, want) {
					b.t.Errorf("at %s, %q are unaccounted for, want %q", m.ID, got, want)
				}
			}
		}
		b.Run(2 * time.Second)
		expectUnaccounted(slices.Sorted(slices.Values(ids)))
		b.mustForget("pier-2", true, ids...)
		b.Run(2 * time.Second)
		expectUnaccounted(nil)
	})
}

func TestASnapshotThatIsOlderThanItsNodeWasSeenAnswersForNobody(t *testing.T) {
	for disk, want := range map[scenario.Disk]record.Verdict{scenario.DiskOld: record.Unknown, scenario.DiskKept: record.NotSaved} {
		unjudged(t, pairAndThree, idle(), func(b bench) {
			b.refound(3)
			m := b.Machine("b-0")
			m.oldDisk = m.Disk.Clone()
			b.Run(11 * time.Minute)
			b.Kill(m, true)
			b.Start(m, disk)
			b.Run(10 * time.Second)
			b.expectOutcome("a-1", "x", want)
			if disk == scenario.DiskOld {
				b.mustForget("a-1", true, m.ID)
				b.expectOutcome("a-1", "x", record.NotSaved)
			}
		})
	}
}

// The snapshot lacks one write, or one save of the meta file. Every node crashes before it is started.
func TestASnapshotFromJustBeforeTheLastContactAnswersForNobody(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(b bench){
		"a write":    func(b bench) { b.set("a-0", "k", "v") },
		"a newcomer": func(b bench) { b.Start(b.Machine("b-1"), scenario.DiskKept) },
	} {
		t.Run(name, func(t *testing.T) {
			unjudged(t, pairAndThree, idle(), func(b bench) {
				b.refound(3)
				m := b.Machine("b-0")
				m.oldDisk = m.Disk.Clone()
				change(b)
				b.Run(3 * time.Second)
				b.Kill(m, true)
				b.Run(3 * time.Second)
				others := slices.DeleteFunc(slices.Clone(b.machines), func(m *Machine) bool { return !m.Running() })
				b.killAll(others...)
				b.startAll(scenario.DiskKept, others...)
				b.Start(m, scenario.DiskOld)
				b.Run(10 * time.Second)
				b.expectOutcome("a-1", "x", record.Unknown)
				b.mustForget("a-1", true, m.ID)
				b.expectOutcome("a-1", "x", record.NotSaved)
			})
		})
	}
}

// The snapshot lacks a write that its node has confirmed. See journal/decisions/wrong-answers-that-are-left.md.
func TestOpenASnapshotFromJustBeforeAStopGoesUnnoticed(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(b bench, m *Machine){
		"in the last second": func(b bench, m *Machine) { b.Kill(m, true) },
		"in the last minute of a power cut": func(b bench, m *Machine) {
			b.Run(10 * time.Second)
			all := slices.DeleteFunc(slices.Clone(b.machines), func(m *Machine) bool { return !m.Running() })
			b.killAll(all...)
			b.startAll(scenario.DiskKept, slices.DeleteFunc(all, func(other *Machine) bool { return other == m })...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			unjudged(t, pairAndThree, idle(), func(b bench) {
				b.refound(3)
				m := b.Machine("b-0")
				m.oldDisk = m.Disk.Clone()
				b.set(m.ID, "k", "v")
				stop(b, m)
				b.Start(m, scenario.DiskOld)
				b.Run(10 * time.Second)
				question, _ := retry.Question([]byte("x"), true)
				s := b.answerTo(b.send("a-1", question))
				b.expectFailure(s.Fate == order.Saved && s.Results[0].Verdict() == record.NotSaved, "the outcome is %+v", s.Outcome)
			})
		})
	}
}
