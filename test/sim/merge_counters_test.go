package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

func add(key string, delta int64) record.Op {
	return record.Op{Kind: record.Incr, Key: []byte(key), Delta: delta}
}

func addToEach(delta int64) (ops []record.Op) {
	for i := range 100 {
		ops = append(ops, add(fmt.Sprint("taken", i), delta))
	}
	return ops
}

// allAtOnce sends increments all at once, and gives the answers of those that are saved.
func (b bench) allAtOnce(m *Machine, ops []record.Op) map[string]int64 {
	sums := map[string]int64{}
	for i, op := range ops {
		m.Write(&order.Request{Ops: []record.Op{op}, Session: uint32(i), Done: func(o order.Outcome) {
			if o.Fate == order.Saved {
				sums[string(op.Key)] = o.Results[0].Number
			}
		}})
	}
	b.Run(2 * commandLimit)
	return sums
}

func TestAnIncrementEarlyInAMergeBuildsOnTheOtherSide(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		b.splitUnder(100, add("taken", 5), setOp("beds", "50"))
		b.heal("b-4")
		b.set("a-2", "plain", "v")
		if sum := b.insist("a-2", add("taken", 1)).Number; sum != 6 {
			b.t.Errorf("an increment after the other side's gave %d", sum)
		}
		if sum := b.insist("a-2", add("beds", -1)).Number; sum != 49 {
			b.t.Errorf("a decrement after the other side's recount gave %d", sum)
		}
		b.stillMerging("a-0", "b-0")
		b.await(time.Minute, "the merge ends", func(m *Machine) bool { return slices.Equal(b.values(m, "beds"), []string{"49"}) })
		b.Run(20 * time.Second)
	})
}

func TestABusyKeepersIncrementsBuildOnTheOtherSide(t *testing.T) {
	t.Parallel()
	for _, listed := range []bool{false, true} {
		t.Run(fmt.Sprint("listed=", listed), func(t *testing.T) {
			onSeeds(t, thinPair, idle(), func(b bench) {
				b.splitUnder(200, append(addToEach(5), setOp("beds", "50"))...)
				b.heal("b-4")
				m := b.Machine("a-1")
				if listed && !b.RunUntil(8*time.Second, func() bool { return len(m.Node.Gate().Listed()) > 0 }) {
					b.t.Fatal("no list of keys has come")
				}
				want := map[string]int64{"beds": 49}
				for _, op := range addToEach(5) {
					want[string(op.Key)] = 10
				}
				if sums := b.allAtOnce(m, append(addToEach(5), add("beds", -1))); !maps.Equal(sums, want) {
					b.t.Errorf("the increments gave %v", sums)
				}
				b.stillMerging("a-0", "b-0")
				b.await(time.Minute, "the totals are right", func(m *Machine) bool {
					return slices.Equal(b.values(m, "beds"), []string{"49"}) && slices.Equal(b.values(m, "taken99"), []string{"10"})
				})
			})
		})
	}
}

// Site c is far behind its own island when that merges under a host which lacks those records too.
func TestAnIncrementInAMergeCountsItsOwnIslandsIncrements(t *testing.T) {
	const mesh = `
name: fork
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 2, ram_gib: [32, 16], lan: {rtt: 3ms, mbit: 200}}
  - {name: b, nodes: 2, ram_gib: [24, 8], lan: {rtt: 3ms, mbit: 200}}
  - {name: c, nodes: 2, ram_gib: [4, 2], lan: {rtt: 3ms, mbit: 200}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 20ms, mbit: 3}
  - {name: ac, between: [a, c], kind: radio, rtt: 20ms, mbit: 3}
  - {name: bc, between: [b, c], kind: radio, rtt: 20ms, mbit: 3}
`
	onSeeds(t, mesh, idle(), func(b bench) {
		b.splitWithOld("[[a], [b, c]]")
		b.noteBulk()
		b.burst("b-0", 170)
		b.tryAll("b-0", addToEach(5)...)
		b.Run(3 * time.Second)
		b.heal("c-0")
		b.Run(4 * time.Second)
		sums := b.allAtOnce(b.Machine("c-0"), addToEach(1))
		for key, sum := range sums {
			if sum != 6 {
				b.t.Fatalf("an increment of %s gave %d", key, sum)
			}
		}
		if len(sums) == 0 {
			b.t.Error("no increment was saved")
		}
		b.stillMerging("c-0", "b-0")
		b.Run(time.Minute)
	})
}
