package link

import (
	"net/netip"
	"testing"
	"time"
)

// directly joins two linked nodes with no emulator, losing every fiftieth
// packet. Each call of the result carries one message and takes 1 ms.
func directly(w *world, a, b *node) (carry func(size int)) {
	type flying struct {
		to     *node
		at     time.Duration
		size   int
		packet [MaxPacket]byte
	}
	var air queue[flying]
	var landed flying
	count := 0
	for _, n := range []*node{a, b} {
		n.cfg.Send = func(_ netip.AddrPort, packet []byte) {
			if count++; count%50 != 0 {
				f := flying{to: w.nodes[1-n.index], at: w.now + w.media[0].rtt/2}
				f.size = copy(f.packet[:], packet)
				air.push(f)
			}
		}
	}
	return func(size int) {
		w.now += ms
		for air.len() > 0 && air.at(0).at <= w.now {
			landed = air.pop()
			landed.to.Receive(w.now, w.nodes[1-landed.to.index].addr(0), landed.packet[:landed.size])
		}
		a.Send(b.id, Feed, noiseBytes[:size])
		a.Step(w.now)
		b.Step(w.now)
	}
}

func TestTheOnlyAllocationIsTheMessage(t *testing.T) {
	carry := directly(warmPair(t, 1, radio()))
	for range 1000 {
		carry(2300)
	}
	atMost(t, "allocations for two packets", testing.AllocsPerRun(1000, func() { carry(2300) }), 1)
}

// BenchmarkFeed is both ends' work for one message of an 18 Mbit/s feed at 2% loss.
func BenchmarkFeed(b *testing.B) {
	for _, nm := range fastMedia[:2] {
		b.Run(nm.name, func(b *testing.B) {
			carry := directly(warmPair(b, 1, nm.make()))
			b.ReportAllocs()
			for b.Loop() {
				carry(2300)
			}
		})
	}
}

func BenchmarkIdleStepWith50Links(b *testing.B) {
	w := newWorld(b, 1, cleanLAN())
	hub := w.add("hub")
	for i := range 50 {
		w.connect(hub, w.add(string(rune('A'+i))))
	}
	for b.Loop() {
		hub.Step(w.now)
	}
}
