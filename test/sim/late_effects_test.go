package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/role/cache"
	"atoll/test/drill/scenario"
)

// strandTail leaves a write that is never saved with the standby of a-0, and kills that standby.
func (b bench) strandTail(op record.Op) {
	b.t.Helper()
	host := b.Machine("a-0")
	standby := b.Machine(host.Node.Status().Standby)
	b.Cut(standby, host, true)
	b.send(host.ID, op)
	b.awaitTail(standby.ID)
	b.Run(30 * ms)
	b.Kill(standby, true)
	b.Cut(standby, host, false)
	b.Run(3 * time.Second)
}

// Each lost standby has a dropped write, and all are away at once. The first one's would undo a saved increment.
func TestAnIslandRemembersTheTailOfEveryStandbyThatIsAway(t *testing.T) {
	const lost = 18
	o := idle()
	o.Roles = []cache.Role{cache.RoleKeeper}
	onSeeds(t, fmt.Sprintf(oneSite, lost+2, "64, 32, 16"), o, func(b bench) {
		b.Run(6 * time.Second)
		b.set("a-0", "n", "40")
		b.Run(time.Second)
		b.strandTail(record.Op{Key: []byte("n"), Value: []byte("100"), Cond: record.IfEqual, Match: []byte("40")})
		b.save("a-0", addOne)
		for range lost - 1 {
			b.strandTail(setOp("k", "v"))
		}
		b.Mend()
		b.Run(5 * time.Second)
		b.awaitValues("n", "41")
	})
}

// A conditional delete that finds nothing is no write. If it were one, it would free the lock
// that another app holds in the other island. So the app sends it again after the merge.
func TestAFailedDeleteLeavesTheOtherIslandsLockToItsHolder(t *testing.T) {
	t.Parallel()
	lock, free := ifAbsent("lock", "mine"), record.Op{Kind: record.Del, Key: []byte("lock"), Cond: record.IfEqual, Match: []byte("mine")}
	for _, holder := range []string{"mine", "another's"} {
		t.Run(holder, func(t *testing.T) {
			onSeeds(t, calmSites, idle(), func(b bench) {
				b.Run(6 * time.Second)
				a := b.roamingApp()
				first := a.write("b-2", lock)
				if holder != "mine" {
					b.send("a-0", ifAbsent("lock", holder))
				}
				b.awaitTail("a-1")
				b.Do("{do: split, sides: [[b], [rest]]}")
				b.expectUncertain(first)
				b.awaitEpochOf("b-0", "b-2")
				if s := b.answerTo(a.write("b-2", free)); len(s.Results) != 1 || s.Results[0].Status == record.Applied {
					b.t.Fatalf("the delete is %+v", s.Outcome)
				}
				b.Mend()
				b.awaitValues("lock", holder)
				b.answerTo(a.write("b-2", free))
				b.awaitValues("lock", map[string]string{"mine": "-", "another's": "another's"}[holder])
			})
		})
	}
}

// leaveTailWithBothLeaders has the island count on from a value, while its former host and standby are away with a compare-and-set of it that was never saved.
func (b bench) leaveTailWithBothLeaders(leave func(host, standby *Machine)) {
	b.Run(6 * time.Second)
	b.set("a-0", "n", "40")
	b.Run(time.Second)
	host, standby := b.Machine("a-0"), b.Machine("a-1")
	b.Cut(standby, host, true)
	b.send(host.ID, record.Op{Key: []byte("n"), Value: []byte("100"), Cond: record.IfEqual, Match: []byte("40")})
	b.awaitTail(standby.ID)
	b.Run(30 * ms)
	leave(host, standby)
	b.Cut(standby, host, false)
	b.Run(4 * time.Second)
	b.save("a-2", addOne)
}

func TestWhatTheLeadersOversleptUndoesNoLaterWrite(t *testing.T) {
	onSeeds(t, calmSites, idle(), func(b bench) {
		b.leaveTailWithBothLeaders(func(host, standby *Machine) { b.pauseAll(6*time.Second, host.ID, standby.ID) })
		b.Run(8 * time.Second)
		b.awaitValues("n", "41")
	})
}

