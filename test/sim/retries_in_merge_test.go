package sim

import (
	"fmt"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

const bestAtOneEnd = `
name: chain
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 2, ram_gib: [64, 48], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 200}}
  - {name: b, nodes: 3, ram_gib: [32, 16, 12], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 200}}
  - {name: c, nodes: 4, ram_gib: [8, 6, 4, 2], lan: {rtt: 2ms, jitter: 0s, loss: 0, mbit: 200}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 20ms, jitter: 0s, loss: 0, mbit: 20}
  - {name: bc, between: [b, c], kind: radio, rtt: 20ms, jitter: 0s, loss: 0, mbit: 8}
`

// The host moves to the other side, while c lags behind the last writes of its own.
func TestARepeatWaitsForAFirstAttemptThatItsKeeperHasYetToGet(t *testing.T) {
	onSeeds(t, bestAtOneEnd, idle(), func(b bench) {
		b.Run(6 * time.Second)
		b.Do("{do: link, name: ab, up: false}")
		b.Run(5 * time.Second)
		b.Burst(b.Machine("b-0"), 5<<20) // so that the merge takes seconds
		b.set("a-0", "k", "v")
		b.Run(26 * time.Second)
		b.Do("{do: link, name: ab, up: true}")
		b.Do("{do: link, name: bc, mbit: 1}")
		b.Burst(b.Machine("b-0"), 130<<10)
		ifItRuns := func(node string, id []byte, then func()) {
			b.Machine(node).Write(&order.Request{Ops: record.Once(nil, id, []record.Op{addOne}), Done: func(o order.Outcome) {
				if o.Fate == order.Saved && o.Results[0].Verdict() == record.Ran {
					b.After(ms, then)
				}
			}})
		}
		for i := range 100 {
			id := fmt.Append(nil, "x", i)
			ifItRuns("b-0", id, func() { ifItRuns(fmt.Sprint("c-", i%4), id, func() { b.t.Errorf("%s ran twice", id) }) })
			b.Run(5 * ms)
		}
		b.Run(10 * time.Second)
		b.Do("{do: link, name: bc, mbit: 8}")
		b.expectOnce("c-0", "x0", record.Repeated, 1)
	})
}
