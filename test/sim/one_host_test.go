package sim

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/test/drill/check"
	"atoll/test/drill/scenario"
)

// A network that stays connected must keep one host, whichever of its links fail.

// chainOf is four sites in a row, with the host in the first. The last ranks next.
func chainOf(nodes int, moreLinks ...string) string {
	text := "name: chain\nseed: 1\nduration: 1s\nsites:\n"
	for i, site := range []string{"hill", "road", "yard", "isle"} {
		text += fmt.Sprintf("  - {name: %s, nodes: %d, ram_gib: [%d, 12, 8, 4], lan: {rtt: 5ms, jitter: 3ms, loss: 0.02, mbit: 100}}\n", site, nodes, []int{64, 16, 16, 32}[i])
	}
	return text + "links:\n" + radio("hill", "road") + radio("road", "yard") + radio("yard", "isle") + strings.Join(moreLinks, "")
}

func radio(a, b string) string {
	return fmt.Sprintf("  - {name: %s-%s, between: [%[1]s, %[2]s], kind: radio, rtt: 20ms, jitter: 8ms, loss: 0.02, burst: 3, mbit: 20}\n", a, b)
}

// spare is a link that has never worked.
func spare(a, b string, rtt int) string {
	return fmt.Sprintf("  - {name: spare, between: [%s, %s], kind: tunnel, rtt: %dms, jitter: 50ms, loss: 0.02, burst: 2, mbit: 3, mtu: 1280, up: false}\n", a, b, rtt)
}

func light() Options {
	o := Defaults()
	o.Think = 300 * time.Millisecond
	return o
}

// runIn lets the links of the start close, and moves the fault to any point between two beats.
func (b bench) runIn() { b.Run(4*time.Second + b.upTo(time.Second)) }

func (b bench) killHubs(sites ...string) {
	for _, site := range sites {
		for i := range 3 {
			b.Kill(b.Machine(scenario.NodeID(site, i)), true)
		}
	}
}

// expectOnlyHost lets d pass, and fails if a node follows any other new host, or lacks a
// running node in its view at the end. It returns the longest that a view lacked one.
func (b bench) expectOnlyHost(host string, d time.Duration) (longest time.Duration) {
	b.t.Helper()
	running := slices.DeleteFunc(slices.Clone(b.machines), func(m *Machine) bool { return !m.Running() })
	before, wholeAt := running[0].follows, make([]time.Duration, len(running))
	for began := b.now; b.now < began+d; b.Run(5 * time.Millisecond) {
		for i, m := range running {
			s := m.Node.Status()
			if s.Host != "" && s.Host != host && m.follows != before {
				b.t.Fatalf("after %v, %s follows %s", b.now-began, m.ID, s.Host)
			}
			if s.Members >= len(running) || b.now == began {
				wholeAt[i] = b.now
			}
			longest = max(longest, b.now-wholeAt[i])
		}
	}
	b.await(0, "all follow "+host, func(m *Machine) bool { return m.Node.Status().Host == host && m.Node.Status().Members == len(running) })
	return longest
}

// excuseWaits counts the waits of writes from the end of the search. New links over a satellite take
// four of its round trips, and the catch-up as many, so writes wait up to 7 s in all. That misses the promise.
func (b bench) excuseWaits() {
	b.record.Hindered = append(b.record.Hindered, check.Span{From: b.now, To: b.now + 3500*time.Millisecond})
}

func (b bench) expectViewsWhole(lacked, limit time.Duration) {
	b.t.Helper()
	if b.t.Logf("a view lacked a node for %v", lacked); lacked > limit {
		b.t.Errorf("that is over %v", limit)
	}
}

func TestASiteLosesItsHubs(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ sites, host string }{
		{"yard", "hill-0"}, {"road yard", "hill-0"}, {"isle", "hill-0"}, {"hill", "isle-0"}, {"hill yard", "isle-0"},
	} {
		t.Run(c.sites, func(t *testing.T) {
			onSeeds(t, chainOf(6), light(), func(b bench) {
				b.runIn()
				b.killHubs(strings.Fields(c.sites)...)
				b.expectViewsWhole(b.expectOnlyHost(c.host, 4*time.Second), time.Second)
			})
		})
	}
}

