package sim

import (
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/test/drill/scenario"
)

// A link that carries far more than a slow disk takes.
const fastTrio = `
name: trio
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 3, ram_gib: [16, 12, 8], lan: {rtt: 1ms, jitter: 0s, loss: 0, mbit: 1000}}
`

// growTail fills the standby's tail with about size bytes that no host has synced. A failed condition carries its key's state.
func (b bench) growTail(size int) {
	b.t.Helper()
	const value = 60_000
	b.set("a-0", "map", string(make([]byte, value)))
	b.BreakDisk(b.Machine("a-0"), DiskHangs, 900*time.Millisecond)
	for range size / value {
		b.Machine("a-2").Write(&order.Request{Ops: []record.Op{{Kind: record.Set, Key: []byte("map"), Cond: record.IfAbsent}}, Done: func(order.Outcome) {}})
	}
	b.Run(700 * time.Millisecond)
	if tail := len(b.Machine("a-1").Node.Tail()); tail < min(size, 16<<20)/value {
		b.t.Fatalf("the tail has only %d batches", tail)
	}
}

func TestAMeshServesAfterACrashWithALongTail(t *testing.T) {
	onSeeds(t, fastTrio, idle(), func(b bench) {
		b.Run(6 * time.Second)
		b.growTail(24 << 20)
		b.Do("{do: kill, node: a}")
		for _, m := range b.machines {
			b.Start(m, scenario.DiskKept)
		}
		b.Run(2 * time.Second)
		b.set("a-2", "beds", "12")
	})
}

func TestAStandbyWhoseDiskFailsHandsOverALongTail(t *testing.T) {
	onSeeds(t, fastTrio, idle(), func(b bench) {
		b.Run(6 * time.Second)
		b.growTail(6 << 20)
		b.BreakDisk(b.Machine("a-1"), DiskFailsSync, 12*time.Second)
		b.Do("{do: kill, node: a-0}")
		b.Do("{do: start, node: a-0, disk: kept}")
		b.Run(2 * time.Second)
		b.set("a-2", "beds", "12")
		b.Run(10 * time.Second)
	})
}

// Its log's queue is full, so it has also refused batches of the feed.
func TestAKeeperWithABacklogTakesOverAsStandby(t *testing.T) {
	onSeeds(t, fastTrio, idle(), func(b bench) {
		b.Run(6 * time.Second)
		b.BreakDisk(b.Machine("a-2"), DiskSlow, 12*time.Second)
		b.Burst(b.Machine("a-0"), 100<<20)
		b.Run(2 * time.Second)
		b.Do("{do: kill, node: a-1}")
		b.set("a-0", "beds", "12")
		b.Run(10 * time.Second)
		b.awaitValues("beds", "12")
	})
}

func TestAHostDoesNotWaitForAParcelThatItsHolderCouldNotWrite(t *testing.T) {
	onSeeds(t, farLeaders, idle(), func(b bench) {
		b.Run(6 * time.Second)
		holder := b.Machine("b-2")
		b.Do("{do: kill, node: b}")
		b.Burst(b.Machine("a-0"), 200<<10)
		b.Run(6 * time.Second)

		// Its parcel waits for the disk while its source goes, and it reports to a new host.
		b.Start(holder, scenario.DiskKept)
		b.onLog = func(m *Machine, message string) {
			if message == "merging a parcel" {
				b.onLog = nil
				m.hungUntil = b.now + 8*time.Second
				b.BreakDisk(m, DiskNearlyFull, 9*time.Second)
			}
		}
		b.awaitInstant("a parcel is on its way to the disk", func() bool { return b.onLog == nil })
		b.Do("{do: kill, node: a}")
		b.Run(4 * time.Second) // until it no longer serves the parcel from memory
		b.Do("{do: start, node: b-0, disk: kept}")
		b.Do("{do: start, node: b-1, disk: kept}")
		b.Run(8 * time.Second)

		b.set("b-0", "beds", "12")
		b.awaitValues("beds", "12")
		b.Mend()
	})
}
