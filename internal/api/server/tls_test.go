package server

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/phrase"
)

// openTLS gives a way to connect to f as at a TLS port, and what a client needs to shake hands.
func (f *fake) openTLS() (arrive func() net.Conn, config *tls.Config) {
	t, issuer := f.t, httptest.NewTLSServer(nil) // for its certificate
	t.Cleanup(issuer.Close)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return func() net.Conn {
		conn, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		conn.SetDeadline(time.Now().Add(handshakeWait / 2))
		accepted, _ := TLSListener(l, issuer.TLS).Accept()
		if err := f.server.admit(accepted); err != nil {
			t.Fatal(err)
		}
		return conn
	}, &tls.Config{RootCAs: issuer.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, ServerName: "127.0.0.1"}
}

// One read from the kernel brings several records, and TLS hands on one at a time.
func TestASubscriberThatIsFarBehindIsAnsweredWhatTLSHasBuffered(t *testing.T) {
	const pings = 20
	f := start(t, Config{})
	arrive, config := f.openTLS()
	conn := arrive().(*net.TCPConn)
	conn.SetDeadline(time.Now().Add(20 * time.Second))
	tunnel := tls.Client(conn, config)
	c := &client{t, conn, bufio.NewReader(tunnel), tunnel}
	f.leaveFarBehind(c)
	within(t, 0, DefaultTimeout, func() {
		for range pings {
			c.send("PING")
		}
		for answered := 0; answered < pings; {
			reply := c.reply()
			if answered += bit(reply == "[pong ]"); reply[0] != '[' { // it may be told that it is stale
				t.Fatalf("after %d answers: %s", answered, reply)
			}
		}
	})
}

func TestAConnectionPastTheLimitIsRefusedInsideTLS(t *testing.T) {
	f := start(t, Config{MaxConnections: 1})
	first := f.dial()
	first.script("PING", "+PONG")
	arrive, config := f.openTLS()
	if got, err := io.ReadAll(tls.Client(arrive(), config)); !strings.Contains(string(got), phrase.TooManyClients) {
		t.Errorf("it got %q, %v", got, err)
	}
	for f.server.turnedAway.Load() > 0 { // that one counts until just after its close
		time.Sleep(time.Millisecond)
	}
	for range mostTurnedAway {
		arrive()
	}
	if got, err := io.ReadAll(arrive()); len(got) > 0 || err != nil {
		t.Errorf("behind others that never shake hands, it got %q, %v", got, err)
	}
	first.script("PING", "+PONG")
}
