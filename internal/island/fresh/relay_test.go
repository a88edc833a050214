package fresh

import (
	"reflect"
	"testing"
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
)

// A hop is a node in a chain of Relays, with a clock of its own.
type hop struct {
	unheard map[string]time.Duration
	*Relay
	chain      *chain
	id, parent string
	ahead      time.Duration
	got        []Proof
}

type chain struct {
	t     *testing.T
	now   time.Duration
	hops  map[string]*hop
	later []func()
}

func (*hop) Spares(string) bool { return false }

const hopTime = 30 * ms

func newChain(t *testing.T) (c *chain, host, relay, leaf *hop) {
	c = &chain{t: t, hops: map[string]*hop{}}
	add := func(id, parent string, ahead time.Duration) *hop {
		h := &hop{chain: c, id: id, parent: parent, ahead: ahead}
		h.Relay, c.hops[id] = NewRelay(h), h
		return h
	}
	return c, add("host", "", time.Hour), add("relay", "host", time.Second), add("leaf", "relay", 9*time.Hour)
}

func (h *hop) clock() time.Duration { return h.chain.now + h.ahead }

// Peer has heard from every peer just now, unless the test says otherwise.
func (h *hop) Peer(id string) (link.Info, bool) {
	return link.Info{ReachedAt: h.clock() - h.unheard[id]}, true
}

func (h *hop) Queued(string, link.Class) int { return 0 }

func (h *hop) SendBy(peer string, class link.Class, msg []byte, _ time.Duration) {
	h.Send(peer, class, msg)
}

func (h *hop) Send(peer string, _ link.Class, msg []byte) {
	h.chain.later = append(h.chain.later, func() {
		if err := h.chain.hops[peer].receive(h.id, msg); err != nil {
			h.chain.t.Fatal(err)
		}
	})
}

func (h *hop) receive(from string, msg []byte) error {
	r := wire.NewReader(msg[1:])
	if msg[0] == wire.KindAsk {
		return h.OnAsk(h.clock(), from, r)
	}
	if msg[0] == wire.KindEarlyAsk {
		return h.OnEarlyAsk(h.clock(), from, r)
	}
	if msg[0] == wire.KindWish {
		return h.OnWish(h.clock(), from, r)
	}
	p, news, err := h.OnProof(h.clock(), from, r)
	if news {
		h.got = append(h.got, p)
		h.Spread(h.clock(), p)
	}
	return err
}

func (c *chain) run(d time.Duration) {
	for end := c.now + d; c.now < end; {
		due := c.later
		c.now, c.later = c.now+hopTime, nil
		for _, deliver := range due {
			deliver()
		}
		for _, id := range []string{"host", "relay", "leaf"} {
			c.hops[id].Step(c.hops[id].clock(), c.hops[id].parent)
		}
	}
}

func TestAProofArrivesOnceAndNeverLaterThanItWasMade(t *testing.T) {
	c, host, _, leaf := newChain(t)
	c.run(time.Second)
	made := leaf.clock()
	sent := Proof{Epoch: 7, Serial: 1, AsOf: host.clock(), Holds: upTo(1, 5), Mirrored: true, MeshTime: Reading{99, 98, 2, 1, [pastKept]uint16{4, 3}, -7, SetBack{3, 4}}, Silence: 5 * ms, Sure: true, Split: true, Waived: upTo(3, 1)}
	host.Spread(host.clock(), sent)
	host.Spread(host.clock(), sent)
	if c.run(time.Second); len(leaf.got) != 1 {
		t.Fatalf("the leaf got %d proofs", len(leaf.got))
	}
	got := leaf.got[0]
	if early := made - got.AsOf; early < 0 || early > 2*hopTime {
		t.Errorf("the proof is dated %v early", early)
	}
	if got.AsOf = sent.AsOf; !reflect.DeepEqual(got, sent) {
		t.Errorf("%+v came as %+v", sent, got)
	}
}

