package view

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/timers"
	"atoll/internal/mesh/link"
)

// A recorder is a Transport on which every peer is linked, in session 1.
type recorder struct {
	sent   [][]byte
	queued int
	doubts int
}

func (*recorder) Dial(time.Duration, string, []netip.AddrPort)                   {}
func (*recorder) Close(time.Duration, string)                                    {}
func (*recorder) SetAddresses(string, []netip.AddrPort)                          {}
func (*recorder) SetLongestTrip(timers.Trip)                                     {}
func (*recorder) SetFar(string, bool)                                            {}
func (r *recorder) SetPatient(string, bool)                                      {}
func (r *recorder) SetMinor(string, bool)                                        {}
func (r *recorder) Doubt(time.Duration, string)                                  { r.doubts++ }
func (*recorder) ThinChanges() uint64                                            { return 0 }
func (*recorder) Quiet() []string                                                { return nil }
func (*recorder) ProbedAt(string) time.Duration                                  { return 0 }
func (*recorder) Shaking(time.Duration, func(string) bool) (time.Duration, bool) { return 0, false }
func (*recorder) Peer(string) (link.Info, bool)                                  { return link.Info{Session: 1, RTT: ms}, true }
func (r *recorder) Queued(string, link.Class) int                                { return r.queued }
func (r *recorder) Send(_ string, _ link.Class, msg []byte)                      { r.sent = append(r.sent, msg) }

// take returns the kinds of the messages sent since its last call, but for digests, which have no part in flooding.
func (r *recorder) take() (kinds []byte) {
	for _, msg := range r.sent {
		if msg[0] != kindDigest {
			kinds = append(kinds, msg[0])
		}
	}
	r.sent = nil
	return kinds
}

func advert(id string, seq uint64, peers ...string) *Advert {
	a := &Advert{ID: id, Site: "site", Seq: seq, Standing: Ready, DiskOK: true}
	for _, peer := range peers {
		a.Links = append(a.Links, Link{Peer: peer, Session: 1, Cost: ms})
	}
	a.data = a.encode()
	return a
}

// linkedMesh is node a, with an open link to b.
func linkedMesh(t testing.TB, boot uint64, saved []byte) (*Mesh, *recorder) {
	r := &recorder{}
	m, err := New(Config{ID: "a", Site: "site", Boot: boot, Peers: saved, Links: r, Rand: rand.New(rand.NewPCG(1, 1))}, 0)
	if err != nil {
		t.Fatal(err)
	}
	m.LinkUp(0, "b")
	deliver(t, m, 0, []byte{kindHello})
	deliver(t, m, 20*ms, packAdverts(kindAnswer, []*Advert{advert("b", 1, "a")})[0])
	m.Step(40 * ms)
	r.take()
	return m, r
}

func deliver(t testing.TB, m *Mesh, now time.Duration, msg []byte) {
	t.Helper()
	if err := m.Message(now, "b", msg); err != nil {
		t.Fatal(err)
	}
	m.Step(now)
}

func pack(adverts ...*Advert) []byte { return packAdverts(kindAdverts, adverts)[0] }

func TestEdgeNeedsBothEndsInOneSession(t *testing.T) {
	m, _ := linkedMesh(t, 1, nil)
	before := m.View()
	c := advert("c", 1, "b")
	c.Links[0].Session = 2
	c.data = c.encode()
	deliver(t, m, time.Second, pack(advert("b", 2, "a", "c", "d"), c, advert("d", 1)))
	if len(m.View().Members) != 2 {
		t.Fatal("a node joined without a confirmed edge")
	}
	deliver(t, m, 2*time.Second, pack(advert("c", 2, "b")))
	if m.View().Member("c") == nil || before.Member("c") != nil || before.Tree("c").Parent("a") != "" {
		t.Fatal("c should be in the new view, and not in the old")
	}
}

func TestOnlyALinkThatFailedPutsOthersToItsPeerInDoubt(t *testing.T) {
	for failures := range 2 {
		m, r := linkedMesh(t, 1, nil)
		m.LinkUp(time.Second, "c")
		if err := m.Message(time.Second, "c", []byte{kindHello}); err != nil {
			t.Fatal(err)
		}
		deliver(t, m, time.Second, pack(advert("b", 2, "a", "c"), advert("c", 1, "a", "b")))
		m.Step(2 * time.Second)
		b := advert("b", 3, "a")
		b.failures = byte(failures)
		b.data = b.encode()
		if deliver(t, m, 2*time.Second, pack(b)); r.doubts != failures {
			t.Errorf("%d doubts after %d failures", r.doubts, failures)
		}
	}
}

func TestLooseEndIsRepaired(t *testing.T) {
	m, r := linkedMesh(t, 1, nil)
	deliver(t, m, time.Second, pack(advert("b", 2, "a", "c")))
	if m.Step(time.Second + repairGap); !slices.Contains(r.take(), kindHello) {
		t.Fatal("it never asked for c's advert")
	}
	deliver(t, m, 2*time.Second, packAdverts(kindAnswer, []*Advert{advert("c", 1, "b")})[0])
	if m.Step(time.Minute); len(m.View().Members) != 3 || len(r.take()) > 0 {
		t.Fatal("it should be whole and silent")
	}
}

func TestOfferIsRequestedOnceThenRepeated(t *testing.T) {
	m, r := linkedMesh(t, 1, nil)
	offer := appendVersion([]byte{kindOffer}, "b", 2)
	deliver(t, m, time.Second, offer)
	deliver(t, m, time.Second, offer)
	for _, now := range []time.Duration{time.Second, 2 * time.Second} {
		if m.Step(now); !bytes.Equal(r.take(), []byte{kindRequest}) {
			t.Fatalf("expected one request by %v", now)
		}
	}
}

