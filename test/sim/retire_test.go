package sim

import (
	"testing"
	"time"

	"atoll/test/drill/scenario"
)

const twoSitesWithCaches = `
name: two-sites
duration: 1s
sites:
  - {name: base, nodes: 6, ram_gib: [64, 32, 16, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 300}}
  - {name: camp, nodes: 6, ram_gib: [48, 16, 8, 4], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 300}}
  - {name: pier, nodes: 3, ram_gib: [8], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 300}}
links:
  - {name: near, between: [base, camp], kind: radio, rtt: 16ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 50}
  - {name: far, between: [camp, pier], kind: radio, rtt: 30ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 50}
load:
  writes_per_s: 1500
  classes:
    - {prefix: team, keys: 4000, op: set, value_bytes: [28, 56], write_share: 0.6, read_share: 1, local: 0.9}
    - {prefix: stock, keys: 100, op: incr, value_bytes: [8, 8], write_share: 0.4, zipf: 0.99, local: 0.2}
`

func TestARollingRestartFailsNoWrite(t *testing.T) {
	underPeak(t, twoSitesWithCaches, func(b bench, p *Peak) {
		for _, id := range []string{"base-0", "base-1", "base-2", "camp-0", "camp-5"} {
			m := b.Machine(id)
			m.inLoop(m.process, func() { m.Node.Retire(m.Clock()) })
			p.Waits, p.Spare = nil, m
			if !b.RunUntil(2*time.Second, func() bool { return m.Node.Relieved(m.Clock()) }) {
				b.t.Fatalf("%s was not relieved:%s", id, b.Describe())
			}
			m.Node.SayGoodbye(m.Clock())
			b.Kill(m, false)
			b.Run(time.Second)
			b.Start(m, scenario.DiskKept)
			b.Run(3 * time.Second)
			for _, w := range p.Waits {
				if w.Saved-w.Due > 500*time.Millisecond {
					b.t.Fatalf("around the restart of %s: %+v", id, w)
				}
			}
			if p.Refused+p.Uncertain > 0 {
				b.t.Fatalf("around the restart of %s, %d writes were refused and %d uncertain", id, p.Refused, p.Uncertain)
			}
		}
	})
}
