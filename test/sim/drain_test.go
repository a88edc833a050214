package sim

import (
	"testing"
	"time"

	"atoll/internal/role/cache"
	"atoll/test/drill/scenario"
)

// Once base has left, the camp's feed crosses a tunnel that has little to spare.
const tightDetour = `
name: tight-detour
seed: 1
duration: 1s
sites:
  - {name: base, nodes: 3, ram_gib: [128, 16, 8], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 500}}
  - {name: camp, nodes: 6, ram_gib: [32, 16, 8, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 500}}
  - {name: port, nodes: 12, ram_gib: [96, 16, 8, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 500}}
links:
  - {name: camp-radio, between: [base, camp], kind: radio, rtt: 12ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 50}
  - {name: port-radio, between: [base, port], kind: radio, rtt: 12ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 50}
  - {name: tunnel, between: [camp, port], kind: tunnel, rtt: 55ms, jitter: 15ms, loss: 0.02, burst: 2, mbit: 1.5, mtu: 1280}
load:
  writes_per_s: 1600
  reads_per_s: 1
  classes:
    - {prefix: team, keys: 15000, op: set, value_bytes: [28, 90], write_share: 0.7, read_share: 1, zipf: 0.8, local: 0.85}
    - {prefix: stock, keys: 30000, op: incr, value_bytes: [8, 8], write_share: 0.3, zipf: 0.5, local: 0.6}
`

// An overload's refusals take no account of age, so a few writes would meet one after another.
func TestASlowDrainAfterASplitIsNoOverload(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	sc, err := scenario.Parse([]byte(tightDetour))
	if err != nil {
		t.Fatal(err)
	}
	w, p := startCharged(t, sc, *firstSeed, Processors{Cores: 2, Factor: Slower(1)})
	p.Connections, p.Ports = 24, true
	w.Run(4 * time.Second)
	brokeAt := w.now
	w.Do("{do: split, sides: [[base], [rest]]}")
	overloaded := w.RunUntil(9*time.Second, func() bool {
		for _, m := range w.machines {
			if port := p.ports[m.process]; port != nil && port.intake.Overloaded(m.Clock(), m.Node.Allowance().Overloaded) {
				return true
			}
		}
		return false
	})
	w.Run(brokeAt + 14*time.Second - w.now)
	var longest time.Duration
	for _, wait := range p.Waits {
		longest = max(longest, wait.Saved-wait.Due)
	}
	t.Logf("the longest wait was %v", longest)
	if overloaded {
		t.Errorf("a node took the backlog for an overload")
	}
}

// Once a has left, b has the host and the standby, and passes the feed on to c.
const threeInARow = `
name: row
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 3, ram_gib: [128, 16, 8], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 500}}
  - {name: b, nodes: 6, ram_gib: [96, 64, 32, 4], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 500}}
  - {name: c, nodes: 2, ram_gib: [16, 8], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 500}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 12ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 50}
  - {name: bc, between: [b, c], kind: radio, rtt: 12ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 50}
`

// The standby's loop is on every write's way, and a site's held reads and writes would keep it busy just when the island has a backlog.
func TestCachesLeaveTheNextStandbyBeforeItsEpochOpens(t *testing.T) {
	onSeeds(t, threeInARow, Defaults(), func(b bench) {
		b.Run(5 * time.Second)
		busy := b.Machine("b-1")
		if b.now-busy.askedAt > time.Second {
			b.t.Fatalf("the caches do not use b-1:%s", b.Describe())
		}
		b.Do("{do: split, sides: [[a], [rest]]}")
		if !b.RunUntil(4*time.Second, func() bool { return busy.Node.Status().Standby == busy.ID }) {
			b.t.Fatalf("b-1 is not the standby:%s", b.Describe())
		}
		openedAt := b.now
		if b.Run(2 * time.Second); busy.askedAt >= openedAt {
			b.t.Errorf("the standby got commands %v into its epoch", busy.askedAt-openedAt)
		}
	})
}

// No proof counts until each keeper has said that it follows the new epoch, and leaves get other sites' news in batches.
func TestAfterASplitLeavesReadAgainAProofAfterTheirKeeper(t *testing.T) {
	onSeeds(t, threeInARow, Defaults(), func(b bench) {
		b.Run(5 * time.Second)
		b.Do("{do: split, sides: [[a], [rest]]}")
		b.Run(2300 * time.Millisecond)
		waits, began := map[string]time.Duration{}, b.now
		for _, id := range []string{"b-0", "b-5"} {
			b.Machine(id).Read(&cache.Read{Keys: [][]byte{[]byte("k")}, Done: func(a cache.Answer) {
				if !a.Refusal.Given() {
					waits[id] = b.now - began
				}
			}})
		}
		if b.Run(commandLimit); len(waits) < 2 || waits["b-0"] < 100*time.Millisecond || waits["b-5"] > waits["b-0"]+130*time.Millisecond {
			b.t.Errorf("the reads waited %v", waits)
		}
	})
}
