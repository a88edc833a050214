package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
	"atoll/test/drill/scenario"
)

// refusalInAMerge is the longest time for which a-2 refuses a key of the other side, after a fault. Each side has a backlog for the other.
func (b bench) refusalInAMerge(backlog int, fault func()) time.Duration {
	b.splitUnder(backlog, setOp("far", "new"))
	b.burst("a-0", 40)
	b.heal("b-4")
	b.Run(2 * time.Second)
	fault()
	refused := b.longestRefusal("a-2", "far", 18*time.Second)
	b.await(2*time.Minute, "the merge ends", func(m *Machine) bool { return slices.Equal(b.values(m, "far"), []string{"new"}) })
	return refused
}

func TestAKeyThatALateMergeHasYetToBringIsPulled(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		backlog int
		fault   func(b bench)
	}{
		"a keeper restarts": {100, func(b bench) {
			b.Kill(b.Machine("a-2"), true)
			b.Run(time.Second)
			b.Start(b.Machine("a-2"), scenario.DiskKept)
		}},
		"it takes over 25 s": {200, func(b bench) { b.Run(20 * time.Second) }},
	} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, thinPair, idle(), func(b bench) {
				if refused := b.refusalInAMerge(c.backlog, func() { c.fault(b) }); refused > electionLimit {
					b.t.Error("a-2 refused the key for", refused)
				}
			})
		})
	}
}

func TestPullsLeaveTheLinkToOtherWrites(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		ops := []record.Op{plainSet("n", "1"), plainSet("cots", "2")}
		b.splitUnder(0, record.Group(ops)...)
		backlog := b.bulk("backlog", 16<<20)
		for _, op := range backlog {
			b.save("b-0", op)
		}
		b.heal("b-4")
		b.Run(mergeLimit)
		var got cache.Answer
		b.Machine("a-1").Read(&cache.Read{Keys: [][]byte{[]byte("n"), []byte("cots")}, Atomic: true, Done: func(a cache.Answer) { got = a }})
		if b.Run(time.Second); len(got.Infos) != 2 || string(got.Infos[0].Value)+string(got.Infos[1].Value) != "12" {
			b.t.Errorf("the two keys of the other side's MSET give %+v", got)
		}
		slowest := time.Duration(0)
		for i := range 500 {
			b.readNow(b.Machine(fmt.Sprint("a-", i%3)), string(backlog[len(backlog)-1-i%100].Key), func(string) {})
			if sent := b.now; i%10 == 0 {
				b.Machine("b-1").Write(&order.Request{Ops: []record.Op{plainSet("position", "1")}, Done: func(order.Outcome) { slowest = max(slowest, b.now-sent) }})
			}
			b.Run(10 * ms)
		}
		if b.stillMerging("a-0", "b-0"); slowest > 1500*ms {
			b.t.Errorf("a plain write took %v", slowest)
		}
		b.Do("{do: link, name: ab, mbit: 50}")
	})
}

func TestAPullNeitherShowsNorBringsAHeadWithoutItsRows(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.Run(5 * time.Second)
		b.runs("a-1", "SADD jobs x y")
		b.inMidMerge(func() {
			for _, op := range b.bulk("more", 12<<20) {
				b.save("b-0", op)
			}
			b.runs("a-1", "SREM jobs x")
			b.runs("b-1", "SREM jobs y; HSET ward beds 1")
		})
		b.Run(mergeLimit + 2*time.Second)
		for _, node := range []string{"a-1", "a-2"} {
			if b.exists(node, "jobs") == "yes" || b.exists(node, "ward") == "no" {
				b.t.Error(node, "is wrong about whether a collection exists")
			}
		}
		b.stillMerging("a-0", "b-0")
		if b.cutMergeShort(); b.exists("a-1", "ward") != "no" {
			b.t.Error("a hash with no field exists in the split")
		}
		b.Do("{do: link, name: ab, mbit: 50}")
		b.Do("{do: heal}")
	})
}