func TestAnExpectedParentsProofsAreOnTheirWayButCountOnlyOnceItIsTheParent(t *testing.T) {
	c, host, _, leaf := newChain(t)
	leaf.parent = ""
	leaf.Expect(leaf.clock(), "host")
	c.run(hopTime)
	host.Spread(host.clock(), Proof{Epoch: 7, Serial: 1, AsOf: host.clock()})
	c.run(hopTime)

	made := leaf.clock()
	host.Spread(host.clock(), Proof{Epoch: 7, Serial: 2, AsOf: host.clock()})
	leaf.parent = "host"
	leaf.Step(leaf.clock(), leaf.parent)
	if c.run(hopTime); len(leaf.got) != 1 || leaf.got[0].Serial != 2 || leaf.got[0].AsOf > made {
		t.Errorf("the leaf got %+v", leaf.got)
	}
}

func TestAnEarlyAskSaysNothingOfSilence(t *testing.T) {
	c, host, _, leaf := newChain(t)
	leaf.Expect(leaf.clock(), "host")
	c.run(hopTime)
	if got, want := host.firstWord(host.clock(), "leaf"), host.firstWord(host.clock(), "unheard"); got != want {
		t.Errorf("it vouches until %v, and not %v", got, want)
	}
}

func TestProofsComeOnlyFromTheParent(t *testing.T) {
	c, host, relay, leaf := newChain(t)
	c.run(time.Second)
	leaf.parent = ""
	c.run(hopTime)
	host.Spread(host.clock(), Proof{Serial: 1, AsOf: host.clock()})
	if c.run(time.Second); len(relay.got) != 1 || len(leaf.got) != 0 {
		t.Fatalf("the relay got %d proofs, and the leaf %d", len(relay.got), len(leaf.got))
	}
	leaf.parent = "host"
	if c.run(4 * hopTime); len(leaf.got) != 1 {
		t.Error("a new child did not get the latest proof at once")
	}
}

func TestACutMessageIsRefused(t *testing.T) {
	_, _, relay, _ := newChain(t)
	proof := Proof{Serial: 1, Holds: upTo(1, 5)}.encode()
	for _, msg := range [][]byte{{wire.KindAsk}, proof[:len(proof)-1]} {
		if relay.receive("host", msg) == nil || len(relay.got) > 0 {
			t.Errorf("%x was accepted", msg)
		}
	}
}

func TestAnExtraProofGoesOnlyToThoseWhoWishedBeforeIt(t *testing.T) {
	c, host, relay, leaf := newChain(t)
	c.run(time.Second)
	host.Spread(host.clock(), Proof{Epoch: 7, Serial: 1, AsOf: host.clock()})
	c.run(2 * hopTime)

	wished := leaf.clock()
	leaf.Want(wished)
	leaf.Wish(leaf.clock())
	leaf.Want(wished + 1)
	if leaf.Wish(leaf.clock() + 1); len(c.later) != 1 {
		t.Fatalf("%d wishes are on their way", len(c.later))
	}
	c.run(hopTime)
	relay.Wish(relay.clock())
	host.Spread(host.clock(), Proof{Epoch: 7, Serial: 1, Extra: 1, AsOf: host.clock()})
	if c.run(hopTime); !host.Wish(host.clock()) || len(relay.got) != 1 {
		t.Fatalf("the host has no wish, or the relay got %+v", relay.got)
	}
	made := leaf.clock()
	host.Spread(host.clock(), Proof{Epoch: 7, Serial: 1, Extra: 2, AsOf: host.clock()})
	host.Spread(host.clock(), Proof{Epoch: 7, Serial: 1, Extra: 3, AsOf: host.clock()})
	if c.run(3 * hopTime); len(leaf.got) != 2 || leaf.got[1].Extra != 2 || leaf.got[1].AsOf < wished || leaf.got[1].AsOf > made {
		t.Errorf("the leaf wished at %v, and got %+v", wished, leaf.got)
	}
}
