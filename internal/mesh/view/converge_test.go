package view

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"atoll/test/testpace"
)

var (
	seeds = flag.Int("seeds", 4, "how many random meshes to try")
	// -full shows how views converge at full size; that gain was not measured. It is off because it is slow. Turn it on
	// after a change to flooding or probing. See journal/decisions/views.md.
	full = flag.Bool("full", false, "also run meshes of 400 and 1,000 nodes")
)

const (
	// Losing a link between sites takes its timeout, which covers a transport swap.
	splitLimit = 2 * time.Second
	mergeLimit = 400 * ms
	oddLimit   = 2500 * ms
)

func radio(a, b int, rtt time.Duration) medium { return medium{a: a, b: b, rtt: rtt, mbit: 80} }

// chain is three sites, of which the outer two meet only through the middle one.
func chain(t *testing.T, size int) *network {
	t.Parallel()
	return newNetwork(t, 1, []int{size, size, size}, []medium{radio(0, 1, 12*ms), radio(1, 2, 8*ms)})
}

func TestTwoNodes(t *testing.T) {
	n := newNetwork(t, 1, []int{2}, nil).boot()
	n.split(func(h *host) bool { return h.index == 0 })
	n.converge("split", splitLimit)
	n.holds("apart", 20*time.Second)
	n.blocked = nil
	n.converge("heal", mergeLimit)
}

// Which adverts share a round is chance, so this takes ten seeds for each of -seeds.
func TestIslandReturnsInOnePieceWithFreshNotices(t *testing.T) {
	testpace.Long(t)
	t.Parallel()
	for seed := range uint64(10 * *seeds) {
		t.Run(fmt.Sprint("seed ", seed+1), func(t *testing.T) { returnInOnePiece(t, seed+1) })
	}
}

func returnInOnePiece(t *testing.T, seed uint64) {
	n := newNetwork(t, seed, []int{6, 6, 6}, []medium{radio(0, 1, 12*ms), radio(1, 2, 8*ms)}).boot()
	far := n.host(2, 5)
	far.mesh.Announce(Ready, true, make([]byte, MaxNotice))
	n.run(time.Second)
	n.media[3].down = true
	n.converge("cut", splitLimit)
	far.mesh.Announce(Joined, true, []byte("new"))
	n.holds("apart", 3*time.Second)
	for _, h := range n.hosts[:6] {
		if h.mesh.adverts[h.mesh.slots[far.id]] != nil {
			t.Fatalf("%s still holds a departed node's advert", h.id)
		}
		h.onView = func(v *View) {
			a := v.Member(far.id)
			if len(v.Members) != 6 && (len(v.Members) != 18 || a.Standing != Joined || string(a.Notice) != "new") {
				t.Errorf("%s sees %d nodes, and %+v", h.id, len(v.Members), a)
			}
		}
	}
	n.media[3].down = false
	n.converge("heal", mergeLimit)
}

func TestAnnouncementsAreNotDelayed(t *testing.T) {
	n := chain(t, 5).boot()
	h := n.host(0, 4)
	for i := range 3 {
		h.mesh.Announce(Ready, true, []byte{byte(i)})
		if h.mesh.Step(n.now); !slices.Equal(h.mesh.View().Self.Notice, []byte{byte(i)}) {
			t.Fatal("the notice is not in the next view")
		}
	}
	tree := n.host(2, 4).mesh.View().Tree(h.id)
	h.wake(n.now)
	n.run(40 * ms)
	n.agree()
	if n.host(2, 4).mesh.View().Tree(h.id) != tree {
		t.Error("a notice made a new tree")
	}
}

func TestSiteOutlivesItsHubs(t *testing.T) {
	n := chain(t, 8).boot()
	for _, h := range n.hosts {
		h.onView = func(v *View) {
			if len(v.Members) < 22 {
				t.Fatalf("%s lost more than the two gateways", h.id)
			}
		}
	}
	n.host(1, 0).kill()
	n.host(1, 1).kill()
	n.converge("both gateways die", splitLimit)
	n.holds("new gateways", 3*time.Second)
	for i := 2; i < 5; i++ {
		n.host(1, i).kill()
	}
	n.converge("all three hubs die", splitLimit)
}

func TestThreeLeavesLeaveTogether(t *testing.T) {
	n := chain(t, 10).boot()
	n.split(func(h *host) bool { return h.site == 0 && h.index >= 7 })
	n.converge("split", splitLimit)
	n.holds("apart", 3*time.Second)
	n.blocked = nil
	n.converge("heal", mergeLimit)
}

func TestOneLowPairJoinsTwoIslands(t *testing.T) {
	n := chain(t, 8).boot()
	n.split(func(h *host) bool { return h.site == 0 })
	n.converge("split", splitLimit)
	n.holds("apart", 3*time.Second)
	a, b := n.admitLowestPair()
	n.converge("one pair", oddLimit)
	n.holds("the only link stays", 7*time.Second)
	n.blocked = nil
	n.holds("the gateways take over", 7*time.Second)
	if slices.Contains(a.mesh.Neighbours(), b.id) {
		t.Error("the spare link is still open")
	}
}

