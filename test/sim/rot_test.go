package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/test/drill/check"
	"atoll/test/drill/scenario"
	"atoll/test/sim/memfs"
)

func withoutCheckpoints() Options {
	o := idle()
	o.CheckpointBytes = 1 << 30
	return o
}

// rotAndRestart saves nine writes, cuts the power, and damages each keeper's copy of one write. It returns the disks from before.
func (b bench) rotAndRestart(writes ...int) (sound []*memfs.FS) {
	b.Run(6 * time.Second)
	for i := range 9 {
		b.set("a-0", fmt.Sprint("beds", i), "12")
		b.Run(100 * time.Millisecond)
	}
	for i, m := range b.machines {
		b.Kill(m, false)
		sound = append(sound, m.Disk.Clone())
		m.noteDiskLost()
		if b.Rot(m, b.records[fmt.Sprint("beds", writes[i])][0].in.Batch); !m.damaged {
			b.t.Fatalf("%s has no such write", m.ID)
		}
	}
	b.Mend()
	return sound
}

func TestDamagedCopiesThatTogetherHoldEveryWriteServeAgain(t *testing.T) {
	t.Parallel()
	for _, writes := range [][]int{{2, 4, 6}, {8, 3, 8}} {
		t.Run(fmt.Sprint(writes), func(t *testing.T) {
			onSeeds(t, fastTrio, withoutCheckpoints(), func(b bench) {
				b.rotAndRestart(writes...)
				for i := range 9 {
					b.awaitValues(fmt.Sprint("beds", i), "12")
				}
				b.set("a-2", "beds", "3")
			})
		})
	}
}

func TestDamagedCopiesMendWhenTheLastOneReturnsAfterARestart(t *testing.T) {
	onSeeds(t, fastTrio, withoutCheckpoints(), func(b bench) {
		b.rotAndRestart(4, 4, 6)
		b.Do("{do: kill, node: a-2}")
		b.staysPartial(10 * time.Second)
		b.Do("{do: kill, node: a-0}")
		b.Do("{do: kill, node: a-1}")
		b.Mend()
		b.awaitValues("beds4", "12")
		b.awaitValues("beds6", "12")
	})
}

func TestDamagedCopiesThatAllLackAWriteNeverServe(t *testing.T) {
	t.Parallel()
	for _, write := range []int{4, 8} {
		t.Run(fmt.Sprint(write), func(t *testing.T) {
			onSeeds(t, fastTrio, withoutCheckpoints(), func(b bench) {
				sound := b.rotAndRestart(write, write, write)
				b.staysPartial(20 * time.Second)
				m := b.Machine("a-2")
				b.Kill(m, true)
				m.noteDiskLost()
				m.Disk = sound[m.index]
				b.Start(m, scenario.DiskKept)
				b.awaitValues(fmt.Sprint("beds", write), "12")
			})
		})
	}
}

func (b bench) staysPartial(d time.Duration) {
	b.t.Helper()
	b.record.Hindered = append(b.record.Hindered, check.Span{From: b.now, To: b.now + d})
	if b.RunUntil(d, func() bool {
		return slices.ContainsFunc(b.machines, func(m *Machine) bool { return m.Running() && m.Node.Status().Joined })
	}) {
		b.t.Fatalf("a copy counts as whole:%s", b.Describe())
	}
}

func TestACheckpointThatShowsALostLogStopsNobody(t *testing.T) {
	o := Defaults()
	o.SyncTime, o.Think, o.CheckpointBytes = 10*time.Millisecond, 10*time.Millisecond, 2<<10
	const four = `
name: four
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 4, ram_gib: [16, 12, 8, 4], lan: {rtt: 1ms, jitter: 0s, loss: 0, mbit: 100}}
`
	onSeeds(t, four, o, func(b bench) {
		b.Run(6 * time.Second)
		b.Do("{do: kill, node: a-2}")
		b.Do("{do: kill, node: a-3}")
		b.set("a-0", "beds", "12")
		b.Run(time.Second)
		m := b.Machine("a-0")
		newestLog := func() string { return slices.Max(m.files("log")) }
		if !b.RunUntil(5*time.Minute, func() bool {
			disk := m.Disk.Synced()
			disk.Unlink(newestLog())
			left := m.replay(disk)
			return !b.proposed.Covers(left.Held()) && !left.Store().State([]byte("beds")).IsZero()
		}) {
			b.t.Fatal("no checkpoint showed records of a later log")
		}
		b.Do("{do: kill, node: a-0}")
		b.Do("{do: kill, node: a-1}")
		b.LoseFile(m, newestLog())
		for _, id := range []string{"a-0", "a-2", "a-3"} {
			b.Start(b.Machine(id), scenario.DiskKept)
		}
		// The damaged node may have shown later values, so its own apps get only what is set anew.
		b.await(10*time.Second, "beds is 12", func(other *Machine) bool {
			return other == m || other.Fresh() && slices.Equal(b.values(other, "beds"), []string{"12"})
		})
		for range 20 {
			b.readNow(m, "beds", func(got string) {
				if got != "12" {
					b.t.Errorf("the damaged node gives %q for beds, where it must give 12 or refuse", got)
				}
			})
			b.Run(100 * ms)
		}
		b.set("a-0", "chairs", "5")
		b.set("a-2", "cots", "3")
		b.Run(time.Second)
		b.wantRead("a-0", "cots", "3")
		b.Quiet()
		b.await(10*time.Second, "all have the same values", func(other *Machine) bool {
			return fingerprint(other.Node.Kept()) == fingerprint(m.Node.Kept())
		})
		b.Mend()
		b.awaitValues("beds", "12")
		b.wantRead("a-0", "beds", "12")
	})
}

