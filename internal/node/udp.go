package node

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"atoll/internal/mesh/link"
)

const (
	batchPackets = 32
	socketBuffer = 8 << 20
	// maxTrain is the most bytes that the kernel joins into one message.
	maxTrain  = 64 << 10
	noteBytes = 7 * 8
)

// A udpSocket moves packets in batches, and never blocks. Only the loop uses it.
//
// Packets of one size for one address, and perhaps a shorter last one, pass through
// the kernel as one message, a train (UDP_SEGMENT, UDP_GRO). On the wire they are apart.
type udpSocket struct {
	fd      uintptr // unknown to Go's poller
	outlet  uintptr // sends: fd, until its buffer has been full
	local   netip.AddrPort
	six     bool // an IPv6 socket, which carries IPv4 too if it is a wildcard
	in, out batch
	packets []packet // received
	queue   []packet // to send; they lie end to end in out.data
	queued  int      // bytes
	trains  bool     // the kernel can send them
}

type packet struct {
	addr   netip.AddrPort
	data   []byte
	waited time.Duration // since the kernel got it
}

// A batch is the arguments of recvmmsg or sendmmsg.
type batch struct {
	headers [batchPackets]struct {
		unix.Msghdr
		length uint32
	}
	vectors [batchPackets]unix.Iovec
	addrs   [batchPackets]unix.RawSockaddrInet6 // or the shorter Inet4
	notes   [batchPackets][7]uint64             // control messages: the time of arrival, and the size of a train's packets
	data    []byte
}

// init gives each message room bytes. Pages that are never used cost no memory.
func (b *batch) init(room int) {
	b.data = make([]byte, batchPackets*room)
	for i := range b.headers {
		b.vectors[i].Base = &b.data[i*room]
		b.vectors[i].SetLen(room)
		b.headers[i].Msghdr = unix.Msghdr{
			Name: (*byte)(unsafe.Pointer(&b.addrs[i])), Namelen: unix.SizeofSockaddrInet6, Iov: &b.vectors[i], Iovlen: 1,
			Control: (*byte)(unsafe.Pointer(&b.notes[i])),
		}
		b.headers[i].SetControllen(noteBytes)
	}
}

// listenUDP opens the socket.
func listenUDP(address string, log *slog.Logger) (*udpSocket, error) {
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
	s := &udpSocket{local: netip.AddrPortFrom(local.Addr().Unmap(), local.Port())}
	s.in.init(maxTrain)
	s.out.init(link.MaxPacket)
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
	s.outlet = s.fd
	s.six = s.local.Addr().Is6()
	s.trains = unix.SetsockoptInt(int(s.fd), unix.IPPROTO_UDP, unix.UDP_SEGMENT, 0) == nil
	_ = unix.SetsockoptInt(int(s.fd), unix.IPPROTO_UDP, unix.UDP_GRO, 1)       // without it, packets come singly
	_ = unix.SetsockoptInt(int(s.fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) // without it, none seems to wait
	s.warnOfSmallBuffers(log)
	return s, nil
}

func (s *udpSocket) warnOfSmallBuffers(log *slog.Logger) {
	check := func(option int, warning string) {
		if size, err := unix.GetsockoptInt(int(s.fd), unix.SOL_SOCKET, option); err == nil && size < socketBuffer/4 {
			log.Warn(warning, "bytes", size, "wanted", socketBuffer)
		}
	}
	check(unix.SO_RCVBUF, "the UDP receive buffer is small, so bursts may be lost: raise net.core.rmem_max")
	check(unix.SO_SNDBUF, "the UDP send buffer is small, so bursts may be lost: raise net.core.wmem_max")
}

func duplicate(fd uintptr) (uintptr, error) {
	other, err := unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0)
	return uintptr(other), err
}

