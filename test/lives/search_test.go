package lives

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"

	"atoll/test/testpace"
)

var (
	histories = flag.Int("histories", 240, "how many random histories to try")
	depth     = flag.Int("depth", 2, "try every history of so many steps")
)

func TestMain(m *testing.M) {
	testpace.VirtualTime()
	os.Exit(m.Run())
}

func replay(steps []step, many int, eager bool) string {
	w := newWorld(many, eager)
	if fault := w.all(steps...); fault != "" {
		return fault
	}
	return w.heal()
}

func mustReplay(t *testing.T, steps []step, many int, eager bool) {
	if replay(steps, many, eager) != "" {
		steps = shortest(steps, func(less []step) bool { return replay(less, many, eager) != "" })
		t.Fatal("chores at each step:", eager, steps, replay(steps, many, eager))
	}
}

// All islands first share a timed value, and chores run after each step.
func TestEveryShortHistoryAgreesWithTheOracle(t *testing.T) {
	for _, of := range [][]int{{0}, {1}, {3}, {1, 2}, {3, 4}, {0, 1, 3}} {
		t.Run(fmt.Sprint("rows ", of), func(t *testing.T) {
			t.Parallel()
			steps := alphabet(3, []int{short}, of...)
			var walk func(w *world, path []step, left int)
			walk = func(from *world, before []step, left int) {
				for _, s := range steps {
					w, path := from.clone(), append(slices.Clip(before), s)
					if w.do(s) != "" || w.wrote && left == 1 && w.heal() != "" {
						mustReplay(t, path, 3, true)
					} else if w.wrote && left > 1 {
						walk(w, path, left-1)
					}
				}
			}
			start, w := slices.Concat([]step{{command: command{add, of[0], short}}}, meet(0, 1), meet(0, 2)), newWorld(3, true)
			w.all(start...)
			walk(w, start, *depth)
		})
	}
}

func TestRandomHistoriesAgreeWithTheOracle(t *testing.T) {
	t.Parallel()
	for seed := range *histories {
		many := 3 + seed/12%4/3*2
		steps, eager := randomSteps(seed, many)
		mustReplay(t, steps, many, eager)
	}
}

func TestAWrittenOffIslandLosesNothing(t *testing.T) {
	t.Parallel()
	for seed := range *histories {
		if steps, _ := randomSteps(seed, 3); writeOff(steps) != "" {
			t.Fatal(steps, writeOff(steps))
		}
	}
}

// writeOff cuts c off halfway, and no chore waits for it. When it returns all must agree, and none of its writes since may be lost.
func writeOff(steps []step) string {
	w, half := newWorld(3, true), len(steps)/2
	w.all(steps[:half]...)
	w.off = 2
	before := w.knows[0].head | w.knows[1].head
	w.all(where(steps[half:], func(s step) bool { return s.is != merge && s.is != cut || s.at != 2 && s.from != 2 })...)
	_, own, _ := w.seen(2)
	own &^= before
	if w.off = logs; w.all(slices.Concat(meet(0, 1), meet(1, 2), meet(0, 1), meet(1, 2))...) != "" {
		return "a fault"
	}
	v, shown, listed := w.seen(0)
	if far, _, _ := w.seen(2); far.view != v.view {
		return "they differ"
	}
	if want := w.oracle(w.knows[0]); union(want.value[:]...)&own&^shown&^listed != 0 {
		return fmt.Sprint("lost ", each(union(want.value[:]...)&own&^shown&^listed))
	}
	return ""
}

func TestWithNoSplitTheAnswersAreThoseOfOneRedis(t *testing.T) {
	t.Parallel()
	for seed := range *histories {
		steps, _ := randomSteps(seed, 3)
		w, redis := newWorld(3, true), view{}
		for _, s := range where(steps, func(s step) bool { return s.is <= wait }) {
			w.all(s, step{is: merge, at: (s.at + 1) % 3, from: s.at}, step{is: merge, at: (s.at + 2) % 3, from: s.at})
			if s.is == cmd {
				redis = plain(redis, s.command, 1<<max(len(w.log)-1, 0), w.now)
			}
			if v, _, listed := w.seen(s.at); s.is == cmd && v.view != redis || listed != 0 {
				t.Fatal("seed", seed, s, "gives", v.view, "and lists", listed, "where Redis gives", redis)
			}
		}
	}
}

func TestPlantedFaultsAreCaught(t *testing.T) {
	if testing.Short() {
		t.Skip("a long search")
	}
	for _, name := range []string{"no-token", "del-names-the-head", "new-life-replaces-old", "any-own-tally", "del-spares-rows-ahead", "told-is-not-passed-on", "drop-at-once", "old-row-under-a-removal", "no-blank-base", "blank-beats-all"} {
		bug[name] = true
		caught := slices.ContainsFunc(written, func(h writtenHistory) bool { return h.islands < 5 && h.fault() != "" })
		for seed := 0; seed < 20_000 && !caught; seed++ {
			steps, eager := randomSteps(seed, 3)
			caught = replay(steps, 3, eager) != ""
		}
		if delete(bug, name); !caught {
			t.Error("no history shows", name)
		}
	}
}
