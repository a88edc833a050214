package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/internal/role/cache"
	"atoll/internal/storage/store"
	"atoll/test/drill/scenario"
)

// The isle meets the yard while that has the hill's first value, and the second is still on a thin link. So the first loses for a moment.
func TestListingConflictsInAMergeKeepsNoReplacedValue(t *testing.T) {
	onSeeds(t, chainOf(2), rareCheckpoints(), func(b bench) {
		if needless, text := b.mergeBehindAThinLink(func(isle *Machine) { b.values(isle, "k") }); needless {
			b.t.Error(text)
		}
	})
}

// ATOLL.GET and ATOLL.CONFLICTED show no loser.
func TestCountingConflictsInAMergeKeepsNoReplacedValue(t *testing.T) {
	onSeeds(t, chainOf(2), rareCheckpoints(), func(b bench) {
		if needless, text := b.mergeBehindAThinLink(func(isle *Machine) {
			isle.Read(&cache.Read{Keys: [][]byte{[]byte("k")}, Conflicts: true, Part: store.Part{Count: true}, Done: func(cache.Answer) {}})
		}); needless {
			b.t.Error(text)
		}
	})
}

func rareCheckpoints() Options {
	o := idle()
	o.CheckpointBytes = 0
	return o
}

func (b bench) mergeBehindAThinLink(read func(isle *Machine)) (bool, string) {
	b.Do("{do: link, name: yard-isle, up: false}")
	b.Do("{do: link, name: road-yard, mbit: 1}")
	b.Run(8 * time.Second)
	b.set("hill-1", "k", "first")
	return b.replaceBehindAThinLink(read)
}

func (b bench) replaceBehindAThinLink(read func(isle *Machine)) (bool, string) {
	page := make([]byte, 32<<10)
	for n := range 8 {
		for i := range page {
			page[i] = byte(b.rand.IntN(256))
		}
		b.set("hill-1", fmt.Sprint("page", n), string(page))
	}
	b.set("hill-1", "k", "second")
	b.Run(200 * ms)
	b.set("isle-1", "k", "later")
	b.Do("{do: link, name: yard-isle, up: true}")
	for end := b.now + 3*time.Second; b.now < end; b.Run(20 * ms) {
		read(b.Machine("isle-1"))
	}
	b.Do("{do: link, name: road-yard, mbit: 20}")
	b.Run(12 * time.Second)
	got := b.values(b.Machine("hill-0"), "k")
	needless := slices.Equal(got, []string{"later", "second", "first"})
	if !needless && !slices.Equal(got, []string{"later", "second"}) {
		b.t.Error("the key has", got)
	}
	return needless, fmt.Sprint("the key has ", got)
}

// The hill's leaders restart between its two values, so the first ends a log that soon has come whole.
func TestListingConflictsInAMergeKeepsNoValueThatALaterLogReplaces(t *testing.T) {
	onSeeds(t, chainOf(2), rareCheckpoints(), func(b bench) {
		b.Do("{do: link, name: yard-isle, up: false}")
		b.Run(4 * time.Second)
		b.set("hill-1", "k", "first")
		b.Run(100 * ms)
		b.killAll(b.machines[:2]...)
		b.startAll(scenario.DiskKept, b.machines[:2]...)
		b.Do("{do: link, name: yard-isle, mbit: 1}")
		if needless, text := b.replaceBehindAThinLink(func(isle *Machine) { b.values(isle, "k") }); needless {
			b.t.Error(text)
		}
	})
}
