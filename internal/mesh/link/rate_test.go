package link

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"
)

// farPair links two sites whose mesh has a feed of this rate, and leaves the link idle.
func farPair(t *testing.T, seed uint64, feedMbit float64, media ...*medium) (w *world, a, b *node) {
	w = newWorld(t, seed, media...)
	a, b = w.add("a"), w.add("b")
	var expect func()
	expect = func() {
		a.Expect(w.now, feedMbit*1e6/8)
		b.Expect(w.now, feedMbit*1e6/8)
		w.after(100*ms, expect)
	}
	expect()
	w.connect(a, b)
	a.SetFar(b.id, true)
	b.SetFar(a.id, true)
	w.run(6 * time.Second)
	return w, a, b
}

// crowd has other traffic come at twice the medium's rate, while one direction's queue is under depth.
func (w *world) crowd(y *way, depth time.Duration) {
	if y.freeAt-w.now < depth {
		y.freeAt = max(y.freeAt, w.now) + 4*ms
	}
	w.after(2*ms, func() { w.crowd(y, depth) })
}

func TestABurstFillsAnIdleLinkAndDoesNotOverflowIt(t *testing.T) {
	for _, c := range []struct {
		name     string
		medium   medium
		feedMbit float64
		bytes    int
		within   time.Duration
	}{
		{"tunnel", *tunnel(), 17, 4800e3, 1150 * ms},
		{"tunnel after a high feed", *tunnel(), 40, 4800e3, 1150 * ms},
		{"tunnel of a quiet mesh", *tunnel(), 0, 4800e3, 2000 * ms},
		{"radio", *radio(), 17, 4800e3, 550 * ms},
		{"thin radio", *thin(), 1, 1000e3, 3400 * ms},
		{"satellite", *satellite(), 1, 1000e3, 5500 * ms},
		{"satellite of a quiet mesh", *satellite(), 0, 64e3, 2500 * ms},
		{"128 kbit", medium{rtt: 40 * ms, jitter: 10 * ms, loss: 0.02, mbit: 0.128, queue: 500 * ms}, 0, 64e3, 5800 * ms},
		{"32 kbit", medium{rtt: 40 * ms, jitter: 10 * ms, loss: 0.02, mbit: 0.032, queue: 3 * time.Second}, 0, 32e3, 13 * time.Second},
	} {
		t.Run(c.name, func(t *testing.T) {
			var log string
			for seed := range uint64(6) {
				m := c.medium
				w, a, b := farPair(t, seed, c.feedMbit, &m)
				f, before := newFlow(a, b, Feed), m.ways[0].packets
				for range c.bytes / 4000 {
					f.send(4000)
				}
				a.step()
				took := w.until(time.Minute, func() bool { return f.unseen.len() == 0 })
				log += fmt.Sprintf(" %v, %d;", took.Round(ms), m.ways[0].overflows)
				atMost(t, "the time", took, c.within)
				atMost(t, "overflows", m.ways[0].overflows, (m.ways[0].packets-before)/25)
				expectEvents(t, 1, 0, a, b)
			}
			t.Log("times and overflows:", log)
		})
	}
}

func TestAFeedCrossesADeepQueueThatOtherTrafficFills(t *testing.T) {
	for _, depth := range []time.Duration{300 * ms, time.Second, 3 * time.Second} {
		for direction, name := range []string{"its own way", "the way back"} {
			t.Run(fmt.Sprint(depth, " on ", name), func(t *testing.T) {
				for seed := range uint64(3) {
					m := thin()
					m.queue = 2 * depth
					w, a, b := farPair(t, seed, 0.7, m)
					f := feed(a, b, 0.7)
					w.run(3 * time.Second)
					w.crowd(&m.ways[direction], depth)
					w.run(2*time.Second + 8*depth)
					first := f.quantile(1)
					f.waits, f.bytes, m.ways[0].bytes = nil, 0, 0
					w.run(10 * time.Second)
					atLeast(t, "Mbit/s", mbit(f.bytes, 10*time.Second), 0.55)
					if expectEvents(t, 1, 0, a, b); !t.Failed() {
						t.Logf("longest wait at first %v, then median %v", first, f.quantile(0.5))
						atMost(t, "median wait", f.quantile(0.5), 2*depth+100*ms)
						atMost(t, "bytes sent for each delivered", float64(m.ways[0].bytes)/float64(f.bytes), 2.2)
					}
				}
			})
		}
	}
}

