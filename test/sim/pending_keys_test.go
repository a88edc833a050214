package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
	"atoll/internal/storage/store"
	"atoll/test/drill/scenario"
)

// While a merge runs, only the keys that it has yet to bring are treated apart.

var mainReaders = []string{"a-0", "a-2"}

// splitUnder parts the sites of thinPair, and has site b, which will lose its host, save a burst and then ops.
func (b bench) splitUnder(burst int, ops ...record.Op) {
	b.splitWithOld("[[a], [b]]")
	b.noteBulk()
	b.burst("b-0", burst)
	if o := b.tryAll("b-0", ops...); o.Fate != order.Saved {
		b.t.Fatalf("site b did not save: %+v", o)
	}
	b.Run(6 * time.Second)
}

func (b bench) tryAll(node string, ops ...record.Op) (outcome order.Outcome) {
	for i := range ops {
		ops[i].Several = len(ops) > 1
	}
	done := false
	b.Machine(node).Write(&order.Request{Ops: ops, Done: func(o order.Outcome) { outcome, done = o, true }})
	b.RunUntil(2*commandLimit, func() bool { return done })
	return outcome
}

// insist tries op until it is answered as saved, for up to 5 s.
func (b bench) insist(node string, op record.Op) record.Result {
	b.t.Helper()
	for end := b.now + 5*time.Second; b.now < end; b.Run(20 * ms) {
		if o := b.try(node, op); o.Fate == order.Saved {
			return o.Results[0]
		}
	}
	b.t.Fatalf("%s saved no write to %s in 5 s:%s", node, op.Key, b.Describe())
	return record.Result{}
}

func ifAbsent(key, value string) record.Op {
	return record.Op{Kind: record.Set, Key: []byte(key), Value: []byte(value), Cond: record.IfAbsent}
}

// stillMerging fails a script whose merge was too quick to show anything.
func (b bench) stillMerging(node, other string) {
	b.t.Helper()
	if b.Machine(node).Node.Copy().Covers(b.Machine(other).Node.Copy()) {
		b.t.Fatalf("%s has all that %s has already", node, other)
	}
}

// together is the values that an MGET gives within a moment, or nil.
func (b bench) together(node string, keys ...string) (values []string) {
	var names [][]byte
	for _, key := range keys {
		names = append(names, []byte(key))
	}
	b.readTogether(b.Machine(node), names, func(got []string) { values = got })
	b.Run(100 * ms)
	return values
}

func TestASlowMergeStopsOnlyTheKeysThatItBrings(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		b.splitUnder(300, setOp("far", "new"), record.Op{Kind: record.Incr, Key: []byte("both"), Delta: 5})
		healed := b.now
		b.heal("b-4")
		b.keepsServing(healed+mergeLimit+3*time.Second-b.now, 500*ms, mainReaders...)
		for i, id := range mainReaders {
			b.save(id, addOne)
			if sum := b.insist(id, record.Op{Kind: record.Incr, Key: []byte("both"), Delta: 1}).Number; sum != int64(6+i) {
				b.t.Errorf("an increment at %s gave %d", id, sum)
			}
			b.wantRead(id, "far", "new")
		}
		b.stillMerging("a-0", "b-0")
		b.await(2*time.Minute, "the merge ends", func(m *Machine) bool { return slices.Equal(b.values(m, "far"), []string{"new"}) })
	})
}

func TestAKeeperThatRestartsInAMergeServesTheOtherKeys(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		b.splitUnder(140, setOp("far", "new"))
		b.heal("b-4")
		b.Run(2 * time.Second)
		m := b.Machine("a-2")
		b.killAll(m)
		b.Start(m, scenario.DiskKept)
		b.Run(4 * time.Second)
		b.keepsServing(3*time.Second, 500*ms, m.ID)
		b.wantRead(m.ID, "far", "new")
		snapshot := &cache.Read{Keys: [][]byte{{}}, Conflicts: true, Part: store.Part{Count: true, Take: true}, Deadline: b.now + time.Second}
		snapshot.Done = func(a cache.Answer) {
			if !a.Refusal.Given() {
				b.t.Error("it takes a snapshot without that key")
			}
		}
		m.Read(snapshot)
		b.Run(time.Second)
		b.stillMerging("a-0", "b-0")
		b.Run(20 * time.Second)
	})
}

