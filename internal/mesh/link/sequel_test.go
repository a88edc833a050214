package link

import (
	"net/netip"
	"slices"
	"testing"
	"time"
)

// afterABreak is a pair whose link over a radio has dropped, and a satellite that has just come up.
func afterABreak(t *testing.T) (w *world, a, b *node) {
	short, long := radio().losing(0, 0), satellite().losing(0, 0)
	long.cut(true)
	w = newWorld(t, 1, short, long)
	a, b = w.pair()
	w.run(time.Second)
	short.cut(true)
	w.within(5*time.Second, "both ends drop", func() bool { return a.downs == 1 && b.downs == 1 })
	long.cut(false)
	return w, a, b
}

func TestALinkResumesWithNoHandshake(t *testing.T) {
	for trips, dial := range map[float64]func(a, b *node){
		1:   func(a, b *node) { a.dial(b); b.dial(a) },
		1.5: func(a, b *node) { a.dial(b) },
	} {
		w, a, b := afterABreak(t)
		dial(a, b)
		w.within(time.Duration(trips*float64(700*ms)), "link up", func() bool { return linked(a, b) })
		var got []byte
		a.onMessage = func(_ Class, msg []byte) { got = msg }
		b.Send(a.id, Write, []byte("again"))
		b.step()
		if w.run(5 * time.Second); string(got) != "again" || a.ups != 2 || b.ups != 2 || b.info(a).MinRTT < 600*ms {
			t.Errorf("in %v round trips: got %q, after %d and %d links, with %+v", trips, got, a.ups, b.ups, b.info(a))
		}
	}
}

func TestARestartedPeerShakesHandsAgain(t *testing.T) {
	w, a, b := afterABreak(t)
	b = w.start(b.index, b.id, "secret")
	a.dial(b)
	if w.within(2*time.Second, "link up", func() bool { return linked(a, b) }); a.ups != 2 {
		t.Errorf("it took %d links", a.ups-1)
	}
}

func TestAReplayResumesNoLink(t *testing.T) {
	w, a, b := afterABreak(t)
	var packets [][]byte
	w.tap = func(from *node, _ netip.AddrPort, packet []byte) {
		if from == a {
			packets = append(packets, slices.Clone(packet))
		}
	}
	a.dial(b)
	w.run(2 * time.Second)
	w.tap = nil
	w.media[1].cut(true)
	w.within(10*time.Second, "the link drops", func() bool { return b.downs == 2 })
	for _, packet := range packets {
		b.receive(a.addr(1), packet)
	}
	if b.ups != 2 {
		t.Errorf("b has had %d links", b.ups)
	}
}

// A peer that wakes answers old probes first. The slow offer starts a handshake, and a quick one then resumes the link.
func TestAHandshakeThatASequelOvertookIsNotWaitedFor(t *testing.T) {
	w, a, b := afterABreak(t)
	var hello []byte
	w.tap = func(_ *node, _ netip.AddrPort, packet []byte) {
		if packet[1] == kindHello {
			hello = packet
		}
	}
	b.freeze(3 * time.Second)
	for range 30 {
		a.dial(b)
		w.run(100 * ms)
	}
	w.run(2 * time.Second)
	b.receive(a.addr(1), hello) // it was overtaken
	if trip, shaking := b.Shaking(w.now, func(string) bool { return true }); !linked(a, b) || shaking {
		t.Errorf("linked: %v; waiting for a handshake of %v", linked(a, b), trip)
	}
	w.run(time.Second)
	a.freeze(time.Minute)
	w.within(5*time.Second, "the link drops", func() bool { return b.downs == 2 })
	if trip, shaking := b.Shaking(w.now, func(string) bool { return true }); shaking {
		t.Errorf("once the link has dropped, waiting for a handshake of %v", trip)
	}
}

// An island would wait for such a path before it elected a host.
func TestANodesOwnStallMakesNoHandshakeLookLong(t *testing.T) {
	w, a, b := afterABreak(t)
	a.endSequel(b.cfg.ID)
	a.dial(b)
	a.due = w.now // as for a node with other links
	a.freeze(1500 * ms)
	w.run(time.Second)
	b.freeze(time.Minute)
	w.run(time.Second)
	if trip, shaking := a.Shaking(w.now, func(string) bool { return true }); !shaking || trip > LongestTrip {
		t.Errorf("shaking: %v, with a round trip of %v", shaking, trip)
	}
}

func TestALongLinkStartsAtThePresentFeed(t *testing.T) {
	w, a, b := afterABreak(t)
	for _, feed := range []float64{1e6, 1e6, 1e6, 70e3} {
		w.run(burstLength)
		a.Expect(w.now, feed)
	}
	a.dial(b)
	w.within(2*time.Second, "link up", func() bool { return linked(a, b) })
	if rate := a.byPeer[b.id].control.live.rate; rate > lightRate {
		t.Errorf("it starts at %.0f bytes a second", rate)
	}
}

// Two swaps would otherwise pass for a flapping path, and a side would leave it.
func TestASwapIsNoBreak(t *testing.T) {
	long, short := satellite().losing(0, 0), radio().losing(0, 0)
	short.cut(true)
	w := newWorld(t, 1, long, short)
	a, b := w.pair()
	w.run(3 * time.Second)
	long.cut(true)
	w.run(200 * ms)
	short.cut(false)
	w.within(3*time.Second, "a move", func() bool { return a.info(b).Addr == b.addr(1) })
	heardAt := a.info(b).HeardAt
	if w.now-heardAt > 100*ms {
		t.Errorf("the peer was last heard %v before the move", w.now-heardAt)
	}
	if w.run(time.Second); a.downs > 0 || a.info(b).Breaks[2] > 0 {
		t.Errorf("after %d drops: %+v", a.downs, a.info(b))
	}
}

// A probe that was never answered still points to it.
func TestAUsedSequelKeepsNoKey(t *testing.T) {
	w, a, b := afterABreak(t)
	used := a.sequelWith[b.id]
	a.dial(b)
	if w.within(2*time.Second, "link up", func() bool { return linked(a, b) }); used.in != [32]byte{} || used.out != [32]byte{} {
		t.Error("its keys are still in memory")
	}
}

func TestTheQuickestAnswerOfAWokenPeerMeasuresTheLink(t *testing.T) {
	w := newWorld(t, 1, radio().losing(0, 0))
	a, b := w.pair()
	w.run(time.Second)
	b.freeze(3 * time.Second)
	w.run(2300 * ms)
	for range 7 {
		a.dial(b)
		w.run(100 * ms)
	}
	w.within(time.Second, "link up", func() bool { return a.ups == 2 })
	if w.run(5 * ms); a.info(b).MinRTT > 200*ms {
		t.Errorf("the round trip is %v", a.info(b).MinRTT)
	}
}
