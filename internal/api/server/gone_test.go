package server

import (
	"io"
	"net"
	"testing"
	"time"
)

// A stall makes the node ask whether its client stays. A second stall, or a close, makes it ask again before the reply.
func TestAReplysFirstByteGoesAheadOnlyOnce(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	sock, err := newSocket(accepted, time.Second)
	if err != nil {
		t.Fatal(err)
	}
	c, f := &conn{sock: sock}, new(flight)
	c.queue = []call{{flight: f}}

	c.stays(f, true)
	c.hangUp()
	c.stays(f, true)
	c.out.Buf = []byte("-TRYAGAIN\r\n")
	c.finishBegun()
	sock.send(c.out.Buf)
	accepted.Close()
	sock.release()
	if got, err := io.ReadAll(client); string(got) != "-TRYAGAIN\r\n" {
		t.Errorf("the client reads %q, %v", got, err)
	}
}