func TestAMergedIslandGrantsNoLockTwiceAndShowsNoHalfWrite(t *testing.T) {
	t.Parallel()
	for name, sides := range map[string][2]string{"the host's side asks": {"b-0", "a-2"}, "the other side asks": {"a-0", "b-4"}} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, thinPair, idle(), func(b bench) {
				writer, asker := sides[0], sides[1]
				b.splitWithOld("[[a], [b]]")
				b.noteBulk()
				b.burst(writer, 100)
				b.tryAll(writer, ifAbsent("lock", "first"), setOp("left", "new"), setOp("right", "new"))
				b.Run(6 * time.Second)
				b.heal("b-4")
				if r := b.insist(asker, ifAbsent("lock", "second")); r.Status != record.Skipped {
					b.t.Error("the lock was granted twice")
				}
				if r := b.insist(asker, ifAbsent("free", "v")); r.Status != record.Applied {
					b.t.Error("a free lock was not granted")
				}
				b.insist(asker, ifAbsent("left", "other"))
				b.Run(3 * time.Second)
				if got := b.together(asker, "left", "right"); got != nil && got[0] != got[1] {
					b.t.Errorf("%s shows half of a write: %q", asker, got)
				}
				if got := b.together(asker, "left", "k"); !slices.Equal(got, []string{"new", "old"}) {
					b.t.Errorf("%s gives %q for keys that are in step", asker, got)
				}
				b.insist(asker, record.Op{Kind: record.Set, Key: []byte("left"), Value: []byte("newer"), Cond: record.IfEqual, Match: []byte("new")})
				if got := b.together(asker, "left", "right"); got != nil && got[1] != "new" {
					b.t.Errorf("%s shows a write without the one that it tested for: %q", asker, got)
				}
				b.stillMerging(asker[:2]+"1", writer)
				b.Run(20 * time.Second)
			})
		})
	}
}

// A site loses its gateway, and with it a few batches. Its link breaks just as the later ones come.
func TestAGapThatASplitLeavesOpenTearsNoRead(t *testing.T) {
	onSeeds(t, strings.Replace(thinPair, "rtt: 20ms", "rtt: 200ms", 1), idle(), func(b bench) {
		b.Run(6 * time.Second)
		b.set("a-0", "k", "old")
		b.awaitValues("k", "old")
		b.Kill(b.Machine("b-0"), true)
		reader, last := b.Machine("b-1"), 0
		b.send("a-0", setOp("left", "1"), setOp("right", "1")) // its OK would wait until the gap is filled
		for had := reader.Node.Copy(); slices.Equal(had, reader.Node.Copy()); last++ {
			b.Run(10 * ms)
			b.send("a-0", record.Op{Kind: record.Incr, Key: []byte("right"), Delta: 1})
		}
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(6 * time.Second)
		for _, id := range farReaders {
			if got := b.together(id, "left", "right"); got != nil && got[0] == "" && got[1] != "" {
				b.t.Errorf("%s shows %q after %d increments", id, got, last)
			}
			b.tryAll(id, setOp("left", id), setOp("right", id))
			if got := b.together(id, "left", "right", "k"); fmt.Sprint(got) != fmt.Sprint([]string{id, id, "old"}) {
				b.t.Errorf("%s gives %q for keys that its island has set", id, got)
			}
		}
		b.Mend()
	})
}

func TestASplitThatCutsAMergeRefusesOnlyHalfWrites(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		b.splitWithOld("[[a], [b]]")
		b.noteBulk()
		b.burst("a-0", 100)
		b.tryAll("a-0", setOp("left", "new"), setOp("right", "new"))
		b.Run(6 * time.Second)
		b.heal("b-4")
		b.insist("b-1", record.Op{Kind: record.Incr, Key: []byte("taken"), Delta: 1})
		b.insist("b-1", ifAbsent("left", "other"))
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(5 * time.Second)
		b.stillMerging("b-1", "a-0")
		for _, when := range []string{"in the split", "after a restart"} {
			if got := b.together("b-1", "taken", "k"); !slices.Equal(got, []string{"1", "old"}) {
				b.t.Errorf("%s it gives %q for keys that only it has changed", when, got)
			}
			if got := b.together("b-1", "left", "right"); got != nil {
				b.t.Errorf("%s it shows %q", when, got)
			}
			b.killAll(b.Machine("b-1"))
			b.Start(b.Machine("b-1"), scenario.DiskKept)
			b.Run(8 * time.Second)
		}
		b.Mend()
		b.Run(30 * time.Second)
	})
}

