package server

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"
	"golang.org/x/sys/unix"
)

func TestAWriteThroughTheDoorStartsOnlyWhileItsCallerWaits(t *testing.T) {
	for name, c := range map[string]struct {
		closes, tls bool
		waits       time.Duration
		saved       bool
	}{
		"it stays":            {waits: 5 * briefBurst, saved: true},
		"it gave up":          {closes: true, waits: 5 * briefBurst},
		"it closed under TLS": {closes: true, tls: true},
	} {
		t.Run(name, func(t *testing.T) {
			check := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			l, err := net.Listen("tcp", "127.0.0.1:0")
			check(err)
			defer l.Close()
			app, err := net.Dial("tcp", l.Addr().String())
			check(err)
			defer app.Close()
			accepted, err := Callers{l, c.tls}.Accept()
			check(err)
			defer accepted.Close()
			_, err = app.Write([]byte("request"))
			check(err)
			if time.Sleep(c.waits); c.closes {
				app.Close()
			}
			inner, err := (&Door{Server: start(t, Config{}).server}).Connect(accepted.LocalAddr())
			check(err)
			defer inner.Close()
			if _, err := redis.NewConn(inner, 0, 0).Do("SET", "a", 1); (err == nil) != c.saved {
				t.Errorf("the write got error %v", err)
			}
		})
	}
}

// The node gets the write and the end of the input together, and cannot tell whether the client still reads.
func TestAWriteThatComesWithItsClientsCloseStartsUnlessItsKeyWasWrittenMeanwhile(t *testing.T) {
	for _, c := range []struct{ before, meanwhile, write, want, value string }{
		{"SET k 1", "SET other 1", "SET k 2", "+OK", "2"},
		{"PING", "INCR k", "INCR k", ":2", "2"},
		{"PING", "SET k 1", "SET k 2", "-TRYAGAIN", "1"},
		{"PING", "SET k 1", "INCR k", "-TRYAGAIN", "1"},
		{"PING", "INCR k", "MSET other 1 k 2", "-TRYAGAIN", "1"},
	} {
		for _, how := range []string{"its side", "wholly", "at the door"} {
			t.Run(c.meanwhile+", "+c.write+", "+how, func(t *testing.T) {
				f := start(t, Config{})
				app := f.dial()
				app.script(c.before, "...")
				ours, theirs := connectedSockets(t)
				var serve func() (reply []byte)
				if how == "at the door" {
					serve = f.throughDoor(t, ours, c.write)
				} else {
					sock, _ := newSocket(ours, time.Minute)
					closing := newConn(f.server, sock, -1)
					serve = func() []byte {
						closing.serve()
						reply, _ := io.ReadAll(theirs)
						return reply
					}
				}
				app.script(c.meanwhile, "...")
				sent := time.Now()
				if sendWithClose(theirs, c.write); how != "its side" {
					theirs.Close()
				}
				reply := serve()
				if c.value == "2" && time.Since(sent) > longSilence-briefBurst {
					t.Skip("the test stood still for so long that the node may call the write abandoned")
				}
				if how != "wholly" && !bytes.HasPrefix(reply, []byte(c.want)) {
					t.Errorf("got %q", reply)
				}
				app.script("GET k", c.value)
			})
		}
	}
}

// throughDoor accepts a client of the HTTP port. The function that it gives runs that client's write.
func (f *fake) throughDoor(t *testing.T, accepted *net.TCPConn, command string) func() (reply []byte) {
	outer, _ := Callers{Listener: oneClient{conn: accepted}}.Accept()
	return func() []byte {
		inner, err := (&Door{Server: f.server}).Connect(outer.LocalAddr())
		if err != nil {
			t.Fatal(err)
		}
		defer inner.Close()
		_, _ = inner.Write(encode(command))
		reply, _ := bufio.NewReader(inner).ReadBytes('\n')
		return reply
	}
}

type oneClient struct {
	net.Listener
	conn net.Conn
}

func (l oneClient) Accept() (net.Conn, error) { return l.conn, nil }

func TestAWriteThatTheNetworkHeldUntilItsClientLeftDoesNotStart(t *testing.T) {
	f := start(t, Config{})
	ours, theirs := connectedSockets(t)
	sock, _ := newSocket(ours, time.Minute)
	var serving sync.WaitGroup
	serving.Go(newConn(f.server, sock, -1).serve)
	app := redis.NewConn(theirs, 0, 0)
	for range 20 { // from now on the kernel delays its acks
		if _, err := app.Do("SET", "k", "first"); err != nil {
			t.Fatal(err)
		}
	}
	// With no pacing, loopback delivers a packet within the call that causes it.
	control(t, theirs, func(fd int) error { return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") })
	dropInput(t, ours)
	_, _ = theirs.Write(encode("SET k held"))
	time.Sleep(time.Second)
	theirs.Close()
	f.dial().script("SET k later", "+OK")
	control(t, ours, detachFilter)
	serving.Wait()
	f.dial().script("GET k", "later")
}

func control(t *testing.T, end syscall.Conn, set func(fd int) error) {
	raw, _ := end.SyscallConn()
	_ = raw.Control(func(fd uintptr) {
		if err := set(int(fd)); err != nil {
			t.Error(err)
		}
	})
}

// dropInput loses all packets to one end, as a network that has faded does.
func dropInput(t *testing.T, end *net.TCPConn) {
	control(t, end, func(fd int) error {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	})
}

// sendWithClose puts both in one packet, so that no pause of the test comes between them.
func sendWithClose(end *net.TCPConn, command string) {
	raw, _ := end.SyscallConn()
	_ = raw.Control(func(fd uintptr) { _ = unix.Send(int(fd), encode(command), unix.MSG_MORE) })
	end.CloseWrite()
}

func connectedSockets(t *testing.T) (accepted, dialled *net.TCPConn) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err == nil {
		defer l.Close()
		dialled, err = net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr))
	}
	if err == nil {
		accepted, err = l.AcceptTCP()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { accepted.Close(); dialled.Close() })
	return accepted, dialled
}

func TestAStopLetsAClientInsideTheProcessFinish(t *testing.T) {
	f := start(t, Config{})
	inner, err := (&Door{Server: f.server}).Connect(nil)
	if err != nil {
		t.Fatal(err)
	}
	defer inner.Close()
	app := redis.NewConn(inner, 0, 0)
	f.server.each((*conn).stop)
	for _, value := range []string{"first", "second"} {
		if _, err := app.Do("SET", "k", value); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAnIncrementThatCameWithItsClientsCloseIsKnownIfItsReplyIsNotRead(t *testing.T) {
	for reads, next := range map[bool]string{true: ":2", false: "-UNCERTAIN w:resent..."} {
		f := start(t, Config{})
		f.dial().script("PING", "+PONG") // so the server is running
		ours, theirs := connectedSockets(t)
		sock, _ := newSocket(ours, time.Minute)
		held := newConn(f.server, sock, -1)
		held.opened -= time.Second
		if sendWithClose(theirs, "INCR n"); !reads {
			theirs.Close()
		}
		held.serve()
		f.dial().script("INCR n", next)
	}
}
