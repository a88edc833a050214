package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/glob"
	"atoll/internal/data/record"
	"atoll/internal/storage/store"
	"atoll/test/drill/scenario"
)

const (
	limiterWindow            = 500 * ms
	mostOfString, mostOfHash = 600, 1500 // bytes
)

// limit runs one window of a limiter on a string, and of one on a field.
func (b bench) limit(node string) {
	b.save(node, record.Op{Kind: record.Incr, Key: []byte("string"), Delta: 1}, expireIn("string", limiterWindow))
	b.save(node, append(commandOps("hash", "HINCRBY hits 1"), expireIn("hash", limiterWindow))...)
	b.Run(limiterWindow + 20*ms)
}

// limiterBytes is what each of those takes on a keeper.
func (b bench) limiterBytes(node string) (ofString, ofHash int) {
	s := b.Machine(node).Node.Store()
	return s.Size([]byte("string")), s.Size([]byte("hash")) + s.Size(record.AppendRowKey(nil, record.TypeHash, []byte("hash"), "hits"))
}

// If no life went, these keys would take several kilobytes each.
func TestALimitersKeyStaysSmall(t *testing.T) {
	t.Parallel()
	const windows = 240
	for name, fault := range map[string]func(b bench, window int){
		"all here": func(bench, int) {},
		"one dead": func(bench, int) {},
		"one dead and one restarting": func(b bench, window int) {
			if window%12 == 0 {
				b.stopFor(b.Machine("b-1"), 3*time.Second, true)
			}
		},
		"one dead and two taking turns": func(b bench, window int) {
			if window%24 == 0 {
				b.cutOff(fmt.Sprint("b-", window/24%2))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			unjudged(t, pairAndThree, idle(), func(b bench) {
				if b.limit("a-1"); name != "all here" {
					b.Kill(b.Machine("b-2"), true)
				}
				var most [2][2]int // in each half
				for window := range windows {
					fault(b, window)
					b.limit("a-1")
					ofString, ofHash := b.limiterBytes("a-0")
					half := &most[2*window/windows]
					half[0], half[1] = max(half[0], ofString), max(half[1], ofHash)
				}
				if t.Log("most bytes of the string and the hash, in each half:", most); most[1][0] > mostOfString || most[1][1] > mostOfHash {
					b.t.Errorf("the keys take %v bytes", most[1])
				}
			})
		})
	}
}

// Site b is away throughout, and gets a count only from a keeper that visits it. That keeper loses power as soon as it has passed the count on.
func TestACountOutlastsItsExpiryIfAVisitorHasTakenItToAnAbsentSite(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(b bench, visitor *Machine){
		"it returns":        func(b bench, visitor *Machine) { b.Start(visitor, scenario.DiskKept) },
		"it returns empty":  func(b bench, visitor *Machine) { b.Start(visitor, scenario.DiskEmpty) },
		"it is written off": func(b bench, visitor *Machine) { b.mustForget("a-0", true, visitor.ID) },
	} {
		t.Run(name, func(t *testing.T) { countWithAVisitor(t, 0, then) })
	}
	t.Run("a snapshot rolls it back", func(t *testing.T) {
		countWithAVisitor(t, 11*time.Minute, func(b bench, visitor *Machine) {
			visitor.Disk = visitor.oldDisk
			b.Start(visitor, scenario.DiskKept)
		})
	})
}

func countWithAVisitor(t *testing.T, sinceSnapshot time.Duration, then func(b bench, visitor *Machine)) {
	unjudged(t, twoTrios, idle(), func(b bench) {
		visitor := b.countBeforeAVisit(sinceSnapshot)
		if !b.visitB(visitor) {
			b.t.Fatal("the count has not reached b")
		}
		then(b, visitor)
		b.renewAtB()
		b.expectAt("", "k", "3021")
	})
}

// Its disk keeps its word that it has not met b.
func TestACountOutlastsItsExpiryIfItsVisitorsDiskHasFailed(t *testing.T) {
	t.Parallel()
	for name, seen := range map[string]bool{"in sight of its island": true, "as it leaves": false} {
		t.Run(name, func(t *testing.T) {
			unjudged(t, twoTrios, idle(), func(b bench) {
				visitor := b.countBeforeAVisit(0)
				if b.BreakDisk(visitor, DiskFull, 12*time.Second); seen {
					b.add("a-0", "other", 1)
					b.Run(time.Second)
				}
				reached := b.visitB(visitor)
				if seen && !reached {
					b.t.Fatal("the count has not reached b")
				}
				visitor.Disk.SetCapacity(0)
				visitor.Disk.FailWrites(false)
				b.Start(visitor, scenario.DiskKept)
				b.renewAtB()
				b.expectAt("", "k", map[bool]string{true: "3021", false: "3000"}[reached])
			})
		})
	}
}

