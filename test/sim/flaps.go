package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/test/drill/check"
	"atoll/test/drill/netmodel"
	"atoll/test/drill/scenario"
)

// A path that keeps failing counts as down once a side has given it up. Only the network earns that: it must
// have parted the two sites twice within flapWindow, for leastDown in all. The break then ends as any other does.

// flapWindow is the nodes' memory of failures, and the time that a link takes to show one.
const flapWindow = 12 * time.Second

// leastDown is half of the time that a side must be out of contact. The rest may go on finding the path again.
const leastDown = lease / 2

// noteParting follows each step of a node.
func (m *Machine) noteParting() {
	w, own := m.w, m.Node.Sees(m.ID)
	was := m.parting
	if m.parting = own.PartsFrom != ""; was || !m.parting {
		return
	}
	far := w.Machine(own.PartsFrom).spec.Site
	if far == m.spec.Site || !w.flapped(m, far) {
		return
	}
	maps.DeleteFunc(w.through, func(r netmodel.Route, _ traffic) bool {
		from, to := w.machines[r.From].spec.Site, w.machines[r.To].spec.Site
		return from == far && to == m.spec.Site || to == far && from == m.spec.Site
	})
	w.parted[sitePair(far, m.spec.Site)] = w.now
	w.divideParts(w.network.islands())
	w.record.Turmoil = append(w.record.Turmoil, check.Span{From: w.now, To: w.now + detourTime})
}

func sitePair(a, b int) [2]int { return [2]int{min(a, b), max(a, b)} }

// justParted reports whether two nodes' sites are still closing their links, which then show no meeting.
func (w *World) justParted(a, b int) bool {
	at, ok := w.parted[sitePair(w.machines[a].spec.Site, w.machines[b].spec.Site)]
	return ok && w.now-at < time.Second
}

// flapped reports whether the network has lately broken twice between a node and a site.
func (w *World) flapped(m *Machine, site int) bool {
	return slices.ContainsFunc(w.machines, func(other *Machine) bool {
		breaks, down, until, changes := 0, time.Duration(0), w.now, w.record.Changes
		for i := len(changes) - 1; i > 0 && other.spec.Site == site; i-- {
			islands := changes[i].Islands
			met := together(islands, m.index, other.index)
			if met && changes[i].At < w.now-flapWindow {
				break
			}
			crashed := islands[m.index] < 0 || islands[other.index] < 0
			if !met && !crashed && together(changes[i-1].Islands, m.index, other.index) {
				breaks++
			}
			if !met && !crashed {
				down += until - changes[i].At
			}
			until = changes[i].At
		}
		return breaks >= 2 && down >= leastDown
	})
}

// A prober is an app that keeps reading and writing through one keeper. Its waits do not start anew at a flap.
type prober struct {
	at                *Machine
	readAt, savedAt   time.Duration
	noReads, noWrites time.Duration // the longest times with none
	stopped           bool
}

func (w *World) probe(m *Machine) *prober {
	p := &prober{at: m, readAt: w.now, savedAt: w.now}
	var try func()
	try = func() {
		if p.stopped || m.Node == nil {
			return
		}
		p.noReads, p.noWrites = max(p.noReads, w.now-p.readAt), max(p.noWrites, w.now-p.savedAt)
		if m.Fresh() {
			p.readAt = w.now
		}
		m.Write(&order.Request{Ops: []record.Op{{Kind: record.Set, Key: []byte("probe:" + m.ID), Value: fmt.Append(nil, w.now)}}, Done: func(o order.Outcome) {
			if o.Fate == order.Saved {
				p.savedAt = w.now
			}
		}})
		w.After(50*time.Millisecond, try)
	}
	try()
	return p
}

func (p *prober) stop() (noReads, noWrites time.Duration) {
	p.stopped = true
	return p.noReads, p.noWrites
}

// flapForLong keeps cutting a site off from a mesh that is otherwise at rest. No other fault starts meanwhile,
// so each site with two keepers must go on serving, unless a link is thin or long.
func (s *storm) flapForLong() {
	if len(s.scenario.Sites) < 2 || s.now < s.busyUntil || !s.whole() || !s.allReady() {
		return
	}
	var probers []*prober
	for site := range s.scenario.Sites {
		keepers := slices.DeleteFunc(slices.Clone(s.machines), func(m *Machine) bool { return m.spec.Site != site || m.Node.Store() == nil })
		if len(keepers) > 1 {
			probers = append(probers, s.probe(pick(s.rand, keepers...)))
		}
	}
	side, calm := [][]string{{s.scenario.Sites[s.victim().spec.Site].Name}}, true
	draw := func() time.Duration {
		return 200*time.Millisecond + s.upTo(pick(s.rand, 800*time.Millisecond, 3800*time.Millisecond))
	}
	for end, down, up := s.now+10*time.Second, draw(), draw(); s.now < end; s.Run(up) {
		s.Apply(scenario.Event{Do: scenario.DoSplit, Sides: side})
		s.Run(down)
		s.heal()
		calm = calm && !slices.Contains(s.network.islands(), -1) // an earlier fault may strike late
	}
	for _, p := range probers {
		if reads, writes := p.stop(); calm && max(reads, writes) > electionLimit {
			s.failf("flapping: %s went %v with no read, and %v with no write", p.at.ID, reads, writes)
		}
	}
}
