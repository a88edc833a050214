package main

import (
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"atoll/test/drill/meshtest"

	"github.com/redis/go-redis/v9"
)

// prepareAtoll builds the command on the caller's goroutine, and returns its run.
func prepareAtoll(ctx context.Context, output io.Writer, args ...string) func() error {
	root := newRootCommand()
	root.SetArgs(args)
	root.SetOut(output)
	root.SetErr(output)
	return func() error { return root.ExecuteContext(ctx) }
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	meshtest.AwaitWithin(t, 15*time.Second, what, holds)
}

var listeningLine = regexp.MustCompile(`msg=listening mesh=(\S+) resp=(\S+) http=(\S+)`)

// A servingNode is "atoll serve" running in this process. It cuts the process down
// to one thread, so it must not run beside a test that has an emulator.
type servingNode struct {
	*redis.Client
	log        meshtest.Transcript
	mesh, http string
	stop       func()
}

func serveNode(t *testing.T, args ...string) *servingNode {
	n := &servingNode{}
	ctx, cancel := context.WithCancel(context.Background())
	run, ended := prepareAtoll(ctx, &n.log, append([]string{"serve"}, args...)...), make(chan error)
	go func() { ended <- run() }()
	n.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-ended; err != nil || t.Failed() {
			t.Errorf("serve ended with %v:\n%s", err, &n.log)
		}
	})
	t.Cleanup(n.stop)
	eventually(t, "the ports", func() bool { return listeningLine.MatchString(n.log.String()) })
	ports := listeningLine.FindStringSubmatch(n.log.String())
	n.Client, n.mesh, n.http = redis.NewClient(&redis.Options{Addr: ports[2], MaxRetries: -1}), ports[1], ports[3]
	t.Cleanup(func() { n.Close() })
	return n
}

func (n *servingNode) ready() bool {
	reply, err := http.Get("http://" + n.http + "/readyz")
	return err == nil && reply.Body.Close() == nil && reply.StatusCode == http.StatusOK
}

var anyLoopbackPorts = []string{"--listen=127.0.0.1:0", "--resp=127.0.0.1:0", "--http=127.0.0.1:0"}

func TestFoundJoinAndRestart(t *testing.T) {
	ctx, first, second := t.Context(), t.TempDir(), t.TempDir()
	if err := prepareAtoll(ctx, io.Discard, "init", "--dir", first, "--id", "a")(); err != nil {
		t.Fatal(err)
	}
	secretPath := filepath.Join(first, secretFile)
	if info, err := os.Stat(secretPath); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatal(info, err)
	}
	a := serveNode(t, append(anyLoopbackPorts, "--dir", first)...)
	if a.ready() {
		t.Fatal("a lone node is ready")
	}
	_, port, _ := net.SplitHostPort(a.mesh)
	b := serveNode(t, append(anyLoopbackPorts, "--dir", second, "--id", "b", "--secret-file", secretPath, "--seed", "localhost:"+port)...)
	eventually(t, "both nodes", func() bool { return a.ready() && b.ready() })
	eventually(t, "a write", func() bool { return b.Set(ctx, "beds", 12, 0).Err() == nil })
	eventually(t, "the write to spread", func() bool { return a.Get(ctx, "beds").Val() == "12" })

	b.stop()
	b = serveNode(t, "--dir", second) // all else is remembered
	eventually(t, "the restarted node", func() bool { return b.Get(ctx, "beds").Val() == "12" })

	secret, _ := os.ReadFile(secretPath)
	settings, _ := os.ReadFile(filepath.Join(second, "settings.json"))
	if strings.Contains(a.log.String()+b.log.String()+string(settings), strings.TrimSpace(string(secret))) {
		t.Fatal("the secret got out")
	}
	if err := prepareAtoll(ctx, io.Discard, "serve", "--dir", second)(); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Fatalf("a second process on one folder: %v", err)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	dir, empty := t.TempDir(), t.TempDir()
	short := filepath.Join(t.TempDir(), "short")
	if err := os.WriteFile(short, []byte("abc\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := prepareAtoll(t.Context(), io.Discard, "init", "--dir", dir, "--id", "a")(); err != nil {
		t.Fatal(err)
	}
	for want, args := range map[string][]string{
		"already holds":     {"init", "--dir", dir},
		"--new-mesh":        {"init", "--dir", empty, "--id", "a", "--secret-file", short},
		"not made by atoll": {"init", "--dir", empty, "--id", "a", "--secret-file", fileWith(t, "weak", "aaaaaaaaaaaaaaaa")},
		"still the old one": {"serve", "--dir", dir, "--old-secret-file", filepath.Join(dir, secretFile)},
		"1 to 63 letters":   {"init", "--dir", empty, "--id", "a b"},
		`run "atoll init"`:  {"serve", "--dir", empty, "--id", "a"},
		"--password-file":   {"serve", "--dir", dir, "--resp", ":0"},
		"bad address":       {"serve", "--dir", dir, "--seed", "localhost:port"},
		"keeper or cache":   {"serve", "--dir", dir, "--role", "host"},
		"another node":      {"serve", "--dir", dir, "--id", "b"},
	} {
		if args[0] == "serve" {
			args = append(append([]string{"serve"}, anyLoopbackPorts...), args[1:]...)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		if err := prepareAtoll(ctx, io.Discard, args...)(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v: got %v, want %q", args, err, want)
		}
		cancel()
	}
}
