package compat

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"atoll/test/drill/meshtest"
)

// These tests drive other processes, so a short run, as under the race detector, has no use for them.
func TestMain(m *testing.M) {
	if flag.Parse(); !testing.Short() {
		meshtest.Main(m)
	}
}

var must = meshtest.Must

// missing skips a test, except where every program should have been installed.
func missing(t *testing.T, what, remedy string) {
	t.Helper()
	// This keeps a missing program from hiding a test; that gain was not measured. It is off so that the tests pass with
	// only Go installed. Set it wherever ./install has run, as in CI. No journal entry covers it.
	if os.Getenv("ATOLL_COMPAT") == "required" {
		t.Fatalf("%s is missing: %s", what, remedy)
	}
	t.Skipf("%s is missing: %s", what, remedy)
}

// installed finds a program that ./install fetched, or else one on the PATH.
func installed(t *testing.T, name string) string {
	t.Helper()
	own, err := filepath.Abs(filepath.Join(".tools", "bin", name))
	must(t, err)
	if _, err := os.Stat(own); err == nil {
		return own
	}
	return onPath(t, name, "run test/compat/install")
}

func onPath(t *testing.T, name, remedy string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		missing(t, name, remedy)
	}
	return path
}

func redisTool(t *testing.T, name string) string {
	t.Helper()
	return onPath(t, name, "install Debian's redis-tools")
}

func python(t *testing.T) string {
	t.Helper()
	path := installed(t, "python3")
	if exec.Command(path, "-c", "import redis").Run() != nil {
		missing(t, "redis-py", "run test/compat/install")
	}
	return path
}

func node(t *testing.T) string {
	t.Helper()
	if _, err := os.Stat("node_modules"); err != nil {
		missing(t, "node_modules", "run test/compat/install")
	}
	return onPath(t, "node", "install Node.js 20 or later")
}

// command ends with the test, or once the test's patience has run out.
func command(t *testing.T, program string, args ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), 3*meshtest.Patience)
	t.Cleanup(cancel)
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// output runs a command, which must succeed.
func output(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", cmd, err, out)
	}
	return strings.TrimSpace(string(out))
}

func portOf(addr string) string { return addr[strings.LastIndexByte(addr, ':')+1:] }

func expect[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s gave %#v, want %#v", what, got, want)
	}
}