func TestRestartWithoutSeedsOrOldAddresses(t *testing.T) {
	n := chain(t, 5).boot()
	for _, h := range n.hosts {
		h.kill()
	}
	moved := n.host(1, 1)
	moved.readdress()
	for _, h := range n.hosts {
		if h.seeds = nil; h != n.host(h.site, 0) {
			h.start()
		}
	}
	n.converge("restart", oddLimit)
	n.run(5 * time.Second)
	if a := n.host(2, 4).mesh.View().Member(moved.id); !slices.Contains(a.Addresses, moved.addrs[1]) {
		t.Errorf("the new address is not among %v", a.Addresses)
	}
	if got := len(moved.mesh.Known()); got != 15 {
		t.Errorf("%d nodes are known, not 15", got)
	}
}

func TestQuickRestartNumbersPastItsGhost(t *testing.T) {
	n := chain(t, 4).boot()
	for _, h := range []*host{n.host(1, 0), n.host(2, 3)} {
		seq := h.mesh.View().Self.Seq
		h.kill()
		h.saved = nil
		h.start()
		n.converge("restart with an empty disk", splitLimit)
		if got := h.mesh.View().Self.Seq; got <= seq && h.index == 11 || h.mesh.Err() != nil {
			t.Errorf("advert %d follows %d, with error %v", got, seq, h.mesh.Err())
		}
		n.run(3 * time.Second)
	}
}

func TestYoungerNamesakeGivesWay(t *testing.T) {
	n := chain(t, 4).boot()
	older := n.host(0, 3)
	younger := n.add(older.id, 2, 1)
	younger.seeds = n.host(2, 3).seeds
	younger.start()
	n.run(2 * time.Second)
	if older.mesh.Err() != nil || younger.mesh.Err() == nil {
		t.Fatalf("the older has error %v, and the younger %v", older.mesh.Err(), younger.mesh.Err())
	}
	younger.kill()
	n.converge("after it exits", splitLimit)
}

func TestBetterRoutesAreFound(t *testing.T) {
	t.Parallel()
	tunnel, shortcut := radio(0, 1, 50*ms), radio(0, 2, 6*ms)
	tunnel.down, shortcut.down = true, true
	n := newNetwork(t, 1, []int{4, 4, 4}, []medium{radio(0, 1, 12*ms), radio(1, 2, 8*ms), tunnel, shortcut}).boot()
	expect := func(what string, low, high time.Duration) {
		t.Helper()
		if got := n.hosts[3].mesh.View().Tree("s0-0").RoundTrip("s2-0"); got < low || got > high {
			t.Fatalf("%s: the round trip is %v, not %v to %v", what, got, low, high)
		}
	}
	expect("radio", 18*ms, 26*ms)
	n.media[3].down = true
	n.holds("gap", 200*ms)
	n.media[5].down = false
	n.holds("swap", 5*time.Second)
	expect("tunnel", 50*ms, 70*ms)
	n.media[6].down = false
	n.holds("shortcut", 4*time.Second)
	expect("shortcut", 5*ms, 10*ms)
}

func TestRandomFaults(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := randomNetwork(t, seed).boot()
			for range 5 {
				what := n.randomFault()
				n.run(time.Duration(n.rand.IntN(600)) * ms)
				what += ", " + n.randomFault()
				n.converge(what, 6*time.Second)
			}
			n.run(12 * time.Second)
			n.converge("at the end", 0)
			n.calm("calm", 3*time.Second)
			n.agree()
		})
	}
}

func randomNetwork(t *testing.T, seed uint64) *network {
	r := rand.New(rand.NewPCG(seed, 0))
	sizes := make([]int, 1+r.IntN(5))
	var links []medium
	for site := range sizes {
		sizes[site] = 1 + r.IntN(7)
		for range min(site, 1+r.IntN(2)) {
			links = append(links, radio(r.IntN(site), site, time.Duration(5+r.IntN(60))*ms))
		}
	}
	return newNetwork(t, seed, sizes, links)
}

func (n *network) randomFault() string {
	h := n.hosts[n.rand.IntN(len(n.hosts))]
	switch n.rand.IntN(7) {
	case 0:
		n.blocked = nil
		return "heal"
	case 1:
		side := n.rand.Uint64()
		n.split(func(h *host) bool { return side>>h.index&1 == 0 })
		return "split nodes"
	case 2:
		side := n.rand.Uint64()
		n.split(func(h *host) bool { return side>>h.site&1 == 0 })
		return "split sites"
	case 3:
		share, cut := n.rand.Float64(), map[[2]*host]bool{}
		for _, from := range n.hosts {
			for _, to := range n.hosts {
				cut[[2]*host{from, to}] = n.rand.Float64() < share
			}
		}
		n.blocked = func(from, to *host) bool { return cut[[2]*host{from, to}] }
		return fmt.Sprintf("cut %.0f%% of directions", 100*share)
	case 4:
		md := n.media[n.rand.IntN(len(n.media))]
		md.down = !md.down
		return fmt.Sprintf("medium %d-%d down: %t", md.a, md.b, md.down)
	case 5:
		if h.mesh != nil {
			h.kill()
			return "kill " + h.id
		}
	}
	if h.mesh != nil {
		h.kill()
	}
	h.start()
	return "restart " + h.id
}

func TestSeedReplays(t *testing.T) {
	t.Parallel()
	run := func() [2]int {
		n := randomNetwork(t, 1).boot()
		for range 4 {
			n.randomFault()
			n.run(700 * ms)
		}
		return [2]int{n.packets, n.bytes}
	}
	if first, second := run(), run(); first != second {
		t.Errorf("packets and bytes were %v, then %v", first, second)
	}
}
