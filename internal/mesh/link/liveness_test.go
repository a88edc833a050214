package link

import (
	"net/netip"
	"testing"
	"time"
)

func bothDown(a, b *node) func() bool { return func() bool { return a.downs > 0 && b.downs > 0 } }

func usesMedium(a, b *node, medium int) func() bool {
	return func() bool { return a.info(b).Addr == b.addr(medium) && b.info(a).Addr == a.addr(medium) }
}

func TestSilenceDropsALinkInTime(t *testing.T) {
	for _, c := range []struct {
		medium      func() *medium
		far         bool
		least, most time.Duration
	}{{lan, false, 170 * ms, 350 * ms}, {radio, true, 420 * ms, 600 * ms}, {satellite, true, 1500 * ms, 3500 * ms}} {
		for seed := range uint64(12) {
			m := c.medium()
			w, a, b := warmPair(t, seed, m)
			a.SetFar(b.id, c.far)
			b.SetFar(a.id, c.far)
			m.ways[0].cut, m.ways[1].cut = seed%3 != 0, seed%3 != 1 // either way, or both
			atLeast(t, "time to drop", w.within(c.most, "both ends drop", bothDown(a, b)), c.least)
		}
	}
}

func TestTwoOneWayPathsAreNoLink(t *testing.T) {
	w := newWorld(t, 1, radio(), tunnel())
	a, b := w.pair()
	w.run(5 * time.Second)
	w.media[0].ways[0].cut, w.media[1].ways[1].cut = true, true
	w.within(650*ms, "both ends drop", bothDown(a, b))
}

func TestIdleLinksAreCheapAndOutlastLoss(t *testing.T) {
	for _, c := range []struct{ loss, perSecond float64 }{{0.02, 12.5}, {0.1, 20}} {
		m := lan().losing(c.loss, 2)
		w, a, b := warmPair(t, 1, m)
		w.run(20 * time.Minute)
		expectEvents(t, 1, 0, a, b)
		atMost(t, "packets a second", float64(m.ways[0].packets)/1200, c.perSecond)
	}
}

func TestASwapLosesNothing(t *testing.T) {
	for seed := range uint64(40) {
		w := newWorld(t, seed, radio(), tunnel())
		w.media[1].cut(true)
		a, b := w.pair()
		a.SetFar(b.id, true)
		b.SetFar(a.id, true)
		var flows []*flow
		if w.run(time.Second + time.Duration(seed)*7*ms); seed%2 == 0 {
			flows = []*flow{feed(a, b, 2), writes(b, a)}
		}
		w.run(300 * ms)
		w.media[0].cut(true)
		w.run(200 * ms)
		w.media[1].cut(false)
		w.within(300*ms, "on the tunnel", usesMedium(a, b, 1))
		w.run(500 * ms)
		for _, f := range flows {
			atMost(t, "longest wait", f.finish(time.Second).quantile(1), 600*ms)
		}
		w.media[0].cut(false)
		w.within(5*time.Second, "back on the radio", usesMedium(a, b, 0))
		expectEvents(t, 1, 0, a, b)
	}
}

func TestALateAckDoesNotVouchForADeadPath(t *testing.T) {
	w, a, b := warmPair(t, 1, radio().losing(0, 0))
	l := a.links[0]
	a.Send(b.id, Write, nil)
	a.step()
	last := l.flight.next() - 1
	w.media[0].cut(true)
	w.within(200*ms, "a search", func() bool { return l.watch.rounds > 1 })
	l.onAck(w.now, ack{largest: last, bitmap: []byte{1}})
	atLeast(t, "rounds of the search", l.watch.rounds, 2)
}

func TestPathChoice(t *testing.T) {
	t.Run("a one-way path is left", func(t *testing.T) {
		w := newWorld(t, 1, radio(), tunnel())
		a, b := w.pair()
		w.within(3*time.Second, "on the radio", usesMedium(a, b, 0))
		w.media[0].ways[1].cut = true
		w.within(4*time.Second, "on the tunnel", usesMedium(a, b, 1))
		expectEvents(t, 1, 0, a, b)
	})
	t.Run("like paths do not flap", func(t *testing.T) {
		w := newWorld(t, 1, radio(), radio())
		a, b := w.pair()
		writes(a, b)
		w.run(time.Minute)
		atMost(t, "the last move", a.links[0].paths.movedAt, 0)
	})
}

func TestANewAddressIsLearned(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(t, seed, lan())
		a, b := w.pair()
		there, back := writes(a, b), writes(b, a)
		w.run(time.Second)
		a.port++
		w.within(400*ms, "the new address in use", usesMedium(a, b, 0))
		w.within(3*time.Second, "the new address observed", func() bool { return a.observed == a.addr(0) })
		there.finish(time.Second)
		back.finish(time.Second)
		expectEvents(t, 1, 0, a, b)
	}
}

func TestAnAddressOfAnotherNodeIsHarmless(t *testing.T) {
	w, a, b := warmPair(t, 1, lan())
	a.SetAddresses(b.id, []netip.AddrPort{w.add("other").addr(0), a.addr(0)})
	w.run(10 * time.Second)
	expectEvents(t, 1, 0, a, b)
}

func TestFrozenNodes(t *testing.T) {
	t.Run("frozen together, they blame no one", func(t *testing.T) {
		w, a, b := warmPair(t, 1, lan())
		for range 5 {
			a.freeze(5 * time.Second)
			b.freeze(5*time.Second + 100*ms)
			w.run(6 * time.Second)
		}
		expectEvents(t, 1, 0, a, b)
	})
	t.Run("one that missed the goodbye learns at once", func(t *testing.T) {
		w, a, b := warmPair(t, 1, cleanLAN())
		a.freeze(5 * time.Second)
		w.run(5*time.Second - ms)
		a.held = a.held[:3]
		w.within(10*ms, "both ends drop", bothDown(a, b))
	})
	t.Run("a starved one still drops a dead peer", func(t *testing.T) {
		w, a, b := warmPair(t, 1, lan())
		b.dead = true
		for range 40 {
			a.freeze(150 * ms)
			w.run(151 * ms)
		}
		expectEvents(t, 1, 1, a)
	})
}

func TestABusyMachineKeepsItsLinksAndItsPace(t *testing.T) {
	w, a, b := warmPair(t, 1, lan())
	f := feed(a, b, 10)
	for range 40 {
		a.freeze(time.Duration(w.rand.IntN(80)) * ms)
		w.run(time.Duration(w.rand.IntN(50)) * ms)
		b.freeze(time.Duration(w.rand.IntN(80)) * ms)
		w.run(81 * ms)
	}
	atMost(t, "longest wait", f.finish(time.Second).quantile(1), 200*ms)
	expectEvents(t, 1, 0, a, b)
}

func TestALinkOutlivesASwapToASatelliteThatNeverAnswered(t *testing.T) {
	for seed := range uint64(40) {
		far := satellite()
		far.rtt = 800 * ms
		w := newWorld(t, seed, radio(), far)
		far.cut(true)
		a, b := w.pair()
		a.SetFar(b.id, true)
		b.SetFar(a.id, true)
		w.run(time.Second + time.Duration(seed)*7*ms)
		w.media[0].cut(true)
		w.run(time.Duration(seed%2) * 200 * ms)
		far.cut(false)
		w.within(1200*ms, "on the satellite", func() bool { return linked(a, b) && usesMedium(a, b, 1)() })
		w.run(3 * time.Second)
		expectEvents(t, 1, 0, a, b)
	}
}
