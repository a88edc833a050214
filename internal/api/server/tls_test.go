package server

import (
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

func TestAConnectionPastTheLimitIsRefusedInsideTLS(t *testing.T) {
	issuer := httptest.NewTLSServer(nil) // for its certificate
	defer issuer.Close()
	f := start(t, Config{MaxConnections: 1})
	first := f.dial()
	first.script("PING", "+PONG")
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	arrive := func() net.Conn {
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
	}
	roots := issuer.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	if got, err := io.ReadAll(tls.Client(arrive(), &tls.Config{RootCAs: roots, ServerName: "127.0.0.1"})); !strings.Contains(string(got), phrase.TooManyClients) {
		t.Errorf("it got %q, %v", got, err)
	}
	for range mostTurnedAway {
		arrive()
	}
	if got, err := io.ReadAll(arrive()); len(got) > 0 || err != nil {
		t.Errorf("behind others that never shake hands, it got %q, %v", got, err)
	}
	first.script("PING", "+PONG")
}
