package view

import (
	"testing"
	"time"
)

func TestASmallSiteThatReturnsIsNotSentTheIslandsAdvertsOnEveryLink(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, []int{40, 3}, []medium{{a: 0, b: 1, rtt: 30 * ms, mbit: 1}}).boot()
	island := 0
	for _, a := range n.host(0, 0).mesh.View().Members {
		island += len(a.data)
	}
	const trips = 5
	n.kinds[kindAnswer] = 0
	for range trips {
		n.media[2].down = true
		n.converge("cut", 3*time.Second)
		n.holds("apart", 12*time.Second)
		n.media[2].down = false
		n.converge("heal", 2*time.Second)
		n.holds("after the heal", 12*time.Second)
	}
	if copies := float64(n.kinds[kindAnswer]) / float64(trips*island); copies > 2.75 {
		t.Errorf("it was sent them %.1f times", copies)
	}
}

func TestALateRequestGoesToOneOtherNeighbour(t *testing.T) {
	m, r := linkedMesh(t, 1, nil)
	for _, peer := range []string{"c", "d", "e"} {
		m.LinkUp(0, peer)
		m.find([]byte(peer)).neighbour.greeted, m.find([]byte(peer)).neighbour.heard = true, true
	}
	for _, peer := range []string{"b", "c", "d"} {
		if err := m.Message(time.Second, peer, appendVersion([]byte{kindOffer}, "b", 2)); err != nil {
			t.Fatal(err)
		}
	}
	for turn, want := range []int{1, 1, 1, 0} {
		m.mend(time.Second + time.Duration(turn)*(requestPatience+50*ms))
		requests := 0
		for _, kind := range r.take() {
			if kind == kindRequest {
				requests++
			}
		}
		if requests != want {
			t.Errorf("%d requests in turn %d", requests, turn)
		}
	}
}
