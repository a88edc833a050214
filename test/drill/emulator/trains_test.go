package emulator

import (
	"bytes"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestPacketsThatPassTogetherStayApartAndInOrder(t *testing.T) {
	const size = 100
	b := newBench(t, parse(t, "sites: [{name: a, nodes: 2, ram_gib: [8], lan: {rtt: 20ms, mbit: 100000}}]"))
	raw, err := b.conns[a0].SyscallConn()
	if err == nil {
		_ = raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_UDP, unix.UDP_SEGMENT, size) })
	}
	if err != nil {
		t.Skip("this kernel sends no trains:", err)
	}
	var want [][]byte
	for _, length := range []int{(longestTrain+2)*size + 30, 30, 3 * size, size + 1} {
		train := make([]byte, length)
		for i := range train {
			train[i] = byte(len(want) + i/size)
		}
		b.send(a0, b.LANAddress(a1), train)
		want = slices.AppendSeq(want, slices.Chunk(train, size))
	}
	for i, packet := range want {
		if got, from := b.receive(a1); !bytes.Equal(got, packet) || from != b.LANAddress(a0) {
			t.Fatalf("packet %d: got %v from %s", i, got, from)
		}
	}
}
