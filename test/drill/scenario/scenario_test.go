package scenario

import (
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"
)

const example = `name: example
seed: 7
duration: 120s
sites:
  - name: hq
    nodes: 11
    ram_gib: [64, 32, 64]
    lan: &lan {rtt: 4ms, jitter: 2ms, loss: 0.02, mbit: 300}
  - {name: north, nodes: 4, ram_gib: [8], lan: *lan}
links:
  - {name: radio, between: [hq, north], kind: radio, rtt: 20ms, jitter: 5ms, loss: 0.02, burst: 3, mbit: 50}
  - {name: tunnel, between: [hq, north], ends: [hq-7, north-3], kind: tunnel, rtt: 1.5ms, mbit: 0.5, mtu: 1400, up: false}
load:
  writes_per_s: 30000
  reads_per_s: 300000
  roaming: 0.02
  classes:
    - {prefix: pos, keys: 400, op: set, value_bytes: [32, 64], write_share: 0.7, read_share: 0.5, zipf: 0.99, local: 0.9}
events:
  - {at: 30s, do: heal}
  - {at: 10s, do: split, sides: [[hq, north-3], [rest]]}
  - {at: 35s, do: link, name: radio, up: false, rtt: 1s, jitter: 0s, loss: 0, burst: 2, mbit: 1, mtu: 576, one_way: hq}
  - {at: 40s, do: swap, from: radio, to: tunnel, gap: 200ms}
  - {at: 45s, do: readdress, node: hq-7}
  - {at: 50s, do: kill, node: host}
  - {at: 60s, do: start, node: last, disk: old}
  - {at: 70s, do: pause, node: standby@north, for: 6s}
  - {at: 70s, do: clock, node: north-0, offset: -90s}
  - {at: 90s, do: rate, writes_per_s: 0}
  - {at: 90s, do: slow, node: north, cpu: 0.05, for: 20s}
  - {at: 90s, do: disk, node: standby, sync: 200ms, full: true, for: 9s}
`

func TestParseReadsEveryField(t *testing.T) {
	const s, ms = time.Second, time.Millisecond
	lan, ends := Medium{RTT: 4 * ms, Jitter: 2 * ms, Loss: 0.02, Mbit: 300}, [2]string{"hq", "north"}
	want := &Scenario{
		Name: "example", Seed: 7, Duration: 120 * s,
		Sites: []Site{{"hq", 11, []int{64, 32, 64}, lan, false}, {"north", 4, []int{8}, lan, false}},
		Links: []Link{
			{"radio", ends, [2]string{}, "radio", Medium{RTT: 20 * ms, Jitter: 5 * ms, Loss: 0.02, Burst: 3, Mbit: 50}, true},
			{"tunnel", ends, [2]string{"hq-7", "north-3"}, "tunnel", Medium{RTT: 3 * ms / 2, Mbit: 0.5, MTU: 1400}, false},
		},
		Load: LoadSpec{30000, 300000, 0.02, false, []Class{{"pos", 400, OpSet, [2]int{32, 64}, 0.7, 0.5, 0.99, 0.9}}},
		Events: []Event{
			{At: 10 * s, Do: DoSplit, Sides: [][]string{{"hq", "north-3"}, {Rest}}},
			{At: 30 * s, Do: DoHeal},
			{At: 35 * s, Do: DoLink, Name: "radio", Up: new(false), RTT: new(s), Jitter: new(0 * s),
				Loss: new(0.0), Burst: new(2.0), Mbit: new(1.0), MTU: new(576), OneWay: "hq"},
			{At: 40 * s, Do: DoSwap, From: "radio", To: "tunnel", Gap: 200 * ms},
			{At: 45 * s, Do: DoReaddress, Node: "hq-7"},
			{At: 50 * s, Do: DoKill, Node: Host},
			{At: 60 * s, Do: DoStart, Node: Last, Disk: DiskOld},
			{At: 70 * s, Do: DoPause, Node: "standby@north", For: 6 * s},
			{At: 70 * s, Do: DoClock, Node: "north-0", Offset: -90 * s},
			{At: 90 * s, Do: DoRate, WritesPerS: new(0.0)},
			{At: 90 * s, Do: DoSlow, Node: "north", CPU: 0.05, For: 20 * s},
			{At: 90 * s, Do: DoDisk, Node: Standby, Sync: 200 * ms, Full: true, For: 9 * s},
		},
	}
	got, err := Parse([]byte(example))
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v\nwant %+v", got, err, want)
	}
	if founder := got.Nodes()[got.Founder()].ID; founder != "hq-9" {
		t.Errorf("the founder is %s, but hq-9 is the greatest ID, as text, with the most RAM", founder)
	}
	if steps := got.Steps(); len(steps) != 9 || len(steps[7]) != 2 {
		t.Errorf("steps: %v", steps)
	}
}

