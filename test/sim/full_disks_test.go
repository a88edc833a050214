package sim

import (
	"testing"
	"time"

	"atoll/internal/data/record"
)

const sixInASite = `
name: six
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 6, ram_gib: [64, 32, 16, 8, 4, 2], lan: {rtt: 2ms, jitter: 1ms, loss: 0, mbit: 200}}
`

// The top node's only way to the rest is their top node.
const loneTop = `
name: lone
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 1, ram_gib: [64], lan: {rtt: 2ms, jitter: 1ms, loss: 0, mbit: 200}}
  - {name: b, nodes: 4, ram_gib: [32, 16, 8, 4], lan: {rtt: 2ms, jitter: 1ms, loss: 0, mbit: 200}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 10ms, jitter: 0s, loss: 0, mbit: 30}
`

// fillDisks fills them for longer than the island gets to save an increment through a node and read it there.
func (b bench) fillDisks(through string, within time.Duration, full ...string) {
	b.t.Helper()
	b.set(through, "beds", "12")
	b.Run(time.Second)
	for _, id := range full {
		b.BreakDisk(b.Machine(id), DiskFull, 20*time.Second)
	}
	b.Run(within)
	b.save(through, record.Op{Kind: record.Incr, Key: []byte("beds"), Delta: 0})
	b.servesOnly(through, "beds", "12", time.Second)
	if m := b.Machine(through); !m.Fresh() || b.values(m, "beds") == nil {
		b.t.Errorf("%s serves no reads:%s", through, b.Describe())
	}
	b.Run(20 * time.Second)
}

func TestCachesTakeOverFromKeepersWhoseDisksAreFull(t *testing.T) {
	onSeeds(t, sixInASite, Defaults(), func(b bench) { b.fillDisks("a-5", 4*time.Second, "a-0", "a-1", "a-2") })
}

func TestATopNodeWithNoSoundNeighbourIsPassedOver(t *testing.T) {
	onSeeds(t, loneTop, Defaults(), func(b bench) {
		for _, m := range b.machines[2:] {
			b.Cut(b.machines[0], m, true)
			b.Cut(m, b.machines[0], true)
		}
		b.Run(6 * time.Second)
		b.fillDisks("b-2", time.Second, "b-0")
	})
}

func TestAKeeperWithAFullDiskServesThroughAnother(t *testing.T) {
	onSeeds(t, fastTrio, Defaults(), func(b bench) { b.fillDisks("a-2", 4*time.Second, "a-2") })
}