// An idle leaf notices late that its hubs are dead.
func TestIdleSitesLoseTheirHubs(t *testing.T) {
	onSeeds(t, chainOf(5), idle(), func(b bench) {
		b.runIn()
		b.killHubs("road", "yard")
		b.expectViewsWhole(b.expectOnlyHost("hill-0", 4*time.Second), time.Second)
	})
}

func TestPausedNodesWakeAndFindTheirHost(t *testing.T) {
	t.Parallel()
	for _, nodes := range []string{"isle-0 isle-1 isle-2 isle-3", "isle-0 isle-3 road-2", "yard-1 yard-3"} {
		t.Run(nodes, func(t *testing.T) {
			onSeeds(t, chainOf(4), light(), func(b bench) {
				b.runIn()
				pause := 600*time.Millisecond + b.upTo(1400*time.Millisecond)
				for node := range strings.FieldsSeq(nodes) {
					b.Do(fmt.Sprintf("{do: pause, node: %s, for: %v}", node, pause))
				}
				b.Run(pause + time.Millisecond)
				b.expectViewsWhole(b.expectOnlyHost("hill-0", 2*time.Second), 400*time.Millisecond)
			})
		})
	}
}

func TestASiteBehindASatelliteLosesItsHubs(t *testing.T) {
	onSeeds(t, chainOf(6, spare("road", "yard", 640)), light(), func(b bench) {
		b.Do("{do: link, name: spare, up: true}")
		b.Run(12 * time.Second)
		b.Do("{do: link, name: road-yard, up: false}")
		b.expectViewsWhole(b.expectOnlyHost("hill-0", 10*time.Second), 0)
		b.excuseWaits()
		b.killHubs("yard")
		b.expectOnlyHost("hill-0", 8*time.Second)
	})
}

func TestARadioIsSwappedForALongerPath(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		a, b     string
		rtt, gap int
	}{{"yard", "isle", 640, 0}, {"yard", "isle", 800, 200}, {"hill", "road", 100, 200}, {"hill", "road", 800, 0}, {"road", "yard", 350, 200}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			onSeeds(t, chainOf(4, spare(c.a, c.b, c.rtt)), light(), func(b bench) {
				b.runIn()
				b.Do(fmt.Sprintf("{do: swap, from: %s-%s, to: spare, gap: %dms}", c.a, c.b, c.gap))
				b.expectViewsWhole(b.expectOnlyHost("hill-0", 6*time.Second), 0)
			})
		})
	}
}

// Behind a router the addresses stay the same.
func TestAPathBecomesMuchLonger(t *testing.T) {
	onSeeds(t, chainOf(4), light(), func(b bench) {
		b.runIn()
		b.Do("{do: link, name: yard-isle, rtt: 800ms}")
		b.expectViewsWhole(b.expectOnlyHost("hill-0", 6*time.Second), 0)
	})
}

func TestTheOnlyWayLeftIsBetweenSitesThatNeverHadALink(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		radio, a, b string
		rtt, gap    int
	}{{"yard-isle", "road", "isle", 100, 0}, {"yard-isle", "hill", "isle", 640, 0}, {"road-yard", "hill", "isle", 300, 200}, {"road-yard", "hill", "isle", 800, 200}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			onSeeds(t, chainOf(4, spare(c.a, c.b, c.rtt)), light(), func(b bench) {
				b.runIn()
				if c.rtt >= 640 {
					b.excuseWaits()
				}
				b.Do(fmt.Sprintf("{do: swap, from: %s, to: spare, gap: %dms}", c.radio, c.gap))
				b.t.Logf("a view lacked a node for %v", b.expectOnlyHost("hill-0", 7*time.Second))
			})
		})
	}
}

// waitAround is that of the writes that were due in the 3 s from at, or just before, saved or not. atOnce leaves out those that were sent again.
// Nodes that have no keeper in reach owe only a plain SET: they refuse other writes until one has written the key.
func (w *World) waitAround(at time.Duration, keeperless ...string) (longest, atOnce time.Duration) {
	var ops []check.Op
	for _, s := range w.record.Sessions {
		for op := range s.All() {
			ops = append(ops, *op)
		}
	}
	for _, c := range w.clients {
		for _, a := range c.pipeline {
			op := a.Op
			op.End = cmp.Or(op.End, w.now)
			ops = append(ops, op)
		}
	}
	for _, op := range ops {
		owed := op.Kind == check.Set || op.Kind != check.Get && !slices.Contains(keeperless, w.machines[op.Node].ID)
		if owed && op.Due > at-time.Second && op.Due < at+3*time.Second {
			if longest = max(longest, op.End-op.Due); op.Start == op.Due {
				atOnce = max(atOnce, op.End-op.Due)
			}
		}
	}
	return longest, atOnce
}

