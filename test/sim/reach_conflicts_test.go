package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/internal/role/cache"
	"atoll/internal/storage/store"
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