func TestMistakesGiveTheirLine(t *testing.T) {
	for _, c := range []struct {
		old, new string
		line     int
		problem  string
	}{
		{"seed:", "sead:", 2, `unknown field "sead"`},
		{"seed: 7", "name: twice", 2, "given twice"},
		{"120s", "120", 3, "with its unit"},
		{"seed: 7", "longest_trip: 900ms", 2, "800ms"},
		{"nodes: 11", "nodes: 0", 6, "from 1 to"},
		{"    nodes: 11\n", "", 5, "needs nodes"},
		{"[64, 32, 64]", "64", 7, "must be a list"},
		{"loss: 0.02, mbit: 300", "loss: 2, mbit: 300", 8, "from 0 to 1"},
		{"loss: 0.02, mbit: 300", "loss: NaN, mbit: 300", 8, "from 0 to 1"},
		{"name: north", "name: hq", 9, "already a site"},
		{"name: north", "name: rest", 9, "cannot be called"},
		{"name: north", "name: hq-1", 9, "both a site and a node"},
		{"name: north", "name: ../north", 9, "letters, digits"},
		{"[hq, north], kind: radio", "[hq, south], kind: radio", 11, `unknown site "south"`},
		{"[hq, north], kind: radio", "[hq, hq], kind: radio", 11, "two different sites"},
		{"kind: radio", "kind: laser", 11, "one of wifi"},
		{"name: tunnel", "name: radio", 12, "already a link"},
		{"mtu: 1400", "mtu: 1279", 12, "from 1280"},
		{"[hq-7, north-3]", "[north-3, hq-7]", 12, "a node of hq"},
		{"mtu: 576", "mtu: 575", 22, "from 576"},
		{"cpu: 0.05", "cpu: 0", 30, "from 0.001"},
		{"sync: 200ms, full: true", "full: false", 31, "needs sync or full"},
		{"op: set", "op: add", 18, "one of set"},
		{"[32, 64], write", "[64, 32], write", 18, "[least, most]"},
		{"write_share: 0.7", "write_share: 0", 18, "no class has a write_share"},
		{"do: heal", "do: mend", 20, "do must be one of"},
		{"do: heal", "do: heal, node: hq-0", 20, `unknown field "node" in a heal event`},
		{"at: 30s, ", "", 20, "needs at"},
		{"at: 30s", "at: 130s", 20, "after the scenario's end"},
		{"north-3], [rest]", "north-4], [rest]", 21, `unknown site or node "north-4"`},
		{"[rest]", "[hq]", 21, "in the split twice"},
		{"one_way: hq", "one_way: mars", 22, "one of hq, north, none"},
		{"to: tunnel", "to: wire", 23, `unknown link "wire"`},
		{"node: hq-7", "node: hq-07", 24, `unknown node "hq-07"`},
		{"node: hq-7", "node: last", 24, "no earlier event names a node"},
		{"disk: old", "disk: new", 26, "one of kept"},
		{"standby@north", "standby@south", 27, "unknown node"},
		{", for: 6s", "", 27, "needs for"},
		{", writes_per_s: 0}", "}", 29, "needs writes_per_s or"},
	} {
		_, err := Parse([]byte(strings.Replace(example, c.old, c.new, 1)))
		if e, ok := errors.AsType[*Error](err); !ok || e.Line != c.line || !strings.Contains(e.Problem, c.problem) {
			t.Errorf("%q for %q: got %v, want line %d: %s", c.new, c.old, err, c.line, c.problem)
		}
	}
}

func TestBuiltinsAndRandomScenariosSurviveBeingWritten(t *testing.T) {
	var all []*Scenario
	for _, name := range Builtins() {
		s, err := Load(name)
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, s)
	}
	for seed := range uint64(200) {
		all = append(all, Random(seed))
	}
	all[len(all)-1].LongestTrip = 200 * time.Millisecond
	for _, s := range all {
		if back, err := Parse(s.YAML()); err != nil || !reflect.DeepEqual(back, s) {
			t.Fatalf("%v: read back differently:\n%s", err, s.YAML())
		}
	}
	if !reflect.DeepEqual(Random(5), Random(5)) {
		t.Error("one seed gave two scenarios")
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(example))
	f.Add([]byte("sites: &a [*a]"))
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := Parse(data)
		if err != nil {
			return
		}
		if _, err := Parse(s.YAML()); err != nil {
			t.Fatalf("%v in\n%s", err, s.YAML())
		}
	})
}

func FuzzParseEvent(f *testing.F) {
	for _, line := range strings.Split(example, "\n  - ") {
		f.Add(line)
	}
	f.Fuzz(func(t *testing.T, text string) {
		e, err := ParseEvent(text)
		if err != nil {
			return
		}
		if back, err := ParseEvent(e.String()); err != nil || back.String() != e.String() {
			t.Fatalf("%s read back as %s, %v", e, back, err)
		}
	})
}

func TestAScenarioMayBeAsYAMLAllows(t *testing.T) {
	const site = "sites: [{name: hq, nodes: 1, ram_gib: [8], lan: {rtt: 1ms, mbit: 100}, solo: TRUE}]\n"
	if s, err := Parse([]byte("---\n" + site + "---\n")); err != nil || !s.Sites[0].Solo {
		t.Errorf("got %+v, %v", s, err)
	}
	if _, err := Parse([]byte(site + "---\nseed: 7\n")); err == nil || !strings.Contains(err.Error(), "line 2: take out this") {
		t.Errorf("a second document gave %v", err)
	}
}
