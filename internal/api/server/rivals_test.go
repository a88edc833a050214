package server

import (
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"atoll/internal/api/guard"
	"atoll/internal/data/record"
)

var connIDs atomic.Int64

// serveNow serves an accepted connection until it ends.
func (f *fake) serveNow(ours *net.TCPConn, quiet time.Duration) {
	f.accept(ours, quiet)()
	ours.Close()
}

// accept has the poller watch a connection. It gives the function that serves it until it ends.
func (f *fake) accept(ours *net.TCPConn, quiet time.Duration) (serve func()) {
	sock, err := newSocket(ours, time.Minute)
	if err != nil || f.server.poller.add(sock) != nil {
		f.t.Fatal("cannot watch the socket", err)
	}
	held := newConn(f.server, sock, -connIDs.Add(1))
	held.opened -= quiet
	return func() {
		done := make(chan struct{})
		sock.start(func() { held.serve(); close(done) })
		<-done
	}
}

func TestARivalCountsHoweverManyKeysWereWrittenSince(t *testing.T) {
	f := start(t, Config{})
	app := f.dial()
	app.script("SET k later", "+OK")
	f.server.starting.Lock()
	for i := range 3 * guard.RivalKeys {
		f.server.rivals.Note(guard.Writer{Machine: 1}, []record.Op{{Key: fmt.Append(nil, i)}}, f.Now())
	}
	f.server.starting.Unlock()
	for quiet, want := range map[time.Duration]string{time.Minute: "later", 0: "new"} {
		key := fmt.Sprint("k", strings.TrimPrefix(want, "later"))
		ours, theirs := connectedSockets(t)
		sendWithClose(theirs, "SET "+key+" new")
		theirs.Close()
		f.serveNow(ours, quiet)
		app.script("GET "+key, want)
	}
}

// The listener loses all but the SYN, so the connection is complete only with a later try of its request.
func TestAFirstRequestThatWasHeldUpWithItsHandshakeDoesNotStart(t *testing.T) {
	for _, outage := range []time.Duration{300 * time.Millisecond, 1500 * time.Millisecond} {
		for _, door := range []bool{false, true} {
			t.Run(fmt.Sprint(outage, door), func(t *testing.T) {
				t.Parallel()
				f := start(t, Config{})
				var plain net.ListenConfig
				plain.SetMultipathTCP(false) // which takes no filter
				listener, err := plain.Listen(t.Context(), "tcp", "127.0.0.1:0")
				if err != nil {
					t.Fatal(err)
				}
				l := listener.(*net.TCPListener)
				defer l.Close()
				const flags, syn = 13, 2
				onlySyn := []unix.SockFilter{
					{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flags},
					{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: syn, Jf: 1},
					{Code: unix.BPF_RET, K: 1 << 16},
					{Code: unix.BPF_RET},
				}
				control(t, l, func(fd int) error {
					return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 4, Filter: &onlySyn[0]})
				})
				theirs, err := net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr))
				if err != nil {
					t.Fatal(err)
				}
				defer theirs.Close()
				sendWithClose(theirs, "SET k held")
				time.Sleep(300 * time.Millisecond)
				app := f.dial()
				app.script("SET k later", "+OK")
				time.Sleep(outage - 300*time.Millisecond + briefBurst)
				control(t, l, detachFilter)
				ours, err := l.AcceptTCP()
				if err != nil {
					t.Fatal(err)
				}
				defer ours.Close()
				if door {
					serve := f.throughDoor(t, ours, "SET k held")
					_, _ = ours.Read(make([]byte, 1)) // as the HTTP port does: the handshake can end before the request comes
					serve()
				} else {
					f.serveNow(ours, 0)
				}
				app.script("GET k", "later")
			})
		}
	}
}
