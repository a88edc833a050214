package server

import (
	"log"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"atoll/test/testpace"
)

func TestMain(m *testing.M) {
	testpace.RealTime()
	if err := keepStamping(); err != nil {
		log.Fatal(err)
	}
	m.Run()
}

// keepStamping has the kernel stamp packets until the process ends. It begins a moment after it is first asked. That is
// long before a node serves, but not before a test's server does.
func keepStamping() error {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	if err := unix.Bind(fd, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}); err != nil {
		return err
	}
	self, _ := unix.Getsockname(fd)
	askForStamps(uintptr(fd))
	for {
		if err := unix.Sendto(fd, []byte{0}, 0, self); err != nil {
			return err
		}
		time.Sleep(time.Millisecond)
		before := time.Now() // a packet with no stamp gets one as it is read
		if n, came, _ := receiveStamped(uintptr(fd), make([]byte, 1), 0); n > 0 && came.Before(before) {
			return nil
		}
	}
}
