package drill

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"atoll/test/drill/check"
	"atoll/test/drill/load/loadtest"
	"atoll/test/drill/mesh"
	"atoll/test/drill/report"
	"atoll/test/drill/scenario"
	"atoll/test/drill/topology"

	"golang.org/x/sys/unix"
)

const testScenario = `
name: small
seed: 5
duration: 1500ms
sites:
  - {name: a, nodes: 2, ram_gib: [8, 4], lan: {rtt: 2ms, mbit: 100}}
  - {name: b, nodes: 2, ram_gib: [2], lan: {rtt: 2ms, mbit: 100}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 10ms, mbit: 10}
load:
  writes_per_s: 400
  reads_per_s: 2000
  roaming: 0.1
  classes:
    - {prefix: s, keys: 50, op: set, write_share: 1, read_share: 1}
    - {prefix: i, keys: 50, op: incr, write_share: 1, read_share: 1}
    - {prefix: c, keys: 50, op: cas, write_share: 1, read_share: 1}
    - {prefix: d, keys: 50, op: del, write_share: 1, read_share: 1}
`

// fakeBench keeps a true topology beside nodes that ignore it.
type fakeBench struct {
	*loadtest.Mesh
	sc      *scenario.Scenario
	crashes []mesh.Crash // after time 0
	begun   atomic.Bool

	mu      sync.Mutex
	network *topology.Topology
	changes []mesh.Change
}

func newFakeBench(t *testing.T, events string) *fakeBench {
	sc, err := scenario.Parse([]byte(testScenario + events))
	if err != nil {
		t.Fatal(err)
	}
	b := &fakeBench{Mesh: loadtest.Start(t, "a-0", "a-1", "b-0", "b-1"), sc: sc, network: topology.New(sc)}
	b.Apply()
	return b
}

func (b *fakeBench) Nodes() (nodes []mesh.Node) {
	for i, id := range b.IDs {
		nodes = append(nodes, mesh.Node{ID: id, Site: id[:1], RESP: b.Addrs[i]})
	}
	return nodes
}

func (b *fakeBench) Apply(events ...scenario.Event) ([]scenario.Event, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, e := range events {
		if err := b.network.Apply(e); err != nil {
			return nil, err
		}
	}
	now := time.Now()
	b.changes = append(b.changes, mesh.Change{Began: now, At: now, Islands: b.network.Islands(), Topology: b.network.Clone(), Events: events})
	return events, nil
}

func (b *fakeBench) Changes() []mesh.Change {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.changes)
}

func (b *fakeBench) Topology() *topology.Topology {
	changes := b.Changes()
	return changes[len(changes)-1].Topology
}

func (b *fakeBench) Crashed() []mesh.Crash {
	if !b.begun.Load() {
		return nil
	}
	return b.crashes
}

func (b *fakeBench) MarkZero() error          { b.begun.Store(true); return nil }
func (b *fakeBench) Stats() mesh.Stats        { return mesh.Stats{} }
func (b *fakeBench) TakeLinkPeaks() []float64 { return nil }
func (b *fakeBench) Close() error             { return nil }

func (b *fakeBench) run(t *testing.T) (r *report.Report, text string) {
	r, err := newDrill(b.sc, b.Nodes(), io.Discard).run(t.Context(), b)
	if err != nil {
		t.Fatal(err)
	}
	var printed strings.Builder
	r.Print(&printed)
	return r, printed.String()
}