func TestOlderCopyOfAStrayDoesNotStopItsForwarding(t *testing.T) {
	m, r := linkedMesh(t, 1, nil)
	deliver(t, m, time.Second, pack(advert("c", 2, "b")))
	m.find([]byte("c")).from = nil // as if another neighbour had sent it
	deliver(t, m, time.Second, pack(advert("c", 1, "b")))
	deliver(t, m, time.Second+leastCalmGap, pack(advert("b", 2, "a", "c")))
	if !bytes.Equal(r.take(), []byte{kindAdverts}) {
		t.Fatal("b never got c's later advert")
	}
}

func TestBackloggedNeighbourGetsOneOffer(t *testing.T) {
	m, r := linkedMesh(t, 1, nil)
	r.queued = backlogBytes + 1
	for i := range 5 {
		m.Announce(Ready, true, []byte{byte(i)})
		m.Step(time.Second)
	}
	if m.Step(time.Second + offerDelay); !bytes.Equal(r.take(), []byte{kindOffer}) {
		t.Fatal("expected one offer")
	}
}

func TestNamesakesOfOneAgeLeaveOneAlive(t *testing.T) {
	low, fromLow := linkedMesh(t, 1, nil)
	high, fromHigh := linkedMesh(t, 2, nil)
	relay := func(now time.Duration, from *recorder, to *Mesh) {
		for _, msg := range from.sent {
			deliver(t, to, now, msg)
		}
		from.take()
	}
	deliver(t, low, time.Second, pack(high.View().Self))
	for now := time.Second; now < 2*time.Second; now += 50 * ms {
		relay(now, fromLow, high)
		relay(now, fromHigh, low)
	}
	if !errors.Is(low.Err(), link.ErrDuplicateID) || high.Err() != nil {
		t.Fatalf("the errors are %v and %v", low.Err(), high.Err())
	}
}

func TestCostIgnoresJitterButNotASwap(t *testing.T) {
	c := cost{value: 12 * ms}
	for _, rtt := range []time.Duration{16, 9, 80, 90, 100, 13, 21, 70, 8} {
		if c.sample(rtt*ms, false) {
			t.Fatalf("%d ms moved the cost", rtt)
		}
	}
	for _, rtt := range []time.Duration{61, 52, 140, 55} {
		c.sample(rtt*ms, false)
	}
	if c.value != 52*ms {
		t.Fatalf("the cost is %v after a swap", c.value)
	}
}

func TestObservedAddressesAreBoundedAndExpire(t *testing.T) {
	at := func(port int) netip.AddrPort { return netip.AddrPortFrom(netip.IPv6Loopback(), uint16(port)) }
	var b addressBook
	b.configure([]netip.AddrPort{at(1), at(1), at(0), {}}, quiet)
	for port := 1; port < 50; port++ {
		b.observe(0, at(port))
	}
	if got := len(b.list()); got != 1+maxObserved {
		t.Fatalf("%d addresses", got)
	}
	if !b.observe(observedIdle, at(99)) || !b.expire(observedLife+1) || !slices.Equal(b.list(), []netip.AddrPort{at(1), at(99)}) {
		t.Fatalf("the addresses are %v", b.list())
	}
}

func TestTreeAvoidsBadRelays(t *testing.T) {
	n := chain(t, 4).boot()
	for _, c := range []struct {
		standing Standing
		diskOK   bool
		entry    string
	}{{Ready, false, "s1-1"}, {Empty, true, "s1-1"}, {Ready, true, "s1-0"}} {
		n.host(1, 0).mesh.Announce(c.standing, c.diskOK, nil)
		n.run(time.Second)
		tree := n.hosts[0].mesh.View().Tree("s0-0")
		if tree.Parent("s2-0") != c.entry || tree.Parent("s1-3") != c.entry || tree.Parent(c.entry) != "s0-0" {
			t.Errorf("%+v: the parents are %s and %s", c, tree.Parent("s2-0"), tree.Parent("s1-3"))
		}
		if tree.Radius() < 24*ms || tree.Radius() > 32*ms {
			t.Errorf("%+v: the radius is %v", c, tree.Radius())
		}
	}
}

func FuzzMessage(f *testing.F) {
	f.Add(pack(advert("b", 2, "a", "c"), advert("c", 1, "b"), advert("a", 9)))
	f.Add(pack(advert("a", maxSeq-1)))
	for kind := range byte(kindDuel + 1) {
		f.Add(appendVersion([]byte{kind}, "a", 7))
	}
	f.Fuzz(func(t *testing.T, msg []byte) {
		m, _ := linkedMesh(t, 1, nil)
		_ = m.Message(time.Second, "b", msg) // most are malformed
		for now := time.Second; now < 6*time.Second; now += time.Second {
			m.Step(now)
			v := m.View()
			for _, a := range v.Members {
				if a != v.Self && v.Tree("a").Parent(a.ID) == "" {
					t.Fatalf("member %q is not in the tree", a.ID)
				}
			}
			if _, err := decodeAdvert(v.Self.data, nil); err != nil && m.Err() == nil {
				t.Fatal("peers would refuse this node's advert")
			}
		}
	})
}

func FuzzSavedPeers(f *testing.F) {
	m, _ := linkedMesh(f, 1, nil)
	saved, _ := m.SavePeers()
	f.Add(saved)
	f.Fuzz(func(t *testing.T, saved []byte) {
		first, _ := linkedMesh(t, 1, saved)
		saved, _ = first.SavePeers()
		if second, _ := linkedMesh(t, 1, saved); !slices.Equal(first.Known(), second.Known()) {
			t.Fatalf("saved %q, and loaded %q", first.Known(), second.Known())
		}
	})
}
