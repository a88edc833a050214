package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"
)

// Under a path that keeps failing, each side must go on serving.

var wholeGrid = flag.Bool("grid", false, "run every timing of TestBothSidesOfAFlappingPathServe")

// hqAndCamp has the host and its standby at hq.
func hqAndCamp(hq, camp, rtt int) string {
	return fmt.Sprintf(`
name: flap
seed: 1
duration: 1s
sites:
  - {name: hq, nodes: %d, ram_gib: [64, 32, 16, 4], lan: {rtt: 2ms, jitter: 1ms, loss: 0.02, mbit: 100}}
  - {name: camp, nodes: %d, ram_gib: [8, 6, 4, 2], lan: {rtt: 2ms, jitter: 1ms, loss: 0.02, mbit: 100}}
links:
  - {name: radio, between: [hq, camp], kind: radio, rtt: %dms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 8}
`, hq, camp, rtt)
}

func TestBothSidesOfAFlappingPathServe(t *testing.T) {
	t.Parallel()
	type timing struct{ hq, camp, rtt, down, up int }
	timings := []timing{{3, 2, 100, 1500, 500}, {2, 6, 20, 1000, 200}, {2, 6, 100, 2500, 500}, {3, 2, 300, 1500, 1500},
		{3, 2, 300, 200, 200}, {3, 2, 300, 2500, 1000}, {3, 2, 700, 1000, 500}, {3, 2, 300, 1500, 200}}
	if *wholeGrid {
		timings = nil
		times := []int{200, 500, 1000, 1500, 2000, 2500, 3000, 4000}
		for _, sizes := range [][2]int{{6, 2}, {2, 6}} {
			for _, rtt := range []int{20, 100, 300, 700} {
				for _, down := range times {
					for _, up := range times {
						timings = append(timings, timing{sizes[0], sizes[1], rtt, down, up})
					}
				}
			}
		}
	}
	for _, c := range timings {
		t.Run(fmt.Sprintf("%d+%d,rtt=%d,down=%d,up=%d", c.hq, c.camp, c.rtt, c.down, c.up), func(t *testing.T) {
			onSeeds(t, hqAndCamp(c.hq, c.camp, c.rtt), light(), func(b bench) {
				b.runIn()
				began := b.now
				var probes []*prober
				for _, node := range []string{"hq-0", "camp-1"} {
					probes = append(probes, b.probe(b.Machine(node)))
				}
				for b.now < began+16*time.Second {
					b.Do("{do: link, name: radio, up: false}")
					b.Run(time.Duration(c.down) * time.Millisecond)
					b.Do("{do: link, name: radio, up: true}")
					b.Run(time.Duration(c.up) * time.Millisecond)
				}
				b.Run(5 * time.Second)
				for _, p := range probes {
					reads, writes := p.stop()
					b.t.Logf("%s went %v with no read, and %v with no write", p.at.ID, reads, writes)
					if max(reads, writes) > electionLimit {
						b.t.Error("that is over", electionLimit)
					}
				}
			})
		})
	}
}
