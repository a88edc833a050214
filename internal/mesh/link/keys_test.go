package link

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"time"
)

func TestANodesKeysOpenNoneOfItsEarlierTraffic(t *testing.T) {
	w, a, b := warmPair(t, 1, radio())
	var tape [][]byte
	w.tap = func(from *node, _ netip.AddrPort, packet []byte) {
		if from == a && packet[1] == kindData {
			tape = append(tape, slices.Clone(packet))
		}
	}
	opened := func() (count int) {
		for _, packet := range tape {
			stolen := *b.links[0].session
			p, _ := parseData(slices.Clone(packet))
			if _, ok := stolen.open(p); ok {
				count++
			}
		}
		return count
	}
	f := feed(a, b, 0.1)
	w.run(time.Second)
	if w.tap = nil; opened() != len(tape) || len(tape) == 0 {
		t.Fatalf("the present keys open %d of %d packets", opened(), len(tape))
	}
	w.run(2*time.Minute + time.Second)
	f.finish(time.Second)
	expectEvents(t, 1, 0, a, b)
	if opened() > 0 {
		t.Fatalf("%d packets can be opened 2 minutes later", opened())
	}
}

// Two machines go on from one snapshot, with random numbers of their own.
func TestTwoCopiesOfASessionShareNoKeystream(t *testing.T) {
	w, a, _ := warmPair(t, 1, cleanLAN())
	var packets [][]byte
	w.tap = func(_ *node, _ netip.AddrPort, packet []byte) { packets = append(packets, slices.Clone(packet)) }
	l := a.links[0]
	for range 2 {
		l.abandonFlight()
		l.flight.first = 5000
		l.emit(w.now, l.paths.current.addr, append(l.begin(), make([]byte, 32)...), sent{})
	}
	first, _ := parseData(packets[0])
	second, _ := parseData(packets[1])
	if first.number != second.number || bytes.Equal(first.sealed[:32], second.sealed[:32]) {
		t.Fatalf("packets %d and %d have the same keystream", first.number, second.number)
	}
}

// The hypervisor has not told the kernel, so both draw the same random numbers.
func TestTwoCopiesThatDrawAlikeSealOtherPacketsUnderOtherNonces(t *testing.T) {
	w, a, _ := warmPair(t, 1, cleanLAN())
	salts := map[uint32]bool{}
	for content := range uint64(1000) {
		s := *a.links[0].session
		_, salt := s.seal(w.now, binary.LittleEndian.AppendUint64(s.appendHeader(a.begin(kindData), 5000), content), 5000, 7)
		salts[salt] = true
	}
	if len(salts) != 1000 {
		t.Fatalf("1,000 packets had %d nonces", len(salts))
	}
}

// A stranger draws a signed "gone" with junk before the session exists, and hands it on later.
func TestAGoneThatAnswersNoPacketOfTheLinkEndsNothing(t *testing.T) {
	w := newWorld(t, 1, cleanLAN())
	a, b := w.add("a"), w.add("b")
	var gone []byte
	w.tap = func(_ *node, _ netip.AddrPort, packet []byte) {
		switch packet[1] {
		case kindHello:
			junk := binary.LittleEndian.AppendUint32([]byte{version, kindData}, binary.LittleEndian.Uint32(packet[prefixSize:]))
			w.after(0, func() { a.receive(a.addr(9), append(junk, make([]byte, 40)...)) })
		case kindGone:
			gone = slices.Clone(packet)
		}
	}
	w.connect(a, b)
	if w.run(time.Second); gone == nil {
		t.Fatal("the junk drew no answer")
	}
	b.receive(a.addr(0), gone)
	w.run(time.Second)
	expectEvents(t, 1, 0, a, b)
}
