package link

import (
	"crypto/sha256"
	"net/netip"
	"slices"
	"testing"
	"time"
)

func atMost[T int | float64 | time.Duration](t *testing.T, what string, got, limit T) {
	t.Helper()
	if got > limit {
		t.Errorf("%s is %v, over %v", what, got, limit)
	}
}

func atLeast[T int | float64 | time.Duration](t *testing.T, what string, got, limit T) {
	t.Helper()
	if got < limit {
		t.Errorf("%s is %v, under %v", what, got, limit)
	}
}

// storm sends every class both ways over a bad medium.
func storm(w *world, a, b *node) {
	var flows []*flow
	for class := range classes {
		flows = append(flows, steady(a, b, class, 100, 0, 3000), steady(b, a, class, 300, 0, 200))
	}
	w.run(time.Second)
	for _, f := range flows {
		f.stopped = true
	}
	for _, f := range flows {
		f.finish(20 * time.Second)
	}
}

func TestEveryMessageArrivesOnceAndInOrder(t *testing.T) {
	for seed := range uint64(8) {
		w := newWorld(t, seed, &medium{rtt: 20 * ms, jitter: 30 * ms, loss: 0.03 * float64(seed), burst: 3, mbit: 20, duplicate: 0.05})
		a, b := w.pair()
		storm(w, a, b)
		expectEvents(t, 1, 0, a, b)
		w.run(2 * time.Second)
		for class := range classes {
			atMost(t, "messages still held", a.links[0].out[class].messages.len(), 0)
		}
	}
}

func TestOneSeedReplaysExactly(t *testing.T) {
	trace := func() []byte {
		w, sum := newWorld(t, 1, radio(), tunnel()), sha256.New()
		w.tap = func(_ *node, _ netip.AddrPort, packet []byte) { sum.Write(packet) }
		a, b := w.pair()
		storm(w, a, b)
		return sum.Sum(nil)
	}
	if !slices.Equal(trace(), trace()) {
		t.Fatal("two runs sent different packets")
	}
}

func TestSizeLimits(t *testing.T) {
	w, a, b := warmPair(t, 1, lan())
	f := newFlow(a, b, Feed)
	f.send(LargeMessage + 1)
	atLeast(t, "queued", a.Queued(b.id, Feed), LargeMessage)
	a.step()
	f.finish(time.Second)
	atMost(t, "queued", a.Queued(b.id, Feed), 0)

	for _, sizes := range [][]int{{MaxMessage + 1}, slices.Repeat([]int{MaxMessage}, MaxQueued/MaxMessage+1)} {
		w.connect(a, b)
		for _, size := range sizes {
			a.Send(b.id, Backlog, noiseBytes[:size])
		}
		a.step()
		w.run(time.Second)
	}
	expectEvents(t, 2, 2, a, b)
}

func TestNothingIsDeliveredAfterClose(t *testing.T) {
	w, a, b := warmPair(t, 1, cleanLAN())
	got := 0
	b.onMessage = func(Class, []byte) {
		got++
		b.Close(w.now, a.id)
	}
	for range 100 {
		a.Send(b.id, Write, noiseBytes[:100])
	}
	a.step()
	w.run(10 * ms)
	expectEvents(t, 1, 1, a, b)
	atMost(t, "messages", got, 1)
}

func TestLossCostsLessThanARoundTrip(t *testing.T) {
	w, a, b := warmPair(t, 1, tunnel())
	f := writes(a, b)
	w.run(60 * time.Second)
	// One way takes 30 to 38 ms, and a resend would add 60.
	atMost(t, "p99 of writes", f.finish(time.Second).quantile(0.99), 55*ms)

	w, a, b = warmPair(t, 1, tunnel())
	f = feed(a, b, 17)
	w.run(5 * time.Second)
	atMost(t, "p99 of the feed", f.finish(time.Second).quantile(0.99), 65*ms)
	atMost(t, "bytes sent for each delivered", float64(w.media[0].ways[0].bytes)/float64(f.bytes), 25.0/17)
}