// The host's disk is the same as an old copy of one that has saved the write, so its value is kept.
func TestWhatTheLeadersCrashedWithUndoesNoLaterWrite(t *testing.T) {
	for _, order := range [][]string{{"a-0", "a-1"}, {"a-1", "a-0"}} {
		for _, gap := range []time.Duration{0, 4 * time.Second} {
			t.Run(fmt.Sprint(order, gap), func(t *testing.T) {
				onSeeds(t, calmSites, idle(), func(b bench) {
					b.leaveTailWithBothLeaders(func(host, standby *Machine) { b.killAll(host, standby) })
					for _, node := range order {
						b.Start(b.Machine(node), scenario.DiskKept)
						b.servesOnly("a-2", "n", "41", gap)
					}
					b.servesOnly("a-2", "n", "41", 8*time.Second)
					b.save("a-2", addOne)
					b.awaitValues("n", "42", "100")
				})
			})
		}
	}
}

// countOnAfterACrashWithASet has all the keepers with a write show it, and crash before it is confirmed. The others then count on its key.
func (b bench) countOnAfterACrashWithASet(keepers ...string) (crashed []*Machine) {
	b.Run(6 * time.Second)
	b.set("a-0", "n", "40")
	b.Run(time.Second)
	b.Do("{do: split, sides: [[" + strings.Join(keepers, ", ") + "], [rest]]}")
	set := b.send("a-0", record.Op{Key: []byte("n"), Value: []byte("100"), Cond: record.IfEqual, Match: []byte("40")})
	if b.Run(60 * ms); set.Epoch != "" || fmt.Sprint(b.values(b.Machine("a-1"), "n")) != "[100]" {
		b.t.Fatalf("the write is %+v", set.Outcome)
	}
	for _, node := range keepers {
		b.Kill(b.Machine(node), true)
		crashed = append(crashed, b.Machine(node))
	}
	b.Do("{do: heal}")
	b.Run(4 * time.Second)
	b.save("b-1", addOne)
	b.Run(time.Second)
	return crashed
}

func TestWhatOnlyCrashedKeepersHadSavedUndoesNoLaterWrite(t *testing.T) {
	for _, order := range [][]string{{"a-0", "a-1"}, {"a-1", "a-0"}, {"a-2", "a-1", "a-0"}} {
		for _, gap := range []time.Duration{0, 4 * time.Second} {
			t.Run(fmt.Sprint(order, gap), func(t *testing.T) {
				onSeeds(t, calmSites, idle(), func(b bench) {
					b.countOnAfterACrashWithASet(order...)
					for _, node := range order {
						b.Start(b.Machine(node), scenario.DiskKept)
						b.allServeOnly("n", "41", gap)
					}
					b.allServeOnly("n", "41", 4*time.Second)
					b.save("a-0", addOne)
					b.awaitValues("n", "42", "100")
				})
			})
		}
	}
}

func (b bench) allServeOnly(key, value string, d time.Duration) {
	b.t.Helper()
	for end := b.now + d; b.now < end; b.Run(5 * ms) {
		for _, m := range slices.DeleteFunc(slices.Clone(b.machines), func(m *Machine) bool { return !m.Running() }) {
			b.readNow(m, key, func(got string) {
				if got != value && b.now < end {
					b.t.Fatalf("%s serves %s for %s, not %s", m.ID, got, key, value)
				}
			})
		}
	}
}

// The tail has a field's recount, a delete of a counter with a deadline, and a key that nobody has written since.
func TestALateTailUndoesNoCountOfAnyKindAndKeepsItsOtherWrites(t *testing.T) {
	t.Parallel()
	hash := []byte("ward")
	open, field := record.OpenOp(record.TypeHash, hash, 1), record.AppendRowKey(nil, record.TypeHash, hash, "beds")
	unjudged(t, calmSites, idle(), func(b bench) {
		b.Run(6 * time.Second)
		b.save("a-0", open, record.Op{Key: field, Value: []byte("40")}, setOp("n", "40"), expireIn("n", time.Minute))
		b.Run(time.Second)
		host, standby := b.Machine("a-0"), b.Machine("a-1")
		b.Cut(standby, host, true)
		b.send(host.ID, open, record.Op{Key: field, Value: []byte("100")}, record.Op{Kind: record.Del, Key: []byte("n")}, setOp("calm", "late"))
		b.awaitTail(standby.ID)
		b.Run(30 * ms)
		b.killAll(host, standby)
		b.Cut(standby, host, false)
		b.Run(4 * time.Second)
		b.save("a-2", open, record.Op{Kind: record.Incr, Key: field, Delta: 1}, addOne)
		b.Mend()
		b.awaitValues("calm", "late")
		b.awaitValues("n", "41")
		b.awaitValues(string(field), "41", "100")
		b.Run(time.Minute)
		b.awaitValues("n", "-")
	})
}

