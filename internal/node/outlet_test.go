package node

import (
	"log/slog"
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"

	"atoll/internal/mesh/link"
	"atoll/test/drill/netns"
)

func TestAStuckPathHoldsUpNoOther(t *testing.T) {
	for _, address := range []string{":0", "192.0.2.1:0"} {
		t.Run(address, func(t *testing.T) {
			netns.Enter(t)
			peer := openSockets(t)[0]
			s, err := listenUDP(address, slog.New(slog.DiscardHandler))
			if err != nil {
				t.Fatal(err)
			}
			defer s.close()
			if err := unix.SetsockoptInt(int(s.fd), unix.SOL_SOCKET, unix.SO_SNDBUF, 212992/2); err != nil { // the stock size
				t.Fatal(err)
			}
			only := func(at *udpSocket) packet {
				_, _ = unix.Poll([]unix.PollFd{{Fd: int32(at.fd), Events: unix.POLLIN}}, 1000) // receive shows a failure
				got := at.receive()
				if len(got) != 1 {
					t.Fatalf("%d packets came to %v", len(got), at.local)
				}
				return got[0]
			}
			for i := range 10000 {
				s.send(netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(2 + i%200)}), 9), make([]byte, link.MaxPacket))
				s.send(peer.local, []byte("there"))
				s.flush()
				from := only(peer).addr
				if from.Port() != s.local.Port() {
					t.Fatalf("a packet came from %v", from)
				}
				peer.send(from, []byte("back"))
				peer.flush()
				only(s)
			}
			if second, err := listenUDP(s.local.String(), slog.New(slog.DiscardHandler)); err == nil {
				second.close()
				t.Error("a second node could take the port")
			}
		})
	}
}
