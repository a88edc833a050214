package link

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"
)

func cleanLAN() *medium { return lan().losing(0, 0) }

func expectEvents(t *testing.T, ups, downs int, nodes ...*node) {
	t.Helper()
	for _, n := range nodes {
		if n.ups != ups || n.downs != downs {
			t.Fatalf("%s had %d ups and %d downs, want %d and %d\n%s", n.id, n.ups, n.downs, ups, downs, &n.log)
		}
	}
}

func expectRefusal(t *testing.T, dialler, other *node, want error) {
	t.Helper()
	if len(dialler.refusals) == 0 || dialler.refusals[0] != want {
		t.Fatalf("refusals %v, want %v", dialler.refusals, want)
	}
	for _, n := range []*node{dialler, other} {
		if lines := strings.Count(n.log.String(), want.Error()); lines != 1 {
			t.Fatalf("%s named the cause in %d log lines, want 1", n.id, lines)
		}
	}
}

func TestBothEndsDialAtOnce(t *testing.T) {
	for seed := range uint64(150) {
		m := radio().losing(0.05, 2)
		m.duplicate = 0.1
		w := newWorld(t, seed, m, tunnel())
		a, b := w.add("a"), w.add("b")
		for range 5 {
			w.after(time.Duration(w.rand.IntN(40))*ms, func() { a.dial(b) })
			w.after(time.Duration(w.rand.IntN(40))*ms, func() { b.dial(a) })
			w.run(200 * ms)
		}
		w.within(0, "one shared session", func() bool { return linked(a, b) })
		expectEvents(t, 1, 0, a, b)
	}
}

func TestSeedsNeedNoName(t *testing.T) {
	w := newWorld(t, 1, cleanLAN())
	a, b := w.add("a"), w.add(strings.Repeat("b", 255))
	for range 3 {
		a.Dial(w.now, "", slices.Concat(a.addrs(), b.addrs()))
		w.run(time.Second)
	}
	expectEvents(t, 1, 0, a, b)
	if a.info(b).Boot != b.cfg.Boot || a.observed != a.addr(0) || b.observed != b.addr(0) || len(a.refusals) > 0 {
		t.Fatalf("info %+v, observed %v and %v, refusals %v", a.info(b), a.observed, b.observed, a.refusals)
	}
}

func TestDiallingTheWrongAddressCostsOneProbe(t *testing.T) {
	w := newWorld(t, 1, cleanLAN())
	a, other := w.add("a"), w.add("other")
	var kinds []byte
	w.tap = func(_ *node, _ netip.AddrPort, packet []byte) { kinds = append(kinds, packet[1]) }
	a.Dial(w.now, "b", []netip.AddrPort{other.addr(0), other.addr(9)})
	w.run(time.Minute)
	if !slices.Equal(kinds, []byte{kindProbe, kindProbe}) {
		t.Fatalf("sent kinds %v", kinds)
	}
}

func TestStrangersAreRefusedByName(t *testing.T) {
	for _, want := range []error{ErrSecret, ErrVersion} {
		w := newWorld(t, 1, cleanLAN())
		a, b := w.add("a"), w.start(1, "b", "another secret")
		if want == ErrVersion {
			w.tap = func(_ *node, _ netip.AddrPort, packet []byte) { packet[0] = version + 1 }
		}
		for range 20 {
			a.dial(b)
			w.run(100 * ms)
		}
		expectRefusal(t, a, b, want)
		expectEvents(t, 0, 0, a, b)
	}
}

func TestAFalseRefusalOnlyInforms(t *testing.T) {
	w := newWorld(t, 1, cleanLAN())
	a, b := w.add("a"), w.add("b")
	w.tap = func(_ *node, to netip.AddrPort, packet []byte) {
		for c := range byte(len(causes)) {
			if packet[1] == kindProbe {
				w.after(0, func() { a.receive(to, slices.Concat([]byte{version, kindRefusal}, packet[2:10], []byte{c})) })
			}
		}
	}
	a.dial(b)
	w.within(50*ms, "link up", func() bool { return linked(a, b) })
	if !slices.Equal(a.refusals, []error{ErrVersion, ErrSecret, ErrOutdated, ErrPeerOutdated}) {
		t.Fatalf("refusals %v", a.refusals)
	}
}