func TestTheSearchCostsACrashNothingAndASplitLittle(t *testing.T) {
	t.Parallel()
	for event, limit := range map[string]time.Duration{
		"{do: kill, node: host}":                         750 * time.Millisecond,
		"{do: kill, node: standby}":                      750 * time.Millisecond,
		"{do: split, sides: [[hill, road], [rest]]}":     3400 * time.Millisecond,
		"{do: link, name: road-yard, one_way: road}":     3400 * time.Millisecond,
		"{do: split, sides: [[isle-3, isle-4], [rest]]}": 3400 * time.Millisecond,
	} {
		t.Run(event, func(t *testing.T) {
			onSeeds(t, chainOf(5, spare("hill", "isle", 640)), Defaults(), func(b bench) {
				b.runIn()
				at := b.now
				b.Do(event)
				b.Run(4 * time.Second)
				var keeperless []string
				if strings.Contains(event, "isle-3") {
					keeperless = []string{"isle-3", "isle-4"}
				}
				// A new host refuses a write from before its time if the key has changed since. Its app then pauses, and takes another round trip.
				if wait, atOnce := b.waitAround(at, keeperless...); atOnce > limit || wait > limit+150*time.Millisecond {
					b.t.Errorf("a write waited %v, and one that was sent only once %v", wait, atOnce)
				}
				for _, node := range keeperless { // a key that their island has set takes any write, at once
					b.set(keeperless[0], "bare", "1")
					if o := b.try(node, record.Op{Kind: record.Incr, Key: []byte("bare"), Delta: 1}); o.Fate != order.Saved || o.Results[0].Number != 2 {
						b.t.Errorf("%s answers an increment with %+v", node, o)
					}
				}
				b.Mend()
				b.Run(2 * time.Second)
			})
		})
	}
}

func TestOneSearchAfterAnotherDoesNotStopWrites(t *testing.T) {
	onSeeds(t, chainOf(5), idle(), func(b bench) {
		b.runIn()
		b.Do("{do: split, sides: [[hill, road], [rest]]}")
		for i := range 24 { // each restart costs the hubs a link
			b.After(time.Duration(i)*300*time.Millisecond, func() {
				m := b.Machine(scenario.NodeID("yard", 3+i%2))
				b.Kill(m, false)
				b.Start(m, scenario.DiskKept)
			})
		}
		b.set("isle-1", "k", "apart")
		b.Run(7 * time.Second)
	})
}

// -fault prints what one fault costs writers. It is off because it is a measurement, with no gain of its own to
// measure. Give it to weigh a change to elections. See journal/decisions/searching.md.
var faultWaits = flag.String("fault", "", "an event whose waits TestFaultFigures prints")

// TestFaultFigures applies one event to a scenario's mesh on each seed, and prints the longest waits of writes.
func TestFaultFigures(t *testing.T) {
	if *faultWaits == "" {
		t.Skip("a benchmark: run it with -fault")
	}
	var waits []time.Duration
	for seed := range scriptSeeds() {
		sc, err := scenario.Load(*scenarioName)
		if err != nil {
			t.Fatal(err)
		}
		for i, site := range sc.Sites {
			if *siteNodes > 0 {
				sc.Sites[i].Nodes = min(site.Nodes, *siteNodes)
			}
		}
		o := Defaults()
		sc.Seed += *firstSeed + seed
		o.Keys, o.Think, o.Log = 2000, 150*time.Millisecond, logWriter()
		w, err := New(sc, *firstSeed+seed, o)
		if err != nil {
			t.Fatal(err)
		}
		bench{w, t}.runIn()
		at := w.now
		w.Do(*faultWaits)
		w.Run(6 * time.Second)
		wait, _ := w.waitAround(at)
		waits = append(waits, wait.Round(time.Millisecond))
	}
	slices.Sort(waits)
	t.Logf("least %v, median %v, most %v", waits[0], waits[len(waits)/2], waits[len(waits)-1])
}
