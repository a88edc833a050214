package compat

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"atoll/internal/api/resp"
	"atoll/test/drill/meshtest"
)

// startValkey runs a server for one test, with the notifications that Atoll has on.
func startValkey(t *testing.T, flags ...string) (addr string) {
	program := installed(t, "valkey-server")
	addr = meshtest.FreeAddr(t)
	cmd := command(t, program, append([]string{"--bind", "127.0.0.1", "--port", portOf(addr), "--dir", t.TempDir(),
		"--save", "", "--databases", "1", "--hz", "500", "--notify-keyspace-events", "K$gxhsztl"}, flags...)...)
	must(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // killed as the test ends
	meshtest.Await(t, "Valkey to listen", func() bool {
		conn, err := net.Dial("tcp", addr)
		return err == nil && conn.Close() == nil
	})
	return addr
}

// A wire is a connection whose replies are kept as bytes. It needs no parser: a
// PING after each command marks where the reply ends, even while subscribed.
type wire struct {
	t    *testing.T
	conn net.Conn
	in   *bufio.Reader
}

const endMark = "-end-of-reply-"

func dial(t *testing.T, addr string, protocol int) *wire {
	conn, err := net.Dial("tcp", addr)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	w := &wire{t, conn, bufio.NewReader(conn)}
	w.pipeline([]string{"HELLO", fmt.Sprint(protocol)})
	return w
}

func encode(out *resp.Writer, command []string) {
	out.Array(len(command))
	for _, arg := range command {
		out.Text(arg)
	}
}

func (w *wire) pipeline(commands ...[]string) (replies []string) {
	w.t.Helper()
	var out resp.Writer
	for _, command := range commands {
		encode(&out, command)
		encode(&out, []string{"PING", endMark})
	}
	_, err := w.conn.Write(out.Buf)
	must(w.t, err)
	for range commands {
		replies = append(replies, strings.TrimSuffix(w.readThrough(endMark+"\r\n"), fmt.Sprintf("$%d\r\n%s\r\n", len(endMark), endMark)))
	}
	return replies
}

func (w *wire) readThrough(end string) (text string) {
	w.t.Helper()
	must(w.t, w.conn.SetReadDeadline(time.Now().Add(meshtest.Patience)))
	for !strings.HasSuffix(text, end) {
		line, err := w.in.ReadString('\n')
		if text += line; err != nil {
			w.t.Fatalf("read %q, then %v; want an end of %q", text, err, end)
		}
	}
	return text
}

// A pair is one connection to Atoll and one to Valkey, in the same state.
type pair struct{ atoll, valkey *wire }

// compareOnEach runs a test on a keeper and on a cache, in RESP2 and RESP3.
func compareOnEach(t *testing.T, test func(t *testing.T, connect func() pair, prefix string)) {
	valkey := startValkey(t)
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		for _, protocol := range []int{2, 3} {
			t.Run(fmt.Sprint("RESP", protocol), func(t *testing.T) {
				test(t, func() pair { return pair{dial(t, addr, protocol), dial(t, valkey, protocol)} }, meshtest.Prefix(t))
			})
		}
	})
}

// agree sends one pipeline to both, and reports whether all replies are the same bytes, or the same time.
func (p pair) agree(commands ...[]string) bool {
	t := p.atoll.t
	t.Helper()
	got, want := p.atoll.pipeline(commands...), p.valkey.pipeline(commands...)
	same := true
	for i, command := range commands {
		if !sameReply(command, got[i], want[i]) {
			same = false
			t.Errorf("%q\n Atoll: %q\nValkey: %q", command, got[i], want[i])
		}
	}
	return same
}

func sameReply(command []string, got, want string) bool {
	return inOrder(command, got) == inOrder(command, want) || sameTime(command[0], got, want)
}
