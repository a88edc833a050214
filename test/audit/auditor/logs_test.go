package auditor

import (
	"slices"
	"testing"
	"time"
)

// addLog gives a sound record a log with a reader and a group, two messages, and a read of the ledger.
func addLog(r *record, add func(string, time.Duration, op)) {
	values, ids := []string{"e", "f"}, []string{"9-1", "10-1"}
	r.Final["log:0"] = entry{Trios: values, IDs: ids}
	add("add e", 7, op{Session: 30, Cmd: "xadd", Key: "log:0", Arg: "e", Value: "9-1"})
	add("add f", 8, op{Session: 30, Cmd: "xadd", Key: "log:0", Arg: "f", Value: "10-1"})
	add("follow", 12, op{Session: 31, Node: 1, Cmd: "xread", Key: "log:0", If: "0", Units: 7, List: slices.Clone(values), IDs: slices.Clone(ids)})
	add("follow on", 13, op{Session: 31, Node: 1, Cmd: "xread", Key: "log:0", If: "10-1", Units: 7})
	add("consume", 9, op{Session: 32, Cmd: "xreadgroup", Key: "log:0", If: ">", List: slices.Clone(values), IDs: slices.Clone(ids)})
	add("acknowledge", 10, op{Session: 32, Cmd: "xack", Key: "log:0", IDs: ids[:1], Value: "1"})
	add("pending", 11, op{Session: 32, Cmd: "xreadgroup", Key: "log:0", If: "0"})
	add("publish p", 7, op{Session: 33, Cmd: "publish", Key: channel, Arg: "p"})
	add("publish q", 8, op{Session: 33, Cmd: "publish", Key: channel, Arg: "q"})
	add("publish apart", 22, op{Session: 33, Cmd: "publish", Key: channel, Arg: "r"})
	r.Subscribers = []*stream{{Node: 2, End: 40 * sec, Items: []item{{At: sec, Kind: "synced"}, {At: 8 * sec, Value: "p"}, {At: 9 * sec, Value: "q"}}}}
	add("balance", 10, op{Session: 34, Cmd: "balance", Key: "ledger", List: []string{"-1", "1"}})
	add("runaway", 11, op{Session: 34, Cmd: "runaway", Key: "ledger:1", Status: "ERR"})
}

var logDamage = []damage{
	{"log", "an entry is lost", func(r *record, _ ops) { r.Final["log:0"] = entry{Trios: []string{"e"}, IDs: []string{"9-1"}} }},
	{"log", "an entry is there twice", func(r *record, _ ops) {
		r.Final["log:0"] = entry{Trios: []string{"f", "e", "f"}, IDs: []string{"8-1", "9-1", "10-1"}}
	}},
	{"refused", "a refused entry stays", func(_ *record, o ops) { o["add f"].Status = tryAgain }},
	{"follow", "skips an entry", func(_ *record, o ops) { gives(o["follow"], "f", "10-1") }},
	{"follow", "repeats an entry", func(_ *record, o ops) { gives(o["follow on"], "e", "11-1") }},
	{"follow", "IDs fall", func(_ *record, o ops) { slices.Reverse(o["follow"].IDs) }},
	{"follow", "out of order", func(_ *record, o ops) { slices.Reverse(o["follow"].List) }},
	{"follow", "late", func(_ *record, o ops) { gives(o["follow"], "e", "9-1"); gives(o["follow on"], "f", "11-1") }},
	{"group", "skips an entry", func(_ *record, o ops) { gives(o["consume"], "e", "9-1") }},
	{"group", "another ID", func(_ *record, o ops) { gives(o["pending"], "f", "11-1") }},
	{"group", "forgets an acknowledgement", func(_ *record, o ops) { gives(o["pending"], "e", "9-1") }},
	{"group", "new twice", func(_ *record, o ops) { o["pending"].If = ">"; gives(o["pending"], "f", "10-1") }},
	{"publish", "a refused message arrives", func(_ *record, o ops) { o["publish p"].Status = tryAgain }},
	{"publish", "out of order", func(r *record, _ ops) { slices.Reverse(r.Subscribers[0].Items) }},
	{"publish", "twice", func(r *record, _ ops) { hears(r, "q") }},
	{"publish", "across a split", func(r *record, _ ops) { hears(r, "r") }},
	{"publish", "lost at rest", func(r *record, _ ops) { r.Subscribers[0].Items = r.Subscribers[0].Items[:2] }},
	{"publish", "hangs up", func(r *record, _ ops) { r.Subscribers[0].Ending = lost }},
	{"transaction", "half shows", func(_ *record, o ops) { o["balance"].List[1] = "" }},
	{"transaction", "a stopped script's write stays", func(r *record, _ ops) { r.Final["ledger:1"] = entry{Value: "ran"} }},
}

func gives(o *op, value, id string) { o.List, o.IDs = []string{value}, []string{id} }

func hears(r *record, value string) {
	r.Subscribers[0].Items = append(r.Subscribers[0].Items, item{At: 23 * sec, Value: value})
}

func TestALateEntryMayHaveASecondID(t *testing.T) {
	r, o := sound()
	o["follow"].IDs[1] = "12-1"
	if broken := check(r).broken; len(broken) > 0 {
		t.Fatal(broken)
	}
}

func TestAMergeMayHoldEntriesBackBehindNoAnswerThatIsNotFull(t *testing.T) {
	for name, empty := range map[string]bool{"a short answer": false, "an empty one": true} {
		r, o := sound()
		whole, apart := r.Phases[0], r.Phases[1]
		r.Phases = []phase{whole, apart, whole, apart}
		r.Phases[0].To, r.Phases[1].From, r.Phases[1].To, r.Phases[2].From = sec, sec, 6*sec, 6*sec
		o["follow"].Start, o["follow"].End = 11*sec, 11*sec
		gives(o["follow"], "e", "9-1")
		gives(o["follow on"], "f", "11-1")
		if empty {
			o["follow"].List, o["follow"].IDs = nil, nil
			o["follow on"].If, o["follow on"].List, o["follow on"].IDs = "0", []string{"e", "f"}, []string{"9-1", "10-1"}
		}
		if broken := check(r).broken["follow"]; len(broken) == 0 {
			t.Errorf("%s: broken: %v", name, broken)
		}
	}
}

func TestADetourNeedsACutMerge(t *testing.T) {
	r, o := sound()
	o["follow on"].Status, o["follow on"].Error = unmet, "STALE entries of 'log:0' follow some that are across a split. Wait for the merge, or go on from 12-0 to get this side's first"
	if broken := check(r).broken; len(broken) != 1 || len(broken["follow"]) == 0 {
		t.Fatal(broken)
	}
}

func TestOnlyFollowJudgesAnUnknownID(t *testing.T) {
	r, o := sound()
	o["follow on"].Status = unmet
	if broken := check(r).broken; len(broken) != 1 || len(broken["follow"]) == 0 {
		t.Fatal(broken)
	}
}
