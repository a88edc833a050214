package link

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"atoll/test/testpace"
)

// fedPair has carried a feed between two sites for long enough to know its rate.
func fedPair(t *testing.T, seed uint64, mbit float64, media ...*medium) (w *world, a, b *node, f *flow) {
	w = newWorld(t, seed, media...)
	a, b = w.pair()
	a.SetFar(b.id, true)
	b.SetFar(a.id, true)
	var expect func()
	expect = func() {
		a.Expect(w.now, mbit*1e6/8)
		w.after(100*ms, expect)
	}
	expect()
	f = feed(a, b, mbit)
	writes(b, a)
	w.run(12 * time.Second)
	return w, a, b, f
}

func said(what string, nodes ...*node) (times int) {
	for _, n := range nodes {
		times += strings.Count(n.log.String(), what)
	}
	return times
}

func TestALinkLeavesAThinPathUntilItHasMended(t *testing.T) {
	testpace.Long(t)
	for name, spoil := range map[string]func(*medium){
		"a quarter of the feed": func(m *medium) { m.mbit = 1 },
		"most of the feed":      func(m *medium) { m.mbit = 3 },
	} {
		for seed := range uint64(10) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				first := radio()
				w, a, b, f := fedPair(t, seed, 4, first, tunnel())
				both := func(medium int) func() bool {
					return func() bool { return a.info(b).Addr == b.addr(medium) && b.info(a).Addr == a.addr(medium) }
				}
				w.within(0, "on the radio", both(0))
				spoil(first)
				w.within(6*time.Second, "on the tunnel", both(1))
				moves := said("link moved", a, b)
				w.run(time.Minute)
				atMost(t, "more moves", said("link moved", a, b)-moves, 0)
				atMost(t, "the longest wait", f.quantile(1), 2500*ms)
				first.mbit = 100
				w.within(20*time.Second, "back on the radio", both(0))
				f.finish(time.Second)
				expectEvents(t, 1, 0, a, b)
			})
		}
	}
}

func TestAnOnlyPathIsThinForAsLongAsItCannotCarryTheFeed(t *testing.T) {
	for seed := range uint64(10) {
		m := radio()
		w, a, b, f := fedPair(t, seed, 4, m)
		m.mbit = 1
		w.within(4*time.Second, "thin", func() bool { return a.info(b).Thin })
		w.run(20 * time.Second)
		atMost(t, "passed trials", said("can carry the feed again", a), 0)
		m.mbit = 100
		w.within(20*time.Second, "mended", func() bool { return !a.info(b).Thin })
		f.finish(20 * time.Second)
		expectEvents(t, 1, 0, a, b)
	}
}

func TestASoundPathIsNotThin(t *testing.T) {
	type fault = func(w *world, m *medium, a, b *node, f *flow)
	starve := func(w *world, n *node) {
		for range 20 {
			n.freeze(400 * ms)
			w.run(430 * ms)
		}
	}
	for name, strike := range map[string]fault{
		"a merge":          func(_ *world, _ *medium, a, b *node, _ *flow) { flood(a, b, Backlog); flood(b, a, Backlog) },
		"10% loss":         func(_ *world, m *medium, _, _ *node, _ *flow) { m.loss = 0.1 },
		"a starved sender": func(w *world, _ *medium, a, _ *node, _ *flow) { starve(w, a) },
		"a starved peer":   func(w *world, _ *medium, _, b *node, _ *flow) { starve(w, b) },
		"drop-outs": func(w *world, m *medium, _, _ *node, _ *flow) {
			for range 5 {
				m.cut(true)
				w.run(250 * ms)
				m.cut(false)
				w.run(2 * time.Second)
			}
		},
		"the burst after a stall": func(_ *world, m *medium, _, _ *node, f *flow) {
			for range int(3 * m.mbit * 1e6 / 8 / 3000) {
				f.send(3000)
			}
		},
	} {
		for path, made := range map[string]func() *medium{"radio": thin, "satellite": satellite} {
			t.Run(name+"/"+path, func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(10) {
					m := made()
					w, a, b, f := fedPair(t, seed, 1.2, m)
					strike(w, m, a, b, f)
					if w.run(20 * time.Second); said("cannot carry the feed", a, b) > 0 {
						t.Errorf("seed %d: %s%s", seed, &a.log, &b.log)
					}
				}
			})
		}
	}
}

func TestOfTwoThinPathsALinkUsesTheWider(t *testing.T) {
	for seed := range uint64(10) {
		first, backup := radio(), tunnel()
		backup.mbit = 0.5
		w, a, b, _ := fedPair(t, seed, 4, first, backup)
		first.mbit = 3
		w.within(6*time.Second, "on the backup", func() bool { return a.info(b).Addr == b.addr(1) })
		w.within(10*time.Second, "back on the radio", func() bool { return a.info(b).Addr == b.addr(0) && b.info(a).Addr == a.addr(0) })
		moves := said("link moved", a, b)
		w.run(time.Minute)
		atMost(t, "more moves", said("link moved", a, b)-moves, 0)
	}
}

// The feed has stopped, and the site's own traffic is too little to show what the path carries.
func TestAMendedPathThatASiteNeedsIsClearedThoughItsNodeIsBusy(t *testing.T) {
	for seed := range uint64(4) {
		m := radio()
		w, a, b, f := fedPair(t, seed, 4, m)
		m.mbit = 1
		w.within(4*time.Second, "thin", func() bool { return a.info(b).Thin })
		f.stopped = true
		a.Discard(b.id, Feed, func([]byte) bool { return true })
		a.SetPaused(b.id, true)
		a.SetUse(b.id, Needed)
		b.SetUse(a.id, Needed)
		w.run(10 * time.Second)
		atMost(t, "passed trials", said("can carry the feed again", a), 0)
		m.mbit = 100
		for end := w.now + 10*time.Second; w.now < end && a.info(b).Thin; w.run(100 * ms) {
			b.freeze(90 * ms)
		}
		if a.info(b).Thin {
			t.Errorf("seed %d: it is still thin", seed)
		}
	}
}

func TestAPathThatHasNotBeenFullForAWhileIsNotTight(t *testing.T) {
	m := radio()
	w, a, b, f := fedPair(t, 1, 4, m)
	m.mbit = 1
	w.within(2*time.Second, "tight", func() bool { return a.Tight(b.id) })
	f.stopped = true
	a.Discard(b.id, Feed, func([]byte) bool { return true })
	w.within(waryPeriod+time.Second, "not tight", func() bool { return !a.Tight(b.id) })
}