// The folder is just as after a crash at the split; see journal/bugs/a-visitors-lost-word.md.
func TestOpenASnapshotHidesAVisitToAnAbsentSite(t *testing.T) {
	t.Parallel()
	unjudged(t, twoTrios, idle(), func(b bench) {
		visitor := b.countBeforeAVisit(0)
		snapshot := visitor.Disk.Clone()
		if !b.visitB(visitor) {
			b.t.Fatal("the count has not reached b")
		}
		visitor.Disk = snapshot
		b.Start(visitor, scenario.DiskKept)
		b.renewAtB()
		got := b.values(visitor, "k")
		b.expectFailure(!slices.Equal(got, []string{"3021"}), "the count is %v", got)
	})
}

// countBeforeAVisit begins a count of 30 s, of which b does not hear.
func (b bench) countBeforeAVisit(sinceSnapshot time.Duration) (visitor *Machine) {
	visitor = b.Machine("a-1")
	b.cutOffB()
	for range 8 { // so that the visitor has vouched that it has not met b
		b.limit("a-0")
	}
	visitor.oldDisk = visitor.Disk.Clone()
	b.Run(sinceSnapshot)
	b.add("a-0", "k", 1)
	b.save("a-0", expireIn("k", 30*time.Second))
	b.Run(100 * ms)
	return visitor
}

// visitB reports whether the visitor has passed the count on before it loses power. Its old island then goes on counting.
func (b bench) visitB(visitor *Machine) (reached bool) {
	visitor.filesLag = 700 * ms
	b.Do("{do: split, sides: [[a-0, a-2], [rest]]}")
	for end := b.now + 10*time.Second; !reached && b.now <= end; {
		b.Run(ms)
		reached = b.Machine("b-0").Node.Store().State([]byte("k")).Written()
	}
	b.Kill(visitor, true)
	visitor.filesLag = 0
	b.cutOffB()
	b.add("a-0", "k", 20)
	return reached
}

// renewAtB then lets the count expire at a, and heals.
func (b bench) renewAtB() {
	b.Run(5 * time.Second)
	b.save("b-0", expireIn("k", time.Hour))
	b.Run(25 * time.Second)
	for range 10 { // any of these writes would drop the expired count
		b.add("a-0", "k", 300)
		b.limit("a-0")
	}
	b.Do("{do: heal}")
	b.Run(10 * time.Second)
}

func TestAnExpiredCollectionGivesItsRoomBackWhileANodeIsAway(t *testing.T) {
	t.Parallel()
	unjudged(t, pairAndThree, idle(), func(b bench) {
		hasValue := func(key string) bool {
			_, ok := b.Machine("b-0").Node.Store().Get(nil, record.AppendRowKey(nil, record.TypeHash, []byte(key), "f"))
			return ok
		}
		b.command("a-1", "before", "HSET f v;EXPIRE 10")
		b.cutOff("b-2")
		b.Run(5 * time.Second)
		b.command("a-1", "after", "HSET f v;EXPIRE 5")
		if b.Run(15 * time.Second); !hasValue("before") || hasValue("after") {
			b.t.Errorf("it keeps the field that the absent node has: %v, and the other: %v", hasValue("before"), hasValue("after"))
		}
		b.Do("{do: heal}")
		if b.Run(15 * time.Second); hasValue("before") {
			b.t.Error("the field stays after the node is back")
		}
	})
}

// A gap in the changes disconnects a subscriber.
func TestDroppingALifeIsNoChangeOfItsKey(t *testing.T) {
	t.Parallel()
	unjudged(t, pairAndThree, idle(), func(b bench) {
		s, q := b.Machine("b-0").Node.Store(), store.Query{Listing: store.Changes, Match: glob.NewSet("k"), Limit: 100}
		var events []record.Event
		read := func() {
			page, err := s.Query(q)
			if err != nil || q.At.Log != 0 && page.At.Log != q.At.Log {
				b.t.Fatalf("there is a gap after the events %v: %v", events, err)
			}
			for _, e := range page.Entries {
				events = append(events, e.Event)
			}
			q.At = page.At
		}
		read()
		b.command("a-1", "k", "HSET f 1;DEL;HSET f 2")
		b.save("a-1", expireIn("k", ms))
		b.Run(5 * ms)
		b.command("a-1", "k", "HSET f 3")
		b.Run(3 * time.Second)
		want := []record.Event{record.FieldSet, record.WasDeleted, record.FieldSet, record.WasTimed, record.WasExpired, record.FieldSet}
		if read(); !slices.Equal(events, want) || s.HasIdleLives() {
			b.t.Errorf("the events are %v, not %v, or a life is left", events, want)
		}
	})
}

// Its rows change between any two turns of the host's chores.
func TestABusyLimitersKeyStaysSmall(t *testing.T) {
	t.Parallel()
	unjudged(t, pairAndThree, idle(), func(b bench) {
		for n := range 6000 {
			ops := append(commandOps("hash", "HINCRBY hits 1"), record.Op{Kind: record.Incr, Key: []byte("string"), Delta: 1})
			if n%100 == 0 {
				ops = append(ops, expireIn("hash", 90*ms), expireIn("string", 90*ms))
			}
			b.send("a-0", ops...)
			b.Run(ms)
			if ofString, ofHash := b.limiterBytes("a-0"); n > 3000 && (ofString > mostOfString || ofHash > mostOfHash) {
				b.t.Fatalf("after %d windows the keys take %d and %d bytes", n/100, ofString, ofHash)
			}
		}
	})
}
