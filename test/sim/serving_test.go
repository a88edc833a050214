package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// The barrier must not refuse reads that a real split allows, on a busy machine either.

const ms = time.Millisecond

// stallEvery pauses a node for stall in each period, for d.
func (b bench) stallEvery(period, stall, d time.Duration, ids ...string) {
	for at := time.Duration(0); at < d; at += period {
		b.After(at, func() { b.pauseAll(stall, ids...) })
	}
}

// keepsServing fails if a reader goes longer than limit without an answer.
func (b bench) keepsServing(d, limit time.Duration, readers ...string) {
	b.t.Helper()
	last, longest := map[string]time.Duration{}, map[string]time.Duration{}
	for _, id := range readers {
		last[id] = b.now
	}
	for end := b.now + d; b.now < end; b.Run(20 * ms) {
		for _, id := range readers {
			longest[id] = max(longest[id], b.now-last[id])
			if m := b.Machine(id); m.Running() {
				b.readNow(m, "k", func(string) { last[id] = b.now })
			}
		}
	}
	for _, id := range readers {
		if longest[id] > limit {
			b.t.Errorf("%s answered no read for %v of %v", id, longest[id], d)
		}
	}
}

func (b bench) realSplit() {
	b.renewBehind(0)
	b.Do("{do: split, sides: [[a], [b]]}")
	b.Run(5 * time.Second)
}

func (b bench) backlogs() { b.burst("a-0", 50); b.burst("b-0", 50); b.Run(6 * time.Second) }

func TestASplitBecomesRealThoughANodeOftenStalls(t *testing.T) {
	t.Parallel()
	for _, busy := range []string{"b-0", "b-2", "a-0"} {
		t.Run(busy, func(t *testing.T) {
			onSeeds(t, thinPair, idle(), func(b bench) {
				b.renewBehind(0)
				b.stallEvery(1500*ms, 320*ms, 16*time.Second, busy)
				b.Do("{do: split, sides: [[a], [b]]}")
				b.Run(5 * time.Second)
				b.keepsServing(10*time.Second, time.Second, "a-0", "a-2", "b-0", "b-2", "b-4")
				b.Run(2 * time.Second)
				b.Mend()
			})
		})
	}
}

func TestReadsGoOnWhenABusyHostLosesTwoCaches(t *testing.T) {
	onSeeds(t, strings.Replace(thinPair, "nodes: 5", "nodes: 7", 1), idle(), func(b bench) {
		b.renewBehind(0)
		b.stallEvery(1500*ms, 320*ms, 16*time.Second, "a-0")
		b.killAll(b.Machine("b-3"), b.Machine("b-4"))
		b.keepsServing(15*time.Second, time.Second, "a-2", "b-1")
		b.Run(2 * time.Second)
		b.Mend()
	})
}

func TestANodeThatStartedInASplitServesThroughTheMerge(t *testing.T) {
	t.Parallel()
	for _, id := range []string{"b-2", "b-4"} {
		t.Run(id, func(t *testing.T) {
			onSeeds(t, thinPair, idle(), func(b bench) {
				b.realSplit()
				b.killAll(b.Machine(id))
				b.Start(b.Machine(id), "kept")
				b.Run(3 * time.Second)
				b.backlogs()
				b.pauseAll(320*ms, id)
				b.Run(400 * ms)
				b.Do("{do: heal}")
				b.keepsServing(12*time.Second, 500*ms, id, "b-1")
			})
		})
	}
}

func TestReadsGoOnThroughStallsInAMerge(t *testing.T) {
	t.Parallel()
	for _, id := range []string{"a-0", "b-0", "b-4"} {
		for _, stall := range []time.Duration{320 * ms, 900 * ms} {
			t.Run(fmt.Sprint(id, stall), func(t *testing.T) {
				onSeeds(t, thinPair, idle(), func(b bench) {
					b.realSplit()
					b.backlogs()
					b.stallEvery(1500*ms, stall, 5*time.Second, id)
					b.Run(b.upTo(1500 * ms))
					b.Do("{do: heal}")
					b.keepsServing(12*time.Second, 2000*ms, "a-0", "a-2", "b-0", "b-2", "b-4")
				})
			})
		}
	}
}

