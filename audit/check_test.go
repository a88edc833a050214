package main

import (
	"testing"
	"time"
)

const sec = time.Second

// sound gives a record that breaks nothing, and its ops by name. Node c is alone from 20 s.
func sound() (*record, map[string]*op) {
	r := &record{
		Nodes: []node{{ID: "a", RAM: 8}, {ID: "b", RAM: 4}, {ID: "c", RAM: 2}},
		Phases: []phase{
			{From: 0, To: 20 * sec, Side: []int{0, 0, 0}, Off: make([]bool, 3), Disk: make([]int, 3)},
			{From: 20 * sec, To: never, Side: []int{0, 0, 1}, Off: make([]bool, 3), Disk: make([]int, 3)},
		},
		Examples: []int{1},
		Hosts:    []string{"a", "a", "a"},
		Final: map[string]entry{
			"swap:0":    {Value: "y", Version: "2"},
			"count:0":   {Value: "5", Version: "2"},
			"own:0":     {Value: "q", Version: "2"},
			"example:1": {Value: "38", History: []loser{{Value: "35"}}},
		},
	}
	named := map[string]*op{}
	add := func(name string, at time.Duration, o op) {
		o.Start, o.End = at*sec, at*sec+sec/10
		if o.Status == "" {
			o.Status = ok
		}
		if o.saved() {
			o.Epoch, o.Host, o.Standby = "1", "a", "b"
		}
		named[name], r.Ops = &o, append(r.Ops, &o)
	}
	add("x", 7, op{Session: 1, Cmd: "swap", Key: "swap:0", Arg: "x"})
	add("read x", 8, op{Session: 1, Cmd: "get", Key: "swap:0", Value: "x", Version: "1"})
	add("y", 9, op{Session: 1, Cmd: "swap", Key: "swap:0", Arg: "y", Prev: "x"})
	add("read y", 10, op{Session: 1, Cmd: "get", Key: "swap:0", Value: "y", Version: "2"})
	add("late read", 15, op{Session: 2, Node: 1, Cmd: "get", Key: "swap:0", Value: "y", Version: "2"})
	add("add 1", 7, op{Session: 1, Cmd: "incr", Key: "count:0", Arg: "1", Value: "1"})
	add("add 4", 8, op{Session: 2, Node: 1, Cmd: "incr", Key: "count:0", Arg: "4", Value: "5"})
	add("p", 7, op{Session: 1, Cmd: "set", Key: "own:0", Arg: "p"})
	add("q", 7, op{Session: 1, Cmd: "set", Key: "own:0", Arg: "q"})
	add("read q", 7, op{Session: 1, Cmd: "get", Key: "own:0", Value: "q", Version: "2"})
	add("lone write", 26, op{Session: 3, Node: 2, Cmd: "swap", Key: "swap:0", Arg: "z", Status: tryAgain})
	add("lone read", 27, op{Session: 3, Node: 2, Cmd: "get", Key: "swap:0", Status: stale})
	return r, named
}

func TestSoundRecordPasses(t *testing.T) {
	r, _ := sound()
	if broken := check(r).broken; len(broken) > 0 {
		t.Fatal(broken)
	}
}

func TestBrokenRecordsFail(t *testing.T) {
	type ops = map[string]*op
	readX := func(o *op) { o.Value, o.Version = "x", "1" }
	cases := []struct {
		promise, name string
		damage        func(*record, ops)
	}{
		{"saved", "lost set", func(r *record, _ ops) { r.Final["swap:0"] = entry{Value: "x", Version: "1"} }},
		{"saved", "lost increment", func(r *record, _ ops) { r.Final["count:0"] = entry{Value: "4", Version: "2"} }},
		{"refused", "takes effect", func(r *record, _ ops) { r.Final["swap:0"] = entry{Value: "z", Version: "3"} }},
		{"refused", "increment counts", func(_ *record, o ops) { o["add 1"].Status = tryAgain }},
		{"once", "increment doubles", func(r *record, _ ops) { r.Final["count:0"] = entry{Value: "6", Version: "3"} }},
		{"once", "set lands twice", func(_ *record, o ops) { o["late read"].Version = "3" }},
		{"one-host", "shared epoch", func(_ *record, o ops) { o["y"].Host = "c" }},
		{"one-host", "shared island", func(_ *record, o ops) { o["y"].Host, o["y"].Epoch = "c", "2" }},
		{"one-host", "own standby", func(_ *record, o ops) { o["y"].Standby = "a" }},
		{"rank", "low host", func(r *record, _ ops) { r.Hosts[2] = "b" }},
		{"order", "old total", func(_ *record, o ops) { o["add 4"].Value = "4" }},
		{"order", "old value", func(_ *record, o ops) { o["y"].Prev = "" }},
		{"order", "baseless failure", func(_ *record, o ops) {
			o["y"].Cmd, o["y"].Status = "cas", unmet
			readX(o["read x"])
			o["read y"].Status = stale
		}},
		{"pipeline", "swapped writes", func(_ *record, o ops) { o["read q"].Value = "p" }},
		{"answers", "late", func(_ *record, o ops) { o["late read"].End += 3 * sec }},
		{"answers", "closed", func(_ *record, o ops) { o["late read"].Status = lost }},
		{"outage", "no probe saved", func(_ *record, o ops) { o["lone write"].Key = "once:1" }},
		{"fresh", "old read", func(_ *record, o ops) { readX(o["late read"]) }},
		{"session", "own write missing", func(_ *record, o ops) { readX(o["read y"]) }},
		{"node", "next connection", func(_ *record, o ops) { readX(o["late read"]); o["late read"].Node = 0 }},
		{"tokens", "stuck", func(r *record, _ ops) { r.Stuck = []string{"c"} }},
		{"lone", "saves", func(_ *record, o ops) { o["lone write"].Status = ok }},
		{"lone", "serves", func(_ *record, o ops) { o["lone read"].Status = ok }},
		{"identical", "differ", func(r *record, _ ops) { r.Differ = []string{"c"} }},
		{"history", "loser dropped", func(_ *record, o ops) { o["y"].Prev = "" }},
		{"examples", "no history", func(r *record, _ ops) { r.Final["example:1"] = entry{Value: "38"} }},
	}
	untried := map[string]bool{}
	for _, promise := range promises {
		untried[promise] = true
	}
	for _, c := range cases {
		delete(untried, c.promise)
		r, named := sound()
		c.damage(r, named)
		if len(check(r).broken[c.promise]) == 0 {
			t.Errorf("%s: %s went unnoticed", c.promise, c.name)
		}
	}
	if len(untried) > 0 {
		t.Error("no broken record for", untried)
	}
}
