package fresh

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
)

// A side is an island's epoch, and what its host holds.
type side struct {
	*epoch.Opening
	holds frontier.Frontier
}

// A saga splits and merges two sites at random, and knows when each record was saved.
// The node under test is in site b, and its view is never late.
type saga struct {
	*rig
	random  *rand.Rand
	epochs  uint64
	far     *side // site a's while the sites are apart
	apartAt time.Duration
	copy    frontier.Frontier // site b's
	saves   []*save
}

type save struct {
	records frontier.Frontier
	at      time.Duration
	foreign bool // it was not due when a real split began
}

func (s *saga) open(host string, parents ...epoch.Parent) *epoch.Opening {
	s.epochs++
	return opening(s.epochs, host, parents...)
}

func (s *saga) write(o *epoch.Opening, holds frontier.Frontier) frontier.Frontier {
	next := holds.Intersect(o.Own()).Len() + 1
	records := frontier.Of(frontier.Range{Origin: o.Start.Origin, First: next, Last: next})
	s.saves = append(s.saves, &save{records: records, at: s.now})
	return holds.Union(records)
}

func (s *saga) isReal() bool { return s.far != nil && s.now-s.apartAt >= MaxAge }

// change splits, merges or changes the epoch.
func (s *saga) change() {
	last := s.Following()
	switch {
	case s.far != nil:
		s.SetView(s.now, viewOf(siteA, siteB), []Rival{{Node: "a0", Epoch: s.far.Epoch}})
		s.follow(s.open("a0", sealed(s.far.Opening, "a0", s.far.holds), sealed(last, "b0", s.holds)), s.far.holds.Union(s.holds))
		s.far = nil
	case s.random.IntN(3) == 0:
		s.follow(s.open("a0", sealed(last, "a1", s.holds)), s.holds)
	default:
		s.far, s.apartAt = &side{last, s.holds}, s.now
		s.see(siteB)
		s.follow(s.open("b0", unsealed(last, "b0", s.copy)), s.copy)
	}
}

func (s *saga) tick() {
	s.now += proofEvery
	if s.holds = s.write(s.Following(), s.holds); s.far != nil {
		s.far.holds, s.copy = s.write(s.far.Opening, s.far.holds), s.holds
	} else if s.random.IntN(25) == 0 {
		s.copy = s.holds
	}
	for _, w := range s.saves {
		w.foreign = w.foreign || s.isReal() && !s.copy.Covers(w.records) && s.apartAt-w.at <= MaxAge+2*proofEvery
	}
	s.Add(s.now, s.proof())
	s.Merged(s.copy)
	if s.random.IntN(15) == 0 {
		s.change()
	}
}

// check tries a copy that lacks one record.
func (s *saga) check() {
	w := s.saves[s.random.IntN(len(s.saves))]
	all := s.holds
	if s.far != nil {
		all = all.Union(s.far.holds)
	}
	away := s.far != nil && !s.holds.Covers(w.records)
	excused := w.foreign && !s.copy.Covers(w.records) || away && s.isReal()
	if s.now-w.at > MaxAge && !excused {
		s.want(false, all.Minus(w.records), fmt.Sprintf("%v after %v was saved", s.now-w.at, w.records))
	}
	if s.isReal() && s.now-s.apartAt > MaxAge {
		s.want(true, s.holds, "with all that the island has")
	}
}

func TestABarrierKeepsItsGuaranteesThroughSplitsAndMerges(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := &saga{rig: newRig(t), random: rand.New(rand.NewPCG(seed, 1)), epochs: 1}
			s.copy = s.holds
			for range 250 {
				wasDue := s.due
				s.tick()
				if !s.due.Covers(wasDue) || len(s.due.Intersect(s.Exempt())) > 0 {
					t.Fatalf("%v was due; now %v is, and %v is exempt", wasDue, s.due, s.Exempt())
				}
				if i := slices.IndexFunc(s.saves, func(w *save) bool { return !w.foreign && s.Exempt().Covers(w.records) }); i >= 0 {
					t.Fatalf("%v is exempt, with no real split", s.saves[i].records)
				}
				if len(s.waived.Intersect(s.holds)) > 0 {
					t.Fatalf("%v is waived, and the host has %v", s.waived, s.holds)
				}
				for range 4 {
					s.check()
				}
			}
		})
	}
}

func TestABarrierDoesNotGrowWithTime(t *testing.T) {
	g := newRig(t)
	g.loseSiteA(0, upTo(1, 4))
	for i := range uint64(2000) {
		g.holds = g.holds.Union(upTo(2, i))
		g.run(proofEvery)
	}
	if size := len(g.young) + len(g.missing) + len(g.named); size > 2*int(MaxAge/proofEvery) {
		t.Errorf("it keeps %d entries", size)
	}
}
