package link

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"
)

// runInPasses has n work as a loop that is short of processors does: it takes what has come, calls work,
// and its packets leave only at the end of the pass.
func (n *node) runInPasses(length func() time.Duration, work func()) {
	w, pass, began := n.w, length(), n.w.now
	n.frozen = true
	var out []func()
	n.cfg.Send = func(to netip.AddrPort, packet []byte) {
		packet = slices.Clone(packet)
		out = append(out, func() { n.transmit(to, packet) })
	}
	held := n.held
	n.held, n.frozen, n.inPass = nil, false, true
	for _, receive := range held {
		receive()
	}
	n.frozen, n.inPass = true, false
	work()
	n.Step(began)
	n.Left(began + pass)
	w.after(pass, func() {
		for _, send := range out {
			send()
		}
		n.runInPasses(length, work)
	})
}

// busyPair has a feed of 16 Mbit/s cross m for 8 s, between nodes whose passes take from a fifth of longest to all of it.
func busyPair(t *testing.T, seed uint64, m *medium, longest time.Duration, each func(a, b *node)) *flow {
	w, a, b := farPair(t, seed, 16, m)
	f, last, owed, length := newFlow(a, b, Feed), w.now, 0.0, 5*ms
	pass := func() time.Duration { return length/5 + time.Duration(w.rand.Int64N(int64(length*4/5))) }
	a.runInPasses(pass, func() {
		for owed += (w.now - last).Seconds() * 16e6 / 8; owed > 0; owed -= 4000 {
			f.send(4000)
		}
		if last = w.now; length == longest {
			each(a, b)
		}
	})
	b.runInPasses(pass, func() { b.Send(a.id, Write, make([]byte, 500)) })
	w.run(time.Second)
	f.waits, length = nil, longest
	w.run(8 * time.Second)
	return f
}

// A batch waits for its sender's pass, and half of its receiver's. A resend would take three more.
func TestLongPassesCostAFeedLittleMoreThanTheirLength(t *testing.T) {
	for name, m := range map[string]func() *medium{"radio": radio, "LAN": lan} {
		for _, longest := range []time.Duration{40 * ms, 160 * ms} {
			t.Run(fmt.Sprint(name, " ", longest), func(t *testing.T) {
				f := busyPair(t, 1, m(), longest, func(a, b *node) {
					for a.Queued(b.id, Backlog) < 128<<10 {
						a.Send(b.id, Backlog, make([]byte, 32<<10))
					}
				})
				atMost(t, "median wait", f.quantile(0.5), longest*5/4+20*ms)
			})
		}
	}
}
