package sim

import (
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
)

func TestAStoppingStandbyHandsOverToACache(t *testing.T) {
	o := busy()
	o.Roles = []cache.Role{cache.RoleKeeper, cache.RoleKeeper, cache.RoleCache}
	onSeeds(t, sixInASite, o, func(b bench) {
		b.Run(3 * time.Second)
		began := b.now
		if b.stopPolitely(b.Machine("a-1")); b.now-began > 2*time.Second {
			b.t.Errorf("the stop took %v", b.now-began)
		}
	})
}

const overASatellite = `
name: satellite
seed: 1
duration: 1s
sites:
  - {name: hq, nodes: 2, ram_gib: [64, 32], lan: {rtt: 4ms, jitter: 0s, loss: 0, mbit: 300}}
  - {name: far, nodes: 2, ram_gib: [16, 8], lan: {rtt: 4ms, jitter: 0s, loss: 0, mbit: 300}}
links:
  - {name: sky, between: [hq, far], kind: tunnel, rtt: 600ms, jitter: 0s, loss: 0, mbit: 40}
`

func TestAStopFailsNoWriteThoughTheDutyCrossesALongLink(t *testing.T) {
	t.Parallel()
	for _, stops := range []string{"hq-0", "hq-1"} {
		t.Run(stops, func(t *testing.T) {
			onSeeds(t, overASatellite, idle(), func(b bench) {
				b.Run(8 * time.Second)
				end, failed := b.now+8*time.Second, 0
				var write func(m *Machine)
				write = func(m *Machine) {
					m.Write(&order.Request{Ops: []record.Op{{Kind: record.Incr, Key: []byte(m.ID), Delta: 1}}, Done: func(o order.Outcome) {
						if o.Fate != order.Saved {
							failed++
						}
					}})
					if b.now < end {
						b.After(b.upTo(10*time.Millisecond), func() { write(m) })
					}
				}
				for _, m := range b.machines {
					if m.ID != stops {
						write(m)
					}
				}
				b.Run(3 * time.Second)
				b.stopPolitely(b.Machine(stops))
				if b.Run(8 * time.Second); failed > 0 {
					b.t.Errorf("%d writes failed", failed)
				}
			})
		})
	}
}