// The standby has noted that the write was saved, and that the others had left. So it is that of a split.
func TestWhatTheLeadersSavedOutlastsAnOldCopyOfTheHostsDisk(t *testing.T) {
	t.Parallel()
	unjudged(t, calmSites, idle(), func(b bench) {
		b.Run(6 * time.Second)
		b.set("a-0", "n", "40")
		b.Run(time.Second)
		host, standby := b.Machine("a-0"), b.Machine("a-1")
		host.oldDisk = host.Disk.Clone()
		b.Do("{do: split, sides: [[a-0, a-1], [rest]]}")
		b.set(host.ID, "n", "100")
		b.killAll(host, standby)
		b.Do("{do: heal}")
		b.Run(4 * time.Second)
		b.save("a-2", addOne)
		b.Start(host, scenario.DiskOld)
		b.Run(4 * time.Second)
		b.Start(standby, scenario.DiskKept)
		b.Run(8 * time.Second)
		b.awaitValues("n", "100", "41")
	})
}

// Site b cannot tell that tail from one which the host had saved just before the split, so it takes it over.
func TestOpenATailThatAnotherIslandHasTakenOverUndoesALaterWrite(t *testing.T) {
	t.Parallel()
	unjudged(t, calmSites, idle(), func(b bench) {
		b.leaveTailWithBothLeaders(func(_, standby *Machine) { b.Do("{do: split, sides: [[a-1, b], [rest]]}") })
		b.Run(2 * time.Second)
		b.Do("{do: heal}")
		b.Run(8 * time.Second)
		got := fmt.Sprint(b.values(b.Machine("a-2"), "n"))
		if b.expectFailure(got == "[100 41]", "the value and its conflicts are %s", got); got != "[100 41]" && got != "[41]" {
			b.t.Errorf("they are %s", got)
		}
	})
}

// The best of the crashed keepers is then the host, and finds the count among what it has to fetch.
func TestWhatOnlyCrashedKeepersHadSavedUndoesNoLaterWriteAfterAllRestart(t *testing.T) {
	for _, crashed := range [][]string{{"a-0", "a-1"}, {"a-0", "a-1", "a-2"}} {
		t.Run(fmt.Sprint(crashed), func(t *testing.T) {
			onSeeds(t, calmSites, idle(), func(b bench) {
				b.countOnAfterACrashWithASet(crashed...)
				b.killAll(slices.DeleteFunc(slices.Clone(b.machines), func(m *Machine) bool { return !m.Running() })...)
				b.startAll(scenario.DiskKept, b.machines...)
				b.allServeOnly("n", "41", 6*time.Second)
				b.save("a-0", addOne)
				b.awaitValues("n", "42", "100")
			})
		})
	}
}

// The keeper that returns ranks below the others, so their host is the host again.
func TestWhatALesserCrashedKeeperHadSavedUndoesNoLaterWriteAfterAllRestart(t *testing.T) {
	onSeeds(t, calmSites, idle(), func(b bench) {
		b.countOnAfterACrashWithASet("a-0", "a-1", "a-2")
		others := slices.DeleteFunc(slices.Clone(b.machines), func(m *Machine) bool { return !m.Running() })
		b.killAll(others...)
		b.startAll(scenario.DiskKept, append(others, b.Machine("a-2"))...)
		b.allServeOnly("n", "41", 8*time.Second)
		if host := b.Machine("a-2").Node.Status().Host; host != "b-0" {
			b.t.Fatalf("the host is %q", host)
		}
		b.save("b-1", addOne)
		b.Mend()
		b.awaitValues("n", "42", "100")
	})
}

// They open an epoch of their own, and so offer the write to no host that has gone on.
func TestOpenKeepersThatStartBeforeTheirLinkUndoALaterWrite(t *testing.T) {
	t.Parallel()
	unjudged(t, calmSites, idle(), func(b bench) {
		crashed := b.countOnAfterACrashWithASet("a-0", "a-1", "a-2")
		b.Do("{do: split, sides: [[a], [rest]]}")
		b.startAll(scenario.DiskKept, crashed...)
		b.Run(6 * time.Second)
		b.Do("{do: heal}")
		b.Run(10 * time.Second)
		got := fmt.Sprint(b.values(b.Machine("b-1"), "n"))
		if b.expectFailure(got == "[100 41]", "the value and its conflicts are %s", got); got != "[100 41]" && got != "[41 100]" {
			b.t.Errorf("they are %s", got)
		}
	})
}
