package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/test/drill/scenario"
)

// Both sites write a key in a split, and it is set again in the merge. Then a split cuts the merge.
func TestASetInAMergeKeepsTheTieOfALoser(t *testing.T) {
	t.Parallel()
	for name, rival := range map[string][]record.Op{
		"set":  {setOp("right", "rival")},
		"mset": {setOp("right", "rival"), setOp("other", "rival")},
	} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, thinPair, idle(), func(b bench) {
				b.splitUnder(150, setOp("left", "new"), setOp("right", "new"))
				b.tryAll("a-1", append([]record.Op{}, rival...)...)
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
				b.Mend()
				b.Run(50 * time.Second)
			})
		})
	}
}

// withAndWithout runs a script with its trigger and as a control. It must hold in both.
func withAndWithout(t *testing.T, mesh string, o Options, script func(b bench, trigger bool) (broken bool, text string)) {
	t.Parallel()
	for name, trigger := range map[string]bool{"trigger": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, mesh, o, func(b bench) {
				if broken, text := script(b, trigger); broken {
					b.t.Error(text)
				}
			})
		})
	}
}

// Site b has the second of two MSETs that share a key, and lacks the first. In the control its keepers do not restart.
func TestARestartInACutMergeShowsNoHalfOfAnMSET(t *testing.T) {
	withAndWithout(t, thinPair, idle(), func(b bench, restart bool) (bool, string) {
		b.tryAll("a-0", plainSet("ward1", "100"), plainSet("ward2", "100"), plainSet("ward3", "100"))
		b.splitOver(60)
		b.tryAll("a-0", plainSet("ward1", "90"), plainSet("ward2", "110"))
		b.heal("b-1")
		b.Run(4 * time.Second)
		b.tryAll("a-0", plainSet("ward1", "80"), plainSet("ward3", "110"))
		b.Run(time.Second)
		b.stillMerging("b-1", "a-0")
		b.Do("{do: split, sides: [[a], [b]]}")
		if b.Run(5 * time.Second); restart {
			b.killAll(b.machines[3:6]...)
			b.startAll(scenario.DiskKept, b.machines[3:6]...)
		}
		b.Run(8 * time.Second)
		b.wantOn([]string{"b-1"}, "ward3", "110")
		got := b.together("b-1", "ward1", "ward2", "ward3")
		b.Mend()
		return got != nil, fmt.Sprintf("b-1 gives %q", got)
	})
}

// Site c leaves a merge before the second of two MSETs, and joins site b once that merge is cut. In the control it leaves at the cut.
func TestASiteThatJoinsACutMergeShowsNoHalfOfAnMSET(t *testing.T) {
	mesh := strings.Replace(thinPair, "links:\n", `  - {name: c, nodes: 2, ram_gib: [4, 2], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 100}}
links:
  - {name: bc, between: [b, c], kind: radio, rtt: 6ms, jitter: 0s, loss: 0, mbit: 50}
`, 1)
	withAndWithout(t, mesh, idle(), func(b bench, late bool) (bool, string) {
		b.tryAll("a-0", plainSet("ward1", "100"), plainSet("ward2", "100"), plainSet("ward3", "100"))
		b.splitWithOld("[[a], [b, c]]")
		b.noteBulk()
		b.burst("a-0", 100)
		b.tryAll("a-0", plainSet("ward1", "90"), plainSet("ward2", "110"))
		b.Run(6 * time.Second)
		b.heal("c-0")
		if b.Run(3 * time.Second); late {
			b.Do("{do: split, sides: [[a, b], [c]]}")
		}
		b.Run(4 * time.Second)
		b.tryAll("a-0", plainSet("ward1", "80"), plainSet("ward3", "110"))
		b.Run(time.Second)
		b.stillMerging("b-1", "a-0")
		b.Do("{do: split, sides: [[a], [b], [c]]}")
		b.Run(5 * time.Second)
		b.Do("{do: split, sides: [[a], [b, c]]}")
		b.Run(8 * time.Second)
		b.wantOn([]string{"c-0"}, "ward3", "110")
		got := b.together("c-0", "ward1", "ward2", "ward3")
		b.Mend()
		return got != nil, fmt.Sprintf("c-0 gives %q", got)
	})
}

// Both sites have written a key with an MSET, and it is set again in a merge that a split cuts. In the control no keeper restarts.
func TestARestartForgetsNeitherOfTwoRivalMSETs(t *testing.T) {
	withAndWithout(t, thinPair, idle(), func(b bench, restart bool) (bool, string) {
		b.splitUnder(100, setOp("left", "new"), setOp("right", "new"))
		b.tryAll("a-1", setOp("right", "rival"), setOp("other", "rival"))
		b.heal("b-4")
		b.set("b-1", "right", "newer")
		b.Do("{do: split, sides: [[a], [b]]}")
		if b.Run(6 * time.Second); restart {
			b.killAll(b.machines[:3]...)
			b.startAll(scenario.DiskKept, b.machines[:3]...)
		}
		b.Run(8 * time.Second)
		b.stillMerging("a-0", "b-0")
		got := b.together("a-1", "left", "right")
		b.Mend()
		b.Run(30 * time.Second)
		return got != nil, fmt.Sprintf("a-1 gives %q", got)
	})
}

