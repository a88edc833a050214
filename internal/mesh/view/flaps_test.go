package view

import (
	"testing"
	"time"

	"atoll/internal/mesh/link"
)

const flapRTT = 40 * ms

// A flapRig plays the links of one node at hq, which has a host. They outlive every break.
type flapRig struct {
	*Mesh
	now  time.Duration
	info map[string]*link.Info
}

type playedLinks struct {
	Transport
	info map[string]*link.Info
}

func (l playedLinks) Peer(id string) (link.Info, bool) { return *l.info[id], true }

func newFlapRig() *flapRig {
	r := &flapRig{now: time.Minute, info: map[string]*link.Info{}}
	r.Mesh = &Mesh{links: playedLinks{info: r.info}, view: &View{}, self: &node{site: &site{name: "hq"}}}
	r.flaps = flaps{history: map[*node]*history{}, Service: Service{Host: "self", At: r.now}}
	return r
}

func (r *flapRig) linkTo(id string, s *site) *neighbour {
	n := &node{id: id, site: s, member: true}
	n.neighbour = &neighbour{node: n, cost: cost{value: flapRTT, lowest: flapRTT}, upAt: time.Second, greeted: true, heard: true}
	r.neighbours = append(r.neighbours, n.neighbour)
	r.info[id] = &link.Info{RTT: flapRTT, Beat: 100 * ms, HeardAt: r.now, ReachedAt: r.now - flapRTT}
	return n.neighbour
}

// pass lets d go by, in which the given links work and the rest do not. All are in the tree.
func (r *flapRig) pass(d time.Duration, working ...*neighbour) {
	for end := r.now + d; r.now < end; {
		r.now += listenGap
		for _, nb := range working {
			info := r.info[nb.node.id]
			if r.now-info.HeardAt > listenGap {
				info.Breaks = [3]time.Duration{info.Breaks[1], info.Breaks[2], r.now}
			}
			info.HeardAt, info.ReachedAt = r.now, r.now-flapRTT
		}
		for _, nb := range r.neighbours {
			r.listen(r.now, nb).inTreeAt = r.now
		}
	}
}

// flap has a link down and up for the given times in turn.
func (r *flapRig) flap(nb *neighbour, times ...time.Duration) {
	for i, d := range times {
		r.pass(d, []*neighbour{nb}[:i%2]...)
	}
}

func TestBriefDropOutsKeepTwoHostsApartOnlyForAWhile(t *testing.T) {
	for _, apart := range []time.Duration{time.Second, flapMemory / 2, flapMemory + time.Second} {
		for up, held := range map[time.Duration]bool{500 * ms: true, 900 * ms: false} {
			r := newFlapRig()
			nb := r.linkTo("far", &site{name: "camp"})
			r.flap(nb, 400*ms, time.Second, 400*ms, time.Second, 400*ms, up)
			nb.node.member, r.flaps.history[nb.node].leftAt = false, r.now-apart
			if got := r.now < r.heldUntil(r.now, nb); got != held {
				t.Errorf("after %v apart and %v up, the link is held: %v", apart, up, got)
			}
		}
	}
}

// The sides had met through one other node, which has died.
func TestALinkThatWorkedAsItsNodeLeftTheViewIsNotHeld(t *testing.T) {
	for steady, held := range map[time.Duration]bool{100 * ms: true, time.Second: false} {
		r := newFlapRig()
		nb := r.linkTo("far", &site{name: "camp"})
		r.flap(nb, time.Second, time.Second, time.Second, steady)
		nb.node.member, r.flaps.history[nb.node].leftAt = false, r.now
		if got := r.now < r.heldUntil(r.now, nb); got != held {
			t.Errorf("after %v up, the link is held: %v", steady, got)
		}
	}
}

// It was still held for its own earlier breaks, when another path failed and took its node out of the view.
func TestAPartingHoldsNoWorkingLinkToAnotherSite(t *testing.T) {
	camp, yard := &site{name: "camp"}, &site{name: "yard"}
	for to, held := range map[*site]bool{camp: true, yard: false} {
		r := newFlapRig()
		nb := r.linkTo("far", to)
		r.flap(nb, time.Second, time.Second, time.Second, time.Second)
		nb.node.member, r.flaps.history[nb.node].leftAt = false, r.now
		r.view.Parting, r.view.partsFrom = true, []*site{camp}
		if got := r.now < r.heldUntil(r.now, nb); got != held {
			t.Errorf("the link to %s is held: %v", to.name, got)
		}
	}
}

