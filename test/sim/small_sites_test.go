package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/test/drill/check"
	"atoll/test/drill/scenario"
)

var (
	fleetSites = flag.Int("sites", -1, "run TestSmallSitesFigures on invented fleets of this many sites, or 0 for a drill's number")
	fleetName  = flag.String("fleet", "", "run TestSmallSitesFigures on this scenario, such as convoy")
	fleetFor   = flag.Duration("for", 0, "play only this much of each fleet, and judge nothing")
)

// TestSmallSitesFigures shows what trucks that come and go cost the links and the clients.
func TestSmallSitesFigures(t *testing.T) {
	if *fleetSites < 0 && *fleetName == "" {
		t.Skip("needs -fleet or -sites")
	}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			sc := scenario.SmallSites(seed, max(*fleetSites, 0))
			if *fleetName != "" {
				var err error
				if sc, err = scenario.Load(*fleetName); err != nil {
					t.Fatal(err)
				}
			}
			playFleet(t, sc, seed, *fleetFor)
		})
	}
}

// playFleet plays a scenario at its rate of writes. It judges the run, unless only a part is asked for.
func playFleet(t *testing.T, sc *scenario.Scenario, seed uint64, part time.Duration) {
	o := Defaults()
	o.Keys, o.ValueBytes, o.CheckpointBytes, o.Log, o.Unjudged = 4000, 200, 0, logWriter(), part > 0
	// A node has two clients, and half of their turns are two writes on average.
	o.Think = time.Duration(2 * float64(len(sc.Nodes())) / sc.Load.WritesPerS * float64(time.Second))
	w, err := New(sc, seed, o)
	if err != nil {
		t.Fatal(err)
	}
	w.Run(3 * time.Second)
	w.countTraffic()
	began, first := w.Now(), w.fleetWork()
	if part > 0 {
		short := *sc
		short.Duration, w.scenario = part, &short
	}
	w.Play()
	t.Log(w.describeTraffic(w.Now() - began))
	t.Log(w.describeService(began))
	last := w.fleetWork()
	for i, name := range []string{"adverts issued by all", "views of each node", "trees of each node"} {
		rate := float64(last[i]-first[i]) / (w.Now() - began).Seconds()
		if i > 0 {
			rate /= float64(len(w.machines))
		}
		t.Logf("%s: %.1f a second", name, rate)
	}
	if part == 0 {
		if _, err := w.Finish(); err != nil {
			t.Error(err)
		}
	}
}

func (w *World) fleetWork() (sums [3]int) {
	for _, m := range w.machines {
		if m.Node != nil {
			sums[0], sums[1], sums[2] = sums[0]+int(m.Node.View().Self.Seq), sums[1]+m.work.views, sums[2]+m.work.trees
		}
	}
	return sums
}

// describeTraffic gives the kbit/s of each kind: on all links together, and one way on the link that has most of it.
func (w *World) describeTraffic(took time.Duration) string {
	kbit := func(bytes int) float64 { return float64(bytes) * 8 / 1000 / took.Seconds() }
	s := fmt.Sprintf("%d sites, %d nodes; kbit/s on all links, and on the busiest:", len(w.scenario.Sites), len(w.machines))
	for _, kind := range trafficKinds {
		all, most := 0, 0
		for c, bytes := range w.traffic {
			if c.kind == kind {
				all, most = all+bytes, max(most, bytes)
			}
		}
		s += fmt.Sprintf("\n  %-10s %8.0f %6.0f", kind, kbit(all), kbit(most))
	}
	all := 0
	for i := range w.scenario.Links {
		all += int(w.network.model.LinkUsage(i).Bytes)
	}
	return s + fmt.Sprintf("\n  %-10s %8.0f", "packets", kbit(all))
}

func (w *World) describeService(since time.Duration) string {
	var reads, refused, held int
	for _, s := range w.record.Sessions {
		for op := range s.All() {
			if op.Kind != check.Get || op.Start < since {
				continue
			}
			if reads++; op.Outcome != check.OK {
				refused++
			} else if op.End-op.Start > 500*time.Millisecond {
				held++
			}
		}
	}
	var waits []time.Duration
	for _, wait := range w.Waits() {
		if wait.Due >= since {
			waits = append(waits, (wait.Saved - wait.Due).Round(time.Millisecond))
		}
	}
	slices.Sort(waits)
	at := func(share float64) time.Duration { return waits[int(share*float64(len(waits)-1))] }
	return fmt.Sprintf("%d reads: %.2f%% refused, %.2f%% held for 0.5 s; %d writes: p50 %v, p90 %v, p99 %v, longest %v",
		reads, 100*float64(refused)/float64(reads), 100*float64(held)/float64(reads), len(waits), at(0.5), at(0.9), at(0.99), at(1))
}

const yardsAndATruck = `
name: yards
seed: 1
duration: 1s
sites:
  - {name: a, nodes: 3, ram_gib: [32, 16, 8], lan: &lan {rtt: 2ms, mbit: 100}}
  - {name: b, nodes: 3, ram_gib: [8, 4], lan: *lan}
  - {name: c, nodes: 3, ram_gib: [8, 4], lan: *lan}
  - {name: t, nodes: 2, ram_gib: [4, 2], lan: *lan}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 20ms, mbit: 8}
  - {name: ac, between: [a, c], kind: radio, rtt: 20ms, mbit: 8}
  - {name: tb, between: [t, b], kind: wifi, rtt: 200ms, mbit: 4}
`

func TestATruckThatReturnsCostsAnotherYardNoAdvert(t *testing.T) {
	sc, err := scenario.Parse([]byte(yardsAndATruck))
	if err != nil {
		t.Fatal(err)
	}
	t.Parallel()
	o := Defaults()
	o.Keys, o.Log = 200, logWriter()
	w, err := New(sc, *firstSeed, o)
	if err != nil {
		t.Fatal(err)
	}
	adverts := func() (sum uint64) {
		for _, id := range []string{"c-0", "c-1", "c-2"} {
			sum += w.Machine(id).Node.View().Self.Seq
		}
		return sum
	}
	w.Run(5 * time.Second)
	w.Do("{do: link, name: tb, up: false}")
	w.Run(5 * time.Second)
	before := adverts()
	w.Do("{do: link, name: tb, up: true}")
	if w.Run(5 * time.Second); adverts() > before {
		t.Errorf("site c issued %d adverts", adverts()-before)
	}
	if _, err := w.Finish(); err != nil {
		t.Error(err)
	}
}
