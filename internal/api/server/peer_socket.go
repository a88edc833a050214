package server

import (
	"encoding/binary"
	"sync"

	"golang.org/x/sys/unix"
)

// Linux's sock_diag, which ss(8) uses, describes the other end of a connection from the node's own machine.

// A diagRequest is a netlink header and an inet_diag_req_v2.
type diagRequest struct {
	Header             unix.NlMsghdr
	Family, Protocol   uint8
	_                  [2]uint8
	States             uint32
	OwnPort, OtherPort [2]byte
	OwnAddr, OtherAddr [16]byte
	Interface          uint32
	Cookie             int64
}

// The offsets of idiag_rqueue and idiag_inode in an answer.
const unreadAt, inodeAt = unix.SizeofNlMsghdr + 56, unix.SizeofNlMsghdr + 68

var (
	diagMu     sync.Mutex
	diagSocket = sync.OnceValues(func() (int, error) {
		return unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	})
)

// unreadByPeer is how many bytes wait in the app's own socket. It is not known for an app on another machine.
func (e *endpoint) unreadByPeer() (bytes int, known bool) { return e.ofPeer(unreadAt) }

// heldByPeer reports whether an app of this machine still has its socket open.
func (e *endpoint) heldByPeer() bool {
	inode, _ := e.ofPeer(inodeAt)
	return inode != 0
}

func (e *endpoint) ofPeer(field int) (_ int, known bool) {
	request := diagRequest{Protocol: unix.IPPROTO_TCP, Cookie: -1}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	_ = e.raw.Control(func(fd uintptr) {
		request.Family, request.OwnPort, request.OwnAddr = diagAddress(unix.Getpeername(int(fd)))
		_, request.OtherPort, request.OtherAddr = diagAddress(unix.Getsockname(int(fd)))
	})
	message, _ := binary.Append(make([]byte, 0, 256), binary.NativeEndian, request) // its size is fixed
	diagMu.Lock()
	defer diagMu.Unlock()
	fd, err := diagSocket()
	if err != nil || unix.Send(fd, message, 0) != nil {
		return 0, false
	}
	answer := message[:cap(message)] // the kernel has queued it by now
	if n, _ := unix.Read(fd, answer); n < field+4 || binary.NativeEndian.Uint16(answer[4:]) != unix.SOCK_DIAG_BY_FAMILY ||
		answer[unix.SizeofNlMsghdr+1] == unix.BPF_TCP_LISTEN { // which has only the port in common
		return 0, false
	}
	return int(binary.NativeEndian.Uint32(answer[field:])), true
}

func diagAddress(address unix.Sockaddr, _ error) (family uint8, port [2]byte, addr [16]byte) {
	switch a := address.(type) {
	case *unix.SockaddrInet4:
		copy(addr[:], a.Addr[:])
		return unix.AF_INET, [2]byte{byte(a.Port >> 8), byte(a.Port)}, addr
	case *unix.SockaddrInet6:
		return unix.AF_INET6, [2]byte{byte(a.Port >> 8), byte(a.Port)}, a.Addr
	}
	return unix.AF_UNSPEC, port, addr
}