// partial is those of keys that a new snapshot has as part of a write.
func (b bench) partial(node string, keys ...string) (partial []string) {
	b.t.Helper()
	read := func(key string, part store.Part) store.Info {
		var answer *cache.Answer
		b.Machine(node).Read(&cache.Read{Keys: [][]byte{[]byte(key)}, Atomic: part.Take, Conflicts: true, Part: part, Done: func(a cache.Answer) { answer = &a }})
		if !b.RunUntil(2*commandLimit, func() bool { return answer != nil }) || answer.Refusal.Given() || answer.Infos[0].Err != nil {
			b.t.Fatalf("%s gives no snapshot: %+v", node, answer)
		}
		return answer.Infos[0]
	}
	snapshot := read("", store.Part{Count: true, Take: true}).Snapshot
	return slices.DeleteFunc(keys, func(key string) bool { return !read(key, store.Part{Paged: true, Snapshot: snapshot}).Partial })
}

// Conditions bring over one key each of two writes, and a key that was set alone. Then a split cuts the merge.
func TestNoReadOrSnapshotPassesOffPartOfAWrite(t *testing.T) {
	t.Parallel()
	for name, sides := range map[string][3]string{"the host's side has the part": {"b-0", "a-1", "a-2"}, "the other side has it": {"a-0", "b-1", "b-4"}} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, thinPair, idle(), func(b bench) {
				writer, asker := sides[0], sides[1]
				b.splitWithOld("[[a], [b]]")
				b.noteBulk()
				b.burst(writer, 100)
				b.tryAll(writer, setOp("left", "new"), setOp("right", "new"))
				b.tryAll(writer, setOp("up", "new"), setOp("down", "new"))
				b.set(writer, "alone", "new")
				b.Run(6 * time.Second)
				b.heal("b-4")
				b.insist(asker, ifAbsent("up", "other"))
				b.insist(asker, ifAbsent("alone", "other"))
				for _, swap := range [][2]string{{"new", "newer"}, {"newer", "newest"}} {
					b.insist(asker, record.Op{Kind: record.Set, Key: []byte("left"), Value: []byte(swap[1]), Cond: record.IfEqual, Match: []byte(swap[0])})
				}
				b.Run(300 * ms)
				b.Do("{do: split, sides: [[a], [b]]}")
				b.Run(5 * time.Second)
				b.stillMerging(asker, writer)
				check := func(when string, want ...string) {
					for _, id := range sides[1:] {
						if got := b.partial(id, "left", "right", "up", "down", "alone", "k"); !slices.Equal(got, want) {
							b.t.Errorf("%s, a snapshot at %s has %q in part", when, id, got)
						}
						if got := b.together(id, "left", "right"); (got == nil) != slices.Contains(want, "left") {
							b.t.Errorf("%s, %s gives %q", when, id, got)
						}
						if got := b.together(id, "alone", "k"); !slices.Equal(got, []string{"new", "old"}) {
							b.t.Errorf("%s, %s gives %q for keys that were set alone", when, id, got)
						}
					}
				}
				check("in the split", "left", "up")
				b.killAll(b.Machine(asker))
				b.Start(b.Machine(asker), scenario.DiskKept)
				b.Run(8 * time.Second)
				check("after a restart", "left", "up")
				b.tryAll(asker, setOp("left", "again"), setOp("right", "again"))
				b.Run(time.Second)
				check("once one pair is set again", "up")
				b.Mend()
				b.Run(30 * time.Second)
				check("after the merge")
			})
		})
	}
}

