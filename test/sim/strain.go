package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/test/drill/scenario"
)

// These faults strain a mesh more than they divide it: few of them are a real split.

const satellite = "satellite"

// strainMesh gives some meshes a long spare path, and some a store that takes seconds to cross their links.
func strainMesh(r *rand.Rand, sc *scenario.Scenario, o *Options) {
	if len(sc.Links) == 0 {
		return
	}
	if r.IntN(4) == 0 {
		mbit := pick(r, 1.0, 2)
		for i := range sc.Links {
			sc.Links[i].Mbit = mbit
		}
		o.Ballast = bytesIn(pick(r, 2*time.Second, 5*time.Second), mbit)
		o.ValueBytes, o.Think = min(o.ValueBytes, 100), max(o.Think, time.Duration(len(sc.Nodes()))*15*time.Millisecond)
	}
	if r.IntN(5) == 0 {
		sc.Links = append(sc.Links, scenario.Link{Name: satellite, Kind: "tunnel", Between: pick(r, sc.Links...).Between,
			Medium: scenario.Medium{RTT: 600 * time.Millisecond, Jitter: 40 * time.Millisecond, Loss: pick(r, 0, 0.02), Mbit: 8}})
	}
}

func bytesIn(d time.Duration, mbit float64) int { return int(d.Seconds() * mbit * 1e6 / 8) }

func (s *storm) strains() []func() {
	return []func(){s.lag, s.lag, s.lag, s.stallLeaders, s.stallSite, s.hangLeaders, s.killKeepers, s.shortBreak, s.starve, s.flapForLong}
}

// nearLease draws a time on either side of the lease.
func (s *storm) nearLease() time.Duration {
	return 300*time.Millisecond + s.upTo(pick(s.rand, 1700*time.Millisecond, 2500*time.Millisecond, 6*time.Second))
}

func (s *storm) busyFor(d time.Duration) { s.busyUntil = max(s.busyUntil, s.now+d) }

// lag makes the feed fall seconds behind on one link, and mostly adds a second fault meanwhile.
func (s *storm) lag() {
	links := slices.DeleteFunc(slices.Clone(s.scenario.Links), func(l scenario.Link) bool {
		return !s.topology.Link(s.scenario.LinkIndex(l.Name)).Up
	})
	writer := s.victim()
	if len(links) == 0 || !writer.Running() || s.now < s.laggingUntil {
		return
	}
	l, d := pick(s.rand, links...), time.Second+s.upTo(5*time.Second)
	mbit := min(l.Mbit, pick(s.rand, 1.0, 2))
	s.Apply(scenario.Event{Do: scenario.DoLink, Name: l.Name, Mbit: &mbit})
	s.After(d+2*time.Second, func() { s.Apply(scenario.Event{Do: scenario.DoLink, Name: l.Name, Mbit: &l.Mbit}) })
	s.laggingUntil = s.now + d + 2*time.Second
	s.busyFor(d + 2*time.Second)
	s.Burst(writer, bytesIn(d, mbit))
	if !s.oneIn(4) {
		s.After(s.upTo(d), func() {
			if !s.over {
				pick(s.rand, s.stallLeaders, s.stallSite, s.hangLeaders, s.killKeepers, s.shortBreak, s.crashLeaders, s.split)()
			}
		})
	}
}

func (s *storm) stall(machines []*Machine) {
	d, deaf := s.nearLease(), s.oneIn(3)
	for _, m := range machines {
		if !m.Running() {
			continue
		}
		own := d + s.upTo(20*time.Millisecond)
		if deaf {
			m.deafUntil = s.now + own
		}
		s.Apply(scenario.Event{Do: scenario.DoPause, Node: m.ID, For: own})
		s.busyFor(own)
	}
}

func (s *storm) stallLeaders() { s.stall(s.leaders()) }

func (s *storm) stallSite() { s.stall(s.siteOf(s.victim())) }

func (s *storm) siteOf(m *Machine) []*Machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(other *Machine) bool { return other.spec.Site != m.spec.Site })
}

func (s *storm) hangLeaders() {
	d := s.nearLease()
	for _, m := range s.leaders() {
		s.BreakDisk(m, DiskHangs, d)
	}
	s.busyFor(d)
}

func (s *storm) killKeepers() {
	s.crashAll(slices.DeleteFunc(s.siteOf(pick(s.rand, s.machines...)), func(m *Machine) bool { return m.Node == nil || !m.Node.Status().Joined }))
}

// shortBreak cuts off a site for less than a lease.
func (s *storm) shortBreak() {
	d := 300*time.Millisecond + s.upTo(1700*time.Millisecond)
	s.Apply(scenario.Event{Do: scenario.DoSplit, Sides: [][]string{{s.scenario.Sites[s.victim().spec.Site].Name}}})
	s.After(d, s.heal)
	s.busyFor(d)
}

// longPath swaps a link for the satellite, with no gap.
func (s *storm) longPath() {
	spare := s.scenario.Links[s.scenario.LinkIndex(satellite)]
	from := s.scenario.Links[slices.IndexFunc(s.scenario.Links, func(l scenario.Link) bool { return l.Between == spare.Between })]
	s.swapAmongFaults(from.Name, satellite, 0)
	s.After(2*time.Second, func() {
		s.then(func() { s.swapAmongFaults(satellite, from.Name, 0) })
	})
}

func (s *storm) starve() {
	if m, d := s.victim(), s.nearLease(); m.Running() {
		s.Starve(m, pick(s.rand, 30*time.Millisecond, 100*time.Millisecond, 200*time.Millisecond), d)
		s.busyFor(d)
	}
}

// Starve lets a node's loop run only now and then for d, at most gap apart. It stays in its island.
func (w *World) Starve(m *Machine, gap, d time.Duration) {
	p, end := m.process, w.now+d
	if p.starved {
		return
	}
	w.logf("%s runs only every %v, for %v", m.ID, gap, d)
	var turn func()
	turn = func() {
		if p.starved = false; m.process == p && !p.paused {
			m.catchUp(p)
			m.step(p)
		}
		if p.starved = w.now < end; p.starved {
			w.After(gap/2+w.upTo(gap/2), turn)
		}
	}
	turn()
}

// Burst writes large values through a node, all at once and with no need of credit, as when a link has just narrowed. Nobody waits for the answers.
func (w *World) Burst(m *Machine, size int) {
	w.logf("a burst of %d bytes through %s", size, m.ID)
	w.noteBulk()
	w.overdraw(size)
	w.requests += float64(size)
	for _, op := range w.bulk("burst", size) {
		m.Write(&order.Request{Ops: []record.Op{op}, Done: func(order.Outcome) {}})
	}
}

// overdraw lets each keeper send so many bytes of large values with no credit.
func (w *World) overdraw(size int) {
	for _, m := range w.machines {
		if m.Node != nil {
			m.Node.Overdraw(size * 9 / 8)
		}
	}
}
