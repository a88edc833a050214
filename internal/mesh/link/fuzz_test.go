package link

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"
)

// FuzzReceive gives a linked node arbitrary packets, bare and signed. Since a
// packet's session must fit, neither kind may harm the link.
func FuzzReceive(f *testing.F) {
	w := newWorld(f, 2, cleanLAN())
	w.tap = func(_ *node, _ netip.AddrPort, packet []byte) {
		f.Add(packet)
		f.Add(packet[:len(packet)-macSize])
	}
	w.pair()
	f.Fuzz(func(t *testing.T, packet []byte) {
		w := newWorld(t, 1, cleanLAN())
		a, b := w.pair()
		b.receive(a.addr(9), packet)
		b.receive(a.addr(9), a.keyring[0].sign(slices.Clone(packet), 0))
		flow := writes(a, b)
		w.run(50 * ms)
		flow.finish(time.Second)
		expectEvents(t, 1, 0, a, b)
	})
}

// FuzzFrames gives a busy link arbitrary frames as if its peer had sealed them.
// The link may drop, but only once.
func FuzzFrames(f *testing.F) {
	f.Add([]byte{frameStream, 0, 3, 2, 'h', 'i', frameHave + 1, 1, frameAck, 2, 0, 0, 1, 1, frameHurry})
	f.Add([]byte{frameRepair, 1, 2, 3, 9, 9, 9, frameSymbol, 1, 4, frameStream, 0, 1, 0})
	f.Add([]byte{framePing, 1, 2, framePong, 1, 2, 6, 127, 0, 0, 1, 1, 0, frameGoodbye})
	f.Add([]byte{frameStream, 0, 5, 0xff, 0xff, 0xff, 0xff, 0x7f})
	f.Fuzz(func(t *testing.T, frames []byte) {
		w := newWorld(t, 1, cleanLAN())
		a, b := w.pair()
		b.Send(a.id, Write, noiseBytes[:5000])
		b.step()
		l := b.links[0]
		l.receive(w.now, a.addr(0), l.arrivals.largest+2, frames[:min(len(frames), l.frameRoom())])
		b.step()
		w.run(time.Second)
		if b.ups != 1 || b.downs > 1 {
			t.Fatalf("%d ups, %d downs", b.ups, b.downs)
		}
	})
}

// FuzzRepairs loses any of a window's symbols, and rebuilds them from repairs alone.
func FuzzRepairs(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(seed, uint8(seed))
	}
	f.Fuzz(func(t *testing.T, seed uint64, losses uint8) {
		r := rand.New(rand.NewPCG(seed, 0))
		c, d := encoder{first: 1, end: 1}, new(decoder)
		var lost [][]byte
		rebuilt := func(symbol []byte) {
			lost = slices.DeleteFunc(lost, func(want []byte) bool {
				return bytes.Equal(bytes.TrimRight(symbol, "\x00"), bytes.TrimRight(want, "\x00"))
			})
		}
		for _, rank := range r.Perm(repairWindow) {
			symbol := noiseBytes[r.IntN(4096):][:1+r.IntN(maxSymbol)]
			if number := c.add(symbol, repairWindow); rank < int(losses)%(maxRepairs-4) {
				lost = append(lost, symbol)
			} else {
				d.addSymbol(number, symbol, rebuilt)
			}
		}
		for packet := range uint64(len(lost) + 4) {
			frame := c.appendRepair(make([]byte, 0, MaxPacket), packet)
			d.addRepair(repair{packet, c.first, c.end, frame[len(frame)-c.size():]}, rebuilt)
		}
		atMost(t, "symbols not rebuilt", len(lost), 0)
	})
}