func TestReplaysDisturbNothingAndDrawNoLongerAnswer(t *testing.T) {
	w := newWorld(t, 1, cleanLAN())
	type captured struct {
		from   *node
		packet []byte
	}
	var tape []captured
	w.tap = func(from *node, _ netip.AddrPort, packet []byte) { tape = append(tape, captured{from, packet}) }
	a, b := w.pair()
	w.run(100 * ms)
	a.Close(w.now, b.id)
	w.run(100 * ms)
	w.connect(a, b)
	f := writes(a, b)
	w.run(300 * ms)

	elsewhere, answered := a.addr(9), 0
	w.tap = func(_ *node, to netip.AddrPort, packet []byte) {
		if to == elsewhere {
			answered += len(packet)
		}
	}
	for _, pause := range []time.Duration{time.Second, ticketLife, 0} {
		for _, c := range tape {
			answered = 0
			w.nodes[1-c.from.index].receive(elsewhere, c.packet)
			if w.run(20 * ms); answered > len(c.packet) {
				t.Fatalf("kind %d: %d bytes drew %d", c.packet[1], len(c.packet), answered)
			}
		}
		w.run(pause)
	}
	f.finish(time.Second)
	expectEvents(t, 2, 1, a, b)
}

func TestASecondProcessWithTheSameIDIsRefused(t *testing.T) {
	w := newWorld(t, 1, lan())
	a, b := w.pair()
	w.run(5 * time.Second)
	twin := w.add(a.id)
	for range 10 {
		twin.dial(b)
		w.run(200 * ms)
	}
	expectRefusal(t, twin, b, ErrDuplicateID)
	expectEvents(t, 1, 0, a, b)

	// Of two that meet, only the newer is told.
	twin.refusals = nil
	for range 5 {
		a.dial(twin)
		twin.dial(a)
	}
	if w.run(time.Second); len(a.refusals) > 0 || len(twin.refusals) == 0 {
		t.Fatalf("first %v, second %v", a.refusals, twin.refusals)
	}
}

func TestARestartedPeerRelinks(t *testing.T) {
	for _, kind := range []func() *medium{lan, satellite} {
		for _, port := range []uint16{1, 2} {
			m := kind().losing(0, 0)
			w, a, b := warmPair(t, 1, m)
			timeout := b.info(a).Timeout
			a = w.start(0, a.id, "secret")
			a.port = port
			a.dial(b)
			w.within(timeout+3*(m.rtt+m.jitter)+50*ms, "relinked", func() bool { return linked(a, b) })
			expectEvents(t, 2, 1, b)
			if len(a.refusals) > 0 {
				t.Fatal(a.refusals)
			}
		}
	}
}

func TestKeysChangeWithThePacketNumber(t *testing.T) {
	w, a, b := warmPair(t, 1, radio())
	w.media[0].cut(true)
	w.run(30 * ms)
	l := a.links[0]
	l.abandonFlight()
	l.flight.first = keyPackets - 50
	w.media[0].cut(false)
	f := feed(a, b, 10)
	w.run(time.Second)
	f.finish(time.Second)
	expectEvents(t, 1, 0, a, b)
	if l.session.out.first < keyPackets {
		t.Fatal("the key never changed")
	}
}

// A probe that waited for a frozen peer seems to have had a round trip of seconds.
func TestASlowHandshakeOnADeadPathHoldsUpNoOther(t *testing.T) {
	first, second := cleanLAN(), cleanLAN()
	w := newWorld(t, 1, first, second)
	a, b := w.add("a"), w.add("b")
	second.cut(true)
	b.freeze(3 * time.Second)
	a.dial(b)
	w.within(4*time.Second, "a handshake", func() bool { return len(a.attempts) > 0 })
	first.cut(true)
	second.cut(false)
	for range 4 {
		a.dial(b)
		w.run(250 * ms)
	}
	w.within(0, "a link on the other path", func() bool { return linked(a, b) })
}
