package node

import (
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"
)

func TestHTTPClientsPastTheLimitAreRefused(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer serveHTTP(l, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), nil, Config{Log: slog.New(slog.DiscardHandler)})()
	var last net.Conn
	for range maxHTTPConnections {
		if last, err = net.Dial("tcp", l.Addr().String()); err != nil {
			t.Fatal(err)
		}
		defer last.Close()
	}
	get := func(path string) int {
		reply, err := (&http.Client{Timeout: 3 * time.Second}).Get("http://" + l.Addr().String() + path)
		if err != nil {
			t.Fatal(err)
		}
		defer reply.Body.Close()
		return reply.StatusCode
	}
	if data, health := get("/v1/keys"), get("/healthz"); data != 503 || health != 200 {
		t.Fatalf("a full port gave %d, and %d for its health", data, health)
	}
	last.Close()
	for deadline := time.Now().Add(3 * time.Second); get("/v1/keys") != 200; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("a closed connection still counts")
		}
	}
}
