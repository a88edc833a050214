package node

import (
	"errors"

	"golang.org/x/sys/unix"
)

// A packet takes room in its socket's buffer until it has left the machine. So a modem that stops sending, or a
// neighbour that does not resolve, soon fills the buffer, and nothing goes to any other address either.
// Sending then moves to a new socket on the same port, and the stuck packets stay with the old one.
// That ends once the device's own queue is full, since a packet that it drops takes no room.

// renewOutlet changes nothing if it fails.
func (s *udpSocket) renewOutlet() {
	addr, err := unix.Getsockname(int(s.fd))
	family := unix.AF_INET
	if s.six {
		family = unix.AF_INET6
	}
	if err != nil {
		return
	}
	fd, err := unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return
	}
	if s.six {
		err = unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0)
	}
	// The port is shared only now, so a second node still fails to bind it. The filter gives all that arrives to the first socket.
	first := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	if errors.Join(err,
		unix.SetsockoptInt(int(s.fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, socketBuffer),
		unix.Bind(fd, addr),
		unix.SetsockoptSockFprog(int(s.fd), unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &first),
	) != nil {
		unix.Close(fd)
		return
	}
	s.useOutlet(uintptr(fd))
}

func (s *udpSocket) useOutlet(fd uintptr) {
	if s.outlet != s.fd {
		unix.Close(int(s.outlet))
	}
	s.outlet = fd
}
