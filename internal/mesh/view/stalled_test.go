package view

import "testing"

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
