package node

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"atoll/internal/mesh/link"
)

func openSockets(t *testing.T) (sockets [3]*udpSocket) {
	for i := range sockets {
		s, err := listenUDP("127.0.0.1:0", slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(s.close)
		sockets[i] = s
	}
	return sockets
}

func TestTrainsArriveAsTheirPackets(t *testing.T) { exchange(t, openSockets(t)) }

// The kernel refuses trains without checksums, as it does on a device that cannot segment.
func TestPacketsGoSinglyWhereTrainsCannot(t *testing.T) {
	sockets := openSockets(t)
	if err := unix.SetsockoptInt(int(sockets[2].fd), unix.SOL_SOCKET, unix.SO_NO_CHECK, 1); err != nil {
		t.Fatal(err)
	}
	if exchange(t, sockets); sockets[2].trains {
		t.Error("trains are still on")
	}
}

func TestABadAddressLeavesTrainsOn(t *testing.T) {
	sockets := openSockets(t)
	for range 3 {
		sockets[2].send(netip.AddrPortFrom(sockets[0].local.Addr(), 0), []byte("refused by the kernel"))
	}
	if exchange(t, sockets); !sockets[2].trains {
		t.Error("trains are off")
	}
}

func TestEmptyPacketsDoNotHideThoseBehindThem(t *testing.T) {
	to := openSockets(t)[0]
	from, err := net.Dial("udp", to.local.String())
	if err != nil {
		t.Fatal(err)
	}
	defer from.Close()
	for range batchPackets + 1 {
		if _, err := from.Write(nil); err != nil {
			t.Fatal(err)
		}
	}
	time.Sleep(50 * time.Millisecond)
	if got := len(to.receive()); got != batchPackets {
		t.Errorf("%d packets came, which says that no more wait", got)
	}
}

func TestAPacketTellsHowLongItWaited(t *testing.T) {
	sockets := openSockets(t)
	time.Sleep(50 * time.Millisecond) // the kernel starts stamping a little later
	sent := time.Now()
	sockets[1].send(sockets[0].local, []byte("hello"))
	sockets[1].flush()
	time.Sleep(100 * time.Millisecond)
	if got := sockets[0].receive(); len(got) != 1 || got[0].waited < 50*time.Millisecond || got[0].waited > time.Since(sent) {
		t.Errorf("got %+v after %v", got, time.Since(sent))
	}
}

func exchange(t *testing.T, sockets [3]*udpSocket) {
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