// Site a moves beds from one ward to a second in a split, and to a third in the merge, which a split then cuts.
func TestAnMSETShowsBesideNoValueFromBeforeItsKeysLastMSET(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		b.splitOver(100)
		b.tryAll("a-0", setOp("one", "90"), setOp("two", "110"))
		b.Run(3 * time.Second)
		b.heal("b-4")
		b.Run(3 * time.Second)
		b.tryAll("b-1", setOp("one", "80"), setOp("three", "110"))
		b.tryAll("b-1", setOp("up", "new"), setOp("down", "new"))
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(6 * time.Second)
		b.stillMerging("b-1", "a-0")
		check := func(when string, want ...string) {
			for _, id := range []string{"b-1", "b-4"} {
				if got := b.together(id, "one", "two", "three"); (got == nil) != (len(want) > 0) {
					b.t.Errorf("%s, %s gives %q", when, id, got)
				}
				if got := b.partial(id, "one", "two", "three", "up"); !slices.Equal(got, want) {
					b.t.Errorf("%s, a snapshot at %s has %q in part", when, id, got)
				}
				if b.together(id, "one", "three") == nil || b.together(id, "up", "two") == nil {
					b.t.Errorf("%s, %s refuses keys that are in step", when, id)
				}
			}
		}
		check("in the split", "one")
		b.set("b-1", "one", "own")
		b.Run(time.Second)
		check("once the key is set again")
		b.Mend()
		b.Run(30 * time.Second)
		check("after the merge")
	})
}

// One key of site a's MSET is set again in a merge, which a split then cuts.
func TestASetShowsBesideNoValueFromBeforeItsKeysMSET(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		b.splitOver(100)
		b.tryAll("a-0", setOp("left", "new"), setOp("right", "new"))
		b.Run(3 * time.Second)
		b.heal("b-4")
		b.set("b-1", "right", "newer")
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(6 * time.Second)
		b.stillMerging("b-1", "a-0")
		if got := b.together("b-1", "left", "right"); got != nil {
			b.t.Errorf("it shows %q", got)
		}
		b.set("b-1", "right", "own")
		if got := b.together("b-1", "left", "right"); !slices.Equal(got, []string{"", "own"}) {
			b.t.Errorf("once it has set the key itself, it gives %q", got)
		}
		b.Mend()
		b.Run(30 * time.Second)
	})
}

// The host lacks site b's MSET when that site sets one of its keys again. Then a split cuts the merge.
func TestASetInAMergeKeepsTheTieThatItsHostAwaits(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		b.splitUnder(150, setOp("left", "new"), setOp("right", "new"))
		b.heal("b-4")
		b.set("b-1", "right", "newer")
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(6 * time.Second)
		b.stillMerging("a-0", "b-0")
		for _, id := range mainReaders {
			if got := b.together(id, "left", "right"); got != nil || len(b.partial(id, "right")) == 0 {
				b.t.Errorf("%s shows %q, or has it in a snapshot", id, got)
			}
		}
		b.set("a-1", "right", "own")
		if got := b.together("a-1", "left", "right"); !slices.Equal(got, []string{"", "own"}) {
			b.t.Errorf("once it has set the key itself, it gives %q", got)
		}
		b.Mend()
		b.Run(50 * time.Second)
	})
}

func TestLargeStatesThatAreAskedForHoldUpNoWrite(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		b.splitUnder(150, setOp("far", "new"))
		b.heal("b-4")
		var dels []record.Op
		for i := range 30 {
			dels = append(dels, record.Op{Kind: record.Del, Key: fmt.Append(nil, "big", i)})
		}
		for end := b.now + 8*time.Second; b.now < end; b.Run(300 * ms) {
			b.Machine("a-2").Write(&order.Request{Ops: dels, Session: 1, Done: func(order.Outcome) {}})
			b.set("b-1", "plain", "v")
		}
		b.Run(40 * time.Second)
	})
}

func TestASiteThatRestartsInAMergeServesItsOwnKeys(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		b.splitUnder(170, setOp("far", "new"))
		b.burst("a-0", 170)
		b.Run(6 * time.Second)
		b.heal("b-4")
		b.Run(2 * time.Second)
		site := b.machines[:3]
		b.killAll(site...)
		b.startAll(scenario.DiskKept, site...)
		b.Run(9 * time.Second)
		b.keepsServing(3*time.Second, 500*ms, mainReaders...)
		for _, id := range mainReaders {
			b.save(id, addOne)
			b.wantRead(id, "far", "new")
		}
		b.stillMerging("a-0", "b-0")
		b.Run(50 * time.Second)
	})
}

