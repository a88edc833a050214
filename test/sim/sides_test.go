package sim

import (
	"slices"
	"testing"
	"time"

	"atoll/internal/role/cache"
	"atoll/test/drill/scenario"
)

// A keeper is away while a write falls due. Then a cache goes over to it, and has to become its standby.
func TestACacheThatChangesSidesServesNothingThatItKnowsIsOld(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		b.splitWithOld("[[b-2], [rest]]")
		b.set("a-0", "k", "new")
		saved := b.now
		b.Run(8 * time.Second)
		b.Do("{do: split, sides: [[b-2, b-4], [rest]]}")
		b.neverStale(saved, 12*time.Second, "b-4")
		b.keepsServing(time.Second, 500*ms, "b-2")
		b.save("b-4", addOne)
		b.set("b-4", "since", "v")
		if got := b.values(b.Machine("b-4"), "since"); !slices.Equal(got, []string{"v"}) {
			b.t.Errorf("it gives %q for a key that it has just set", got)
		}
		b.Do("{do: heal}")
		b.neverStale(saved, 5*time.Second, "b-4")
		b.awaitValues("k", "new")
	})
}

// The island's own write is from before the one that the cache owes.
func TestACacheThatJoinsOlderStraysServesNothingThatItKnowsIsOld(t *testing.T) {
	onSeeds(t, largeSites, idle(), func(b bench) {
		b.Run(6 * time.Second)
		b.Do("{do: split, sides: [[a-5, a-6], [rest]]}")
		b.Run(3 * time.Second)
		b.set("a-5", "k", "old")
		b.Run(time.Second)
		b.set("a-0", "k", "new")
		saved := b.now
		b.Run(8 * time.Second)
		b.Do("{do: split, sides: [[a-5, a-6, a-7], [rest]]}")
		b.neverStale(saved, 10*time.Second, "a-7")
		b.set("a-5", "since", "v")
		b.await(5*time.Second, "it reads a key set since", func(m *Machine) bool { return m.ID != "a-7" || slices.Equal(b.values(m, "since"), []string{"v"}) })
		b.Do("{do: heal}")
		b.awaitValues("k", "new", "old")
	})
}

func TestACacheThatStartsAmongStraysReadsWhatTheyHaveSet(t *testing.T) {
	onSeeds(t, largeSites, idle(), func(b bench) {
		b.Run(6 * time.Second)
		late := b.Machine("b-5")
		b.Kill(late, true)
		b.set("a-0", "other", "v")
		b.Run(4 * time.Second)
		b.Do("{do: split, sides: [[b-3, b-4, b-5], [rest]]}")
		b.Run(5 * time.Second)
		b.set("b-3", "k", "v")
		b.Run(3 * time.Second)
		b.Start(late, scenario.DiskKept)
		b.Run(8 * time.Second)
		b.wantOn([]string{"b-3", "b-5"}, "k", "v")
		b.wantOn([]string{"b-3", "b-5"}, "other")
		b.Do("{do: heal}")
		b.awaitValues("other", "v")
	})
}

func TestARestartDoesNotClearTheDebtOfACacheThatChangesSides(t *testing.T) {
	t.Parallel()
	move := func(b bench) { b.Do("{do: split, sides: [[b-2, b-4], [rest]]}") }
	for name, script := range map[string]func(b bench, m *Machine){
		"after the move": func(b bench, m *Machine) {
			move(b)
			b.Run(5 * time.Second)
			b.set("b-2", "since", "v")
			b.Run(5 * time.Second)
			b.Kill(m, true)
			b.Start(m, scenario.DiskKept)
		},
		"in the move": func(b bench, m *Machine) {
			b.Kill(m, true)
			move(b)
			b.Run(time.Second)
			b.Start(m, scenario.DiskKept)
			b.Run(3 * time.Second)
			b.set("b-2", "since", "v")
		},
	} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, thinPair, idle(), func(b bench) {
				b.splitWithOld("[[b-2], [rest]]")
				b.set("a-0", "k", "new")
				saved, m := b.now, b.Machine("b-4")
				b.Run(8 * time.Second)
				script(b, m)
				b.neverStale(saved, 10*time.Second, "b-4")
				b.wantOn([]string{"b-4"}, "since", "v")
				b.Do("{do: heal}")
				b.neverStale(saved, 5*time.Second, "b-4")
				b.awaitValues("k", "new")
			})
		})
	}
}

// A SET replaces the value that the cache owes, but not the key's losers.
func TestACacheThatChangesSidesDoesNotCallAHistoryEmpty(t *testing.T) {
	onSeeds(t, largeSites, idle(), func(b bench) {
		b.Run(6 * time.Second)
		b.Do("{do: split, sides: [[a], [b-1, b-2], [rest]]}")
		b.Run(5 * time.Second)
		b.set("b-0", "k", "lost")
		b.set("a-7", "k", "won")
		b.Do("{do: split, sides: [[b-1, b-2], [rest]]}")
		b.Run(5 * time.Second)
		b.set("a-7", "k", "later")
		b.Run(5 * time.Second)
		b.Do("{do: split, sides: [[b-1, b-2, a-7], [rest]]}")
		b.Run(8 * time.Second)
		b.set("a-7", "k", "since")
		b.Run(time.Second)
		if got := b.Inspect(b.Machine("a-7"), []byte("k")); got.Refusal.Given() || string(got.Infos[0].Value) != "since" || got.Infos[0].Err != cache.ErrHistoryUnknown {
			b.t.Errorf("it gives %+v", got.Infos)
		}
		b.Do("{do: heal}")
		b.awaitValues("k", "since", "lost")
	})
}
