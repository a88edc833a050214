package auditor

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// remote gives the sound record as a run on two machines would leave it, from Unix time 1000.
func remote() (*record, map[string]*op) {
	r, named := sound()
	r.Remote, r.Phases, r.Stops, r.Began, r.Stopped = true, nil, nil, time.Unix(1000, 0), 100*sec
	for n, machine := range []string{"one", "one", "two"} {
		r.Nodes[n].Resp, r.Nodes[n].Site = machine+":7401", "hq"
	}
	return r, named
}

const cutOff = "1019.5..1020 {do: split, sides: [[two], [rest]]}\n1035 {do: heal}\n"

func judge(t *testing.T, r *record, faults string) *checker {
	t.Helper()
	if err := r.applyFaults(faults, 50*time.Millisecond); err != nil {
		t.Fatal(err)
	}
	return check(r)
}

func TestWindowsBecomeGaps(t *testing.T) {
	r, _ := remote()
	c := judge(t, r, "# in any order\n1053..1054 {do: start, node: hq, disk: empty}\n1050..1052 {do: kill, node: one}\n1051..1052.5 {do: kill, node: c}\n"+cutOff)
	if len(c.broken) > 0 {
		t.Fatal(c.broken)
	}
	at := func(d time.Duration) *phase { return r.during(&op{Start: d, End: d}, 0) }
	if p := at(25 * sec); p == nil || p.together(0, 2) || !p.together(0, 1) {
		t.Error("in the split:", p)
	}
	for _, d := range []time.Duration{19460 * time.Millisecond, 20040 * time.Millisecond, 50500 * time.Millisecond, 52200 * time.Millisecond} {
		if p := at(d); p != nil {
			t.Error("a phase is known inside a window:", d, p)
		}
	}
	if p := at(60 * sec); p == nil || !p.whole() || !slices.Equal(p.Disk, []int{1, 1, 1}) {
		t.Error("at the end:", p)
	}
}

func TestRestartInsideOneGapCounts(t *testing.T) {
	r, _ := remote()
	if c := judge(t, r, cutOff+"1050..1052 {do: kill, node: a}\n1051..1053 {do: start, node: a}"); c.ran(0, 45*sec, 55*sec) {
		t.Error("the restart was lost")
	}
}

func TestPowerLossExcusesNoLostWrite(t *testing.T) {
	r, _ := remote()
	r.Final["count:0"] = entry{Value: "1", Version: "1"}
	if c := judge(t, r, cutOff+"1050..1052 {do: kill, node: hq}\n1054 {do: start, node: hq}"); len(c.broken["saved"]) == 0 {
		t.Error("it went unnoticed")
	}
}

func TestOnlyCachesForgetInARestart(t *testing.T) {
	for _, keeper := range []bool{true, false} {
		r, named := remote()
		r.Statuses[2] = []status{{Start: 10 * sec, End: 10 * sec, Keeper: keeper}}
		named["late read"].Node = 2
		named["lone read"].Status = ok // as if the key were missing
		c := judge(t, r, cutOff+"1023 {do: kill, node: c}\n1024 {do: start, node: c}")
		if (len(c.broken["node"]) > 0) != keeper || len(c.broken["fresh"]) == 0 {
			t.Error("keeper:", keeper, c.broken)
		}
	}
}

// Node c follows a write in a split, and returns after a restart to a side that lacks it.
func TestOnlyKeepersCarryWritesAcross(t *testing.T) {
	for _, keeper := range []bool{true, false} {
		r, _ := remote()
		r.Nodes, r.Statuses = append(r.Nodes, node{ID: "d"}), [][]status{nil, nil, {{Keeper: keeper}}, nil}
		r.Ops = []*op{
			{Cmd: "set", Key: "reg:0", Arg: "v", Start: 20 * sec, End: 20 * sec, Status: ok, Host: "a", Standby: "b"},
			{Node: 2, Session: 2, Cmd: "get", Key: "reg:1", Start: 25 * sec, End: 25 * sec, Status: ok},
			{Node: 2, Session: 1, Cmd: "get", Key: "reg:0", Start: 40 * sec, End: 40 * sec, Status: ok},
		}
		c := judge(t, r, `1010 {do: split, sides: [[d]]}
			1030 {do: kill, node: c}
			1031 {do: split, sides: [[c, d]]}
			1032 {do: start, node: c}
			1050 {do: heal}`)
		if (len(c.broken["fresh"]) > 0) != keeper {
			t.Error("keeper:", keeper, c.broken["fresh"])
		}
	}
}