// Some file systems leave old bytes where a write was not synced.
func TestAPowerCutThatLeavesStrayBytesInEveryLogStopsNothing(t *testing.T) {
	onSeeds(t, fastTrio, withoutCheckpoints(), func(b bench) {
		b.Run(6 * time.Second)
		b.set("a-0", "beds", "12")
		b.Run(time.Second)
		for _, m := range b.machines {
			b.Kill(m, false)
			log, last := slices.Max(m.files("log")), b.records["beds"][0].in.Unanswered().Data
			data := m.Disk.Bytes(log)
			if !bytes.Contains(data, last) { // the standby's log ends with only the batch's range
				last = b.records["beds"][0].in.Range.Append(nil)
			}
			copy(data[bytes.LastIndex(data, last)+len(last):], bytes.Repeat([]byte("stray"), 40))
			m.Disk.Replace(log, data)
			if m.damaged = m.replay(m.Disk).Damaged(); !m.damaged {
				b.t.Fatalf("%s takes the bytes for a tear", m.ID)
			}
		}
		b.Mend()
		b.awaitValues("beds", "12")
	})
}

func TestABadByteInEveryCheckpointLosesNothing(t *testing.T) {
	onSeeds(t, fastTrio, Defaults(), func(b bench) {
		b.set("a-0", "beds", "12")
		b.Run(20 * time.Second)
		for _, m := range b.machines {
			b.Kill(m, true)
			m.noteDiskLost()
			if b.RotFile(m, "checkpoint"); !m.damaged {
				b.t.Fatalf("%s has no checkpoint", m.ID)
			}
		}
		b.Mend()
		b.awaitValues("beds", "12")
	})
}

// The host that mends the keeper was off during the write.
func TestADamagedKeeperDoesNotGoBackBesideAStaleOne(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(b bench, m *Machine){
		"a bad frame": func(b bench, m *Machine) { b.Rot(m, b.records["k"][1].in.Batch) },
		"a lost log":  func(b bench, m *Machine) { b.LoseFile(m, slices.Max(m.files("log"))) },
	} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, fastTrio, withoutCheckpoints(), func(b bench) {
				m := b.Machine("a-1")
				b.Run(6 * time.Second)
				b.set("a-0", "k", "old")
				b.awaitValues("k", "old")
				b.Kill(b.Machine("a-2"), false)
				b.set("a-1", "k", "new")
				b.set("a-1", "later", "1")
				b.Run(3 * time.Second)
				b.killAll(b.machines[:2]...)
				m.noteDiskLost()
				damage(b, m)
				b.startAll(scenario.DiskKept, b.machines[1:]...)
				b.servesOnly("a-1", "k", "new", 8*time.Second)
				b.restartNow("a-1")
				b.servesOnly("a-1", "k", "new", 6*time.Second)
				b.set("a-1", "plain", "saved")
				b.wantRead("a-1", "plain", "saved")
				b.Start(b.Machine("a-0"), scenario.DiskKept)
				b.awaitValues("k", "new")
			})
		})
	}
}

func TestARecoveryEndsTheWaitOfDamagedKeepersForALostLeader(t *testing.T) {
	unjudged(t, fastTrio, withoutCheckpoints(), func(b bench) {
		b.Run(6 * time.Second)
		b.set("a-0", "k", "old")
		b.awaitValues("k", "old")
		b.killAll(b.machines...)
		for _, m := range b.machines[1:] {
			b.LoseFile(m, slices.Max(m.files("log")))
		}
		b.startAll(scenario.DiskKept, b.machines[1:]...)
		b.Run(5 * time.Second)
		b.recover(b.Machine("a-1"))
		b.Run(8 * time.Second)
		for _, id := range []string{"a-1", "a-2"} {
			if !b.readable(id, "k") {
				b.t.Error(id, "still refuses")
			}
		}
	})
}
