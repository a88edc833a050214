package node

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"atoll/internal/link"
)

const (
	batchPackets = 32
	socketBuffer = 8 << 20
)

// A udpSocket moves packets in batches, and never blocks. Only the loop uses it.
type udpSocket struct {
	fd      uintptr  // unknown to Go's poller
	watched *os.File // a copy of it that the poller has; nil while the loop rests
	ring    func()
	local   netip.AddrPort
	six     bool // an IPv6 socket, which carries IPv4 too if it is a wildcard
	in, out batch
	queued  int // packets in out
	packets []packet
}

type packet struct {
	addr netip.AddrPort
	data []byte
}

// A batch is the arguments of recvmmsg or sendmmsg.
type batch struct {
	headers [batchPackets]struct {
		unix.Msghdr
		length uint32
	}
	vectors [batchPackets]unix.Iovec
	addrs   [batchPackets]unix.RawSockaddrInet6 // or the shorter Inet4
	data    [batchPackets][link.MaxPacket]byte
}

func (b *batch) init() {
	for i := range b.headers {
		b.vectors[i].Base = &b.data[i][0]
		b.vectors[i].SetLen(link.MaxPacket)
		b.headers[i].Msghdr = unix.Msghdr{
			Name: (*byte)(unsafe.Pointer(&b.addrs[i])), Namelen: unix.SizeofSockaddrInet6, Iov: &b.vectors[i], Iovlen: 1,
		}
	}
}

// listenUDP opens the socket. It calls ring when packets come.
func listenUDP(address string, ring func(), log *slog.Logger) (*udpSocket, error) {
	addr, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return nil, err
	}
	conn, err := net.ListenUDP("udp", addr)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	local := conn.LocalAddr().(*net.UDPAddr).AddrPort()
	s := &udpSocket{ring: ring, local: netip.AddrPortFrom(local.Addr().Unmap(), local.Port())}
	s.in.init()
	s.out.init()
	raw, err := conn.SyscallConn()
	if err == nil {
		err = errors.Join(raw.Control(func(fd uintptr) { s.fd = fd }), conn.SetReadBuffer(socketBuffer), conn.SetWriteBuffer(socketBuffer))
	}
	if err == nil {
		s.fd, err = duplicate(s.fd)
	}
	if err != nil {
		return nil, err
	}
	if err := s.watch(true); err != nil {
		s.close()
		return nil, err
	}
	s.six = s.local.Addr().Is6()
	if size, err := unix.GetsockoptInt(int(s.fd), unix.SOL_SOCKET, unix.SO_RCVBUF); err == nil && size < socketBuffer/4 {
		log.Warn("the UDP receive buffer is small, so bursts may be lost: raise net.core.rmem_max", "bytes", size, "wanted", socketBuffer)
	}
	return s, nil
}

func duplicate(fd uintptr) (uintptr, error) {
	other, err := unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0)
	return uintptr(other), err
}

// watch starts or stops the ringing. While it is stopped, a packet wakes no thread.
func (s *udpSocket) watch(on bool) error {
	if on == (s.watched != nil) {
		return nil
	}
	if !on {
		s.watched.Close()
		s.watched = nil
		return nil
	}
	fd, err := duplicate(s.fd)
	if err != nil {
		return err
	}
	s.watched = os.NewFile(fd, "udp")
	return ringOnInput(s.watched, s.ring)
}

func (s *udpSocket) close() {
	_ = s.watch(false) // cannot fail
	unix.Close(int(s.fd))
}

// receive returns waiting packets, which are valid until the next call. Fewer
// than batchPackets means that no more were waiting.
func (s *udpSocket) receive() []packet {
	s.packets = s.packets[:0]
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, s.fd, uintptr(unsafe.Pointer(&s.in.headers[0])), batchPackets, 0, 0, 0)
	if errno != 0 {
		return nil
	}
	for i := range n {
		// An oversized packet arrives cut short, and fails its authentication.
		s.packets = append(s.packets, packet{readAddr(&s.in.addrs[i]), s.in.data[i][:s.in.headers[i].length]})
	}
	return s.packets
}

// send queues a copy of data for the next flush.
func (s *udpSocket) send(to netip.AddrPort, data []byte) {
	if len(data) > link.MaxPacket {
		panic("packet larger than link.MaxPacket")
	}
	if !s.six && !to.Addr().Unmap().Is4() {
		return
	}
	if s.queued == batchPackets {
		s.flush()
	}
	writeAddr(&s.out.addrs[s.queued], to, s.six)
	s.out.vectors[s.queued].SetLen(copy(s.out.data[s.queued][:], data))
	s.queued++
}

// flush sends the queued packets. One that the kernel refuses, for want of a
// route or of room, is lost like any other, and the link deals with it.
func (s *udpSocket) flush() {
	for next := 0; next < s.queued; {
		n, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, s.fd, uintptr(unsafe.Pointer(&s.out.headers[next])), uintptr(s.queued-next), 0, 0, 0)
		if errno != 0 {
			n = 1
		}
		next += int(n)
	}
	s.queued = 0
}

func portBytes(raw *unix.RawSockaddrInet6) []byte { return (*[2]byte)(unsafe.Pointer(&raw.Port))[:] }

func readAddr(raw *unix.RawSockaddrInet6) netip.AddrPort {
	ip := netip.AddrFrom16(raw.Addr).Unmap()
	if raw.Family == unix.AF_INET {
		ip = netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(raw)).Addr)
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(portBytes(raw)))
}

func writeAddr(raw *unix.RawSockaddrInet6, addr netip.AddrPort, six bool) {
	if six {
		*raw = unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: addr.Addr().As16()}
	} else {
		*(*unix.RawSockaddrInet4)(unsafe.Pointer(raw)) = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: addr.Addr().As4()}
	}
	binary.BigEndian.PutUint16(portBytes(raw), addr.Port())
}