func TestAPerfectMeshPasses(t *testing.T) {
	t.Parallel()
	b := newFakeBench(t, `events:
  - {at: 200ms, do: split, sides: [[a], [rest]]}
  - {at: 400ms, do: heal}
  - {at: 750ms, do: rate, writes_per_s: 0}`)
	r, text := b.run(t)
	if !r.Passed() || !strings.Contains(text, "PASS") || r.Writes.Saved < 250 || r.Writes.Saved > 500 || r.Reads.Served < 2900 {
		t.Fatal(text)
	}
	if r.Events[0].VisibleS != nil || r.Events[1].VisibleS == nil {
		t.Error(text)
	}
	data, _ := json.Marshal(r)
	for _, name := range strings.Fields(`nodes keys violations identical writes offered saved refused uncertain left_out reads served
		write_wait_ms floor_p99 calm_p50 calm_p99 calm_p999 all_p99 all_p999 max read_wait_ms p50 p99 p999 events at_s do outage_s
		visible_s needless_host_changes host_reads_per_s_peak rss_mib keeper_max cache_max links cpu_s keepers caches bench`) {
		if !strings.Contains(string(data), `"`+name+`":`) {
			t.Errorf("the JSON report lacks %s", name)
		}
	}
}

// Only calm writes have a floor, so this has no events.
func TestTheFloorIsTheWayToTheHostAndItsStandby(t *testing.T) {
	t.Parallel()
	if r, text := newFakeBench(t, "").run(t); !r.Passed() || r.WriteWait.FloorP99 != 12 {
		t.Error(text)
	}
}

func TestABrokenMeshFails(t *testing.T) {
	t.Parallel()
	// once answers the first increment wrongly.
	once := func(answer func(apply func() string) string) func(*fakeBench) {
		return func(b *fakeBench) {
			var done atomic.Bool
			b.SetHook(func(_ int, args []string, apply func() string) string {
				if args[0] == "INCRBY" && done.CompareAndSwap(false, true) {
					return answer(apply)
				}
				return apply()
			})
		}
	}
	for name, c := range map[string]struct {
		want   check.Promise
		damage func(*fakeBench)
	}{
		"counted twice": {check.CountOnce, once(func(apply func() string) string { apply(); return apply() })},
		"odd reply":     {protocol, once(func(func() string) string { return "-ERR what\r\n" })},
		"closed":        {protocol, once(func(func() string) string { return "" })},
		"crash":         {staysUp, func(b *fakeBench) { b.crashes = []mesh.Crash{{Node: "b-1", At: time.Now(), Status: "exit status 2"}} }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newFakeBench(t, "")
			c.damage(b)
			r, text := b.run(t)
			if r.Passed() || !slices.ContainsFunc(r.Violations, func(v check.Violation) bool { return v.Promise == c.want }) {
				t.Error(text)
			}
		})
	}
}

func TestEqualFingerprintsDoNotMakeNodesIdentical(t *testing.T) {
	t.Parallel()
	b := newFakeBench(t, "")
	b.SetHook(func(node int, args []string, apply func() string) string {
		if node == 3 && args[0] == "ATOLL.GET" && args[1] == "s:7" {
			return strings.Replace(apply(), loadtest.Bulk("v"), loadtest.Bulk("w"), 1)
		}
		return apply()
	})
	d := newDrill(b.sc, b.Nodes(), io.Discard)
	d.patience = 300 * time.Millisecond
	r, err := d.run(t.Context(), b)
	if err != nil || r.Identical || r.Passed() || r.Violations[0].Promise != check.Identical {
		t.Fatalf("%v: %+v", err, r)
	}
}

func TestCachesAreComparedWithKeepers(t *testing.T) {
	t.Parallel()
	for _, wrong := range []bool{false, true} {
		b := newFakeBench(t, "")
		b.sc.Duration = 600 * time.Millisecond
		b.SetHook(func(node int, args []string, apply func() string) string {
			switch {
			case node < 2:
			case args[0] == "ATOLL.STATUS":
				return strings.Replace(apply(), loadtest.Bulk("keeper"), loadtest.Bulk("cache"), 1)
			case args[0] == "INFO":
				return loadtest.Bulk("atoll_settled:1\r\natoll_fingerprint:0\r\n")
			case wrong && args[0] == "ATOLL.GET" && args[1] == "s:7":
				return strings.Replace(apply(), loadtest.Bulk("v"), loadtest.Bulk("w"), 1)
			}
			return apply()
		})
		d := newDrill(b.sc, b.Nodes(), io.Discard)
		d.patience = 300 * time.Millisecond
		r, err := d.run(t.Context(), b)
		if err != nil || r.Passed() == wrong || r.Roles != (report.Roles{Keepers: 2, Caches: 2}) || r.CacheReadWait.P50 == 0 {
			t.Errorf("%v: %+v", err, r)
		}
	}
}

