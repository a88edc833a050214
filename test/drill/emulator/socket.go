package emulator

import (
	"encoding/binary"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The calls on a packet's path never block, so they bypass Go's scheduler
// (RawSyscall), and they avoid the wrappers that allocate an address.

var nodeIP = [4]byte{127, 0, 0, 1}

// socket is one advertised address.
type socket struct {
	fd          int // -1 once closed
	addr        netip.AddrPort
	node, link  int
	generation  int
	lastLeft    time.Duration // when its newest packet leaves the queues; its worker's alone
	lastCrossed time.Duration // the same for its own site's LAN, after a link
	finalDrops  uint64
	train       []*packet // due, and not yet sent to its node; its worker's alone
}

func listen(addr netip.AddrPort) (int, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	// Both only improve accuracy. The kernel caps the buffer at its own limit.
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 4<<20)
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_UDP, unix.UDP_GRO, 1) // without it, the kernel parts a sender's trains
	if err := unix.Bind(fd, &unix.SockaddrInet4{Addr: addr.Addr().As4(), Port: int(addr.Port())}); err != nil {
		unix.Close(fd)
		return 0, err
	}
	return fd, nil
}

// drops counts the packets that found the socket's buffer full.
func (s *socket) drops() uint64 {
	if s.fd < 0 {
		return s.finalDrops
	}
	var info [unix.SK_MEMINFO_VARS]uint32 // stays zero if the kernel cannot tell
	size := uint32(unsafe.Sizeof(info))
	unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(s.fd), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return uint64(info[unix.SK_MEMINFO_DROPS])
}

func (s *socket) close() {
	s.finalDrops = s.drops()
	unix.Close(s.fd)
	s.fd = -1
}

func portBytes(addr *unix.RawSockaddrInet4) []byte {
	return (*[2]byte)(unsafe.Pointer(&addr.Port))[:]
}

// send delivers a packet to the node at port.
func send(fd int, port uint16, data []byte) bool {
	to := unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: nodeIP}
	binary.BigEndian.PutUint16(portBytes(&to), port)
	_, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(data))),
		uintptr(len(data)), 0, uintptr(unsafe.Pointer(&to)), unix.SizeofSockaddrInet4)
	return errno == 0
}

const longestTrain = 32

// joins reports whether the kernel can take p in one call with a train: all from one socket, and of one size but for the last.
func joins(train []*packet, p *packet) bool {
	first, last := train[0], train[len(train)-1]
	return len(train) < longestTrain && p.from == first.from && len(last.data) == len(first.data) &&
		0 < len(p.data) && len(p.data) <= len(first.data) && len(first.data) <= packetBytes
}

// sendTrain is send for packets that join. It sends all or none.
func sendTrain(train []*packet) bool {
	var vectors [longestTrain]unix.Iovec
	for i, p := range train {
		vectors[i].Base = &p.data[0]
		vectors[i].SetLen(len(p.data))
	}
	note := struct {
		unix.Cmsghdr
		size uint16
	}{unix.Cmsghdr{Level: unix.IPPROTO_UDP, Type: unix.UDP_SEGMENT}, uint16(len(train[0].data))}
	note.SetLen(unix.CmsgLen(2))
	to := unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: nodeIP}
	binary.BigEndian.PutUint16(portBytes(&to), train[0].to.addr.Port())
	message := unix.Msghdr{Name: (*byte)(unsafe.Pointer(&to)), Namelen: unix.SizeofSockaddrInet4, Iov: &vectors[0], Control: (*byte)(unsafe.Pointer(&note))}
	message.SetIovlen(len(train))
	message.SetControllen(unix.CmsgSpace(2))
	_, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, uintptr(train[0].from.fd), uintptr(unsafe.Pointer(&message)), 0)
	return errno == 0
}

const batchSize = 16

// inbox holds the packets of one recvmmsg call.
type inbox struct {
	headers [batchSize]struct {
		unix.Msghdr
		size uint32
	}
	vectors [batchSize]unix.Iovec
	senders [batchSize]unix.RawSockaddrInet4
	notes   [batchSize][7]uint64 // control messages: the time of arrival, and the size of a train's packets
	buffers [batchSize][1 << 16]byte
	count   int
}

func newInbox() *inbox {
	in := &inbox{count: batchSize}
	for i := range batchSize {
		in.vectors[i].Base = &in.buffers[i][0]
		in.vectors[i].SetLen(len(in.buffers[i]))
		h := &in.headers[i]
		h.Name, h.Control = (*byte)(unsafe.Pointer(&in.senders[i])), (*byte)(unsafe.Pointer(&in.notes[i]))
		h.Iov = &in.vectors[i]
		h.SetIovlen(1)
	}
	return in
}

// read takes the packets that wait at a socket, and counts them.
func (in *inbox) read(fd int) int {
	for i := range in.count { // the kernel overwrote these
		in.headers[i].Namelen = unix.SizeofSockaddrInet4
		in.headers[i].SetControllen(int(unsafe.Sizeof(in.notes[i])))
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(fd),
		uintptr(unsafe.Pointer(&in.headers)), batchSize, 0, 0, 0)
	if errno != 0 {
		count = 0
	}
	in.count = int(count)
	return in.count
}

// message gives a message's source port, its arrival in Unix nanoseconds, its payload, and the size of the packets in that.
func (in *inbox) message(i int) (port uint16, stamp int64, data []byte, size int) {
	h := &in.headers[i]
	data, size = in.buffers[i][:h.size], int(h.size)
	for notes := unsafe.Slice(h.Control, h.Controllen); len(notes) > 0; {
		var note unix.Cmsghdr
		var value []byte
		note, value, notes, _ = unix.ParseOneSocketControlMessage(notes) // an error ends them
		if note.Level == unix.IPPROTO_UDP && note.Type == unix.UDP_GRO {
			size = int(binary.NativeEndian.Uint32(value))
		} else if note.Level == unix.SOL_SOCKET && note.Type == unix.SCM_TIMESTAMPNS {
			stamp = (*unix.Timespec)(unsafe.Pointer(&value[0])).Nano()
		}
	}
	return binary.BigEndian.Uint16(portBytes(&in.senders[i])), stamp, data, size
}