func (s *udpSocket) close() {
	s.useOutlet(s.fd)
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
	now := time.Now()
	for i := range n {
		header, from := &s.in.headers[i], readAddr(&s.in.addrs[i])
		train, size := s.in.data[i*maxTrain:][:header.length], int(header.length)
		var waited time.Duration
		for notes := unsafe.Slice(header.Control, header.Controllen); len(notes) > 0; {
			var note unix.Cmsghdr
			var value []byte
			note, value, notes, _ = unix.ParseOneSocketControlMessage(notes) // an error ends them
			if note.Level == unix.IPPROTO_UDP && note.Type == unix.UDP_GRO {
				size = int(binary.NativeEndian.Uint32(value))
			} else if note.Level == unix.SOL_SOCKET && note.Type == unix.SCM_TIMESTAMPNS {
				waited = now.Sub(time.Unix((*unix.Timespec)(unsafe.Pointer(&value[0])).Unix()))
			}
		}
		header.SetControllen(noteBytes)
		if len(train) == 0 { // it counts, or a full batch would pass for the last
			s.packets = append(s.packets, packet{addr: from})
		}
		for data := range slices.Chunk(train, max(size, 1)) {
			// An oversized packet is cut short, and fails its authentication.
			s.packets = append(s.packets, packet{from, data[:min(len(data), link.MaxPacket)], waited})
		}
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
	if len(s.queue) == batchPackets {
		s.flush()
	}
	s.queue = append(s.queue, packet{addr: to, data: append(s.out.data[s.queued:s.queued], data...)})
	s.queued += len(data)
}

// flush sends the queued packets. One that the kernel refuses, for want of a
// route or of room, is lost like any other, and the link deals with it.
func (s *udpSocket) flush() {
	// The kernel gives the same errors for a bad address, so trains are to blame only if a packet then goes alone.
	retrying, renewed := false, false
	for rest := s.queue; len(rest) > 0; {
		var ends [batchPackets]int // in rest, of each message
		messages := 0
		for end := 0; end < len(rest); messages++ {
			end += s.prepare(messages, rest[end:])
			ends[messages] = end
		}
		n, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, s.outlet, uintptr(unsafe.Pointer(&s.out.headers[0])), uintptr(messages), 0, 0, 0)
		switch {
		case errno == 0:
			rest = rest[ends[n-1]:]
		case errno == unix.EAGAIN && !renewed:
			renewed = true
			s.renewOutlet()
			continue
		case ends[0] > 1 && (errno == unix.EIO || errno == unix.EINVAL || errno == unix.EMSGSIZE):
			s.trains, retrying = false, true // perhaps some device or path cannot take them
			continue
		default:
			rest, s.trains = rest[ends[0]:], s.trains || retrying
		}
		retrying = false
	}
	s.queue, s.queued = s.queue[:0], 0
}

// prepare makes message i from the front of packets, and returns how many it took.
func (s *udpSocket) prepare(i int, packets []packet) int {
	first, n := packets[0], 1
	size, bytes := len(first.data), len(first.data)
	for ; s.trains && n < len(packets) && bytes == n*size && packets[n].addr == first.addr && len(packets[n].data) <= size; n++ {
		bytes += len(packets[n].data)
	}
	writeAddr(&s.out.addrs[i], first.addr, s.six)
	s.out.vectors[i].Base = unsafe.SliceData(first.data)
	s.out.vectors[i].SetLen(bytes)
	s.out.headers[i].SetControllen(0)
	if n > 1 {
		c := (*unix.Cmsghdr)(unsafe.Pointer(&s.out.notes[i]))
		c.Level, c.Type = unix.IPPROTO_UDP, unix.UDP_SEGMENT
		c.SetLen(unix.CmsgLen(2))
		binary.NativeEndian.PutUint16(unsafe.Slice(s.out.headers[i].Control, noteBytes)[unix.CmsgLen(0):], uint16(size))
		s.out.headers[i].SetControllen(unix.CmsgSpace(2))
	}
	return n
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
