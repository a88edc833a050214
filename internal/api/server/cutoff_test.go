package server

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func detachFilter(fd int) error {
	return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
}

// loseReply gives a connection whose increment has run, and that has got no packet since.
func (f *fake) loseReply(t *testing.T) *client {
	f.stall()
	c := f.dial()
	c.send("INCR a")
	f.awaitOps(1)
	time.Sleep(100 * time.Millisecond) // for the ack
	dropInput(t, c.TCPConn)
	f.resume()
	time.Sleep(2 * clientTimeout)
	return c
}

func TestAResendIsKnownBeforeItsFirstConnectionIsSeenToEnd(t *testing.T) {
	f := start(t, Config{})
	f.loseReply(t)
	f.dial().script("INCR a", "-UNCERTAIN w:resent ...", "INCR a", ":2")
}

func TestAConnectionThatComesBackAbandonsNothing(t *testing.T) {
	f := start(t, Config{})
	c := f.loseReply(t)
	c.send("INCR a") // its own is no resend
	time.Sleep(100 * time.Millisecond)
	control(t, c.TCPConn, detachFilter)
	c.expect(":1", ":2")
	c.script("INCR a", ":3")
	f.dial().script("INCR a", ":4")
}

func TestAResendIsKnownAfterItsReplyWasLost(t *testing.T) {
	f := start(t, Config{})
	pooled := f.dial()
	pooled.script("INCR other", ":1")
	f.loseReply(t).leave()
	pooled.script("INCR a", resent, "INCR a", ":2")
}

// After a dropout, a pool's connections come back one by one.
func TestAConnectionThatIsBackSoonerIsNoResend(t *testing.T) {
	f := start(t, Config{})
	pooled := f.dial()
	pooled.script("INCR a", ":1")
	f.loseReply(t)
	pooled.script("INCR a", ":3")
}
