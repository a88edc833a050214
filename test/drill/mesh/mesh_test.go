package mesh

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/test/drill/scenario"
	"atoll/test/testpace"
)

const chain = `
sites:
  - {name: a, nodes: 2, ram_gib: [8], lan: {rtt: 2ms, mbit: 100}}
  - {name: b, nodes: 1, ram_gib: [4], lan: {rtt: 2ms, mbit: 100}}
  - {name: c, nodes: 3, ram_gib: [4, 16, 2], lan: {rtt: 2ms, mbit: 100}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 4ms, mbit: 10}
  - {name: bc, between: [b, c], kind: radio, rtt: 4ms, mbit: 10}
  - {name: ac, between: [a, c], kind: tunnel, rtt: 9ms, mbit: 10, up: false}
`

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && runFake(os.Args[1:]) {
		return
	}
	testpace.RealTime()
	electionPatience = time.Second
	os.Exit(m.Run())
}

type rig struct {
	*testing.T
	*Mesh
}

func up(t *testing.T, opts Options) rig {
	t.Helper()
	opts.Faults = true
	m, err := Start(t.Context(), must(scenario.Parse([]byte(chain))), opts)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { m.Close() })
	return rig{t, m}
}

// expect sends an event as atoll fault does, and looks for want in the answer or the error.
func (r rig) expect(event, want string) {
	r.Helper()
	got, err := Fault(r.Context(), r.opts.Dir, event)
	if err != nil {
		got = "error: " + err.Error()
	}
	if !strings.Contains(got, want) || (err != nil) != strings.HasPrefix(want, "error: ") {
		r.Fatalf("%s gave %q, want %q", event, got, want)
	}
}

func (r rig) do(event string) { r.Helper(); r.expect(event, "") }

func (r rig) say(status string, ids ...string) {
	for _, id := range ids {
		must(0, replaceFile(r.path(id, "status"), []byte(status), 0o600))
	}
}

func (r rig) expectIslands(want string) {
	r.Helper()
	if got := fmt.Sprint(r.Topology().Islands()); got != want {
		r.Fatalf("the islands are %s, want %s", got, want)
	}
}

func exists(path ...string) bool { _, err := os.Stat(filepath.Join(path...)); return err == nil }

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(10 * time.Second); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never happened:", what)
		}
	}
}

func TestASecondRunKeepsDataAndPorts(t *testing.T) {
	dir := filepath.Join(t.TempDir(), strings.Repeat("long", 30))
	first := up(t, Options{Dir: dir})
	var listed []Node
	must(0, json.Unmarshal(must(os.ReadFile(filepath.Join(dir, nodesFile))), &listed))
	if !slices.Equal(listed, first.Nodes()) || !exists(listed[4].Dir, "founded") || first.Stats().Usage[0].PeakRSS == 0 {
		t.Fatalf("listed %v, with stats %+v", listed, first.Stats())
	}
	if _, err := Start(t.Context(), first.scenario, Options{Dir: dir}); err == nil || !exists(dir, nodesFile) {
		t.Fatalf("a second mesh in one folder: %v", err)
	}
	first.do("{do: kill, node: a-0}")
	if other := (&Mesh{}); other.claim(first.ports[0].RESP) == nil {
		t.Fatal("another mesh could take the port of a node that is down")
	}
	first.Close()
	first.expect("{do: heal}", "error: no mesh is up")
	if exists(dir, nodesFile) || len(first.Crashed()) > 0 {
		t.Fatalf("nodes.json is left, or stopping counted as a crash: %v", first.Crashed())
	}
	second := up(t, Options{Dir: dir, Direct: true}) // founding again would fail
	if !slices.Equal(second.Nodes(), listed) {
		t.Fatalf("now %v", second.Nodes())
	}
	second.expect("{do: heal}", "error: a heal event needs the emulator")
	second.do("{do: kill, node: b-0}")
	second.expectIslands("[0 0 -1 0 0 0]")
}

func TestDisksAreKeptEmptiedOrRolledBack(t *testing.T) {
	r := up(t, Options{Dir: t.TempDir()})
	data := r.nodes[0].Dir
	r.do("{do: split, sides: [[a-0], [rest]]}") // so that it cannot join again
	for _, c := range []struct {
		disk          string
		joined, later bool
	}{{"kept", true, true}, {"empty", false, false}, {"old", true, false}} {
		must(0, os.WriteFile(filepath.Join(data, "later"), nil, 0o600))
		r.expect("{do: start, node: a-0}", "error: cannot start a-0: it is running")
		r.do("{do: kill, node: a-0}")
		r.expect("{do: start, node: last, disk: "+c.disk+"}", "node: a-0")
		if exists(data, "joined") != c.joined || exists(data, "later") != c.later {
			t.Errorf("disk %s holds:\n%s", c.disk, describeFiles(data))
		}
	}
	r.do("{do: clock, node: last, offset: -90s}")
	if offset := must(os.ReadFile(r.path("a-0", clockFile))); string(offset) != "-1m30s" {
		t.Errorf("the clock file holds %q", offset)
	}
}

