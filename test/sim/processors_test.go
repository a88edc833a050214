package sim

import (
	"fmt"
	"testing"
	"time"

	"atoll/test/drill/scenario"
)

// crowded is just large enough for a drill to give its keepers the higher priority.
const crowded = `
name: crowded
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 36, ram_gib: [64, 32, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 400}}
  - {name: b, nodes: 36, ram_gib: [24, 16, 8, 4], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 400}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 14ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 100}
load:
  writes_per_s: 1800
  reads_per_s: 18000
  classes:
    - {prefix: team, keys: 20000, op: set, value_bytes: [28, 56], write_share: 1, read_share: 1, zipf: 0.8, local: 0.85}
`

// No node or link fails. All nodes are short of processor time, and if some then looked dead, that would cost the others more.
func TestLoadThatAllNodesShareChangesNoMemberHostOrRole(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	sc, err := scenario.Parse([]byte(crowded))
	if err != nil {
		t.Fatal(err)
	}
	for _, factor := range []float64{2, 2.5, 3, 4, 6} {
		t.Run(fmt.Sprint("slower=", factor), func(t *testing.T) {
			t.Parallel()
			w, p := startCharged(t, sc, *firstSeed, Processors{Cores: 1, Shared: true, Factor: Slower(factor)})
			b, epoch := bench{w, t}, w.machines[0].follows
			used := b.use(15 * time.Second)
			if len(b.faults) > 0 {
				t.Error(b.faults)
			}
			t.Logf("%d writes saved; %v", p.Saved, used)
			// The host's bid and a link's cost that settles late also make a view or two, with any load.
			if used.keepers.Changes+used.caches.Changes > 0 || used.keeperCount != 6 || w.machines[0].follows != epoch {
				t.Error("a member, a role or the epoch has changed")
			}
		})
	}
}

func TestThreadsShareCoresByTheirPriorities(t *testing.T) {
	w := &World{}
	p := &pool{w: w, idle: 2}
	var pieces [4]int
	for i, nice := range []int{0, 0, 5, 5} {
		thread := p.thread(nice)
		var again func()
		again = func() { thread.spend(3*ms, func() { pieces[i]++; again() }) }
		again()
	}
	w.Run(12 * time.Second)
	// Two cores do 8,000 pieces, and five steps of niceness are a factor of about three.
	for i, want := range []int{3013, 3013, 987, 987} {
		if pieces[i] < want*98/100 || pieces[i] > want*102/100 {
			t.Errorf("thread %d did %d pieces, want about %d", i, pieces[i], want)
		}
	}
}

// The checker judges these runs, which also cover a pause, a restart and a merge's jobs on the charged loop.
func TestChargedRunsAreRightAndReplayExactly(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	play := func() (trace uint32, used Usage) {
		b := newBench(t, largeSites, *firstSeed, Defaults())
		b.Charge(Processors{Cores: 2, Shared: true, Factor: Slower(1)})
		for _, event := range []string{"{do: pause, node: a-1, for: 1s}", "{do: kill, node: host}", "{do: start, node: a-0, disk: kept}",
			"{do: split, sides: [[a], [b]]}", "{do: heal}"} {
			b.Do(event)
			b.Run(4 * time.Second)
		}
		if _, err := b.Finish(); err != nil {
			t.Error(err)
		}
		all := b.use(0)
		all.keepers.add(all.caches)
		return b.Trace(), all.keepers
	}
	trace, used := play()
	if again, usedAgain := play(); again != trace || usedAgain != used {
		t.Errorf("one seed gave the traces %x and %x, and used %v and %v", trace, again, used, usedAgain)
	}
	for task, d := range used.Bill {
		if d == 0 && Task(task) != ExportByte { // the store is under one chunk
			t.Errorf("nothing was charged for %s", costs[task].name)
		}
	}
}
