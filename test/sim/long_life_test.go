package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/session"
	"atoll/test/drill/scenario"
)

var lifeDrops = flag.Int("drops", 0, "run TestLongLifeFigures with so many drops of a site; a year has 26,000")

// A year of the brief's life has a crash for each 26 drops, keys that come and go, and one node that is away throughout.
func TestLongLifeFigures(t *testing.T) {
	if *lifeDrops == 0 {
		t.Skip("see -drops")
	}
	sc, err := scenario.Parse([]byte(fiveSites))
	if err != nil {
		t.Fatal(err)
	}
	o := freeing()
	o.Unjudged, o.CheckpointBytes, o.Log = true, 1<<20, logWriter()
	w, err := New(sc, *firstSeed, o)
	if err != nil {
		t.Fatal(err)
	}
	b, absent := bench{w, t}, w.Machine("a-2")
	b.Run(3 * time.Second)
	b.onJobs("a-0", "XGROUP CREATE KEY g 0 MKSTREAM")
	b.Run(time.Second)
	b.Kill(absent, false)
	for drop := 1; drop <= *lifeDrops; drop++ {
		site := pick(w.rand, sc.Sites...).Name
		b.Do(fmt.Sprintf("{do: split, sides: [[%s], [rest]]}", site))
		b.Run(3 * time.Second)
		b.liveALittle(site+"-1", drop)
		b.Do("{do: heal}")
		b.Run(4 * time.Second)
		b.liveALittle(pick(w.rand, sc.Sites...).Name+"-0", -drop)
		if drop%26 == 0 {
			b.crashAnyBut(absent)
		}
		if drop == 26 || drop%max(*lifeDrops/10, 1) == 0 {
			b.logAge(drop)
		}
	}
	b.Start(absent, scenario.DiskKept)
	if !b.RunUntil(mergeLimit, b.identical) {
		t.Fatalf("the absent node has not merged:%s", b.Describe())
	}
	b.awaitValues("visits", fmt.Sprint(2**lifeDrops))
	b.Run(time.Minute)
	t.Log("once it is back:")
	b.logAge(*lifeDrops)
}

func (b bench) liveALittle(node string, n int) {
	b.save(node, record.Once(nil, fmt.Append(nil, n), []record.Op{{Kind: record.Incr, Key: []byte("visits"), Delta: 1}})...)
	b.set(node, "beds", fmt.Sprint(n))
	b.set(node, fmt.Sprint("session:", n), "x")
	b.del(node, fmt.Sprint("session:", n))
	b.workJobs(node, 2)
}

func (b bench) crashAnyBut(spared *Machine) {
	m := spared
	for m == spared {
		m = pick(b.rand, b.machines...)
	}
	b.Kill(m, false)
	b.Run(2 * time.Second)
	b.Start(m, scenario.DiskKept)
	b.Run(5 * time.Second)
}

func (b bench) logAge(drops int) {
	n := b.Machine("e-1").Node
	state := func(key string) int { return len(n.Store().State([]byte(key)).Append(nil)) }
	b.t.Logf("%6d drops: %3d origins, token %4d B, frontier %4d B, a SET's state %4d B, an INCR's %4d B, %6d markers, store %d KiB", drops,
		len(n.Held()), len(session.Token{There: n.Seen()}.Append(nil)), len(n.Held().Append(nil)), state("beds"), state("visits"),
		n.Store().Stats().Tombstones, n.Store().Stats().Bytes>>10)
}
