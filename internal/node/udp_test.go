package node

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"atoll/internal/link"
)

func TestTrainsArriveAsTheirPackets(t *testing.T) {
	var sockets [3]*udpSocket
	for i := range sockets {
		s, err := listenUDP("127.0.0.1:0", func() {}, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		defer s.close()
		sockets[i] = s
	}
	rng, sizes := rand.New(rand.NewPCG(1, 1)), []int{link.MaxPacket, link.MaxPacket, link.MaxPacket, 700, 30}
	for range 100 {
		var want [2][][]byte
		for i := range 50 {
			to, data := rng.IntN(8)/7, bytes.Repeat([]byte{byte(i)}, sizes[rng.IntN(len(sizes))])
			sockets[2].send(sockets[to].local, data)
			want[to] = append(want[to], data)
		}
		sockets[2].flush()
		for to, rest := range want {
			for deadline := time.Now().Add(5 * time.Second); len(rest) > 0; {
				if time.Now().After(deadline) {
					t.Fatalf("%d packets did not come", len(rest))
				}
				for _, p := range sockets[to].receive() {
					if len(rest) == 0 || p.addr != sockets[2].local || !bytes.Equal(p.data, rest[0]) {
						t.Fatalf("got a wrong packet of %d bytes from %v", len(p.data), p.addr)
					}
					rest = rest[1:]
				}
			}
		}
	}
}
