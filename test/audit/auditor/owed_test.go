package auditor

import (
	"testing"
	"time"
)

const ms = time.Millisecond

// five gives an empty remote record of nodes a to e, with a write that host a and standby b saved at a time.
func five(saved time.Duration) *record {
	r, _ := remote()
	r.Nodes, r.Statuses = append(r.Nodes, node{ID: "d"}, node{ID: "e"}), make([][]status, 5)
	r.Scans, r.Streams, r.Final = nil, nil, nil
	r.Ops = []*op{{Cmd: "set", Key: "once:1", Arg: "o", Start: saved, End: saved, Status: ok, Epoch: "1", Host: "a", Standby: "b"}}
	return r
}

func TestOnlyARealSplitExcusesAnOldRead(t *testing.T) {
	const a, c, d = 0, 2, 3
	const split = "1020 {do: split, sides: [[a, b]]}\n"
	const long, short = split + "1030 {do: heal}", split + "1021.5 {do: heal}"
	const frozen = "1020 {do: pause, node: a, for: 8s}\n1020 {do: pause, node: b, for: 8s}"
	const strain = "1001 {do: pause, node: e, for: 100ms}\n1017 {do: pause, node: e, for: 100ms}\n" // so that the mesh is not at rest
	keeper := func(r *record) { r.Statuses[d] = []status{{Keeper: true}} }
	shows := func(r *record) {
		r.Streams = []*stream{{Node: d, Items: []item{{At: r.Ops[0].End, Kind: "value", Key: "once:1", Value: "o"}}}}
	}
	serves := func(r *record) {
		r.Ops = append(r.Ops, &op{Node: d, Session: 2, Cmd: "get", Key: "reg:0", Start: 17500 * ms, End: 17500 * ms, Status: ok})
	}
	mergedAt := func(end time.Duration) []func(*record) {
		return []func(*record){func(r *record) {
			for at := 31 * sec; at < 60*sec; at += pollEvery {
				for n := range r.Statuses {
					r.Statuses[n] = append(r.Statuses[n], status{Start: at, End: at, Host: "a", Merging: n == c && at < end})
				}
			}
		}}
	}
	byOthers := func(r *record) { r.Ops[0].Node, r.Ops[0].Host, r.Ops[0].Standby = c, "c", "d" }
	for _, row := range []struct {
		name, faults string
		saved, read  time.Duration
		reader       int
		also         []func(*record)
		owed         bool
	}{
		{"in a real split", long, 22 * sec, 28 * sec, c, nil, false},
		{"just before it", long, 19 * sec, 28 * sec, c, nil, false},
		{"during its merge", long, 19 * sec, 34 * sec, c, mergedAt(36 * sec), false},
		{"after its merge", long, 22 * sec, 37 * sec, c, mergedAt(36 * sec), true},
		{"after a short merge", long, 22 * sec, 34 * sec, c, mergedAt(33 * sec), true},
		{"during a long merge", long, 22 * sec, 50 * sec, c, mergedAt(never), false},
		{"past the longest merge", long, 22 * sec, 56 * sec, c, mergedAt(never), true},
		{"saved during its merge", long, 32 * sec, 34500 * ms, c, nil, true},
		{"before the split is real", long, 19 * sec, 21200 * ms, c, nil, true},
		{"a merge that the next split cut short", long + "\n1032 {do: split, sides: [[a, b]]}\n1040 {do: heal}", 22 * sec, 43 * sec, c, nil, false},
		{"a keeper gets it early in the merge", "1010 {do: split, sides: [[c]]}\n1025 {do: split, sides: [[c, d]]}\n1030 {do: heal}", 15 * sec, 34 * sec, c, []func(*record){keeper, func(r *record) {
			r.Ops = append(r.Ops, &op{Node: d, Session: 2, Cmd: "get", Key: "reg:0", Start: 32 * sec, End: 32 * sec, Status: ok})
		}}, false},
		{"a keeper gets it after leaving the reader", "1010 {do: split, sides: [[c, e]]}\n1019 {do: split, sides: [[c, d, e]]}\n1020.5 {do: split, sides: [[c, e]]}\n1030 {do: heal}", 19800 * ms, 22 * sec, c, []func(*record){keeper, shows, func(r *record) {
			r.Streams[0].Items[0].At = 20700 * ms
		}}, false},
		{"a short break", short, 20500 * ms, 22600 * ms, c, nil, true},
		{"a side that had fallen behind", strain + long, 15 * sec, 28 * sec, c, nil, false},
		{"that side after the split", strain + long, 15 * sec, 32 * sec, c, nil, true},
		{"a side whose keeper was fresh", strain + long, 15 * sec, 28 * sec, c, []func(*record){keeper, serves}, true},
		{"a side whose cache was fresh", strain + long, 15 * sec, 28 * sec, c, []func(*record){serves}, false},
		{"frozen leaders have the only copies", frozen, 19900 * ms, 25 * sec, c, nil, false},
		{"a keeper in reach has it too", frozen, 19900 * ms, 25 * sec, c, []func(*record){keeper, shows}, true},
		{"the frozen leaders wake", frozen, 24 * sec, 28100 * ms, a, []func(*record){byOthers}, true},
		{"all nodes restart", "1020 {do: kill, node: hq}\n1020 {do: kill, node: d}\n1020 {do: kill, node: e}\n" +
			"1030 {do: start, node: hq}\n1030 {do: start, node: d}\n1030 {do: start, node: e}", 19900 * ms, 31 * sec, d, nil, true},
	} {
		r := five(row.saved)
		r.Statuses[c] = []status{{Keeper: true}}
		for _, change := range row.also {
			change(r)
		}
		r.Ops = append(r.Ops, &op{Node: row.reader, Session: 1, Cmd: "get", Key: "once:1", Start: row.read, End: row.read, Status: ok})
		if fresh := judge(t, r, row.faults).broken["fresh"]; (len(fresh) > 0) != row.owed {
			t.Errorf("%s: owed is %v, but fresh gave %v", row.name, row.owed, fresh)
		}
	}
}