// A split parts host a from its standby b while a write via d is open, and b takes over.
func TestOnlyTheOldHostMayLackATakenOverWrite(t *testing.T) {
	const a, b, c, d = 0, 1, 2, 3
	const split, bothGone = "1020..1020.4 {do: split, sides: [[a, c]]}\n", "1021 {do: split, sides: [[a, b]]}\n"
	for _, row := range []struct {
		name, faults, nextHost string
		via, reader            int
		end                    time.Duration
		owed                   bool
	}{
		{"the old host's side", split, "b", d, c, 20600 * ms, false},
		{"the side of a host that lost power", "1020..1020.4 {do: kill, node: a}\n1021 {do: split, sides: [[a, c]]}\n1022 {do: start, node: a}\n", "b", d, c, 20600 * ms, false},
		{"the standby's side", split, "b", d, b, 20600 * ms, true},
		{"the keeper that answered", split + bothGone, "b", d, c, 20600 * ms, true},
		{"answered before the fault", split, "b", d, c, 19900 * ms, true},
		{"answered under the old host", split, "a", d, c, 20100 * ms, true},
		{"no other host named", split, "", d, c, 20600 * ms, true},
		{"answered by the old host", split, "b", a, c, 20600 * ms, true},
		{"answered on the old host's side", split, "c", c, a, 20600 * ms, true},
		{"host and standby stay together", "1020..1020.4 {do: split, sides: [[a, b, c]]}\n", "d", d, c, 20600 * ms, true},
	} {
		r, _ := remote()
		r.Nodes, r.Statuses = append(r.Nodes, node{ID: "d"}), make([][]status, 4)
		r.Statuses[row.via] = []status{
			{Start: 19500 * ms, End: 19500 * ms, Host: "a", Keeper: true, Ready: true},
			{Start: row.end + 100*ms, End: row.end + 100*ms, Host: row.nextHost, Keeper: true, Ready: true},
		}
		r.Ops = []*op{
			{Node: row.via, Cmd: "set", Key: "once:1", Arg: "o", Start: 19800 * ms, End: row.end, Status: ok, Host: "a", Standby: "b"},
			{Node: row.reader, Session: 1, Cmd: "get", Key: "once:1", Start: 30 * sec, End: 30 * sec, Status: ok},
		}
		r.Scans = []*op{{Node: row.reader, Cmd: "scan", Key: "once:", Start: 30 * sec, End: 31 * sec, Status: ok}}
		delete(r.Final, "once:1")
		broken := judge(t, r, row.faults+"1040 {do: heal}").broken
		if (len(broken["fresh"]) > 0) != row.owed || (len(broken["scan"]) > 0) != row.owed {
			t.Errorf("%s: owed is %v, but fresh gave %v and scan %v", row.name, row.owed, broken["fresh"], broken["scan"])
		}
		if len(broken["saved"]) == 0 {
			t.Errorf("%s: the write's loss went unnoticed", row.name)
		}
	}
}

// Host a is cut off from its standby b while a write via the cache d is open, and c is the next host.
func TestATakenOverWriteIsOwedByItsNewHost(t *testing.T) {
	const a, c, d = 0, 2, 3
	const split = "1020..1020.4 {do: split, sides: [[a, e]]}\n"
	for _, row := range []struct {
		name, faults string
		hosts        []string // that d names after the answer
		reader       int
		owed         bool
	}{
		{"the old host's side", split, []string{"c"}, a, false},
		{"the new host, once the standby has died", split + "1021 {do: kill, node: b}\n1022 {do: heal}\n1035 {do: start, node: b}\n", []string{"c"}, c, true},
		{"answered as the new epoch opens", split, []string{"", "c"}, a, false},
	} {
		r, _ := remote()
		r.Nodes, r.Statuses = append(r.Nodes, node{ID: "d"}, node{ID: "e"}), make([][]status, 5)
		for i, host := range row.hosts {
			at := 20700*ms + time.Duration(i)*250*ms
			r.Statuses[d] = append(r.Statuses[d], status{Start: at, End: at, Host: host})
		}
		r.Ops = []*op{
			{Node: d, Cmd: "set", Key: "once:1", Arg: "o", Start: 19800 * ms, End: 20600 * ms, Status: ok, Host: "a", Standby: "b"},
			{Node: row.reader, Session: 1, Cmd: "get", Key: "once:1", Start: 30 * sec, End: 30 * sec, Status: ok},
		}
		if fresh := judge(t, r, row.faults+"1040 {do: heal}").broken["fresh"]; (len(fresh) > 0) != row.owed {
			t.Errorf("%s: owed is %v, but fresh gave %v", row.name, row.owed, fresh)
		}
	}
}

func TestPauseHoldsLostCommands(t *testing.T) {
	r, named := remote()
	named["lone write"].Status, named["lone read"].Status = lost, lost
	if judge(t, r, "1025 {do: pause, node: c, for: 8s}"); named["lone write"].End < 33*sec {
		t.Error(named["lone write"])
	}
}

func TestBadFaultsFilesAreRefused(t *testing.T) {
	for faults, want := range map[string]string{
		"":                                      "no fault",
		"soon {do: heal}":                       "Unix time",
		"1051..1050 {do: heal}":                 "Unix time",
		"1050":                                  "no event",
		"1050 {do: heal, nod: a}":               "nod",
		"1050 {do: swap}":                       "the events are",
		"999 {do: heal}":                        "outside the load",
		"1101 {do: heal}":                       "outside the load",
		"1050 {do: kill, node: host}":           "not a node",
		"1050 {do: kill, node: a}":              "whole again",
		"1050 {do: start, node: a}":             "in a state",
		"1050 {do: start, node: a, disk: none}": "kept, empty or old",
		"1050 {do: split, sides: [[hq], [x]]}":  "not a node",
		"1050 {do: split, sides: [[hq]]}":       "one side",
		"1006 {do: pause, node: a, for: 5s}":    "listed as down",
	} {
		r, _ := remote()
		if err := r.applyFaults(faults, 0); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", faults, err, want)
		}
	}
}

func TestIdleRecordDoesNotPass(t *testing.T) {
	r, _ := remote()
	r.Ops, r.Scans, r.Streams = nil, nil, nil
	if c := judge(t, r, cutOff); len(c.broken) > 0 || !slices.Contains(c.untested(), "saved") || c.report("idle") {
		t.Error(c.broken, c.untested())
	}
}
