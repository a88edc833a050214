package server

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"
	"golang.org/x/sys/unix"

	"atoll/internal/api/guard"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
)

// The node gets the write and the end of the input together. Only if the client has gone can the other write be its next.
func TestAWriteThatComesWithItsClientsCloseIsPutInOrder(t *testing.T) {
	for _, c := range []struct{ meanwhile, write, reply, ifWaits, ifGone string }{
		{"SET other 1", "SET k 2", "+OK", "[2 1]", "[2 1]"},
		{"INCR k", "INCR k", ":2", "[2 nil]", "[2 nil]"},
		{"SET k 1", "SET k 2", "+OK", "[2 nil]", "[1 nil]"},
		{"SET k 1", "INCR k", ":2", "[2 nil]", "[1 nil]"},
		{"SET k 1", "DEL k", ":1", "[nil nil]", "[1 nil]"},
		{"SET k 1", "SET k 2 NX", "$-1", "[1 nil]", "[1 nil]"},
		{"INCR k", "MSET other 1 k 2", "+OK", "[2 1]", "[3 1]"},
		{"INCR k", "SET k text", "+OK", "[text nil]", "[1 nil]"},
	} {
		for _, door := range []bool{false, true} {
			for gone, want := range map[bool]string{false: c.ifWaits, true: c.ifGone} {
				t.Run(fmt.Sprintf("%s, %s, door %v, gone %v", c.meanwhile, c.write, door, gone), func(t *testing.T) {
					withoutSilence(t, func() (took time.Duration, wrong error) {
						f := start(t, Config{})
						app := f.dial()
						app.script("PING", "+PONG")
						began := time.Now()
						ours, theirs := connectedSockets(t)
						if sendWithClose(theirs, c.write); gone {
							theirs.Close()
						}
						serve := func() []byte {
							f.serveNow(ours, 0)
							reply, _ := io.ReadAll(theirs)
							return reply
						}
						app.script(c.meanwhile, "...")
						if door {
							serve = f.throughDoor(t, ours, c.write)
						}
						reply := serve()
						took = time.Since(began)
						app.send("MGET k other")
						if values := app.reply(); values != want || !gone && string(reply) != c.reply+"\r\n" {
							wrong = fmt.Errorf("got %q, and then %s; want %s", reply, values, want)
						}
						return took, wrong
					})
				})
			}
		}
	}
}

// withoutSilence is for a script in which the network holds nothing up. A pause of the machine looks to the node as if it
// had, which calls for other answers. So a run that was long enough to hold such a pause cannot fail, and is made again.
func withoutSilence(t *testing.T, run func() (took time.Duration, wrong error)) {
	for tries := 1; ; tries++ {
		took, wrong := run()
		if wrong == nil {
			return
		}
		if took < briefBurst || tries == 10 {
			t.Fatal(wrong)
		}
	}
}

func TestAPauseDoesNotShortenAnHTTPClientsSilence(t *testing.T) {
	f := &fake{born: time.Now()}
	ours, _ := connectedSockets(t)
	outer, _ := Callers{Listener: oneClient{conn: ours}}.Accept()
	c := &conn{server: &Server{backend: f}, sock: &socket{caller: outer.LocalAddr().(*caller)}}
	accepted := f.Now()
	f.pause.Store(int64(20 * time.Millisecond))
	if late := c.sendingOf(&call{}).quietSince - accepted; late > 0 {
		t.Errorf("a rival in the first %v after the client came would go unseen", late)
	}
}

func TestASetWhoseClientHasGoneGoesBeneathTheIncrementsThatAreSaved(t *testing.T) {
	f := start(t, Config{})
	script, release := f.holdBack(t)
	script.send("SET k 100")
	script.Close()
	refused, saved, next := f.dial(), f.dial(), f.dial()
	f.stall()
	refused.send("INCRBY k 20")
	f.awaitOps(1)
	saved.send("INCRBY k 3")
	f.awaitOps(2)
	var serving sync.WaitGroup
	serving.Go(release)
	time.Sleep(100 * time.Millisecond)
	next.send("INCR k")
	f.takeWaiting().Done(order.Outcome{Fate: order.Refused, Reason: refusal.Saying("no host")})
	f.resume()
	saved.expect(":3")
	next.expect(":104")
	serving.Wait()
}

// A rate limiter's calls do not undo each other.
func TestAnIncrementAndADeadlineAreNoRivals(t *testing.T) {
	count, expire := record.Op{Kind: record.Incr, Key: []byte("k")}, record.Op{Kind: record.Expire, Key: []byte("k")}
	for _, pair := range [][2]record.Op{{count, expire}, {expire, count}} {
		var rivals guard.Rivals
		rivals.Note(guard.Writer{Conn: 1}, pair[:1], time.Hour)
		if _, at := rivals.Last(guard.Writer{Conn: 2}, &pair[1]); at != 0 {
			t.Errorf("%v is a rival of %v", pair[0].Kind, pair[1].Kind)
		}
	}
}

// Scripts can run faster than their node reads.
func TestScriptsThatLeaveAtOnceEndWithTheLastOnesValue(t *testing.T) {
	for _, turns := range [][]int{{0, 1}, {1, 0}} {
		f := start(t, Config{})
		var serve []func()
		for i := range turns {
			c, release := f.holdBack(t)
			c.send(fmt.Sprint("SET k ", i))
			c.Close()
			serve = append(serve, release)
		}
		for _, i := range turns {
			serve[i]()
		}
		f.dial().script("GET k", "1")
	}
}

func TestAResponseThatWasBegunEarlyComesWhole(t *testing.T) {
	ours, theirs := connectedSockets(t)
	outer, _ := Callers{Listener: oneClient{conn: ours}}.Accept()
	theirs.CloseWrite()
	for sure := false; !sure; time.Sleep(time.Millisecond) {
		_, sure = outer.LocalAddr().(*caller).stays()
	}
	_, _ = io.WriteString(outer, "HTTP/1.1 200 OK")
	outer.Close()
	if got, _ := io.ReadAll(theirs); string(got) != "HTTP/1.1 200 OK" {
		t.Errorf("got %q", got)
	}
}

func TestAClosedTLSCallersWriteDoesNotReplaceItsAppsNext(t *testing.T) {
	f := start(t, Config{})
	ours, theirs := connectedSockets(t)
	outer, _ := Callers{Listener: oneClient{conn: ours}, TLS: true}.Accept()
	theirs.Close()
	f.dial().script("SET k new", "+OK")
	inner, err := (&Door{Server: f.server}).Connect(outer.LocalAddr(), 0)
	if err != nil {
		t.Fatal(err)
	}
	defer inner.Close()
	app := redis.NewConn(inner, 0, 0)
	if _, err := app.Do("SET", "k", "old"); err == nil {
		t.Error("the write ran")
	}
	if _, err := app.Do("SET", "other", "1"); err != nil {
		t.Error(err)
	}
}

// throughDoor accepts a client of the HTTP port. The function that it gives runs that client's write.
func (f *fake) throughDoor(t *testing.T, accepted *net.TCPConn, command string) func() (reply []byte) {
	outer, _ := Callers{Listener: oneClient{conn: accepted}}.Accept()
	return func() []byte {
		inner, err := (&Door{Server: f.server}).Connect(outer.LocalAddr(), 0)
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
	var serving sync.WaitGroup
	serving.Go(f.accept(ours, 0))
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
	inner, err := (&Door{Server: f.server}).Connect(nil, 0)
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