func TestOnlyASplitExcusesASecondHost(t *testing.T) {
	for faults, excused := range map[string]bool{
		"1020 {do: split, sides: [[a, b]]}\n1030 {do: heal}":                                             true,
		"1010 {do: split, sides: [[a, b]]}\n1020 {do: heal}":                                             false,
		"1020 {do: kill, node: e}\n1030 {do: start, node: e}":                                            false,
		"1015 {do: pause, node: a, for: 6s}\n1015 {do: pause, node: b, for: 6s}":                         false,
		"1015 {do: pause, node: a, for: 9s}\n1015 {do: pause, node: b, for: 9s}\n1040 {do: heal} # wake": true,
	} {
		r := five(10 * sec)
		r.Ops = append(r.Ops,
			&op{Node: 2, Cmd: "set", Key: "once:2", Arg: "p", Start: 24500 * ms, End: 24600 * ms, Status: ok, Epoch: "2", Host: "c", Standby: "d"},
			&op{Cmd: "set", Key: "once:3", Arg: "q", Start: 25 * sec, End: 25 * sec, Status: ok, Epoch: "1", Host: "a", Standby: "b"})
		if got := judge(t, r, faults).broken["connected"]; (len(got) == 0) != excused {
			t.Errorf("%q: excused is %v, but connected gave %v", faults, excused, got)
		}
	}
}

func TestStrainExcusesOnlyWaits(t *testing.T) {
	r, o := sound()
	r.Phases[0].Strained = true
	o["late read"].End += 3 * sec
	if c := check(r); len(c.broken) > 0 || len(c.waits["answers"]) != 1 {
		t.Error(c.broken, c.waits)
	}
	o["late read"].Value, o["late read"].Version = "x", "1"
	if len(check(r).broken["fresh"]) == 0 {
		t.Error("an old read went unnoticed")
	}
}
