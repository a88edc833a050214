package sim

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/test/drill/load"
	"atoll/test/drill/scenario"
)

var (
	// -cores plays a scenario on processors that take time, and the flags below vary it. It is off because it is a measurement,
	// and takes minutes. Turn it on to weigh a change to what nodes cost. See journal/decisions/simulated-processors.md.
	coreCount  = flag.Int("cores", 0, "run TestProcessorFigures on a machine with this many cores")
	ownCores   = flag.Bool("own", false, "for -cores: each node has that many of its own")
	benchCores = flag.Float64("bench-cores", 9.2, "for -cores: those that nodes do not get; the default is what tidewater left them on a full machine of 32")
	slower     = flag.Float64("slower", 1.3, "for -cores: multiplies every cost; the default fits a machine that is full, and 1 one with room")
	freeTasks  = flag.String("free", "", "for -cores: tasks that cost nothing, with commas between")
	playFrom   = flag.Duration("from", 0, "for -cores: begin at this time of the scenario")
	playUntil  = flag.Duration("until", 0, "for -cores: end at this time of the scenario")
	hurry      = flag.Bool("hurry", false, "for -cores: pass quickly over the middle of each split; see Peak.Hurry")
	writeRate  = flag.Float64("writes", 0, "for -cores: writes a second, in place of the scenario's")
	readRate   = flag.Float64("reads", 0, "for -cores: reads a second, likewise")
	poolSize   = flag.Int("pool", 0, "for -cores: apps share this many connections to each node, whose port refuses writes in an overload")
)

// afterSplit is how long -hurry plays a split's start.
const afterSplit = 6 * time.Second

// A tally is what the nodes have used, by the role that each had at the time. Work counts when it begins, so one second can show more cores than there are.
type tally struct {
	span                  time.Duration
	keepers, caches       Usage
	keeperTime, cacheTime time.Duration // summed over nodes
	busiest               string        // the keeper whose loop ran longest; only of one call of use
	keeperCount           int           // at its end
}

func (u *Usage) add(more Usage) {
	for task, d := range more.Bill {
		u.Bill[task] += d
	}
	u.Passes, u.Packets, u.Views, u.Changes = u.Passes+more.Passes, u.Packets+more.Packets, u.Views+more.Views, u.Changes+more.Changes
}

func (t *tally) add(more tally) {
	t.keepers.add(more.keepers)
	t.caches.add(more.caches)
	t.span, t.keeperTime, t.cacheTime, t.keeperCount = t.span+more.span, t.keeperTime+more.keeperTime, t.cacheTime+more.cacheTime, more.keeperCount
}

// use lets d pass, and gives what the nodes used in it.
func (w *World) use(d time.Duration) tally {
	w.Run(d)
	t, most := tally{span: d}, time.Duration(0)
	for _, m := range w.machines {
		if m.Node != nil && m.Node.Status().Joined {
			if u := m.used; u.Ran > most {
				most, t.busiest = u.Ran, fmt.Sprintf("%s's loop ran %.0f%% and waited %.0f%%", m.ID, 100*t.cores(u.Ran), 100*t.cores(u.Awake-u.Ran))
			}
			t.keepers.add(m.used)
			t.keeperTime, t.keeperCount = t.keeperTime+d, t.keeperCount+1
		} else {
			t.caches.add(m.used)
			t.cacheTime += d
		}
		m.used = Usage{}
	}
	return t
}

func (t tally) cores(d time.Duration) float64 { return float64(d) / float64(t.span) }

// each is a count of all nodes, for one node.
func (t tally) each(count int) float64 {
	return float64(count) * float64(t.span) / float64(t.keeperTime+t.cacheTime)
}

func (t tally) String() string {
	return fmt.Sprintf("cores: %4.1f for %2d keepers, %4.1f for caches; a node's views: %5.1f, %5.1f with other members",
		t.cores(t.keepers.Total()), t.keeperCount, t.cores(t.caches.Total()), t.each(t.keepers.Views+t.caches.Views), t.each(t.keepers.Changes+t.caches.Changes))
}

func (t tally) byTask() string {
	s := fmt.Sprintf("%-20s %8s %8s\n", "cores", "keepers", "caches")
	for task, cost := range costs {
		s += fmt.Sprintf("%-20s %8.2f %8.2f\n", cost.name, t.cores(t.keepers.Bill[task]), t.cores(t.caches.Bill[task]))
	}
	rates := func(name string, keepers, caches int) string {
		return fmt.Sprintf("%-20s %8.0f %8.0f\n", name, float64(keepers)/t.keeperTime.Seconds(), float64(caches)/t.cacheTime.Seconds())
	}
	return s + rates("a node's passes/s", t.keepers.Passes, t.caches.Passes) + rates("its packets/s", t.keepers.Packets, t.caches.Packets)
}

func flaggedProcessors(t *testing.T) Processors {
	p := Processors{Cores: *coreCount, Shared: !*ownCores, Bench: *benchCores, Factor: Slower(*slower)}
	for name := range strings.FieldsFuncSeq(*freeTasks, func(r rune) bool { return r == ',' }) {
		task := slices.IndexFunc(costs[:], func(c cost) bool { return c.name == name })
		if task < 0 {
			t.Fatalf("-free: no task is named %q; the tasks are %v", name, costs)
		}
		p.Factor[task] = 0
	}
	return p
}

