package check

import (
	"fmt"
	"slices"
	"sort"
	"time"
)

// drought is the time in an era for which an island has no keeper.
type drought struct {
	Span
	// A SET that is sent from sureFrom on is saved by this island, on all of it.
	sureFrom time.Duration
}

func (d drought) happened() bool { return d.From < d.To }

// noteKeepers marks who keeps a whole copy as each era begins, and which
// islands have none.
func (t *timeline) noteKeepers(run *Run) error {
	t.hasCaches = len(run.Keepers) > 0
	if t.hasCaches && len(run.Keepers) != len(run.Nodes) {
		return fmt.Errorf("the keepers' spans are for %d nodes, not %d", len(run.Keepers), len(run.Nodes))
	}
	for e := range t.eras {
		era := &t.eras[e]
		begins := max(era.from, run.Changes[0].At)
		for n := range era.places {
			era.places[n].keeps = !t.hasCaches ||
				slices.ContainsFunc(run.Keepers[n], func(s Span) bool { return s.From <= begins+blur && begins < s.To })
		}
		for n, p := range era.places {
			if !t.hasCaches || e == 0 || era.turmoil || p.island != int32(n) || p.size < 2 {
				continue
			}
			d := t.findDrought(run.Keepers, e, p.island)
			for m := range era.places {
				if era.places[m].island == p.island {
					era.places[m].drought = d
				}
			}
		}
	}
	return nil
}

// findDrought finds the first time in which an island has no keeper. Only a
// fault can begin one: an island whose last keeper steps down has no excuse.
func (t *timeline) findDrought(keepers [][]Span, e int, island int32) drought {
	era, before := &t.eras[e], t.eras[e-1].places
	var kept []Span
	merged := false
	for n, p := range era.places {
		if p.island == island {
			kept = append(kept, keepers[n]...)
			merged = merged || before[n].island == none || before[n].island != before[island].island
		}
	}
	sort.Slice(kept, func(a, b int) bool { return kept[a].From < kept[b].From })
	d := drought{Span: Span{era.from, era.to}}
	for _, s := range kept {
		if s.From > d.From {
			d.To = min(d.To, s.From)
			break
		}
		d.From = max(d.From, s.To)
	}
	switch was := before[island].drought; {
	case era.places[island].since < era.from: // the change was elsewhere
		if !was.happened() || was.To < era.from {
			return drought{}
		}
		d.sureFrom = was.sureFrom
	case merged:
		d.sureFrom = d.From + settleLimit
	default:
		d.sureFrom = d.From + t.limits.Lag
	}
	if !d.happened() || d.From > era.from+t.limits.linger() {
		return drought{}
	}
	return d
}

// droughts lists, by node, when its island had no keeper.
func (t *timeline) droughts() [][]Span {
	spans := make([][]Span, len(t.last().places))
	for _, era := range t.eras {
		for n := range era.places {
			if d := era.places[n].drought; d.happened() {
				spans[n] = extend(spans[n], d.Span, true)
			}
		}
	}
	return spans
}

// endsDry reports whether a node's island has no keeper at the end. It then has
// no whole copy to show.
func (t *timeline) endsDry(node int) bool { return t.last().places[node].drought.To == never }

// droughtKey is a key in an island, for as long as its members stay the same.
type droughtKey struct {
	since  time.Duration
	island int32
	key    uint32
}

// findBlindSets returns when each key was first set in an island with no keeper.
func (a *audit) findBlindSets() map[droughtKey]time.Duration {
	first := map[droughtKey]time.Duration{}
	if !slices.ContainsFunc(a.droughts(), func(spans []Span) bool { return len(spans) > 0 }) {
		return first
	}
	for _, s := range a.Sessions {
		for op := range s.All() {
			if op.Kind != Set || op.Outcome != OK {
				continue
			}
			if p := a.placeAt(int(op.Node), op.Start); p.drought.happened() && op.Start >= p.drought.sureFrom {
				key := droughtKey{p.since, p.island, op.Key}
				if at, ok := first[key]; !ok || op.End < at {
					first[key] = op.End
				}
			}
		}
	}
	return first
}

// longestOwed returns the longest part of a write's wait in which its island
// could have answered it. Without a keeper, only a plain SET is owed an answer,
// until its key has been set there.
func (a *audit) longestOwed(op *Op, wait Span, blindSets map[droughtKey]time.Duration) (longest Span) {
	from := wait.From
	owed := func(to time.Duration) {
		if to-from > longest.To-longest.From {
			longest = Span{from, to}
		}
	}
	for e := a.eraAt(wait.From); op.Kind != Set && e < len(a.eras) && a.eras[e].from < wait.To; e++ {
		p := &a.eras[e].places[op.Node]
		excused := p.drought
		if at, ok := blindSets[droughtKey{p.since, p.island, op.Key}]; ok {
			excused.To = min(excused.To, at)
		}
		if p.drought.happened() && excused.happened() {
			owed(min(excused.From, wait.To))
			from = max(from, excused.To)
		}
	}
	owed(wait.To)
	return longest
}
