package sim

import (
	"slices"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// A proposal that never reached the standby leaves its number to a later write, which is saved.

const fiveInARoom = `
name: five
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 5, ram_gib: [64, 32, 16, 8, 4], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 200}}
`

// crashOnceSaved kills a host and its standby, before the standby's disk says that it has followed their epoch.
func (b bench) crashOnceSaved(write *sent, host, standby string) {
	b.t.Helper()
	b.Machine(standby).filesLag = 100 * time.Millisecond
	b.awaitTail(standby)
	for _, m := range b.machines { // so that no other node gets the batch
		b.Cut(b.Machine(host), m, true)
	}
	b.awaitInstant("the write is saved", func() bool { return write.Fate == order.Saved })
	if got := b.Machine(host).follows; got.Host != host || got.standby != standby {
		b.t.Fatalf("it was saved in %v", got)
	}
	b.Do("{do: kill, node: " + host + "}")
	b.Do("{do: kill, node: " + standby + "}")
}

func TestTheNextEpochListsNoneOfItsOwnRecordsAsDropped(t *testing.T) {
	onSeeds(t, fiveInARoom, idle(), func(b bench) {
		b.Run(6 * time.Second)
		b.set("a-0", "n", "40")
		b.Run(time.Second)
		host, standby := b.Machine("a-0"), b.Machine("a-1")
		b.Cut(host, standby, true)
		write := b.send("a-0", record.Op{Key: []byte("n"), Value: []byte("100")})
		b.awaitInstant("their link is down", func() bool { return !b.linked(host, standby) })
		for _, m := range b.machines[2:] { // so that the standby is chosen again
			b.BreakDisk(m, DiskFull, 2*time.Second)
		}
		b.Cut(host, standby, false)
		b.crashOnceSaved(write, "a-0", "a-1")
		b.Do("{do: start, node: a-1, disk: kept}")
		b.Run(8 * time.Second)
		b.awaitValues("n", "100")
	})
}

func TestOnlyItsOwnStandbyDiscardsWhatAHostDropped(t *testing.T) {
	onSeeds(t, fiveInARoom, idle(), func(b bench) {
		b.Run(6 * time.Second)
		b.set("a-0", "n", "40")
		b.Run(time.Second)
		b.Do("{do: split, sides: [[a-1, a-2], [rest]]}")
		b.send("a-0", record.Op{Key: []byte("other"), Value: []byte("1")})
		b.crashOnceSaved(b.send("a-1", record.Op{Key: []byte("n"), Value: []byte("100")}), "a-1", "a-2")
		b.Run(6 * time.Second)
		b.Do("{do: heal}")
		b.Do("{do: start, node: a-2, disk: kept}")
		b.Run(8 * time.Second)
		b.awaitValues("n", "100")
	})
}

// Node a-1 is standby on both sides of a split, and crashes with its new host.
func TestAStandbyOfBothSidesDiscardsNoSavedWrite(t *testing.T) {
	const mesh = `
name: two
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 4, ram_gib: [64, 16, 8, 4], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 200}}
  - {name: b, nodes: 1, ram_gib: [32], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 200}}
links:
  - {name: ab, between: [a, b], ends: [a-1, b-0], kind: radio, rtt: 10ms, jitter: 0s, loss: 0, mbit: 50}
`
	onSeeds(t, mesh, idle(), func(b bench) {
		b.Run(6 * time.Second)
		b.set("a-0", "n", "40")
		b.Run(time.Second)
		b.Do("{do: split, sides: [[a-1, b-0], [rest]]}")
		b.send("a-0", record.Op{Key: []byte("other"), Value: []byte("1")})
		b.crashOnceSaved(b.send("b-0", record.Op{Key: []byte("n"), Value: []byte("100")}), "b-0", "a-1")
		b.Run(6 * time.Second)
		b.Do("{do: heal}")
		b.Do("{do: start, node: a-1, disk: kept}")
		b.Run(8 * time.Second)
		if got := b.values(b.Machine("a-1"), "n"); !slices.Equal(got, []string{"100"}) {
			b.t.Errorf("with its new host still down, the standby gives %q", got)
		}
		b.Mend()
		b.awaitValues("n", "100")
	})
}