// Nodes must agree within 30 s of the last write, however long the reads go on.
func TestNodesAreDatedFromWhenTheWritesStopped(t *testing.T) {
	t.Parallel()
	const stop, change = 200 * time.Millisecond, 1500 * time.Millisecond
	for _, changesLate := range []bool{false, true} {
		t.Run(fmt.Sprint(changesLate), func(t *testing.T) {
			t.Parallel()
			b := newFakeBench(t, "events: [{at: 200ms, do: rate, writes_per_s: 0}]")
			b.sc.Duration = 3 * time.Second
			var changed atomic.Bool
			b.SetHook(func(node int, args []string, apply func() string) string {
				switch {
				case node == 3 && args[0] == "ATOLL.STATUS":
					return strings.Replace(apply(), loadtest.Bulk("keeper"), loadtest.Bulk("cache"), 1)
				case node == 2 && args[0] == "INFO" && changesLate && b.begun.Load() && !changed.Load():
					return loadtest.Bulk("atoll_settled:1\r\natoll_fingerprint:behind\r\n")
				}
				return apply()
			})
			d := newDrill(b.sc, b.Nodes(), io.Discard)
			d.mesh = markedBench{b, func() { time.AfterFunc(change+stop, func() { changed.Store(true) }) }}
			end, err := d.exercise(t.Context())
			if err != nil || len(end.dumps) != 4 || end.quiet > change {
				t.Fatalf("%v: quiet from %v, with %d dumps", err, end.quiet, len(end.dumps))
			}
			for _, dump := range end.dumps {
				if late := changesLate && dump.Node >= 2; (dump.At > change) != late || dump.At >= b.sc.Duration {
					t.Errorf("node %d is dated %v", dump.Node, dump.At)
				}
			}
		})
	}
}

// markedBench tells a test when time 0 comes.
type markedBench struct {
	*fakeBench
	atZero func()
}

func (b markedBench) MarkZero() error { b.atZero(); return b.fakeBench.MarkZero() }

func TestFindMerges(t *testing.T) {
	for _, c := range []struct {
		before, after []int
		want          []merge
	}{
		{[]int{0, 0, 0}, []int{0, 1, 1}, nil},
		{[]int{0, -1, 0}, []int{0, 0, 0}, nil},
		{[]int{0, 1, 1, 2, -1}, []int{0, 1, 1, 1, 1}, []merge{{[]int{1, 2, 3, 4}, [][]int{{1, 2}, {3}}}}},
	} {
		if got := findMerges(c.before, c.after); !reflect.DeepEqual(got, c.want) {
			t.Errorf("%v to %v: %v", c.before, c.after, got)
		}
	}
}

func TestAFolderLosesOnlyWhatADrillMade(t *testing.T) {
	sc, dir := newFakeBench(t, "").sc, t.TempDir()
	create := func(name string) { os.WriteFile(filepath.Join(dir, name), nil, 0o644) }
	exists := func(name string) bool { _, err := os.Stat(filepath.Join(dir, name)); return err == nil }
	create("notes.txt")
	noteFiles, err := claimFolder(dir, sc)
	if err != nil {
		t.Fatal(err)
	}
	create("a-0")
	noteFiles()
	running, _ := os.Open(dir)
	unix.Flock(int(running.Fd()), unix.LOCK_EX)
	if _, err := claimFolder(dir, sc); err == nil || !exists("a-0") {
		t.Error("a drill took the folder of a running mesh")
	}
	running.Close()
	if _, err := claimFolder(dir, sc); err != nil || exists("a-0") || !exists("notes.txt") {
		t.Fatal(err)
	}
	create("a-0")
	if _, err := claimFolder(dir, sc); err == nil || !exists("a-0") {
		t.Error("a drill adopted another mesh")
	}
}