func TestRolesResolveWithinTheTrueIsland(t *testing.T) {
	r := up(t, Options{Dir: t.TempDir()})
	r.expect("{do: kill, node: last}", "error: node is last")
	r.say("c-1 c-0", "a-0", "a-1", "b-0", "c-0", "c-1", "c-2")
	asked := time.Now()
	r.expect("{do: readdress, node: standby}", "node: c-0")
	if time.Since(asked) < electionPatience/4 {
		t.Error("did not wait for a host that sees three members of six")
	}
	r.do("{do: split, sides: [[c], [rest]]}")
	r.expect("{do: readdress, node: host}", "node: c-1") // equal sizes: the top node's island
	r.expect("{do: kill, node: host@a}", "error: cannot tell which node is host@a")
	time.AfterFunc(50*time.Millisecond, func() { r.say("a-1 a-0", "a-0", "a-1", "b-0") })
	r.expect("{do: readdress, node: standby@b}", "node: a-0")

	kill := func(node string) scenario.Event { return scenario.Event{Do: scenario.DoKill, Node: node} }
	if _, err := r.Apply(kill("host"), kill("c-1")); err == nil {
		t.Fatal("one node was killed twice")
	}
	r.expectIslands("[0 0 0 1 1 1]")
	before := len(r.Changes())
	must(r.Apply(kill("host"), kill("standby")))
	r.expectIslands("[0 0 0 -1 -1 1]")
	if changes := r.Changes()[before:]; len(changes) != 1 || changes[0].Events[1].Node != "c-0" {
		t.Fatalf("events at one time made these changes: %+v", changes)
	}
}

func TestPausesAndGapsEndByThemselves(t *testing.T) {
	r := up(t, Options{Dir: t.TempDir()})
	r.say("a-1 a-0", "b-0")
	answers := func() bool { _, members := askStatus(r.nodes[2].RESP); return members > 0 }
	r.do("{do: pause, node: b-0, for: 50ms}")
	eventually(t, "the pause's end", func() bool { return len(r.Changes()) == 3 && answers() })

	r.do("{do: pause, node: b-0, for: 400ms}")
	r.do("{do: kill, node: b-0}")
	r.do("{do: start, node: b-0}")
	r.do("{do: pause, node: b-0, for: 1h}")
	if answers() {
		t.Fatal("a paused node answered")
	}
	r.expectIslands("[0 0 -1 1 1 1]")
	r.do("{do: swap, from: ab, to: ac, gap: 50ms}")
	r.expectIslands("[0 0 -1 0 0 0]")
}

func TestACrashIsReportedWithItsLog(t *testing.T) {
	r := up(t, Options{Dir: t.TempDir()})
	must(0, os.WriteFile(filepath.Join(r.nodes[0].Dir, "poison"), nil, 0o600))
	r.do("{do: kill, node: a-0}")
	r.expect("{do: start, node: a-0}", "error: node a-0 exited (exit status 2); its log ends:\n  panic: poisoned")
	r.expectIslands("[-1 0 0 0 0 0]")
	r.Close()
	if _, err := Start(t.Context(), r.scenario, r.opts); err == nil || !strings.Contains(err.Error(), "poisoned") {
		t.Fatalf("starting gave %v", err)
	}
}

func TestAMeshThatCannotFormIsRefused(t *testing.T) {
	cut := must(scenario.Parse([]byte(strings.Replace(chain, "mbit: 10}", "mbit: 10, up: false}", 1))))
	if _, err := Start(t.Context(), cut, Options{Dir: t.TempDir()}); err == nil || !strings.Contains(err.Error(), "a-0 cannot join") {
		t.Fatalf("got %v", err)
	}
}

func TestNodesDieWithAKilledParent(t *testing.T) {
	dir := t.TempDir()
	parent := exec.Command(must(os.Executable()), "up", "--dir", dir)
	must(0, parent.Start())
	defer parent.Wait()
	defer parent.Process.Kill()
	eventually(t, "nodes.json", func() bool { return exists(dir, nodesFile) })
	var nodes []Node
	must(0, json.Unmarshal(must(os.ReadFile(filepath.Join(dir, nodesFile))), &nodes))
	parent.Process.Kill()
	for _, n := range nodes {
		eventually(t, "the end of "+n.ID, func() bool {
			conn, err := net.Dial("tcp", n.RESP)
			return err != nil || conn.Close() != nil
		})
	}
}

// The kernel kills a child when the thread that started it ends, and any thread may have started one.
func TestClosingAMeshEndsNoThread(t *testing.T) {
	r := up(t, Options{Dir: t.TempDir()})
	threads := must(filepath.Glob("/proc/self/task/*"))
	r.Close()
	time.Sleep(100 * time.Millisecond) // a thread ends a little after its goroutine
	if ended := slices.DeleteFunc(threads, func(path string) bool { return exists(path) }); len(ended) > 0 {
		t.Errorf("these have ended: %v", ended)
	}
}