func TestWhichBreaksStarveASide(t *testing.T) {
	for name, c := range map[string]struct {
		lagged time.Duration // unserved before the first break
		times  []time.Duration
		parts  bool
	}{
		"two that add up to a real split":    {0, []time.Duration{1500 * ms, 300 * ms, 1500 * ms}, true},
		"many short ones":                    {0, []time.Duration{600 * ms, 200 * ms, 600 * ms, 200 * ms, 600 * ms, 200 * ms, 600 * ms}, true},
		"not if the path answers":            {0, []time.Duration{1500 * ms, 300 * ms, 1500 * ms, 300 * ms, 1500 * ms, 100 * ms}, false},
		"not two that add up to less":        {0, []time.Duration{800 * ms, 2 * time.Second, 800 * ms}, false},
		"not one, however long":              {0, []time.Duration{4 * time.Second}, false},
		"not two, if it lagged long before":  {8 * time.Second, []time.Duration{1500 * ms, 3 * time.Second, 1500 * ms}, false},
		"many, though it lagged long before": {8 * time.Second, []time.Duration{1500 * ms, time.Second, 1500 * ms, time.Second, 1500 * ms}, true},
	} {
		r := newFlapRig()
		nb := r.linkTo("far", &site{name: "camp"})
		r.pass(c.lagged+listenGap, nb)
		if r.flap(nb, c.times...); r.starves(r.now, nb.node) != c.parts {
			t.Errorf("%s: it parts: %v", name, !c.parts)
		}
	}
}

// A long break is noted at the first packet after it, when the link is still waiting for an ack.
func TestOneBreakCountsOnce(t *testing.T) {
	r := newFlapRig()
	nb := r.linkTo("far", &site{name: "camp"})
	r.pass(listenGap, nb)
	r.pass(2300 * ms)
	r.info["far"].HeardAt, r.info["far"].Breaks[2] = r.now, r.now
	if r.pass(100 * ms); r.starves(r.now, nb.node) {
		t.Error("it parts")
	}
}

// A node can have the far site's name, and stand on this side of the radio.
func TestOnlyALinkOverThePathShowsThatItIsBack(t *testing.T) {
	for _, visitor := range []bool{true, false} {
		r, camp := newFlapRig(), &site{name: "camp"}
		nb, other := r.linkTo("far", camp), r.linkTo("other", camp)
		var spared []*neighbour
		if visitor {
			spared = append(spared, other)
		}
		r.pass(listenGap, nb, other)
		r.pass(1500*ms, spared...)
		r.pass(300*ms, nb, other)
		r.pass(1500*ms, spared...)
		if r.pass(100*ms, other); r.starves(r.now, nb.node) != visitor {
			t.Errorf("with a visitor: %v, it parts: %v", visitor, !visitor)
		}
	}
}

func TestNoSidePartsFromANodeThatDidNotServeIt(t *testing.T) {
	r := newFlapRig()
	nb := r.linkTo("far", &site{name: "camp"})
	r.flap(nb, 0, listenGap, 1500*ms, 300*ms, 1500*ms)
	if r.flaps.history[nb.node].inTreeAt = 0; r.starves(r.now, nb.node) {
		t.Error("it parts")
	}
}

// Only a parting that has worked lets a side elect early, and keeps it from the nodes that it has lost.
func TestAPartingConcernsOnlyTheNodesThatLeftWithIt(t *testing.T) {
	const at = time.Minute
	for name, c := range map[string]struct {
		member  bool
		left    []time.Duration
		parting bool
	}{
		"two nodes":                        {false, []time.Duration{at, at}, true},
		"not if another path leads there":  {true, []time.Duration{at, at}, false},
		"not one dead node":                {false, []time.Duration{time.Second, at}, false},
		"not once a later break has begun": {false, []time.Duration{at, at, at + time.Second, at + time.Second}, false},
	} {
		m := &Mesh{directory: newDirectory()}
		far := m.node("far")
		far.member, m.flaps.history = c.member, map[*node]*history{far: {leftAt: at}}
		v := &View{Core: []*Advert{{PartsFrom: "far"}}, Left: c.left}
		if m.notePartings(at+time.Second, v); v.Parting != c.parting {
			t.Errorf("%s: Parting is %v", name, v.Parting)
		}
	}
}

// Its ends advertise a link between members only after a while, so the view may lose its far end first.
func TestAPartingSparesAnOpenLinkToAnotherSite(t *testing.T) {
	r, camp, yard := newFlapRig(), &site{name: "camp"}, &site{name: "yard"}
	flapping, round := r.linkTo("camp-0", camp), r.linkTo("yard-0", yard)
	r.pass(time.Second, flapping, round)
	r.view.Parting, r.view.partsFrom = true, []*site{camp}
	for _, nb := range r.neighbours {
		nb.node.member, r.flaps.history[nb.node].leftAt = false, r.now
	}
	if !r.shuns(r.now, flapping) || r.shuns(r.now, round) {
		t.Errorf("it shuns the path that it leaves: %v, and the way round: %v", r.shuns(r.now, flapping), r.shuns(r.now, round))
	}
	if r.pass(time.Second); !r.shuns(r.now, round) {
		t.Error("it keeps a silent link")
	}
}

// A change of standby leaves a side with no open epoch for a moment, in which it may greet another.
func TestOnlyANewHostClosesLatecomers(t *testing.T) {
	m := &Mesh{}
	for i, c := range []struct {
		host   string
		closes bool
	}{{"a", true}, {"", false}, {"a", false}, {"", false}, {"b", true}} {
		m.flaps.gotHost = false
		if m.SetService(Service{Host: c.host}); m.flaps.gotHost != c.closes {
			t.Errorf("step %d: %v", i, m.flaps.gotHost)
		}
	}
}