func TestACleanLinkSendsNothingTwice(t *testing.T) {
	w, a, b := warmPair(t, 1, radio().losing(0, 0))
	f := feed(a, b, 17)
	w.run(3 * time.Second)
	out, back := w.media[0].ways[0], w.media[0].ways[1]
	atMost(t, "bytes sent for each delivered", float64(out.bytes)/float64(f.bytes), 1.09)
	atMost(t, "acks", back.packets, out.packets/8)
}

func TestAnIdleLinkCarriesTheFeedAtOnce(t *testing.T) {
	for _, m := range []*medium{lan(), radio(), tunnel()} {
		w, a, b := warmPair(t, 1, m)
		f := feed(a, b, 20)
		w.run(500 * ms)
		atMost(t, "median wait", f.finish(time.Second).quantile(0.5), m.rtt/2+m.jitter/2+5*ms)
	}
}

func TestOthersQueuesDoNotSlowAnIdleLink(t *testing.T) {
	w, a, b := warmPair(t, 1, radio())
	light := writes(a, b)
	for range 100 {
		w.media[0].ways[0].freeAt = w.now + 90*ms
		w.run(10 * ms)
	}
	light.finish(time.Second)
	w.run(100 * ms)
	f := feed(a, b, 20)
	w.run(500 * ms)
	atMost(t, "median wait", f.finish(time.Second).quantile(0.5), 15*ms)
}

func TestAFloodDoesNotCollapseAThinLink(t *testing.T) {
	for _, m := range []*medium{thin(), satellite()} {
		w, a, b := warmPair(t, 1, m)
		f := flood(a, b, Feed)
		w.run(30 * time.Second)
		atLeast(t, "Mbit/s", mbit(f.bytes, 30*time.Second), 2)
		atMost(t, "overflows", m.ways[0].overflows, m.ways[0].packets/8)
		expectEvents(t, 1, 0, a, b)
	}
}

func TestBacklogTakesOnlySpareCapacity(t *testing.T) {
	m := radio()
	m.mbit = 30
	w, a, b := warmPair(t, 1, m)
	c, d := w.pair()
	e, g := w.pair()
	first, second, same, other := flood(a, b, Backlog), flood(c, d, Backlog), writes(a, b), feed(e, g, 8)
	w.run(5 * time.Second)
	atLeast(t, "backlog Mbit/s", mbit(first.bytes+second.bytes, 5*time.Second), 14)
	atLeast(t, "the lesser share", min(first.bytes, second.bytes), max(first.bytes, second.bytes)/4)
	atMost(t, "median wait on the same link", same.quantile(0.5), m.rtt/2+10*ms)
	atMost(t, "median wait on another link", other.quantile(0.5), m.rtt/2+12*ms)
	atMost(t, "overflows", m.ways[0].overflows, 0)
}

func TestALongerPathIsNotTakenForAQueue(t *testing.T) {
	for class, rtt := range []time.Duration{Feed: 120 * ms, Backlog: 40 * ms} {
		if rtt == 0 {
			continue
		}
		m := radio()
		m.mbit = 10
		w, a, b := warmPair(t, 1, m)
		f := flood(a, b, Class(class))
		w.run(time.Second)
		m.rtt = rtt
		w.run(8 * time.Second)
		f.bytes = 0
		w.run(2 * time.Second)
		atLeast(t, "Mbit/s", mbit(f.bytes, 2*time.Second), 6)
	}
}

func TestBacklogFindsTheCapacityOfALongPathInTime(t *testing.T) {
	m := satellite()
	m.mbit = 50
	w, a, b := warmPair(t, 1, m)
	live, backlog := writes(a, b), flood(a, b, Backlog)
	w.run(30 * time.Second)
	atLeast(t, "MiB in 30 s", backlog.bytes>>20, 25)
	atMost(t, "longest wait beside it", live.quantile(1), m.rtt)
}
