package view

import (
	"testing"
	"time"
)

// Node a is the last of its site, and a search has linked it to z, the last of another.
func TestALeftoverLinkIsNoWayRoundTheThinPathThatItIsOn(t *testing.T) {
	for _, reachesThinEnd := range []bool{true, false} {
		m, _ := linkedMesh(t, 1, nil)
		var adverts []*Advert
		for i, peers := range [][]string{
			{"b", "a", "c", "d", "w", "x"}, {"c", "b", "w", "x"}, {"d", "b"},
			{"w", "b", "c", "x", "y", "z"}, {"x", "b", "c", "w"}, {"y", "w"}, {"z", "a", "w"},
		} {
			a := advert(peers[0], 2, peers[1:]...)
			if a.RAM = uint64(10 - i); a.ID >= "w" {
				a.Site = "far"
			}
			if a.ID == "w" {
				a.Links[0].thin = thinPath{cost: ms, inUse: true}
			}
			a.data = a.encode()
			adverts = append(adverts, a)
		}
		deliver(t, m, time.Second, pack(adverts...))
		if m.LinkUp(time.Second, "z"); reachesThinEnd {
			m.LinkUp(time.Second, "w") // its hello is held up
		}
		if err := m.Message(time.Second, "z", []byte{kindHello}); err != nil {
			t.Fatal(err)
		}
		for now := time.Second; now < 2*time.Second; now += 10 * ms {
			m.Step(now)
		}
		if listed := len(m.View().Self.Links) == 2; listed == reachesThinEnd {
			t.Errorf("that a reaches the thin link's end is %v, and that it lists its link to z is %v", reachesThinEnd, listed)
		}
	}
}
