package faults

import (
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"atoll/test/drill/meshtest"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
)

const (
	// Each node has a loopback address of its own, so ports can be fixed.
	meshPort, respPort, httpPort = ":9371", ":9372", ":9373"

	patience = 20 * time.Second // where no promise sets a limit
	outage   = 5 * time.Second  // the longest that a fault may stop writes
)

func TestMain(m *testing.M) {
	if flag.Parse(); !testing.Short() {
		logging.Disable()
		meshtest.Main(m)
	}
}

var must, await = meshtest.Must, meshtest.AwaitWithin

var addresses atomic.Int32

func newAddress() string {
	pid, n := os.Getpid(), addresses.Add(1)
	return fmt.Sprintf("127.%d.%d.%d", 128+pid>>8%127, (pid+int(n)/250)%256, 1+n%250)
}

// A node is one machine's settings, and the process that runs there.
type node struct {
	t                   *testing.T
	id, ip, dir, secret string
	seeds               []string
	ramGiB              int
	role                string
	flags               []string  // more of serve's
	syncs               *syncGate // nil for none

	process *os.Process
	exited  chan struct{}
	status  error // once exited

	log meshtest.Transcript // not a file, which a limit on file size would cut off too
}

func newNode(t *testing.T, id, secret string, seeds ...string) *node {
	n := &node{t: t, id: id, ip: newAddress(), dir: t.TempDir(), secret: secret, seeds: seeds, ramGiB: 1, role: "auto"}
	t.Cleanup(func() {
		state := "running"
		select {
		case <-n.exited:
			state = fmt.Sprint("ended: ", n.status)
		default:
		}
		if n.kill(); t.Failed() {
			log := n.log.String()
			t.Logf("the log of %s (%s) ends:\n%s", id, state, log[max(0, len(log)-3000):])
		}
	})
	return n
}

func (n *node) command(args ...string) *exec.Cmd {
	binary, err := meshtest.Binary()
	must(n.t, err)
	cmd := exec.Command(binary, append(args, "--dir", n.dir, "--id", n.id)...)
	cmd.Env, cmd.Stdout, cmd.Stderr = []string{"ATOLL_SECRET=" + n.secret}, &n.log, &n.log
	// A stopped process in an orphaned group is hung up on, so each node gets a group of its own.
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	return cmd
}

func (n *node) start() *node {
	cmd := n.command("serve", "--role", n.role, "--ram-gib", strconv.Itoa(n.ramGiB), "--seed", strings.Join(n.seeds, ","),
		"--listen", n.ip+meshPort, "--resp", n.ip+respPort, "--http", n.ip+httpPort)
	cmd.Args = append(cmd.Args, n.flags...)
	if n.syncs != nil {
		must(n.t, n.syncs.run(cmd.Start))
	} else {
		must(n.t, cmd.Start())
	}
	n.process, n.exited = cmd.Process, make(chan struct{})
	go func() {
		n.status = cmd.Wait()
		close(n.exited)
	}()
	return n
}

func (n *node) signal(s syscall.Signal) { must(n.t, n.process.Signal(s)) }

func (n *node) kill() {
	if n.process != nil {
		_ = n.process.Kill() // it may have ended
		<-n.exited
	}
}

func (n *node) awaitLog(text string) {
	n.t.Helper()
	await(n.t, patience, fmt.Sprintf("%s to log %q", n.id, text), func() bool { return strings.Contains(n.log.String(), text) })
}

// awaitRefusal waits for the process to fail, and to name the cause.
func (n *node) awaitRefusal(cause string) {
	n.t.Helper()
	select {
	case <-n.exited:
	case <-time.After(patience):
		n.t.Fatalf("%s runs on, despite %q", n.id, cause)
	}
	if _, last, _ := strings.Cut(n.log.String(), "atoll: "); n.status == nil || !strings.Contains(last, cause) {
		n.t.Fatalf("%s ended with %v and %q, want %q", n.id, n.status, last, cause)
	}
}

func (n *node) dial() *redis.Client { return dial(n.ip + respPort) }

// dial makes a client with one connection, which never sends a command twice.
func dial(addr string) *redis.Client {
	return redis.NewClient(&redis.Options{Addr: addr, MaxRetries: -1, DialerRetries: 1,
		DialerRetryTimeout: time.Millisecond, PoolSize: 1, ReadTimeout: patience})
}

// infos is Atoll's section of INFO, or nil if the node is down.
func (n *node) infos() map[string]string {
	c := n.dial()
	defer c.Close()
	return c.InfoMap(n.t.Context()).Val()["Atoll"]
}

func (n *node) info(field string) string { return n.infos()["atoll_"+field] }

func (n *node) ready() bool {
	reply, err := http.Get("http://" + n.ip + httpPort + "/readyz")
	return err == nil && reply.Body.Close() == nil && reply.StatusCode == http.StatusOK
}

// A mesh is nodes of one site, in order of rank.
type mesh []*node

const secret = "atoll-mesh-10ca35ccfc2c43da783477b3-ONLYFORTESTS7QW3KZ5XBJ2MVD6HPGU4ACYLRN3WT5EZK7QJXD2B"

// newMesh founds a mesh with a node for each role.
func newMesh(t *testing.T, roles ...string) mesh {
	var m mesh
	var seeds []string
	for i, role := range roles {
		n := newNode(t, "n"+strconv.Itoa(i), secret)
		n.role, n.ramGiB = role, 64>>i
		m, seeds = append(m, n), append(seeds, n.ip+meshPort)
	}
	must(t, m[0].command("init").Run())
	for i, n := range m {
		n.seeds = slices.Delete(slices.Clone(seeds), i, i+1)
	}
	return m
}

// start starts every node, and waits until the first two are host and standby.
func (m mesh) start() mesh {
	for _, n := range m {
		n.start()
	}
	await(m[0].t, patience, "the mesh to form", func() bool {
		return !slices.ContainsFunc(m, func(n *node) bool {
			return !n.ready() || n.info("settled") != "1" || n.role != "cache" && n.info("ready") != "1" ||
				n.info("host") != m[0].id || n.info("standby") != m[1].id || n.info("members") != strconv.Itoa(len(m))
		})
	})
	return m
}

func startMesh(t *testing.T, roles ...string) mesh { return newMesh(t, roles...).start() }

func startKeepers(t *testing.T, count int) mesh {
	return startMesh(t, slices.Repeat([]string{"auto"}, count)...)
}

// expectUndisturbed returns a check that the mesh has its epoch and members still.
func (m mesh) expectUndisturbed() func() {
	t, epoch := m[0].t, m[0].info("epoch")
	return func() {
		t.Helper()
		for _, n := range m {
			if got, members := n.info("epoch"), n.info("members"); got != epoch || members != strconv.Itoa(len(m)) {
				t.Errorf("%s is in epoch %q with %s members, want %q with %d", n.id, got, members, epoch, len(m))
			}
		}
	}
}