func TestAFloodKeepsADeepQueueShort(t *testing.T) {
	for _, class := range []Class{Feed, Backlog} {
		for _, rate := range []float64{0.128, 1, 8} {
			t.Run(fmt.Sprint("class ", class, " at ", rate), func(t *testing.T) {
				m := thin()
				m.mbit, m.queue = 20, 5*time.Second
				w, a, b := farPair(t, 1, 2, m)
				f := flood(a, b, class)
				w.run(time.Second)
				for m.mbit > rate {
					m.mbit = max(m.mbit/2, rate)
					w.run(500 * ms)
				}
				w.run(10 * time.Second)
				urgent := steady(a, b, Control, 5, 50, 50)
				f.bytes = 0
				w.run(80 * time.Second)
				t.Logf("%.3f Mbit/s, and a p99 of %v beside it", mbit(f.bytes, 80*time.Second), urgent.quantile(0.99))
				atLeast(t, "Mbit/s", mbit(f.bytes, 80*time.Second), 0.7*rate)
				atMost(t, "p90 beside it", urgent.quantile(0.9), 250*ms+seconds(2*MaxPacket*8/rate/1e6))
				expectEvents(t, 1, 0, a, b)
			})
		}
	}
}

func TestAMergeBothWaysSettlesOnAThinRadio(t *testing.T) {
	for seed := range uint64(6) {
		m := &medium{rtt: 15 * ms, jitter: 4 * ms, loss: 0.02, burst: 2, mbit: 1.5}
		w, a, b := farPair(t, seed, 2.5, m)
		c, d := w.pair()
		up, down := steady(a, b, Write, 100, 100, 1000), steady(b, a, Write, 20, 100, 9000)
		there, back := flood(a, b, Backlog), flood(b, a, Backlog)
		w.run(time.Second)
		first := m.ways[0].overflows + m.ways[1].overflows
		w.run(19 * time.Second)
		later := m.ways[0].overflows + m.ways[1].overflows - first
		goodput := mbit(up.bytes+down.bytes+there.bytes+back.bytes, 2*20*time.Second)
		t.Logf("%d overflows and then %d; %.2f Mbit/s; p99 %v and %v", first, later, goodput, up.quantile(0.99), down.quantile(0.99))
		atMost(t, "overflows after the first second", later, 40)
		atLeast(t, "Mbit/s", goodput, 0.7*m.mbit)
		atLeast(t, "an idle neighbour's rate", c.byPeer[d.id].control.live.rate, m.mbit*1e6/8)
	}
}

// Each pass of a busy relay starts late, and its packets leave only at its end.
func TestABusyRelayFillsItsTunnel(t *testing.T) {
	for seed := range uint64(6) {
		w, a, b := farPair(t, seed, 15, tunnel())
		f := newFlow(a, b, Feed)
		for range 1200 {
			f.send(4000)
		}
		start := w.now
		for f.unseen.len() > 0 && w.now-start < 10*time.Second {
			pass := time.Duration(15+w.rand.IntN(25)) * ms
			a.cfg.Send = func(to netip.AddrPort, packet []byte) {
				packet = slices.Clone(packet)
				w.after(pass, func() { a.transmit(to, packet) })
			}
			a.frozen, a.stepAt = false, 0
			for _, receive := range a.held {
				receive()
			}
			a.Step(w.now)
			a.Left(w.now + pass)
			a.frozen, a.held = true, nil
			w.run(pass)
		}
		atMost(t, "the time for 4.8 MB", w.now-start, 1500*ms)
	}
}
