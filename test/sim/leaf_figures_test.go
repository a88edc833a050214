package sim

import (
	"context"
	"flag"
	"fmt"
	"runtime/pprof"
	"testing"
	"time"

	"atoll/test/drill/scenario"
)

var leafFigures = flag.String("work", "", "the scenario in which TestWorkFigures counts what each kind of node does")

// A workShare is the work of several nodes together.
type workShare struct {
	nodes int
	work
}

// workDuring runs a script, and adds up the work of the nodes by kind.
func (w *World) workDuring(kind func(*Machine) string, script func()) map[string]workShare {
	for _, m := range w.machines {
		m.work = work{view: m.work.view, tree: m.work.tree}
	}
	script()
	return w.workSoFar(kind)
}

func (w *World) workSoFar(kind func(*Machine) string) map[string]workShare {
	shares := map[string]workShare{}
	for _, m := range w.machines {
		s, k := shares[kind(m)], m.work
		shares[kind(m)] = workShare{s.nodes + 1, work{passes: s.passes + k.passes, packets: s.packets + k.packets, views: s.views + k.views, trees: s.trees + k.trees}}
	}
	return shares
}

func (s workShare) String() string {
	n := float64(max(s.nodes, 1))
	return fmt.Sprintf("%6.0f %6.0f %5.1f %5.1f", float64(s.passes)/n, float64(s.packets)/n, float64(s.views)/n, float64(s.trees)/n)
}

// TestWorkFigures prints the figures of docs/internals/views.md#leaves. Each is for one node, in five seconds.
func TestWorkFigures(t *testing.T) {
	if *leafFigures == "" {
		t.Skip("needs -work")
	}
	sc, err := scenario.Load(*leafFigures)
	if err != nil {
		t.Fatal(err)
	}
	o := Defaults()
	o.Think, o.Log = 10*time.Second, logWriter()
	w, err := New(sc, *firstSeed, o)
	if err != nil {
		t.Fatal(err)
	}
	w.Run(4 * time.Second)
	var caches []*Machine
	kinds := map[*Machine]string{}
	for _, m := range w.machines {
		if kinds[m] = m.Node.Status().Role; kinds[m] == "cache" {
			caches = append(caches, m)
		}
	}
	victim := caches[len(caches)/4]
	half := fmt.Sprint("[", sc.Sites[0].Name)
	for _, site := range sc.Sites[1 : len(sc.Sites)/2] {
		half += ", " + site.Name
	}
	stall := func(length time.Duration) {
		gap := 7 * 5 * time.Second / time.Duration(len(caches))
		for at := time.Duration(0); at < 5*time.Second; at += gap {
			w.After(at, func() {
				if m := pick(w.rand, caches...); m.Running() {
					w.Apply(scenario.Event{Do: scenario.DoPause, Node: m.ID, For: length})
				}
			})
		}
	}
	t.Logf("%-26s %-26s %s", "", "a cache", "a keeper: passes, packets in, views, trees")
	kindOf := func(m *Machine) string { return kinds[m] }
	start := w.workSoFar(kindOf)
	t.Logf("%-26s %v  %v", fmt.Sprintf("all start (%.1f s)", w.now.Seconds()), start["cache"], start["keeper"])
	for _, event := range []struct {
		name string
		do   func()
	}{
		{"calm", func() {}},
		{"a cache dies", func() { w.Kill(victim, true) }},
		{"it restarts", func() { w.Start(victim, scenario.DiskKept) }},
		{"a seventh stall for 0.6 s", func() { stall(600 * time.Millisecond) }},
		{"a seventh stall for 2 s", func() { stall(2 * time.Second) }},
		{"the last of them return", func() {}},
		{"all run only each 0.6 s", func() {
			for _, m := range caches {
				w.Starve(m, 600*time.Millisecond, 3*time.Second)
			}
		}},
		{"they recover", func() {}},
		{"a split", func() { w.Do("{do: split, sides: [" + half + "], [rest]]}") }},
		{"it heals", func() { w.Do("{do: heal}") }},
		{"the host dies", func() { w.Do("{do: kill, node: host}") }},
		{"a site's keepers die", func() {
			for i := range 3 {
				w.Do(fmt.Sprintf("{do: kill, node: %s-%d}", sc.Sites[2].Name, i))
			}
		}},
	} {
		shares := w.workDuring(kindOf, func() {
			event.do()
			pprof.Do(t.Context(), pprof.Labels("event", event.name), func(context.Context) { w.Run(5 * time.Second) })
		})
		t.Logf("%-26s %v  %v", event.name, shares["cache"], shares["keeper"])
	}
	if _, err := w.Finish(); err != nil {
		t.Error(err)
	}
}
