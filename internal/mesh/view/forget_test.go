package view

import (
	"errors"
	"slices"
	"testing"
	"time"
)

func expectKnown(t *testing.T, hosts []*host, id string, want bool) {
	t.Helper()
	for _, h := range hosts {
		if slices.Contains(h.mesh.Known(), id) != want || !slices.Contains(h.mesh.Names(), id) {
			t.Fatalf("%s knows %q; want %s among them: %v", h.id, h.mesh.Known(), id, want)
		}
	}
}

func (h *host) forget(id string) {
	h.net.t.Helper()
	if changed, err := h.mesh.Forget(id, false); !changed || err != nil {
		h.net.t.Fatalf("%s forgets %s: %v, %v", h.id, id, changed, err)
	}
	h.wake(h.net.now)
}

func TestForgettingCrossesMergesAndRestartsUntilTheNodeReturns(t *testing.T) {
	n := chain(t, 4).boot()
	retired, asleep, first := n.host(0, 3), n.host(1, 3), n.hosts[0]
	retired.kill()
	asleep.kill()
	n.media[4].down = true
	n.converge("split", oddLimit)
	first.forget(retired.id)
	if changed, err := first.mesh.Forget(retired.id, false); changed || err != nil {
		t.Fatalf("a second time: %v, %v", changed, err)
	}
	n.run(time.Second)
	expectKnown(t, n.islands()[0], retired.id, false)
	expectKnown(t, n.islands()[1], retired.id, true)

	for _, h := range n.running() {
		h.kill()
		h.start()
	}
	n.media[4].down = false
	asleep.start()
	n.add("newcomer", 2, 1).seeds = n.host(2, 0).told
	n.byID["newcomer"].start()
	n.converge("heal", oddLimit)
	n.run(time.Second)
	expectKnown(t, n.running(), retired.id, false)

	retired.start()
	n.converge("return", oddLimit)
	n.run(time.Second)
	retired.kill()
	n.converge("second loss", oddLimit)
	expectKnown(t, n.running(), retired.id, true)
	first.forget(retired.id)
	n.run(time.Second)
	expectKnown(t, n.running(), retired.id, false)
}

func TestForgetRefuses(t *testing.T) {
	n := chain(t, 2).boot()
	first := n.hosts[0]
	for id, want := range map[string]error{first.id: ErrAlive, "s2-1": ErrAlive, "s9-9": ErrUnknown} {
		if _, err := first.mesh.Forget(id, false); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", id, err, want)
		}
	}
	n.split(func(h *host) bool { return h == first })
	n.converge("split", oddLimit)
	if _, err := first.mesh.Forget("s2-1", false); !errors.Is(err, ErrAlone) {
		t.Errorf("a lone node: %v", err)
	}
}

func TestIslandsThatForgetEachOtherStillMerge(t *testing.T) {
	n := newNetwork(t, 1, []int{3, 3}, []medium{radio(0, 1, 12*ms)}).boot()
	n.media[2].down = true
	n.converge("split", splitLimit)
	for i := range 3 {
		n.host(0, 0).forget(n.host(1, i).id)
		n.host(1, 0).forget(n.host(0, i).id)
	}
	for _, h := range n.hosts {
		h.mesh.SetSeeds(nil)
	}
	n.run(5 * time.Second)
	n.media[2].down = false
	n.converge("heal", 10*time.Second)
	n.run(time.Second)
	for _, h := range n.hosts {
		if tenure := n.hosts[0].mesh.find([]byte(h.id)).tenure; tenure != 2 {
			t.Errorf("%s has tenure %d", h.id, tenure)
		}
	}
}
