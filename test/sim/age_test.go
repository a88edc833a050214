package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/session"
	"atoll/test/drill/scenario"
	"atoll/test/testpace"
)

var ageSplits = flag.Int("splits", 60, "how many splits and merges TestAge runs, with a host restart for every ten")

const fiveSites = `
name: five
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 3, ram_gib: [64, 32, 16], lan: {rtt: 3ms, jitter: 2ms, loss: 0.02, mbit: 200}}
  - {name: b, nodes: 2, ram_gib: [24, 8], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 100}}
  - {name: c, nodes: 2, ram_gib: [12, 4], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 100}}
  - {name: d, nodes: 2, ram_gib: [48, 4], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 100}}
  - {name: e, nodes: 2, ram_gib: [10, 4], lan: {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 100}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 14ms, jitter: 4ms, loss: 0.02, burst: 2, mbit: 30}
  - {name: bc, between: [b, c], kind: wifi, rtt: 6ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 40}
  - {name: ad, between: [a, d], kind: radio, rtt: 20ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 40}
  - {name: de, between: [d, e], kind: radio, rtt: 10ms, jitter: 3ms, loss: 0.02, burst: 2, mbit: 40}
`

// Sites drop several times an hour for months. What each epoch leaves behind must level off.
func TestAge(t *testing.T) {
	testpace.Long(t)
	t.Parallel()
	sc, err := scenario.Parse([]byte(fiveSites))
	if err != nil {
		t.Fatal(err)
	}
	o := Defaults()
	o.Think, o.Log = 400*time.Millisecond, logWriter()
	w, err := New(sc, *firstSeed, o)
	if err != nil {
		t.Fatal(err)
	}
	b := bench{w, t}
	leaf := w.Machine("e-1")
	for round := 1; round <= *ageSplits; round++ {
		w.Do(fmt.Sprintf("{do: split, sides: [[%s], [rest]]}", pick(w.rand, sc.Sites...).Name))
		w.Run(1500*time.Millisecond + w.upTo(time.Second))
		w.Do("{do: heal}")
		w.Run(1500 * time.Millisecond)
		if round%10 == 0 {
			hosts := func(m *Machine) bool { return m.Node.Status().Host == m.ID }
			if !w.RunUntil(electionLimit, func() bool { return slices.ContainsFunc(w.machines, hosts) }) { // the merge may be just now
				t.Fatalf("no host after a heal:%s", w.Describe())
			}
			w.Do("{do: kill, node: host}")
			w.Run(1500 * time.Millisecond)
			w.Do("{do: start, node: last, disk: kept}")
			w.Run(2500 * time.Millisecond)
		}
		if round%max(*ageSplits/10, 1) == 0 {
			store, stateBytes := leaf.Node.Store(), 0
			for key := range uint32(w.Keys) {
				stateBytes += len(store.State([]byte(keyName(key))).Append(nil))
			}
			t.Logf("%5d splits, epoch %-20s %3d origins, token %4d B, state %4d B a key, store %d KiB, disk %d KiB with %d losers",
				round, leaf.Node.Status().Epoch, len(leaf.Node.Held()), len(session.Token{There: leaf.Node.Seen()}.Append(nil)),
				stateBytes/w.Keys, store.Stats().Bytes>>10, leaf.Disk.Used()>>10, store.Stats().History)
		}
	}
	// One origin for each node that has hosted, and a few lost with a holder.
	if origins, most := len(leaf.Node.Held()), len(w.machines)+*ageSplits/100; origins > most {
		t.Errorf("%d origins, more than %d", origins, most)
	}
	w.Quiet()
	b.await(mergeLimit, "all nodes agree", func(m *Machine) bool {
		return fingerprint(m.Node.Store()) == fingerprint(leaf.Node.Store())
	})
	// The checker's work grows with the square of the number of faults.
	if *ageSplits <= 200 {
		if _, err := w.Finish(); err != nil {
			t.Error(err)
		}
	}
}
