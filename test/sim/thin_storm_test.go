package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/test/drill/check"
	"atoll/test/drill/scenario"
)

// A thinStorm keeps one link or more under the feed's rate for most of the time, among the usual faults.
// It judges answers, and not waits: a link may be too thin even for the writes of the sites behind it.
type thinStorm struct {
	*storm
	served int // writes that came to a keeper which served through another
}

// write makes a feed of about 1 Mbit/s from few records, which is cheap to simulate.
func (s *thinStorm) write() {
	m := pick(s.rand, s.machines...)
	if !m.Running() {
		return
	}
	if servesThroughAnother(m) {
		s.served++
	}
	op := record.Op{Key: fmt.Append(nil, "noise", s.rand.IntN(100)), Value: s.noise(2000)}
	m.Write(&order.Request{Ops: []record.Op{op}, Session: s.rand.Uint32(), Done: func(order.Outcome) {}})
}

func (s *thinStorm) narrow() {
	l := pick(s.rand, s.scenario.Links...)
	s.Apply(scenario.Event{Do: scenario.DoLink, Name: l.Name, Mbit: new(pick(s.rand, 0.5, 0.7, 0.9))})
	s.After(5*time.Second, func() {
		s.then(func() { s.Apply(scenario.Event{Do: scenario.DoLink, Name: l.Name, Mbit: &l.Mbit}) })
	})
}

func (s *thinStorm) run() {
	from, gap := s.now, pick(s.rand, 2*time.Second, 4*time.Second)
	for end := s.now + 25*time.Second; s.now < end; {
		s.narrow()
		s.Run(gap/2 + s.upTo(gap))
		pick(s.rand, s.split, s.split, s.linkFault, s.linkFault, s.shortBreak, s.isolate, s.heal,
			s.crash, s.crashLeaders, s.killKeepers, s.crashFollower, s.crashFollower, s.loseDisk, s.pause, s.stallSite, s.starve)()
	}
	s.over = true
	s.Run(s.busyUntil - s.now)
	for _, l := range s.scenario.Links {
		s.Apply(scenario.Event{Do: scenario.DoLink, Name: l.Name, Mbit: &l.Mbit})
	}
	s.Mend()
	s.record.Hindered = append(s.record.Hindered, check.Span{From: from, To: s.now})
}

// crashFollower takes a keeper that serves through another.
func (s *thinStorm) crashFollower() {
	if i := slices.IndexFunc(s.machines, servesThroughAnother); i >= 0 {
		s.crashAll(s.machines[i : i+1])
	}
}

func servesThroughAnother(m *Machine) bool {
	return m.Running() && m.Node.Store() == nil && m.Node.Status().Role == "keeper"
}

func TestEveryKindOfAnswerIsRightInAStormOfThinLinks(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+2*scriptSeeds(); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 3))
			sc, o := randomMesh(r, seed), light()
			for len(sc.Sites) < 2 || len(sc.Sites) > 4 || len(sc.Nodes()) < 6 || len(sc.Nodes()) > 14 {
				sc = randomMesh(r, seed)
			}
			o.CheckpointBytes, o.CacheBytes, o.Log = 0, pick(r, 0, 0, 64<<10), logWriter()
			o.SyncTime = pick(r, o.SyncTime, 20*ms)
			o.Collections, o.FreesEagerly = seed%2 == 0, seed%2 == 0
			w, err := New(sc, seed, o)
			if err != nil {
				t.Fatal(err)
			}
			b, s := bench{w, t}, &thinStorm{storm: &storm{World: w}}
			ledgers, stock := &transfers{cutMerges: cutMerges{bench: b}, reads: map[string]int{}}, &shoppers{storm: s.storm}
			play := func() {
				ledgers.every(16*ms, s.write)
				ledgers.every(40*ms, ledgers.act)
				stock.act()
				w.Run(2 * time.Second)
				s.run()
				ledgers.over, w.collections.stopped = true, true
				w.Run(7 * time.Second)
			}
			if o.Collections {
				w.startCollections()
				play()
				if err := w.judgeCollections(); err != nil {
					t.Error(err)
				}
			} else { // observers expect a deleted key to stay listed, so they cannot run where keys are freed
				b.observed(play)
			}
			if _, err := w.Finish(); err != nil || stock.err != nil {
				t.Error(err, stock.err)
			}
			ledgers.countAll()
			t.Log(s.served, "writes came to a keeper that served through another")
		})
	}
}
