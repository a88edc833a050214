package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
)

// carryOver has the cache a-7 read keys that site a has just written, and then go over to site b.
func (b bench) carryOver(writes func(), keys ...string) {
	b.Run(6 * time.Second)
	b.tryAll("a-0", plainSet("beds", "40"), plainSet("cots", "1"), plainSet("other", "1"))
	b.awaitValues("other", "1")
	b.Do("{do: split, sides: [[a], [b]]}")
	b.Run(5 * time.Second)
	b.set("b-0", "beds", "35")
	b.save("b-0", addOne)
	b.Run(100 * ms)
	writes()
	b.Run(200 * ms)
	for _, key := range keys {
		b.values(b.Machine("a-7"), key)
	}
	b.Do("{do: split, sides: [[b, a-7], [rest]]}")
	b.Run(10 * time.Second)
}

func plainSet(key, value string) record.Op {
	return record.Op{Kind: record.Set, Key: []byte(key), Value: []byte(value)}
}

func (b bench) wantOn(nodes []string, key string, want ...string) {
	b.t.Helper()
	for _, id := range nodes {
		if got := b.values(b.Machine(id), key); !slices.Equal(got, want) {
			b.t.Errorf("%s gives %q for %s, not %q", id, got, key, want)
		}
	}
}

func TestAnIslandAgreesWithACacheThatHasComeOver(t *testing.T) {
	onSeeds(t, largeSites, idle(), func(b bench) {
		b.carryOver(func() {
			b.set("a-0", "beds", "38")
			b.save("a-0", addOne)
		}, "beds", "n")
		island := []string{"b-0", "b-2", "b-5", "a-7"}
		b.wantOn(island, "beds", "38", "35")
		b.wantOn(island, "n", "2")
		before := b.Machine("b-0").Node.Copy()
		if b.Run(10 * time.Second); !slices.Equal(b.Machine("b-0").Node.Copy(), before) {
			b.t.Error("the cache goes on writing")
		}
		b.Do("{do: heal}")
		b.awaitValues("beds", "38", "35")
		b.awaitValues("n", "2")
	})
}

func TestACacheGivesItsIslandMegabytesInSeconds(t *testing.T) {
	onSeeds(t, largeSites, idle(), func(b bench) {
		var ops []record.Op
		for i := range 40 {
			ops = append(ops, plainSet(fmt.Sprint("photo", i), strings.Repeat("v", 30000)))
		}
		b.carryOver(func() {
			for part := range slices.Chunk(ops, 10) {
				b.tryAll("a-7", part...)
			}
		})
		for _, op := range ops {
			if got := b.values(b.Machine("b-0"), string(op.Key)); !slices.Equal(got, []string{string(op.Value)}) {
				b.t.Fatalf("b-0 gives %.10q for %s", got, op.Key)
			}
		}
		b.Mend()
		b.Run(30 * time.Second)
	})
}

// Site b has two nodes, so the cache makes a copy there.
func TestACacheThatBecomesAKeeperReadsWhatItBroughtAsItsIslandDoes(t *testing.T) {
	onSeeds(t, strings.Replace(largeSites, "nodes: 6, ram_gib: [24, 12, 8, 6, 2]", "nodes: 2, ram_gib: [24, 12]", 1), idle(), func(b bench) {
		b.carryOver(func() {
			b.set("a-0", "beds", "38")
			b.save("a-0", addOne)
		}, "beds", "n")
		b.Run(20 * time.Second)
		b.wantOn([]string{"b-0", "a-7"}, "beds", "38", "35")
		b.wantOn([]string{"b-0", "a-7"}, "n", "2")
		b.Do("{do: heal}")
		b.awaitValues("n", "2")
	})
}

func TestAnIslandShowsNoHalfOfAnMSETThatACacheHasBrought(t *testing.T) {
	onSeeds(t, largeSites, idle(), func(b bench) {
		b.carryOver(func() { b.tryAll("a-0", plainSet("beds", "38"), plainSet("cots", "7")) }, "beds")
		island := []string{"b-0", "b-5", "a-7"}
		b.wantOn(island, "beds", "38", "35")
		for _, id := range island {
			if got := b.together(id, "beds", "cots"); got != nil {
				b.t.Errorf("%s gives %q", id, got)
			}
		}
		if got := b.together("b-0", "cots", "other"); got == nil {
			b.t.Error("keys that the cache did not bring are refused")
		}
		b.Do("{do: heal}")
		b.awaitValues("cots", "7")
	})
}

func TestAnIslandShowsNoWriteThatACacheHasBroughtWithoutAnEarlierOne(t *testing.T) {
	onSeeds(t, largeSites, idle(), func(b bench) {
		b.carryOver(func() {
			b.set("a-0", "cots", "7")
			b.set("a-0", "beds", "38")
		}, "beds")
		island := []string{"b-0", "b-5", "a-7"}
		b.wantOn(island, "beds", "38", "35")
		for _, id := range island {
			if got := b.together(id, "beds", "cots"); got != nil {
				b.t.Errorf("%s gives %q", id, got)
			}
		}
		b.set("b-0", "beds", "36")
		b.Run(time.Second)
		if got := b.together("b-0", "beds", "cots"); !slices.Equal(got, []string{"36", "1"}) {
			b.t.Errorf("once the key is set again, b-0 gives %q", got)
		}
		b.Do("{do: heal}")
		b.awaitValues("cots", "7")
	})
}

func TestCachesThatChangeKeeperInsideAnIslandWriteNothing(t *testing.T) {
	onSeeds(t, largeSites, idle(), func(b bench) {
		b.Run(6 * time.Second)
		for i := range 20 {
			b.set("a-0", fmt.Sprint("k", i), "v")
		}
		b.Run(200 * ms)
		for i := range 20 {
			for _, m := range b.machines {
				b.values(m, fmt.Sprint("k", i))
			}
		}
		before := b.Machine("a-1").Node.Copy()
		b.killAll(b.Machine("a-0"), b.Machine("a-2"), b.Machine("b-0"))
		if b.Run(10 * time.Second); !slices.Equal(b.Machine("a-1").Node.Copy(), before) {
			b.t.Errorf("the island had %v, and now %v", before, b.Machine("a-1").Node.Copy())
		}
	})
}