// A cache sets a key of its site's MSET in a merge, just after that site's keepers restart. In the control they do not.
// One seed in six shows it.
func TestACacheWithNoFitKeeperShowsNoHalfOfAnMSET(t *testing.T) {
	withAndWithout(t, thinPair, idle(), func(b bench, restart bool) (bool, string) {
		b.splitUnder(150, setOp("left", "new"), setOp("right", "new"))
		b.heal("b-4")
		if b.Run(3 * time.Second); restart {
			b.killAll(b.machines[3:6]...)
			b.startAll(scenario.DiskKept, b.machines[3:6]...)
		}
		b.set("b-4", "right", "newer")
		mixed := 0
		for range 40 {
			if slices.Equal(b.together("a-1", "left", "right"), []string{"", "newer"}) {
				mixed++
			}
		}
		b.stillMerging("a-0", "b-0")
		b.Run(30 * time.Second)
		return mixed > 0, fmt.Sprintf("%d of 40 reads at a-1 had the SET without the MSET", mixed)
	})
}

// An increment brings one key of a transfer ahead of the backlog. Then a split cuts the merge, and the keepers restart.
func TestNoReadShowsHalfOfATransfer(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		add := func(key string, n int64) record.Op { return record.Op{Kind: record.Incr, Key: []byte(key), Delta: n} }
		b.splitOver(60)
		b.tryAll("a-0", add("from", -5), add("to", 5))
		b.heal("b-1")
		b.insist("b-1", add("to", 1))
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(5 * time.Second)
		b.killAll(b.machines[3:6]...)
		b.startAll(scenario.DiskKept, b.machines[3:6]...)
		b.Run(8 * time.Second)
		b.stillMerging("b-1", "a-0")
		b.wantOn([]string{"b-1"}, "to", "6")
		if got := b.together("b-1", "from", "to"); got != nil || len(b.partial("b-1", "to")) == 0 {
			b.t.Errorf("b-1 shows %q, or has it in a snapshot", got)
		}
		for _, value := range []string{"1", "2"} {
			b.tryAll("b-1", setOp("to", value), setOp("spare", value))
			if got := b.together("b-1", "from", "to", "spare"); !slices.Equal(got, []string{"", value, value}) {
				b.t.Errorf("once it has set the key itself, b-1 gives %q", got)
			}
		}
		b.Mend()
		b.Run(30 * time.Second)
	})
}

// The keepers stay off until the cache has turned to the other side's, and are back before that is a split.
func TestASetThroughTheOtherSideComesAfterItsOwnSidesMSET(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		b.splitUnder(100, setOp("left", "new"), setOp("right", "new"))
		b.heal("b-4")
		b.Run(3 * time.Second)
		b.killAll(b.machines[3:6]...)
		b.After(1200*ms, func() { b.startAll(scenario.DiskKept, b.machines[3:6]...) })
		b.Run(900 * ms)
		b.set("b-4", "right", "newer")
		b.Run(time.Second)
		if got := b.together("a-1", "left", "right"); slices.Equal(got, []string{"", "newer"}) {
			b.t.Error("a-1 has the SET without the MSET")
		}
		b.stillMerging("a-0", "b-0")
		b.Run(30 * time.Second)
		b.awaitValues("right", "newer")
	})
}

// Site b is lost for good with the rest of an MSET. Then a-1 gets a new copy while a-3 is off. In the control it keeps its disk.
func TestANewCopyServesAWrittenOffMSET(t *testing.T) {
	withAndWithout(t, strings.Replace(thinPair, "nodes: 3", "nodes: 4", 1), idle(), func(b bench, empty bool) (bool, string) {
		b.splitUnder(100, setOp("left", "new"), setOp("right", "new"))
		b.heal("b-4")
		b.insist("a-2", ifAbsent("left", "other"))
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(8 * time.Second)
		b.mustForget("a-1", true, "b-0", "b-1", "b-2", "b-3", "b-4")
		b.Run(4 * time.Second)
		b.killAll(b.Machine("a-1"), b.Machine("a-3"))
		b.Start(b.Machine("a-1"), map[bool]scenario.Disk{false: scenario.DiskKept, true: scenario.DiskEmpty}[empty])
		b.Run(15 * time.Second)
		if b.Machine("a-1").Node.Store() == nil || !b.readable("a-1", "left") || b.together("a-0", "left", "right") == nil {
			b.t.Fatal("a-1 serves no copy, or an old keeper refuses the keys")
		}
		got := b.together("a-1", "left", "right")
		b.Mend()
		b.Run(50 * time.Second)
		return got == nil, fmt.Sprintf("a-1 gives %q", got)
	})
}