// A site restarts behind, and shows more through the other than it can remember. Then it is cut off.
func TestASiteThatIsCutOffWhileCatchingUpServesTheKeysThatItHas(t *testing.T) {
	o := idle()
	o.CacheBytes = 1 << 10
	onSeeds(t, thinPair, o, func(b bench) {
		b.Run(6 * time.Second)
		b.set("a-0", "same", "v")
		b.set("a-0", "k", "old")
		b.awaitValues("k", "old")
		site := b.machines[3:]
		b.killAll(site...)
		b.noteBulk()
		b.burst("a-0", 140)
		b.set("a-0", "k", "new")
		b.startAll(scenario.DiskKept, site...)
		b.Run(7 * time.Second)
		for _, id := range farReaders {
			b.readNow(b.Machine(id), "k", func(string) {})
			for i := range 100 {
				b.readNow(b.Machine(id), fmt.Sprint("other", i), func(string) {})
				b.Run(10 * ms)
			}
		}
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(7 * time.Second)
		b.stillMerging("b-1", "a-0")
		for i, id := range farReaders {
			if got := b.together(id, "same", "free"); !slices.Equal(got, []string{"v", ""}) {
				b.t.Errorf("%s gives %q for keys that it has", id, got)
			}
			if sum := b.insist(id, addOne).Number; sum != int64(1+i) {
				b.t.Errorf("an increment at %s gave %d", id, sum)
			}
		}
		b.neverStale(0, time.Second, farReaders...)
		b.Mend()
		b.Run(40 * time.Second)
	})
}

func TestForgettingASiteShowsNoPartOfItsWriteUntilItIsWrittenOff(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		b.splitUnder(100, setOp("left", "new"), setOp("right", "new"))
		b.heal("b-4")
		b.insist("a-2", ifAbsent("left", "other"))
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(8 * time.Second)
		for _, lost := range []bool{false, true} {
			b.mustForget("a-1", lost, "b-0", "b-1", "b-2", "b-3", "b-4")
			b.Run(4 * time.Second)
			for _, id := range mainReaders {
				if got := b.together(id, "left", "right"); (got != nil) != lost || (len(b.partial(id, "left")) == 0) != lost {
					b.t.Errorf("written off: %v, and %s gives %q", lost, id, got)
				}
			}
		}
		b.Mend()
		b.Run(50 * time.Second)
	})
}

func TestAWriteThatWasWrittenOffStaysSoWhileANodeIsOff(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		b.splitUnder(100, setOp("left", "new"), setOp("right", "new"))
		b.heal("b-4")
		b.insist("a-2", ifAbsent("left", "other"))
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(8 * time.Second)
		b.mustForget("a-1", true, "b-0", "b-1", "b-2", "b-3", "b-4")
		b.Run(4 * time.Second)
		check := func(when string) {
			b.Run(8 * time.Second)
			if b.Machine("a-1").Node.Store() == nil || b.together("a-1", "left", "right") == nil || len(b.partial("a-1", "left")) > 0 {
				b.t.Errorf("%s, the keeper does not give the keys from its copy", when)
			}
		}
		b.Kill(b.Machine("a-2"), false)
		check("with a node off")
		b.Do("{do: kill, node: a-1}")
		b.Run(time.Second)
		b.Do("{do: start, node: a-1, disk: kept}")
		check("after a restart")
		b.Mend()
		b.Run(50 * time.Second)
	})
}

func TestAShortBreakInAMergeGrantsNoLockTwice(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		var locks []record.Op
		for i := range 40 {
			locks = append(locks, setOp(fmt.Sprint("lock", i), "b"))
		}
		b.splitUnder(150, locks...)
		b.heal("b-4")
		b.Run(6 * time.Second)
		b.Do("{do: split, sides: [[a], [b]]}")
		b.After(1300*ms, func() { b.Do("{do: heal}") })
		for i, lock := range locks {
			b.Machine("a-1").Write(&order.Request{Ops: []record.Op{ifAbsent(string(lock.Key), "a")}, Session: uint32(i), Done: func(o order.Outcome) {
				if o.Fate == order.Saved && o.Results[0].Status == record.Applied {
					b.t.Errorf("%s was granted twice", lock.Key)
				}
			}})
			b.Run(40 * ms)
		}
		b.stillMerging("a-0", "b-0")
		b.Run(40 * time.Second)
	})
}
