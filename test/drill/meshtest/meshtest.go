// Package meshtest gives tests the atoll command, and meshes of it as `atoll up` runs them.
package meshtest

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gomodule/redigo/redis"

	"atoll/test/drill/mesh"
	"atoll/test/drill/scenario"
	"atoll/test/testpace"
)

// TwoSites has three keepers and two caches at base, and two keepers at camp.
// Each side of a split between them can write.
const TwoSites = `
name: two-sites
duration: 1s
sites:
  - {name: base, nodes: 5, ram_gib: [64, 32, 16, 2], lan: {rtt: 1ms, mbit: 1000}}
  - {name: camp, nodes: 2, ram_gib: [8, 4], lan: {rtt: 1ms, mbit: 1000}}
links:
  - {name: radio, between: [base, camp], kind: radio, rtt: 6ms, mbit: 200}
`

// A keeper and a cache of TwoSites, neither of which is host or standby.
const (
	Keeper = "base-2"
	Cache  = "base-4"
)

var (
	scratch string
	running []*Mesh
	mu      sync.Mutex
)

// Main runs a package's tests, and then stops their meshes. Call it from TestMain.
func Main(m *testing.M) {
	testpace.RealTime()
	var err error
	if scratch, err = os.MkdirTemp("", "atoll-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(scratch)
	m.Run()
	for _, left := range running {
		left.Close()
	}
}

// Binary builds the atoll command, once.
var Binary = sync.OnceValues(func() (string, error) {
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		return "", err
	}
	// Opening the sources ties a cached test result to them.
	for _, dir := range []string{"client", "cmd", "internal", "scenarios", "test/drill"} {
		_ = filepath.WalkDir(filepath.Join(strings.TrimSpace(string(root)), dir), func(string, fs.DirEntry, error) error { return nil })
	}
	binary := filepath.Join(scratch, "atoll")
	if out, err := exec.Command("go", "build", "-buildvcs=false", "-o", binary, "atoll/cmd/atoll").CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w\n%s", err, out)
	}
	return binary, nil
})

// A Mesh is a running mesh.
type Mesh struct {
	*mesh.Mesh
	Dir string
}

// Launch starts a scenario's mesh, and waits until it has settled. It runs until Main ends.
func Launch(text string, direct bool) (*Mesh, error) {
	binary, err := Binary()
	if err != nil {
		return nil, err
	}
	return LaunchWith(binary, text, direct)
}

// LaunchWith is Launch with another atoll command.
func LaunchWith(binary, text string, direct bool) (*Mesh, error) {
	sc, err := scenario.Parse([]byte(text))
	dir, dirErr := os.MkdirTemp(scratch, "mesh-")
	if err := errors.Join(err, dirErr); err != nil {
		return nil, err
	}
	started, err := mesh.Start(context.Background(), sc, mesh.Options{Dir: dir, Binary: binary, Faults: true, Direct: direct})
	if err != nil {
		return nil, err
	}
	m := &Mesh{started, dir}
	mu.Lock()
	running = append(running, m)
	mu.Unlock()
	if !holdsWithin(Patience, m.settled) {
		return nil, errors.New("the mesh did not settle")
	}
	return m, nil
}

// Start gives a test a TwoSites mesh of its own, to break as it likes.
func Start(t testing.TB) *Mesh {
	t.Helper()
	m, err := Launch(TwoSites, false)
	Must(t, err)
	t.Cleanup(func() {
		for _, crash := range m.Crashed() {
			t.Error(crash)
		}
		m.Close()
	})
	return m
}

// Calm is one TwoSites mesh with no emulator, for all tests that cause no faults.
var Calm = sync.OnceValues(func() (*Mesh, error) { return Launch(TwoSites, true) })

// OnEachRole runs a test on a keeper and on a cache of the calm mesh.
func OnEachRole(t *testing.T, test func(t *testing.T, role, addr string)) {
	m, err := Calm()
	Must(t, err)
	for _, pair := range [][2]string{{"keeper", Keeper}, {"cache", Cache}} {
		t.Run(pair[0], func(t *testing.T) {
			Await(t, pair[1]+" to be a "+pair[0], func() bool { return m.has(pair[1], "atoll_role:"+pair[0]) })
			test(t, pair[0], m.Addr(pair[1]))
		})
	}
}

// Addr is a node's address for apps.
func (m *Mesh) Addr(id string) string { return m.Addrs(id)[0] }

// Addrs lists the nodes' addresses for apps.
func (m *Mesh) Addrs(ids ...string) (addrs []string) {
	for _, id := range ids {
		for _, n := range m.Nodes() {
			if n.ID == id {
				addrs = append(addrs, n.RESP)
			}
		}
	}
	return addrs
}

// Fault applies an event, as `atoll fault` does.
func (m *Mesh) Fault(t testing.TB, event string) {
	t.Helper()
	_, err := mesh.Fault(t.Context(), m.Dir, event)
	Must(t, err)
}

// Pause freezes a node, and returns at once. The node wakes by itself.
func (m *Mesh) Pause(t testing.TB, id string, length time.Duration) {
	t.Helper()
	event, err := scenario.ParseEvent(fmt.Sprintf("{do: pause, node: %s, for: %v}", id, length))
	Must(t, err)
	_, err = m.Apply(event)
	Must(t, err)
}

// Split parts camp from base, and waits until camp has a host of its own.
func (m *Mesh) Split(t testing.TB) {
	t.Helper()
	m.Fault(t, "{do: split, sides: [[camp], [rest]]}")
	Await(t, "camp to elect a host", func() bool {
		return m.has("camp-0", "atoll_host:camp-0") && m.has("camp-1", "atoll_host:camp-0")
	})
}

// settled reports whether every node has its final role, under the best two.
func (m *Mesh) settled() bool {
	nodes := m.Nodes()
	for _, n := range nodes {
		if !m.has(n.ID, "atoll_settled:1", "atoll_fresh:1", "atoll_host:"+nodes[0].ID, "atoll_standby:"+nodes[1].ID,
			fmt.Sprint("atoll_members:", len(nodes))) {
			return false
		}
	}
	return true
}

// has reports whether a node's INFO has all the lines.
func (m *Mesh) has(id string, lines ...string) bool {
	conn, err := redis.Dial("tcp", m.Addr(id), redis.DialReadTimeout(time.Second))
	if err != nil {
		return false
	}
	defer conn.Close()
	info, _ := redis.String(conn.Do("INFO"))
	for _, line := range lines {
		if !strings.Contains(info, "\n"+line+"\r") {
			return false
		}
	}
	return true
}
