package link

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"atoll/test/sim/agenda"
)

const (
	ms = time.Millisecond
	// udpOverhead is the IPv4 and UDP headers.
	udpOverhead = 28
)

// A medium is one emulated network. Each direction has its own
// drop-tail queue and its own loss, which moves on packet by packet.
type medium struct {
	rtt, jitter       time.Duration
	queue             time.Duration // 100 ms if 0
	loss, burst, mbit float64
	duplicate         float64
	mtu               int
	ways              [2]way // from even nodes, and from odd ones
}

type way struct {
	cut, fading    bool
	freeAt         time.Duration
	packets, bytes int
	overflows      int
}

func (m *medium) cut(cut bool) { m.ways[0].cut, m.ways[1].cut = cut, cut }

func lan() *medium    { return &medium{rtt: 3 * ms, jitter: 2 * ms, loss: 0.02, mbit: 500} }
func radio() *medium  { return &medium{rtt: 16 * ms, jitter: 4 * ms, loss: 0.02, burst: 2, mbit: 100} }
func thin() *medium   { return &medium{rtt: 30 * ms, jitter: 10 * ms, loss: 0.02, burst: 2, mbit: 3} }
func tunnel() *medium { return &medium{rtt: 60 * ms, jitter: 15 * ms, loss: 0.02, burst: 2, mbit: 50} }
func satellite() *medium {
	return &medium{rtt: 620 * ms, jitter: 60 * ms, loss: 0.02, burst: 2, mbit: 3}
}

func (m *medium) losing(loss, burst float64) *medium {
	m.loss, m.burst = loss, burst
	return m
}

// A world runs endpoints over media in virtual time.
type world struct {
	t      testing.TB
	now    time.Duration
	rand   *rand.Rand
	events agenda.Agenda
	media  []*medium
	nodes  []*node
	tap    func(from *node, to netip.AddrPort, packet []byte)
}

func newWorld(t testing.TB, seed uint64, media ...*medium) *world {
	return &world{t: t, now: time.Hour, rand: rand.New(rand.NewPCG(seed, 0)), media: media}
}

func (w *world) after(d time.Duration, do func()) { w.events.Add(w.now+d, do) }

func (w *world) run(d time.Duration) { w.until(d, func() bool { return false }) }

// until runs until done or for limit, and returns the time taken.
func (w *world) until(limit time.Duration, done func() bool) time.Duration {
	start := w.now
	for !done() && w.events.Next(&w.now, start+limit) {
	}
	return w.now - start
}

// within fails the test unless done comes true by limit.
func (w *world) within(limit time.Duration, what string, done func() bool) time.Duration {
	w.t.Helper()
	took := w.until(limit, done)
	if !done() {
		w.t.Fatalf("not within %v: %s", limit, what)
	}
	return took
}

// A node is an endpoint with one address on each medium, and a record of its events.
type node struct {
	*Endpoint
	w          *world
	id         string
	index      int
	port       uint16
	stepAt     time.Duration
	dead       bool
	frozen     bool
	inPass     bool // see runInPasses
	held       []func()
	reading    time.Duration // how long packets wait in its socket
	log        bytes.Buffer
	ups, downs int
	refusals   []error
	observed   netip.AddrPort
	onMessage  func(class Class, msg []byte)
	flows      [classes]*flow // those that end here
}

func (w *world) add(id string) *node { return w.start(len(w.nodes), id, "secret") }

// start runs a new process at a node's addresses.
func (w *world) start(index int, id, secret string) *node {
	n := &node{w: w, id: id, index: index, port: 1}
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], w.rand.Uint64())
	n.Endpoint = New(Config{
		ID: id, Boot: w.rand.Uint64(), Secret: []byte(secret), Rand: rand.NewChaCha8(seed),
		Log: slog.New(slog.NewTextHandler(&n.log, nil)), Send: n.transmit, Handler: n,
	})
	if index == len(w.nodes) {
		w.nodes = append(w.nodes, n)
	} else {
		w.nodes[index].dead, w.nodes[index] = true, n
	}
	n.step()
	return n
}

// pair adds two nodes and links them.
func (w *world) pair() (a, b *node) {
	w.t.Helper()
	a, b = w.add(fmt.Sprint("n", len(w.nodes))), w.add(fmt.Sprint("n", len(w.nodes)))
	w.connect(a, b)
	return a, b
}

