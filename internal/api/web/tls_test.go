package web_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"

	"atoll/internal/data/secret"
	"atoll/internal/node"
	"atoll/internal/role/member"
	"atoll/internal/storage/disk"
	"atoll/test/drill/meshtest"
)

const password = "open sesame"

// A securedNode runs in this process, with a password and TLS. It cuts the process down
// to one thread, which would starve an emulator, so its tests are not parallel.
type securedNode struct {
	slog.Handler // discards the log, but for the ports
	ports        map[string]string
	stop         func()
}

func (n *securedNode) Enabled(context.Context, slog.Level) bool { return true }

func (n *securedNode) Handle(_ context.Context, r slog.Record) error {
	if r.Message == "listening" {
		r.Attrs(func(a slog.Attr) bool { n.ports[a.Key] = a.Value.String(); return true })
	}
	return nil
}

// securedMesh starts a node for each ID, and returns them with a caller that trusts the first.
func securedMesh(t *testing.T, ids ...string) (nodes []*securedNode, c caller) {
	file, roots := meshtest.Certificate(t)
	cfg := node.Config{Site: "s", Secret: secret.First(), Listen: "127.0.0.1:0", RESP: "127.0.0.1:0", HTTP: "127.0.0.1:0",
		Password: password, TLSCertFile: file, TLSKeyFile: file, Pprof: true}
	for _, id := range ids {
		nodes = append(nodes, runSecured(t, id, cfg))
		cfg.Seeds = []string{nodes[0].ports["mesh"]}
	}
	c = caller{t, "https://" + nodes[0].ports["http"], &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}}
	c.await(204, "", "PUT /v1/keys/beds", "12", "Authorization", "Bearer "+password)
	return nodes, c
}

func runSecured(t *testing.T, id string, cfg node.Config) *securedNode {
	n := &securedNode{Handler: slog.DiscardHandler, ports: map[string]string{}}
	folder, err := disk.OS(t.TempDir())
	meshtest.Must(t, err)
	if cfg.ID, cfg.FS, cfg.Log = id, folder, slog.New(n); cfg.Seeds == nil {
		meshtest.Must(t, member.Found(folder, id, cfg.Secret))
	}
	ctx, cancel := context.WithCancel(context.Background())
	started, ended := make(chan struct{}), make(chan error)
	go func() { ended <- node.Run(ctx, cfg, func() { close(started) }) }()
	select {
	case <-started:
	case err := <-ended:
		t.Fatal(err)
	}
	n.stop = sync.OnceFunc(func() {
		cancel()
		meshtest.Must(t, errors.Join(<-ended, folder.Close()))
	})
	t.Cleanup(n.stop)
	return n
}

func TestOnePasswordAndCertificateGuardBothPorts(t *testing.T) {
	nodes, c := securedMesh(t, "a", "b")
	n := nodes[0]
	for _, line := range []string{"GET /", "GET /metrics", "GET /v1/status", "GET /v1/keys/beds", "DELETE /v1/keys/beds", "GET /v1/watch", "GET /debug/pprof/goroutine"} {
		c.expect(401, "NOAUTH", line, "")
		c.expect(401, "NOAUTH", line, "", "Authorization", "Bearer open")
	}
	c.expect(200, "ok", "GET /healthz", "")
	basic := &http.Request{Header: http.Header{}}
	basic.SetBasicAuth("anyone", password)
	login := []string{"Authorization", basic.Header.Get("Authorization")}
	c.expect(200, `"value":"12"`, "GET /v1/keys/beds", "", append(login, "Host", "node.example")...)
	c.expect(200, "goroutine profile", "GET /debug/pprof/goroutine?debug=1", "", login...)
	// A browser sends Basic credentials along with another site's request too.
	c.expect(403, "FORBIDDEN", "POST /v1/keys/beds", `{"increment": 1}`, append(login, "Sec-Fetch-Site", "cross-site")...)

	ctx, trust := t.Context(), c.client.Transport.(*http.Transport).TLSClientConfig
	connect := func(password string, config *tls.Config) *redis.Client {
		r := redis.NewClient(&redis.Options{Addr: n.ports["resp"], Password: password, TLSConfig: config, MaxRetries: -1, ReadTimeout: meshtest.Patience})
		t.Cleanup(func() { r.Close() })
		return r
	}
	if connect(password, nil).Get(ctx, "beds").Err() == nil || connect("", trust).Get(ctx, "beds").Err() == nil {
		t.Error("the app port answered without TLS, or without the password")
	}
	// These replies overfill the socket, so they go through the background sender.
	r, large := connect(password, trust), strings.Repeat("0123456789abcdef", 4000)
	replies, err := r.Pipelined(ctx, func(p redis.Pipeliner) error {
		p.Set(ctx, "large", large, 0)
		for range 300 {
			p.Get(ctx, "large")
			p.Incr(ctx, "count")
		}
		return nil
	})
	meshtest.Must(t, err)
	for i := range 300 {
		if replies[1+2*i].(*redis.StringCmd).Val() != large || replies[2+2*i].(*redis.IntCmd).Val() != int64(i+1) {
			t.Fatalf("reply %d is wrong", i)
		}
	}

	// Neither a watch nor a half-made handshake holds up a stop, and a TLS client can tell the end from a cut.
	stream := c.watch("beds", login...)
	stream.expect("value", "synced")
	silent, err := net.Dial("tcp", n.ports["resp"])
	meshtest.Must(t, err)
	defer silent.Close()
	idle, err := tls.Dial("tcp", n.ports["resp"], trust)
	meshtest.Must(t, err)
	defer idle.Close()
	n.stop()
	stream.expect("interrupted")
	_, err = io.ReadAll(idle)
	meshtest.Must(t, err)
}

func TestAHandoverIsExplained(t *testing.T) {
	nodes, c := securedMesh(t, "a", "b", "c")
	c.await(200, `"host":"c","standby":"b"`, "GET /v1/status", "", "Authorization", "Bearer "+password)
	nodes[2].stop()
	c.await(200, `"why":"the old host is stopping, and handed over"`, "GET /v1/status", "", "Authorization", "Bearer "+password)
}

func TestHalfOfATLSSettingIsRefused(t *testing.T) {
	for want, cfg := range map[string]node.Config{"needs both": {TLSCertFile: "cert.pem"}, "no such file": {TLSCertFile: "none.pem", TLSKeyFile: "none.pem"}} {
		cfg.RESP = "127.0.0.1:0"
		if err := node.Run(t.Context(), cfg, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}
