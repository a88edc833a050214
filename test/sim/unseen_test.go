package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/stream"
	"atoll/test/drill/scenario"
)

// onJobs runs a command on one stream until it is saved, and gives the IDs in its reply.
func (b bench) onJobs(node, command string) (ids []string) {
	b.t.Helper()
	done := false
	for tries := 0; !done && tries < 5; tries++ {
		b.Machine(node).onStream(1, "jobs", command, func(entries [][]string, _ string) { ids, done = idsOf(entries), true })
		b.RunUntil(commandLimit, func() bool { return done })
	}
	if !done {
		b.t.Fatalf("%s did not save %s", node, command)
	}
	return ids
}

func idsOf(entries [][]string) (ids []string) {
	for _, entry := range entries {
		ids = append(ids, entry[1])
	}
	return ids
}

// workJobs adds, delivers and acknowledges so many entries, and keeps the last 3.
func (b bench) workJobs(node string, count int) {
	for i := range count {
		b.onJobs(node, fmt.Sprint("XADD KEY MAXLEN 3 * n ", i))
		for _, id := range b.onJobs(node, "XREADGROUP GROUP g c STREAMS KEY >") {
			b.onJobs(node, "XACK KEY g "+id)
		}
	}
}

func (b bench) jobsOn(m *Machine) (ids []string) {
	m.readStream("jobs", "XRANGE KEY - +", func(entries [][]string, _ stream.Reply) { ids = idsOf(entries) })
	b.RunUntil(time.Second, func() bool { return ids != nil })
	return ids
}

func TestAStreamsMarkersGoWhileNodesAreAway(t *testing.T) {
	t.Parallel()
	unjudged(t, threeClearSites, freeing(), func(b bench) {
		b.onJobs("a-0", "XGROUP CREATE KEY g 0 MKSTREAM")
		b.workJobs("a-0", 3)
		b.Run(2 * time.Second)
		b.Do("{do: split, sides: [[c], [rest]]}")
		b.Run(5 * time.Second)
		b.workJobs("a-1", 5)
		b.Run(2 * time.Second)
		old := b.Machine("b-1")
		old.oldDisk = old.Disk.Synced() // it has entries whose markers will be gone

		b.workJobs("a-1", 200)
		const known = 12 // the site has the entries from before the split, and may have the first ones after it
		b.await(30*time.Second, "the markers are dropped", func(m *Machine) bool {
			return m.ID[0] == 'c' || m.Node.Store().Stats().Tombstones <= known
		})
		want := b.jobsOn(b.Machine("a-0"))
		b.Kill(old, true)
		b.Start(old, scenario.DiskOld)
		b.await(mergeLimit, "the old disk has caught up", func(m *Machine) bool { return m != old || slices.Equal(b.jobsOn(m), want) })

		want = append(want, b.onJobs("c-0", "XADD KEY * n 7")...)
		b.Do("{do: heal}")
		b.await(mergeLimit, "all have the same entries", func(m *Machine) bool { return slices.Equal(b.jobsOn(m), want) })
		b.await(time.Minute, "no marker is left", func(m *Machine) bool { return m.Node.Store().Stats().Tombstones == 0 })
		if !b.identical() {
			b.t.Error("the keepers differ")
		}
	})
}

// This is why other markers wait for an absent node, even if it was never told of their keys.
func TestAMarkerWaitsForAnAbsentSiteThatNeverHadItsKey(t *testing.T) {
	t.Parallel()
	unjudged(t, pairAndThree, freeing(), func(b bench) {
		b.cutOffA()
		b.set("b-1", "lock", "south")
		b.Run(time.Second)
		b.set("a-0", "lock", "north")
		b.del("a-0", "lock")
		b.expectMarker("a-0", "lock")
		b.Do("{do: heal}")
		b.Run(20 * time.Second)
		b.expectMissing("lock", 1)
	})
}
