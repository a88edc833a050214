package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
	"atoll/internal/island/room"
	"atoll/test/drill/scenario"
)

const mergeDisk = 24 << 20

// soloSites is a mesh of so many sites, each of one keeper that goes on alone.
func soloSites(count int) string {
	mesh, links := "name: solos\nseed: 1\nduration: 1s\nsites:\n", "links:\n"
	for i := range count {
		mesh += fmt.Sprintf("  - {name: %c, nodes: 1, ram_gib: [%d], solo: true, lan: {rtt: 1ms, mbit: 1000}}\n", 'a'+i, 32-i)
		for j := range i {
			links += fmt.Sprintf("  - {name: l%d%d, between: [%c, %c], kind: tunnel, rtt: 2ms, jitter: 0s, loss: 0, mbit: 1000}\n", j, i, 'a'+j, 'a'+i)
		}
	}
	return mesh + links
}

// fillApart has each node fill its disk with values that do not compress, as an island of its own. It gives their keys.
func (b bench) fillApart(disks ...int64) (keys []string) {
	b.limitDisks(disks...)
	b.Run(3 * time.Second)
	var sides []string
	for _, m := range b.machines {
		sides = append(sides, "["+m.ID+"]")
	}
	b.Do("{do: split, sides: [" + strings.Join(sides, ", ") + "]}")
	b.Run(10 * time.Second)
	for _, m := range b.machines {
		for bytes, tries := 0, 0; bytes < mergeDisk/3 && tries < 3; {
			op := noise(fmt.Sprint("photo", len(keys)), len(keys))
			switch o := b.try(m.ID, op); {
			case o.Fate == order.Saved:
				keys, bytes, tries = append(keys, string(op.Key)), bytes+len(op.Value), 0
			case o.Reason.Code != refusal.StoreFull:
				b.t.Fatalf("%s: %s%s", op.Key, o.Reason, b.Describe())
			default:
				tries++
				b.Run(time.Second)
			}
		}
	}
	return keys
}

func noise(key string, seed int) record.Op {
	op := record.Op{Key: []byte(key), Value: make([]byte, 60_000)}
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(op.Value)
	return op
}

// awaitOnly waits until every node has just the first so many of the keys.
func (b bench) awaitOnly(count int, keys []string) {
	b.t.Helper()
	b.awaitBySeconds(fmt.Sprint("every node has ", count, " keys"), func(m *Machine) bool {
		for i, key := range keys {
			if _, has := m.Node.Store().Get(nil, []byte(key)); has != (i < count) {
				return false
			}
		}
		return true
	})
}

// awaitBySeconds is await for a condition that is slow to check.
func (b bench) awaitBySeconds(what string, done func(m *Machine) bool) {
	b.t.Helper()
	for range 40 {
		if b.Run(time.Second); !slices.ContainsFunc(b.machines, func(m *Machine) bool { return !done(m) }) {
			return
		}
	}
	b.t.Fatalf("not within 40 s: %s%s", what, b.Describe())
}

// takeAll deletes keys by writes that log each value again, as a pop under an ID does.
func (b bench) takeAll(node string, keys []string) {
	b.t.Helper()
	for _, key := range keys {
		del := record.Op{Kind: record.Del, Key: []byte(key)}
		b.save(node, record.Op{Kind: record.Del, Key: del.Key, Cond: record.IfAbsent}, del)
	}
}

// countRewrites fails if one ever leaves under two whole folders.
func (b bench) countRewrites() *int {
	count := new(int)
	b.onLog = func(rewriter *Machine, message string) {
		if !strings.Contains(message, "written again from memory") {
			return
		}
		*count++
		whole := slices.DeleteFunc(slices.Clone(b.machines), func(m *Machine) bool {
			names, _ := m.Disk.List()
			return m == rewriter || !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "checkpoint-") })
		})
		if len(whole) < 2 {
			b.t.Errorf("%s rewrites its folder beside %d others", rewriter.ID, len(whole))
		}
	}
	return count
}

func TestTwoFullIslandsMergeAndEachCanThenDeleteAlone(t *testing.T) {
	t.Parallel()
	unjudged(t, soloSites(2), withDefaultCheckpoints(), func(b bench) {
		b.countRewrites()
		keys := b.fillApart(4*mergeDisk/3, 4*mergeDisk/3)
		b.Do("{do: heal}")
		b.awaitOnly(len(keys), keys)
		b.Do("{do: split, sides: [[a-0], [b-0]]}")
		b.Run(10 * time.Second)
		b.takeAll("a-0", keys)
		b.Do("{do: heal}")
		b.awaitOnly(0, keys)
	})
}

