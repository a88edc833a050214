package sim

import (
	"fmt"
	"testing"
	"time"

	"atoll/test/drill/load"
	"atoll/test/drill/scenario"
)

// slowMachines has links to spare. With one core each, twenty times as slow as a server's, its nodes carry this load and no more.
const slowMachines = `
name: slow-machines
duration: 1s
sites:
  - {name: base, nodes: 5, ram_gib: [128, 16, 8, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 1000}}
  - {name: camp, nodes: 5, ram_gib: [32, 16, 8, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 1000}}
  - {name: port, nodes: 5, ram_gib: [96, 16, 8, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 1000}}
links:
  - {name: camp-radio, between: [base, camp], kind: radio, rtt: 12ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 150}
  - {name: port-radio, between: [base, port], kind: radio, rtt: 12ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 150}
load:
  writes_per_s: 3200
  reads_per_s: 6400
  classes:
    - {prefix: team, keys: 15000, op: set, value_bytes: [28, 90], write_share: 0.43, read_share: 0.4, zipf: 0.8, local: 0.6}
    - {prefix: stock, keys: 30000, op: incr, value_bytes: [8, 8], write_share: 0.35, read_share: 0.25, zipf: 0.5, local: 0.6}
    - {prefix: beds, keys: 3000, op: cas, value_bytes: [8, 16], write_share: 0.05, read_share: 0.2, zipf: 0.99, local: 0.6}
    - {prefix: note, keys: 14000, op: del, value_bytes: [48, 160], write_share: 0.165, read_share: 0.15, zipf: 0.5, local: 0.6}
    - {prefix: form, keys: 1500, op: set, value_bytes: [1000, 4000], write_share: 0.005, local: 0.4}
`

// The load doubles, with a split and a merge, and then falls to half of what the nodes carry. Apps that go on retrying are still load until they give up.
func TestAnOverloadOfProcessorsEndsWithItsCause(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for patience, recovery := range map[time.Duration]time.Duration{time.Second: 5 * time.Second, drillPatience: drillPatience + 3*time.Second} {
		t.Run(fmt.Sprint("apps try for ", patience), func(t *testing.T) {
			t.Parallel()
			sc, err := scenario.Parse(fmt.Appendln([]byte(slowMachines), "seed:", *firstSeed))
			if err != nil {
				t.Fatal(err)
			}
			w, p := startCharged(t, sc, *firstSeed, Processors{Cores: 1, Factor: Slower(20)})
			p.Connections, p.Ports, p.Patience = 16, true, patience
			b, carries, reads := bench{w, t}, p.Rate, p.ReadRate
			b.Run(2 * time.Second)

			p.Rate, p.ReadRate, p.Saved = 2*carries, 2*reads, 0
			began := b.now
			b.Run(6 * time.Second)
			b.Do("{do: split, sides: [[port], [rest]]}")
			b.Run(5 * time.Second)
			b.Do("{do: heal}")
			b.Run(9 * time.Second)
			saved, uncertain := float64(p.Saved)/(b.now-began).Seconds(), float64(p.Uncertain)/float64(p.Saved)

			p.Rate, p.ReadRate = carries/2, reads/2
			b.Run(recovery)
			p.Waits, p.Saved, p.GivenUp = nil, 0, 0
			b.Run(2 * time.Second)
			var waits load.Waits
			for _, wait := range p.Waits {
				waits.Add(wait.Saved - wait.Due)
			}
			t.Logf("%.0f saved a second, and %.2f uncertain for each; afterwards %d saved, %d given up, and a p99 of %v", saved, uncertain, p.Saved, p.GivenUp, waits.Percentile(99))
			if saved < 0.8*carries || uncertain > 0.2 {
				t.Error("the overload made the nodes work in vain")
			}
			if float64(p.Saved) < 0.9*carries || p.GivenUp > 0 || waits.Percentile(99) > time.Second || len(b.faults) > 0 {
				t.Errorf("it had not ended %v after the load fell (%v)", recovery, b.faults)
			}
		})
	}
}