// TestProcessorFigures plays a scenario's whole load, and prints each second, each event, and the cores by task.
func TestProcessorFigures(t *testing.T) {
	if *coreCount <= 0 {
		t.Skip("a benchmark: run it with -cores")
	}
	processors, sc := flaggedProcessors(t), flaggedScenario(t)
	sc.Load.WritesPerS, sc.Load.ReadsPerS = cmp.Or(*writeRate, sc.Load.WritesPerS), cmp.Or(*readRate, sc.Load.ReadsPerS)
	until := cmp.Or(*playUntil, sc.Duration)
	events := slices.DeleteFunc(sc.Events, func(e scenario.Event) bool { return e.At < *playFrom || e.At >= until })
	w, p := startCharged(t, sc, *firstSeed, processors)
	p.Connections, p.Ports = *poolSize, *poolSize > 0
	w.use(warmUp)
	stages, all := make([]stage, len(events)+1), tally{}
	stageAt := func(at time.Duration) *stage {
		i := slices.IndexFunc(events, func(e scenario.Event) bool { return e.At > at })
		return &stages[(i+len(stages))%len(stages)]
	}
	for at := *playFrom; at < until; at += time.Second {
		next := slices.IndexFunc(events, func(e scenario.Event) bool { return e.At >= at })
		if *hurry && next > 0 && events[next-1].Do == scenario.DoSplit && at >= events[next-1].At+afterSplit {
			if stretch := (events[next].At - warmUp - at).Truncate(time.Second); stretch > 0 {
				p.Hurry(stretch)
				w.use(0)
				at += stretch
			}
		}
		zero := w.now - at
		for _, e := range events {
			if e.At >= at && e.At < at+time.Second {
				w.After(e.At-at, func() {
					w.Apply(e)
					p.Rate, p.ReadRate = *cmp.Or(e.WritesPerS, &p.Rate), *cmp.Or(e.ReadsPerS, &p.ReadRate)
				})
			}
		}
		p.Waits, p.Saved, p.GivenUp, p.Reads, p.ReadsRefused, p.ReadWaits = p.Waits[:0], 0, 0, 0, 0, load.Waits{}
		second, s := stage{tally: w.use(time.Second), saved: p.Saved, unsaved: p.GivenUp, reads: p.Reads, refused: p.ReadsRefused}, stageAt(at)
		for _, wait := range p.Waits {
			second.waits.Add(wait.Saved - wait.Due)
			stageAt(min(at, wait.Due-zero+time.Second)).waits.Add(wait.Saved - wait.Due) // an event holds up what came just before it
		}
		fmt.Fprintf(t.Output(), "%4.0fs %v; read p50 %v; %s\n", at.Seconds(), &second, p.ReadWaits.Percentile(50).Round(time.Millisecond), second.busiest)
		s.add(second)
		all.add(second.tally)
	}
	fmt.Fprintf(t.Output(), "\n%-14s %v\n", "at first", &stages[0])
	for i, e := range events {
		fmt.Fprintf(t.Output(), "%4.0fs %-8s %v\n", e.At.Seconds(), e.Do, &stages[i+1])
	}
	fmt.Fprint(t.Output(), "\n", all.byTask())
	if len(w.faults) > 0 {
		t.Error(w.faults)
	}
}

// startCharged forms a mesh at no cost, and then starts its whole load on processors that take time.
func startCharged(t *testing.T, sc *scenario.Scenario, seed uint64, processors Processors) (*World, *Peak) {
	o := idle()
	// The store starts empty. With a low limit its logs grow only to its own size, so a write costs as much in checkpoints as in a large one.
	o.CheckpointBytes, o.Unjudged, o.Log = 1<<20, true, logWriter()
	w, err := New(sc, seed, o)
	if err != nil {
		t.Fatal(err)
	}
	w.Run(time.Second)
	w.Charge(processors)
	p, err := w.StartPeak()
	if err != nil {
		t.Fatal(err)
	}
	p.StartReads()
	return w, p
}

// A stage is a second of a run, or the time from one event to the next.
type stage struct {
	tally
	waits                          load.Waits
	saved, unsaved, reads, refused int
}

func (s *stage) add(more stage) {
	s.tally.add(more.tally)
	s.saved, s.unsaved, s.reads, s.refused = s.saved+more.saved, s.unsaved+more.unsaved, s.reads+more.reads, s.refused+more.refused
}

func (s *stage) String() string {
	wait := func(p float64) int64 { return s.waits.Percentile(p).Milliseconds() }
	return fmt.Sprintf("%7d saved, %6d unsaved, ms p50 %5d p99 %5d max %5d; %4.1f%% of reads refused; %v",
		s.saved, s.unsaved, wait(50), wait(99), wait(100), 100*float64(s.refused)/float64(max(s.reads, 1)), s.tally)
}