func TestAMergeThatFitsOnlyOnceIsRewrittenBesideTwoWholeFolders(t *testing.T) {
	t.Parallel()
	unjudged(t, soloSites(3), withDefaultCheckpoints(), func(b bench) {
		rewrites := b.countRewrites()
		keys := b.fillApart(3*mergeDisk/2, 3*mergeDisk/2, 3*mergeDisk/2)
		b.Do("{do: heal}")
		b.awaitOnly(len(keys), keys)
		b.Run(10 * time.Second)
		for _, m := range b.machines {
			b.Kill(m, true)
			b.Start(m, scenario.DiskKept)
		}
		b.awaitOnly(len(keys), keys)
		b.takeAll("a-0", keys)
		if b.awaitOnly(0, keys); *rewrites == 0 || *rewrites > len(b.machines) {
			b.t.Errorf("folders were rewritten %d times", *rewrites)
		}
	})
}

func TestAMergeThatDoesNotFitWaitsForDeletesAndSaysWhy(t *testing.T) {
	t.Parallel()
	unjudged(t, soloSites(4), withDefaultCheckpoints(), func(b bench) {
		b.countRewrites()
		keys := b.fillApart(mergeDisk, mergeDisk, mergeDisk, mergeDisk)
		b.Do("{do: heal}")
		b.awaitBySeconds("the host says that the merge waits", func(m *Machine) bool { return m.ID != "a-0" || m.Node.Describe(m.Clock(), wallAtZero).MergeWaits != "" })
		if changes := b.hostChanges("a-0", 45*time.Second); changes > 1 {
			b.t.Errorf("the host changed %d times meanwhile", changes)
		}
		for _, key := range keys[10:] {
			b.del("a-0", key)
		}
		b.awaitOnly(10, keys)
		b.awaitBySeconds("no merge waits", func(m *Machine) bool { return m.Node.Describe(m.Clock(), wallAtZero).MergeWaits == "" })
	})
}

func TestAMergeThatWouldExhaustTheMemoryWaitsForDeletes(t *testing.T) {
	t.Parallel()
	unjudged(t, soloSites(2), withDefaultCheckpoints(), func(b bench) {
		const spare = 4 << 20
		b.Do("{do: split, sides: [[a-0], [b-0]]}")
		b.Run(10 * time.Second)
		var keys []string
		for i := range 180 {
			op := photo("photo", i) // its parcel is tiny
			b.save(b.machines[i%2].ID, op)
			keys = append(keys, string(op.Key))
		}
		b.Run(10 * time.Second) // or the feed would still have their batches
		for _, m := range b.machines {
			m.Node.Measured(room.Machine{Memory: 4 * spare, Store: spare})
		}
		b.Do("{do: heal}")
		b.awaitBySeconds("every node says that the merge waits", func(m *Machine) bool {
			return strings.Contains(m.Node.Describe(m.Clock(), wallAtZero).MergeWaits, "of memory")
		})
		for _, m := range b.machines {
			if size := m.Node.Store().Footprint(); size > spare {
				b.t.Errorf("the store of %s has %d bytes", m.ID, size)
			}
		}
		for _, key := range keys[10:] {
			b.del("a-0", key)
		}
		b.awaitOnly(10, keys)
	})
}

// A delete leaves its key's name until the merge has ended, so it makes no room if names are the bulk.
func TestOpenAMergeOfLongKeysThatDoesNotFitOutlastsTheirDeletes(t *testing.T) {
	t.Parallel()
	defer mustShowItsBug(t)
	t.Run("trigger", func(t *testing.T) {
		unjudged(t, soloSites(2), withDefaultCheckpoints(), func(b bench) {
			b.Do("{do: split, sides: [[a-0], [b-0]]}")
			b.Run(10 * time.Second)
			var dels []record.Op
			for i := range 3000 {
				key := fmt.Appendf(nil, "%x", noisyPhoto(i).Value[:500])
				b.save(b.machines[i%2].ID, record.Op{Key: key, Value: []byte("1")})
				dels = append(dels, record.Op{Kind: record.Del, Key: key})
			}
			b.limitDisks(4<<20, 4<<20)
			b.Run(10 * time.Second)
			b.Do("{do: heal}")
			b.Run(5 * time.Second)
			for ops := range slices.Chunk(dels, 50) {
				b.save("a-0", ops...)
			}
			b.Run(time.Minute)
			waits := b.machines[0].Node.Describe(b.machines[0].Clock(), wallAtZero).MergeWaits
			b.expectFailure(waits != "", "with every key deleted: %s", waits)
		})
	})
}