func TestReadsGoOnWhileThreeIslandsMeetInTurn(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{150 * ms, 2500 * ms} {
		for _, first := range []string{"[[a, b], [c]]", "[[a], [b, c]]"} {
			t.Run(fmt.Sprint(gap, first), func(t *testing.T) {
				onSeeds(t, chainOfThree, idle(), func(b bench) {
					b.renewBehind(0)
					b.Do("{do: split, sides: [[a], [b], [c]]}")
					b.Run(5 * time.Second)
					b.burst("c-0", 30)
					b.backlogs()
					b.Do("{do: split, sides: " + first + "}")
					b.Run(gap)
					b.Do("{do: heal}")
					b.keepsServing(10*time.Second, 700*ms, "a-0", "a-2", "b-0", "b-2", "b-5", "c-0", "c-2", "c-4")
				})
			})
		}
	}
}

// A keeper that was down comes back on the far side of a short break, and is its standby.
func TestAReturnedStandbyDoesNotExcuseAShortBreak(t *testing.T) {
	onSeeds(t, strings.Replace(thinPair, "nodes: 5", "nodes: 2", 1), idle(), func(b bench) {
		b.renewBehind(0)
		b.set("a-0", "k", "old")
		b.awaitValues("k", "old")
		b.killAll(b.Machine("b-1"))
		b.Run(4 * time.Second)
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Start(b.Machine("b-1"), "kept")
		b.After(1900*ms, func() { b.Do("{do: heal}") })
		b.burst("b-0", 20)
		b.set("b-0", "k", "new")
		b.neverStale(b.now, 8*time.Second, "a-0", "a-2")
	})
}

// The link comes up for a moment, and then for good.
func TestReadsGoOnThroughAStutteringMerge(t *testing.T) {
	t.Parallel()
	for _, up := range []time.Duration{150 * ms, 300 * ms, 600 * ms} {
		t.Run(up.String(), func(t *testing.T) {
			onSeeds(t, thinPair, idle(), func(b bench) {
				b.realSplit()
				b.backlogs()
				b.Do("{do: heal}")
				b.Run(up)
				b.Do("{do: split, sides: [[a], [b]]}")
				b.After(1200*ms, func() { b.Do("{do: heal}") })
				b.keepsServing(12*time.Second, 2500*ms, "a-0", "a-2", "b-0", "b-2", "b-4")
			})
		})
	}
}

// A leader dies just as the islands meet.
func TestReadsGoOnWhenALeaderDiesAtTheMerge(t *testing.T) {
	t.Parallel()
	for _, ids := range [][]string{{"a-0"}, {"b-0"}, {"b-0", "b-1"}} {
		for _, at := range []time.Duration{0, 200 * ms} {
			t.Run(fmt.Sprint(ids, at), func(t *testing.T) {
				onSeeds(t, strings.Replace(thinPair, "nodes: 5", "nodes: 4", 1), idle(), func(b bench) {
					b.realSplit()
					b.backlogs()
					b.Do("{do: heal}")
					b.Run(at)
					for _, id := range ids {
						b.killAll(b.Machine(id))
					}
					b.keepsServing(12*time.Second, 3000*ms, "a-2", "b-2", "b-3")
					b.Mend()
				})
			})
		}
	}
}

// A node is frozen or cut off for a moment just as the islands meet.
func TestReadsGoOnAfterAFreezeJustBeforeTheMerge(t *testing.T) {
	t.Parallel()
	for _, id := range []string{"a-0", "b-2", "b-4"} {
		t.Run(id, func(t *testing.T) {
			onSeeds(t, thinPair, idle(), func(b bench) {
				b.realSplit()
				b.backlogs()
				b.pauseAll(1100*ms, id)
				b.Run(2 * time.Second)
				b.Do("{do: heal}")
				b.keepsServing(12*time.Second, 2500*ms, "a-0", "a-2", "b-0", "b-2", "b-4")
			})
		})
	}
}

func TestWritesGoOnWhenTheBestNodeHasNotTimedTheSplit(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(b bench){
		"frozen for 1.1 s": func(b bench) { b.backlogs(); b.pauseAll(1100*ms, "a-0"); b.Run(2 * time.Second) },
		"restarted": func(b bench) {
			b.backlogs()
			b.killAll(b.Machine("a-0"))
			b.Start(b.Machine("a-0"), "kept")
			b.Run(1700 * ms)
		},
	} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, thinPair, idle(), func(b bench) {
				b.realSplit()
				fault(b)
				b.Do("{do: heal}")
				b.Run(time.Second)
				b.set("a-2", "k", "v")
			})
		})
	}
}