func (w *world) connect(a, b *node) {
	w.t.Helper()
	for try := 0; try < 20 && !linked(a, b); try++ {
		a.dial(b)
		w.until(500*ms, func() bool { return linked(a, b) })
	}
	w.within(0, "link up", func() bool { return linked(a, b) })
	a.SetAddresses(b.id, b.addrs())
	b.SetAddresses(a.id, a.addrs())
}

func linked(a, b *node) bool {
	x, up := a.Peer(b.id)
	y, _ := b.Peer(a.id)
	return up && x.Session == y.Session
}

func (n *node) addr(medium int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(medium), 0, byte(n.index)}), n.port)
}

func (n *node) addrs() (addrs []netip.AddrPort) {
	for i := range n.w.media {
		addrs = append(addrs, n.addr(i))
	}
	return addrs
}

func (n *node) info(peer *node) Info {
	info, _ := n.Peer(peer.id)
	return info
}

func (n *node) dial(peer *node) {
	n.Dial(n.w.now, peer.id, peer.addrs())
	n.step()
}

func (n *node) step() {
	if n.dead || n.frozen || n.inPass {
		return
	}
	next := n.Step(n.w.now)
	if next < n.w.now {
		n.w.t.Fatalf("Step asked for %v in the past", n.w.now-next)
	}
	if n.stepAt > n.w.now && n.stepAt <= next {
		return
	}
	n.stepAt = next
	n.w.after(next-n.w.now, func() {
		if n.stepAt == next {
			n.step()
		}
	})
}

// freeze stops the node. It wakes to a Step, then to the packets held for it.
func (n *node) freeze(d time.Duration) {
	n.frozen = true
	n.w.after(d, func() {
		n.frozen = false
		n.step()
		for _, receive := range n.held {
			receive()
		}
		n.held = nil
	})
}

func (n *node) receive(from netip.AddrPort, packet []byte) {
	if n.frozen {
		arrived := n.w.now
		n.held = append(n.held, func() {
			n.Waited(n.w.now - arrived) // as the kernel's stamp tells a real node
			n.receive(from, packet)
			n.Waited(0)
		})
	} else if !n.dead {
		n.Receive(n.w.now, from, slices.Clone(packet))
		n.step()
	}
}

func (n *node) arrive(from netip.AddrPort, packet []byte) {
	if n.reading == 0 {
		n.receive(from, packet)
		return
	}
	n.w.after(n.reading, func() { n.receive(from, packet) })
}

func (n *node) transmit(to netip.AddrPort, packet []byte) {
	w, ip := n.w, to.Addr().As4()
	if len(packet) > MaxPacket {
		w.t.Fatalf("a packet of %d bytes", len(packet))
	}
	packet = slices.Clone(packet)
	if w.tap != nil {
		w.tap(n, to, packet)
	}
	if int(ip[1]) >= len(w.media) || int(ip[3]) >= len(w.nodes) {
		return
	}
	m, from := w.media[ip[1]], n.addr(int(ip[1]))
	y := &m.ways[n.index%2]
	y.packets, y.bytes = y.packets+1, y.bytes+len(packet)+udpOverhead
	if y.cut || m.mtu > 0 && len(packet)+udpOverhead > m.mtu {
		return
	}
	if y.freeAt-w.now > cmp.Or(m.queue, 100*ms) {
		y.overflows++
		return
	}
	y.freeAt = max(y.freeAt, w.now) + seconds(float64(len(packet)+udpOverhead)*8/(m.mbit*1e6))
	chance := m.loss
	if m.burst > 1 && y.fading {
		chance = 1 - 1/m.burst
	} else if m.burst > 1 {
		chance = m.loss / m.burst / (1 - m.loss)
	}
	if y.fading = w.rand.Float64() < chance; y.fading {
		return
	}
	for again := true; again; again = w.rand.Float64() < m.duplicate {
		w.after(y.freeAt-w.now+m.rtt/2+time.Duration(w.rand.Float64()*float64(m.jitter/2)), func() {
			if target := w.nodes[ip[3]]; target.port == to.Port() {
				target.arrive(from, packet)
			}
		})
	}
}

func (n *node) LinkUp(time.Duration, string)                  { n.ups++ }
func (n *node) LinkDown(time.Duration, string)                { n.downs++ }
func (n *node) Observed(_ time.Duration, self netip.AddrPort) { n.observed = self }
func (n *node) Refused(_ time.Duration, _ netip.AddrPort, cause error) {
	n.refusals = append(n.refusals, cause)
}

func (n *node) Message(_ time.Duration, _ string, class Class, msg []byte) {
	if f := n.flows[class]; f != nil {
		f.arrive(msg)
	}
	if n.onMessage != nil {
		n.onMessage(class, msg)
	}
}
