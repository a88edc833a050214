package view

import (
	"testing"
	"time"
)

// The path has failed before and works now, but this node has just stalled, and so has heard nothing.
func TestANodeDoesNotPartFromAPathForItsOwnStall(t *testing.T) {
	r := newFlapRig()
	nb := r.linkTo("far", &site{name: "camp"})
	r.pass(listenGap, nb)
	r.flap(nb, 2700*ms, 900*ms)
	r.now += 600 * ms
	r.flaps.StalledUntil = r.now
	if r.starves(r.now, nb.node) {
		t.Error("it parts as it wakes")
	}
	if r.pass(oneFailure); !r.starves(r.now, nb.node) {
		t.Error("it stays, though the path has not answered since")
	}
}

// The node left the view when a radio broke, and this first link to it is the way round. It has lost one beat.
func TestANodeDoesNotPartFromTheWayRoundABreak(t *testing.T) {
	r := newFlapRig()
	brokeAt := r.now
	r.now += 2800 * ms
	nb := r.linkTo("far", &site{name: "camp"})
	nb.upAt = r.now - listenGap
	r.noteFailure(brokeAt+700*ms, nb.node, nb.boot)
	r.pass(listenGap, nb)
	if r.pass(oneFailure); r.starves(r.now, nb.node) {
		t.Error("it parts from a path that has never failed")
	}
}

// The link has just opened, and is not advertised yet, so the other site's parting takes its far end out of the view.
func TestAnotherSitesPartingClosesNoLinkThatAnswers(t *testing.T) {
	r, camp := newFlapRig(), &site{name: "camp"}
	r.own.next.Site = "hq"
	nb := r.linkTo("camp-0", camp)
	r.directory = directory{nodes: []*node{nb.node}, slots: map[string]int32{"camp-0": 0}}
	r.pass(time.Second, nb)
	nb.node.member, r.flaps.history[nb.node].leftAt = false, r.now
	for parter, closes := range map[string]bool{"hq": true, "yard": false} {
		r.view = &View{Core: []*Advert{{Site: parter, PartsFrom: "camp-0"}}, Left: []time.Duration{r.now, r.now}}
		if r.notePartings(r.now, r.view); r.shuns(r.now, nb) != closes {
			t.Errorf("when %s parts from the camp, the link is closed: %v", parter, !closes)
		}
	}
}
