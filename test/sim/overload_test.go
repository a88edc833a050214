package sim

import (
	"slices"
	"testing"
	"time"
)

// The host is alone at its site, so its writes cross a thin link to reach the standby.
const thinHost = `
name: thin-host
duration: 1s
sites:
  - {name: pier, nodes: 1, ram_gib: [16], lan: {rtt: 2ms, mbit: 50}}
  - {name: base, nodes: 2, ram_gib: [8, 2], lan: {rtt: 2ms, jitter: 3ms, mbit: 100}}
  - {name: camp, nodes: 3, ram_gib: [4], lan: {rtt: 6ms, loss: 0.02, mbit: 100}}
links:
  - {name: radio, between: [base, pier], kind: radio, rtt: 14ms, jitter: 6ms, loss: 0.02, mbit: 8}
  - {name: tunnel, between: [base, camp], kind: tunnel, rtt: 94ms, jitter: 5ms, loss: 0.02, burst: 3, mbit: 8}
load:
  writes_per_s: 2600
  classes:
    - {prefix: team, keys: 4000, op: set, value_bytes: [28, 56], write_share: 0.5, read_share: 1, local: 0.9}
    - {prefix: stock, keys: 100, op: incr, value_bytes: [8, 8], write_share: 0.3, zipf: 0.99, local: 0.2}
    - {prefix: note, keys: 1000, op: del, value_bytes: [48, 2000], write_share: 0.2, zipf: 0.99, local: 0.2}
`

// A satellite hop away, a site follows a host whose address changes.
const farSite = `
name: far-site
duration: 1s
sites:
  - {name: town, nodes: 3, ram_gib: [32, 8], lan: {rtt: 5ms, jitter: 2ms, loss: 0.02, mbit: 50}}
  - {name: isle, nodes: 3, ram_gib: [4], lan: {rtt: 6ms, jitter: 2ms, loss: 0.02, mbit: 30}}
links:
  - {name: tunnel, between: [town, isle], kind: tunnel, rtt: 620ms, jitter: 60ms, loss: 0.02, burst: 2, mbit: 3}
load:
  writes_per_s: 1000
  classes:
    - {prefix: team, keys: 4000, op: set, value_bytes: [28, 100], write_share: 0.9, read_share: 1, local: 0.9}
    - {prefix: beds, keys: 100, op: cas, value_bytes: [8, 16], write_share: 0.1, zipf: 0.99, local: 0.5}
`

func underPeak(t *testing.T, mesh string, script func(b bench, p *Peak), seeds ...uint64) {
	o := Defaults()
	o.CheckpointBytes, o.Think = 0, 300*time.Millisecond
	onSeeds(t, mesh, o, func(b bench) {
		p, err := b.StartPeak()
		if err != nil {
			b.t.Fatal(err)
		}
		b.Run(4 * time.Second)
		script(b, p)
	}, seeds...)
}

// longestWait lets d pass, and gives the longest wait of a write that ended in it.
func (b bench) longestWait(p *Peak, d time.Duration) (longest time.Duration) {
	p.Waits = nil
	b.Run(d)
	for _, w := range p.Waits {
		longest = max(longest, w.Saved-w.Due)
	}
	return longest
}

func TestAFaultOnANearlyFullLinkToTheStandby(t *testing.T) {
	underPeak(t, thinHost, func(b bench, p *Peak) {
		b.Do("{do: pause, node: camp-2, for: 1s}")
		b.Run(2 * time.Second)
		b.Do("{do: kill, node: standby}")
		if wait := b.longestWait(p, 8*time.Second); wait > 4*time.Second {
			b.t.Errorf("a write waited %v", wait)
		}
		if !slices.ContainsFunc(p.Waits, func(w Wait) bool { return w.Node == "camp-0" && w.Due > b.now-time.Second }) {
			b.t.Error("the far site has not caught up with its load")
		}
	})
}

func TestANewAddressBehindASatellite(t *testing.T) {
	underPeak(t, farSite, func(b bench, p *Peak) {
		b.Run(6 * time.Second)
		b.Do("{do: readdress, node: host}")
		if wait := b.longestWait(p, 10*time.Second); wait > 4*time.Second {
			b.t.Errorf("a write waited %v", wait)
		}
	}, 7000008, 7010023, 7050036)
}

// Past the links' capacity, writes are refused. The rest are saved at the links' pace, by the same host.
func TestTwiceWhatTheLinksCanCarry(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	o := Defaults()
	o.CheckpointBytes, o.Think, o.Log = 0, time.Hour, logWriter()
	b := newBench(t, thinHost, *firstSeed, o)
	p, err := b.StartPeak()
	if err != nil {
		t.Fatal(err)
	}
	p.Rate = 9000
	epoch := b.Machine("pier-0").Node.Status().Epoch
	b.Run(4 * time.Second)
	before := *p
	b.Run(8 * time.Second)
	saved, uncertain := p.Saved-before.Saved, p.Uncertain-before.Uncertain
	if saved < 8*3000 || uncertain > saved/10 || p.Refused == before.Refused {
		t.Errorf("in 8 s: %d saved, %d uncertain and %d refused", saved, uncertain, p.Refused-before.Refused)
	}
	if now := b.Machine("pier-0").Node.Status().Epoch; now != epoch {
		t.Errorf("the epoch went from %s to %s", epoch, now)
	}
	b.settle()
}
