package emulator

import (
	"encoding/binary"
	"net"
	"net/netip"
	"testing"
	"time"

	"atoll/test/drill/netmodel"
	"atoll/test/drill/scenario"
	"atoll/test/drill/topology"
)

const threeSites = `
sites:
  - {name: a, nodes: 2, ram_gib: [8], lan: {rtt: 2ms, mbit: 100}}
  - {name: b, nodes: 1, ram_gib: [8], lan: {rtt: 2ms, mbit: 100}}
  - {name: c, nodes: 1, ram_gib: [8], lan: {rtt: 2ms, mbit: 100}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 20ms, mbit: 10, mtu: 1280}
  - {name: bc, between: [b, c], kind: radio, rtt: 20ms, mbit: 10}
`

const (
	a0, a1, b0, c0 = 0, 1, 2, 3
	ab, bc         = 0, 1
	ms             = time.Millisecond
)

func parse(t testing.TB, text string) *scenario.Scenario {
	sc, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return sc
}

// bench is an emulator with a plain socket in place of each node.
type bench struct {
	testing.TB
	*Emulator
	state *topology.Topology
	conns []*net.UDPConn
}

func newBench(t testing.TB, sc *scenario.Scenario) *bench {
	b := &bench{TB: t, state: topology.New(sc)}
	var ports []uint16
	for range sc.Nodes() {
		conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: nodeIP[:]})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		b.conns, ports = append(b.conns, conn), append(ports, conn.LocalAddr().(*net.UDPAddr).AddrPort().Port())
	}
	var err error
	if b.Emulator, err = Start(sc, ports); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(b.Close)
	return b
}

func (b *bench) apply(text string, readdress ...int) {
	e, err := b.scenario.ParseEvent(text)
	if err == nil {
		err = b.state.Apply(e)
	}
	if err == nil {
		err = b.Set(b.state.Clone(), readdress...)
	}
	if err != nil {
		b.Fatal(err)
	}
}

func (b *bench) send(from int, to netip.AddrPort, data []byte) {
	if _, err := b.conns[from].WriteToUDPAddrPort(data, to); err != nil {
		b.Fatal(err)
	}
}

func (b *bench) receive(node int) ([]byte, netip.AddrPort) {
	b.Helper()
	buffer := make([]byte, 1<<16)
	b.conns[node].SetReadDeadline(time.Now().Add(5 * time.Second))
	size, from, err := b.conns[node].ReadFromUDPAddrPort(buffer)
	if err != nil {
		b.Fatal(err)
	}
	return buffer[:size], from
}

// expectDrop fails unless act leads to just the drops in want.
func (b *bench) expectDrop(want Drops, act func()) {
	b.Helper()
	b.ResetStats()
	act()
	for deadline := time.Now().Add(5 * time.Second); b.Stats().Dropped != want; time.Sleep(ms) {
		if time.Now().After(deadline) {
			b.Fatalf("got %+v, want drops %+v", b.Stats(), want)
		}
	}
}

func (b *bench) expectNoPath(from int, to netip.AddrPort) {
	b.Helper()
	b.expectDrop(Drops{NoPath: 1}, func() { b.send(from, to, nil) })
}

func TestAnAnswerTakesThePathOfItsQuestion(t *testing.T) {
	b := newBench(t, parse(t, threeSites))
	for _, c := range []struct {
		netmodel.Route
		size int
		rtt  time.Duration
	}{{netmodel.Route{From: a0, To: a1, Link: netmodel.LAN}, 60000, 2 * ms}, {netmodel.Route{From: a1, To: b0, Link: ab}, 1252, 20 * ms}, {netmodel.Route{From: c0, To: b0, Link: bc}, 0, 20 * ms}} {
		sent := time.Now()
		b.send(c.From, b.LinkAddress(c.To, c.Link), make([]byte, c.size))
		data, asker := b.receive(c.To)
		b.send(c.To, asker, data)
		data, answerer := b.receive(c.From)
		if asker != b.LinkAddress(c.From, c.Link) || answerer != b.LinkAddress(c.To, c.Link) || len(data) != c.size {
			t.Errorf("%+v: asked from %s, and %d bytes came back from %s", c, asker, len(data), answerer)
		}
		if took := time.Since(sent); took < c.rtt {
			t.Errorf("%+v: took only %s", c, took)
		}
	}
	if stats := b.Stats(); stats.Delivered != 6 || stats.Links[ab].Bytes != 2*1280 {
		t.Errorf("%+v", stats)
	}
}

func TestOnlyTheScenariosPathsCarryPackets(t *testing.T) {
	b := newBench(t, parse(t, threeSites))
	b.expectNoPath(a0, b.LANAddress(b0))
	b.expectNoPath(a0, b.LinkAddress(c0, bc))
	b.expectNoPath(a0, b.LinkAddress(a1, ab))
	b.expectDrop(Drops{TooBig: 1}, func() { b.send(a0, b.LinkAddress(b0, ab), make([]byte, 1253)) })

	b.apply("{do: split, sides: [[a-1], [rest]]}")
	b.expectNoPath(a0, b.LANAddress(a1))
	b.apply("{do: link, name: ab, one_way: a}")
	b.expectNoPath(b0, b.LinkAddress(a0, ab))
	b.send(a0, b.LinkAddress(b0, ab), nil)
	b.receive(b0)

	b.apply("{do: link, name: bc, loss: 1}")
	b.expectDrop(Drops{Lost: 1}, func() { b.send(b0, b.LinkAddress(c0, bc), nil) })
}

func TestACutAlsoEndsPacketsInFlight(t *testing.T) {
	b := newBench(t, parse(t, threeSites))
	b.apply("{do: link, name: ab, rtt: 1s}")
	b.expectDrop(Drops{NoPath: 1}, func() {
		b.send(a0, b.LinkAddress(b0, ab), nil)
		for b.Stats().Links[ab].Bytes == 0 {
			time.Sleep(ms)
		}
		b.apply("{do: link, name: ab, up: false}")
	})
}

func TestAReaddressedNodeLosesItsOldAddresses(t *testing.T) {
	b := newBench(t, parse(t, threeSites))
	for range generations + 1 {
		old := b.LANAddress(a0)
		b.apply("{do: readdress, node: a-0}", a0)
		b.expectNoPath(a1, old)
	}
	b.send(a0, b.LinkAddress(b0, ab), nil)
	_, moved := b.receive(b0)
	b.send(b0, moved, nil)
	b.receive(a0)
}

func TestPacketsKeepTheirOrderWithoutJitter(t *testing.T) {
	b := newBench(t, parse(t, threeSites))
	const packets = 100
	for i := range uint32(packets) {
		b.send(a0, b.LinkAddress(b0, ab), binary.BigEndian.AppendUint32(make([]byte, i%7*50), i))
	}
	for i := range uint32(packets) {
		if data, _ := b.receive(b0); binary.BigEndian.Uint32(data[len(data)-4:]) != i {
			t.Fatalf("packet %d is out of order", i)
		}
	}
}

func TestForwardingDoesNotAllocate(t *testing.T) {
	b := newBench(t, parse(t, threeSites))
	to, buffer := b.LANAddress(a1), make([]byte, 100)
	b.conns[a1].SetReadDeadline(time.Now().Add(10 * time.Second))
	if allocations := testing.AllocsPerRun(100, func() {
		b.send(a0, to, buffer)
		if _, _, err := b.conns[a1].ReadFromUDPAddrPort(buffer); err != nil {
			t.Fatal(err)
		}
	}); allocations > 0 {
		t.Errorf("%g allocations a packet", allocations)
	}
}
