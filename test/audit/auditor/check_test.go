package auditor

import (
	"net/http"
	"slices"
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
		Statuses: [][]status{
			{{Start: 6 * sec, End: 8 * sec, Host: "a", Keeper: true, Ready: true}, {Start: 28 * sec, End: 28 * sec, Host: "a", Keeper: true, Ready: true}},
			{{Start: 29 * sec, End: 29 * sec, Host: "a", Keeper: true, Ready: true}},
			nil,
		},
		Examples: []int{1},
		Hosts:    []string{"a", "a", "a"},
		Final: map[string]entry{
			"multi:1":   {Value: "m"},
			debited:     {Value: "-1"},
			credited:    {Value: "1"},
			"swap:0":    {Value: "y", Version: "2"},
			"count:0":   {Value: "5", Version: "2"},
			"own:0":     {Value: "q", Version: "2"},
			"once:1":    {Value: "o", Version: "1"},
			"intent:1":  {Value: "1", Version: "1"},
			"group:1:a": {Value: "g"},
			"group:1:m": {Value: "g"},
			"group:1:z": {Value: "g"},
			"cond:1":    {Value: "c", Version: "1"},
			"duel:1":    {Value: "old", Version: "4", History: []loser{{Value: "new", Version: "3"}, {Value: "older", Version: "1"}}},
			"next:1":    {Value: "second"},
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
	add("probe", 4, op{Session: 4, Cmd: "set", Key: "once:1", Arg: "o"})
	add("heard", 5, op{Session: 5, Node: 1, Cmd: "get", Key: "once:1", Value: "o", Version: "1", Heard: 5 * sec})
	add("first", 7, op{Session: 6, Cmd: "once", Key: "intent:1", ID: "i", Value: "1"})
	add("repeat", 9, op{Session: 7, Node: 1, Cmd: "once", Key: "intent:1", ID: "i", Value: "1", Repeat: true})
	add("ask first", 10, op{Session: 8, Node: 1, Cmd: "outcome", Key: "intent:1", ID: "i", Value: wasSaved})
	add("read first", 11, op{Session: 8, Node: 1, Cmd: "get", Key: "intent:1", Value: "1", Version: "1"})
	add("doubt", 21, op{Session: 9, Node: 2, Cmd: "incr", Key: "count:0", Arg: "16", ID: "w:1", Status: uncertain})
	add("ask doubt", 30, op{Session: 10, Cmd: "outcome", Key: "count:0", ID: "w:1", Value: notSaved})
	add("mset", 7, op{Session: 11, Cmd: "mset", Key: "group:1", Arg: "g"})
	add("mget", 8, op{Session: 12, Node: 1, Cmd: "mget", Key: "group:1", List: []string{"g", "g", "g"}})
	add("late mget", 12, op{Session: 13, Node: 1, Cmd: "mget", Key: "group:1", List: []string{"g", "g", "g"}})
	add("setif", 7, op{Session: 14, Cmd: "setif", Key: "cond:1", Arg: "c"})
	add("read setif", 7, op{Session: 14, Cmd: "get", Key: "cond:1", Value: "c", Version: "1"})
	add("delif", 8, op{Session: 14, Cmd: "delif", Key: "cond:1", Status: unmet})
	add("losers", 7, op{Session: 15, Cmd: "losers", Key: "duel:1", List: []string{"2", "old", "1", "older"}})
	add("see", 7, op{Session: 15, Cmd: "get", Key: "duel:1", Value: "new", Version: "3"})
	add("unsure", 21, op{Session: 18, Cmd: "set", Key: "next:1", Arg: "first", Status: uncertain})
	add("sure", 22, op{Session: 18, Node: 1, Cmd: "set", Key: "next:1", Arg: "second"})
	add("read sure", 23, op{Session: 18, Node: 1, Cmd: "get", Key: "next:1", Value: "second"})
	add("restore", 8, op{Session: 15, Cmd: "restore", Key: "duel:1", If: "2", Arg: "old"})
	add("late losers", 12, op{Session: 16, Node: 1, Cmd: "losers", Key: "duel:1", List: []string{"1", "older"}})
	add("multi", 9, op{Session: 19, Cmd: "multi", Key: "multi:1", Arg: "m", List: []string{ok, "-1", "1", "m", "-1", "1"}, Value: "m"})
	add("split read", 29, op{Session: 17, Node: 1, Cmd: "get", Key: "swap:0", Value: "y", Version: "2"})
	addTypes(r, add)
	addLog(r, add)
	addUser(r, named)
	named["scan"] = &op{Node: 1, Cmd: "scan", Key: "once:", Start: 8 * sec, End: 9 * sec, Status: ok, List: []string{"once:1"}}
	r.Scans = []*op{named["scan"]}
	r.Stops = []stop{{Node: 2, Sent: 3 * sec, Gone: 4 * sec, Back: 5 * sec}}
	r.Streams = []*stream{
		{Node: 1, Kind: "watch", Prefix: "swap:", End: 19 * sec, Ending: stale, Items: []item{
			{At: sec, Kind: "synced"}, {8 * sec, "value", "swap:0", "x", "1"}, {10 * sec, "value", "swap:0", "y", "2"},
		}},
		{Node: 1, Kind: "subscription", Prefix: "once:", End: 40 * sec, Items: []item{
			{At: sec, Kind: "synced"}, {At: 5 * sec, Kind: "set", Key: "once:1"},
		}},
	}
	return r, named
}

func TestSoundRecordPasses(t *testing.T) {
	r, _ := sound()
	if broken := check(r).broken; len(broken) > 0 {
		t.Fatal(broken)
	}
}

func TestAConnectionEndsWithItsProcess(t *testing.T) {
	r, o := sound()
	r.Phases[1].Event = "{do: kill, node: b}"
	o["split read"].Status, o["split read"].Dialed = lost, 19*sec
	if broken := check(r).broken["answers"]; len(broken) > 0 {
		t.Fatal(broken)
	}
}

// answer gives o an HTTP answer in place of its own.
func answer(o *op, status int, etag, body string) {
	o.Value, o.Version = "", ""
	o.takeWeb(&http.Response{StatusCode: status, Header: http.Header{"Etag": {etag}, "Atoll-Session": {"token"}}}, []byte(body))
}

type ops = map[string]*op

// A damage makes the sound record break a promise.
type damage struct {
	promise, name string
	damage        func(*record, ops)
}

func TestBrokenRecordsFail(t *testing.T) {
	readX := func(o *op) { o.Value, o.Version = "x", "1" }
	cases := []damage{
		{"saved", "lost set", func(r *record, _ ops) { r.Final["swap:0"] = entry{Value: "x", Version: "1"} }},
		{"saved", "lost increment", func(r *record, _ ops) { r.Final["count:0"] = entry{Value: "4", Version: "2"} }},
		{"refused", "takes effect", func(r *record, _ ops) { r.Final["swap:0"] = entry{Value: "z", Version: "3"} }},
		{"refused", "increment counts", func(_ *record, o ops) { o["add 1"].Status = tryAgain }},
		{"transaction", "replies out of step", func(_ *record, o ops) { o["multi"].Value = "QUEUED" }},
		{"transaction", "replies out of step after a doubt", func(_ *record, o ops) { o["multi"].Status, o["multi"].Value = uncertain, "QUEUED" }},
		{"transaction", "misses its own write", func(_ *record, o ops) { o["multi"].List[3] = "" }},
		{"transaction", "reads half a transfer", func(_ *record, o ops) { o["multi"].List[2], o["multi"].List[5] = "2", "2" }},
		{"transaction", "half a transfer lasts", func(r *record, _ ops) { delete(r.Final, debited) }},
		{"saved", "lost transaction", func(r *record, _ ops) { delete(r.Final, "multi:1") }},
		{"refused", "a refused transaction runs", func(_ *record, o ops) { o["multi"].Status = tryAgain }},
		{"outcome", "a transaction runs after NOT_SAVED", func(r *record, o ops) {
			o["multi"].Status = uncertain
			r.Ops = append(r.Ops, &op{Cmd: "outcome", Key: "multi:1", Start: 30 * sec, End: 30 * sec, Status: ok, Value: notSaved, ID: "w:m"})
		}},
		{"history", "a loser from the future", func(r *record, _ ops) {
			r.Began = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
			r.Final["example:1"].History[0].Time = "2084-01-01T00:00:00Z"
		}},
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
		{"answers", "closed after a restart", func(r *record, o ops) {
			r.Phases[1].Event = "{do: kill, node: b}"
			o["split read"].Status, o["split read"].Dialed = lost, 21*sec
		}},
		{"answers", "closed by a pause", func(r *record, o ops) {
			r.Phases[1].Event = "{do: pause, node: b, for: 1s}"
			o["split read"].Status, o["split read"].Dialed = lost, 19*sec
		}},
		{"outage", "no probe saved", func(_ *record, o ops) { o["lone write"].Key = "once:1" }},
		{"outage", "the strain is on another island", func(r *record, o ops) {
			o["lone write"].Key = "once:1"
			r.Phases[0].Strained, r.Phases[1].Strained, r.Phases[1].Ailing = true, true, []int{2}
		}},
		{"fresh", "old read", func(_ *record, o ops) { readX(o["late read"]) }},
		{"session", "own write missing", func(_ *record, o ops) { readX(o["read y"]) }},
		{"node", "next connection", func(_ *record, o ops) { readX(o["late read"]); o["late read"].Node = 0 }},
		{"tokens", "stuck", func(r *record, _ ops) { r.Stuck = []string{"c"} }},
		{"lone", "saves", func(_ *record, o ops) { o["lone write"].Status = ok }},
		{"lone", "saves a transaction", func(_ *record, o ops) { o["lone write"].Cmd, o["lone write"].Status = "multi", ok }},
		{"lone", "serves", func(_ *record, o ops) { o["lone read"].Status = ok }},
		{"identical", "differ", func(r *record, _ ops) { r.Differ = []string{"c"} }},
		{"history", "loser dropped", func(_ *record, o ops) { o["y"].Prev = "" }},
		{"examples", "no history", func(r *record, _ ops) { r.Final["example:1"] = entry{Value: "38"} }},
		{"serves", "refusal at rest", func(_ *record, o ops) { o["late read"].Status = stale }},
		{"answers", "HTTP 500", func(_ *record, o ops) { answer(o["late read"], 500, "", `{"code":"STALE"}`) }},
		{"answers", "wrong ETag", func(_ *record, o ops) { answer(o["late read"], 200, `"1"`, `{"value":"y","version":"2"}`) }},
		{"answers", "doubt as a refusal", func(_ *record, o ops) {
			answer(o["doubt"], 503, "", `{"code":"UNCERTAIN","id":"w:1"}`)
			o["doubt"].Node = 0
		}},
		{"session", "404 for an own write", func(_ *record, o ops) { answer(o["read y"], 404, "", `{"code":"NOT_FOUND"}`) }},
		{"mset", "torn read", func(_ *record, o ops) { o["mget"].List[1] = "" }},
		{"mset", "torn end", func(r *record, _ ops) { delete(r.Final, "group:1:z") }},
		{"fresh", "old group", func(_ *record, o ops) { clear(o["late mget"].List) }},
		{"retry", "runs twice", func(r *record, _ ops) { r.Final["intent:1"] = entry{Value: "2"} }},
		{"retry", "runs twice after a doubt", func(r *record, o ops) {
			o["first"].Status, o["first"].Host, o["first"].Standby = uncertain, "", ""
			r.Final["intent:1"] = entry{Value: "2"}
		}},
		{"retry", "another answer", func(_ *record, o ops) { o["repeat"].Value = "2" }},
		{"saved", "lost intent", func(r *record, _ ops) { delete(r.Final, "intent:1") }},
		{"outcome", "denies a saved write", func(_ *record, o ops) { o["ask first"].Value = notSaved }},
		{"outcome", "runs after NOT_SAVED", func(r *record, _ ops) { r.Final["count:0"] = entry{Value: "21", Version: "3"} }},
		{"outcome", "claims a lost write", func(_ *record, o ops) { o["ask doubt"].Value = wasSaved }},
		{"outcome", "session misses it", func(_ *record, o ops) { o["read first"].Value = "" }},
		{"settles", "stays unknown", func(_ *record, o ops) { o["ask doubt"].Value = unknown }},
		{"version", "old version acts", func(_ *record, o ops) { o["delif"].Status = ok }},
		{"version", "present version fails", func(_ *record, o ops) { o["delif"].If = "1" }},
		{"resolve", "entry stays on a node", func(_ *record, o ops) { o["late losers"].List = o["losers"].List }},
		{"resolve", "entry returns", func(r *record, _ ops) {
			r.Final["duel:1"] = entry{Value: "old", History: []loser{{Version: "2"}, {Version: "1"}}}
		}},
		{"resolve", "value not restored", func(_ *record, o ops) { o["restore"].Arg = "other" }},
		{"resolve", "another entry goes", func(r *record, _ ops) { r.Final["duel:1"] = entry{Value: "old"} }},
		{"scan", "misses a key", func(_ *record, o ops) { o["scan"].List = nil }},
		{"scan", "repeats a key", func(_ *record, o ops) { o["scan"].List = []string{"once:1", "once:1"} }},
		{"scan", "invents a key", func(_ *record, o ops) { o["scan"].List = []string{"once:1", "once:2"} }},
		{"watch", "gap", func(r *record, _ ops) { r.Streams[0].Items = r.Streams[0].Items[:2] }},
		{"watch", "goes back", func(r *record, _ ops) { r.Streams[0].Items = append(r.Streams[0].Items, r.Streams[0].Items[1]) }},
		{"watch", "refused value", func(r *record, _ ops) { r.Streams[0].Items[1].Value = "z" }},
		{"watch", "silent end", func(r *record, _ ops) { r.Streams[0].Ending = lost }},
		{"watch", "a mesh at rest refuses its login", func(r *record, _ ops) { r.Streams[0] = refusedLogin(10 * sec) }},
		{"watch", "synced too soon", func(r *record, _ ops) {
			r.Streams[0].Start = 14 * sec
			r.Streams[0].Items = []item{{At: 15 * sec, Kind: "synced"}, {16 * sec, "value", "swap:0", "y", "2"}}
		}},
		{"notify", "gap", func(r *record, _ ops) { r.Streams[1].Items = r.Streams[1].Items[:1] }},
		{"notify", "no catching up", func(r *record, _ ops) {
			r.Streams[1].Items = []item{{At: sec, Kind: "synced"}, {At: 3 * sec, Kind: "stale"}, {At: 15 * sec, Kind: "fresh"}}
		}},
		{"notify", "read behind", func(_ *record, o ops) { o["heard"].Value, o["heard"].Version = "", "" }},
		{"rank", "low host in a split", func(r *record, _ ops) { r.Statuses[1][0].Host = "b" }},
		{"rank", "no host in a split", func(r *record, _ ops) { r.Statuses[1][0].Host = "" }},
		{"island", "keeper refuses in a split", func(_ *record, o ops) { o["split read"].Status = stale }},
		{"rejoin", "serves before it has caught up", func(r *record, o ops) {
			r.Phases[1].To = 30 * sec
			r.Phases = append(r.Phases, r.Phases[0].next(30*sec, "heal"))
			o["y"].Start, o["y"].End = 24*sec, 25*sec
			*o["lone read"] = op{Node: 2, Cmd: "get", Key: "swap:0", Start: 31 * sec, End: 31 * sec, Status: ok, Value: "x", Version: "1"}
		}},
		{"fresh", "forgets on the other side", func(r *record, o ops) { o["lone read"].Status = ok; readX(o["lone read"]) }},
		{"replaced", "needless conflict", func(r *record, _ ops) {
			r.Final["swap:0"] = entry{Value: "y", Version: "2", History: []loser{{Value: "x", Version: "1"}}}
		}},
		{"replaced", "conflict with itself", func(r *record, _ ops) {
			r.Final["own:0"] = entry{Value: "q", Version: "2", History: []loser{{Value: "p", Version: "1"}}}
		}},
		{"replaced", "needless conflict across a split", func(r *record, o ops) {
			o["y"].Start, o["y"].End = 24*sec, 25*sec
			r.Final["swap:0"] = entry{Value: "y", Version: "2", History: []loser{{Value: "x", Version: "1"}}}
		}},
		{"history", "winner listed as a loser", func(r *record, _ ops) {
			r.Final["swap:0"] = entry{Value: "y", Version: "2", History: []loser{{Value: "y", Version: "1"}}}
		}},
		{"history", "loser under another version", func(r *record, _ ops) {
			r.Final["swap:0"] = entry{Value: "y", Version: "2", History: []loser{{Value: "x", Version: "0"}}}
		}},
		{"history", "left out, though its client had an answer", func(r *record, _ ops) { listLeftOut(r, "x") }},
		{"history", "SAVED write vanishes", func(_ *record, o ops) {
			o["doubt"].Cmd, o["doubt"].Key, o["doubt"].Arg, o["ask doubt"].Value = "swap", "swap:0", "u", wasSaved
		}},
		{"history", "NOT_SAVED write excuses a loss", func(_ *record, o ops) {
			o["doubt"].Cmd, o["doubt"].Key, o["doubt"].Arg, o["y"].Prev = "swap", "swap:0", "u", ""
		}},
		{"connected", "a second host for a moment", func(_ *record, o ops) { o["add 4"].Epoch, o["add 4"].Host = "2", "c" }},
		{"later", "the first write wins at the end", func(r *record, _ ops) { r.Final["next:1"] = entry{Value: "first"} }},
		{"later", "the first write is read", func(_ *record, o ops) { o["read sure"].Value = "first" }},
		{"pipeline", "an uncertain write lands late", func(_ *record, o ops) { o["p"].Status, o["read q"].Value = uncertain, "p" }},
		{"names", "two reads", func(_ *record, o ops) { o["read x"].Version = "2" }},
		{"names", "a read and the end", func(r *record, _ ops) { r.Final["cond:1"] = entry{Value: "d", Version: "1"} }},
		{"names", "a loser", func(_ *record, o ops) { o["see"].Version = "2" }},
		{"restore", "drops the value", func(r *record, _ ops) {
			r.Final["duel:1"] = entry{Value: "old", Version: "4", History: []loser{{Value: "older", Version: "1"}}}
		}},
		{"restore", "drops a value other than the one named", func(r *record, o ops) {
			o["restore"].Prev, r.Final["duel:1"] = "1", entry{Value: "old", Version: "4", History: []loser{{Value: "older", Version: "1"}}}
		}},
		{"fresh", "an increment of an old total", func(_ *record, o ops) { o["add 4"].Start, o["add 4"].End, o["add 4"].Value = 21*sec, 21*sec, "4" }},
		{"sigterm", "fails a write", func(_ *record, o ops) { o["probe"].Status = uncertain }},
		{"sigterm", "fails a write that is asked about later", func(r *record, o ops) {
			r.Stops[0].Back = 8 * sec
			o["first"].Status, o["ask first"].Value = uncertain, notSaved
		}},
		{"expiry", "shown too long", func(_ *record, o ops) { o["expired"].Value = "l" }},
		{"expiry", "gone too soon", func(_ *record, o ops) { o["alive"].Value = "" }},
		{"expiry", "stays for good", func(r *record, _ ops) { r.Stopped, r.Final["mortal:1"] = 30*sec, entry{Value: "l"} }},
		{"expiry", "beats a renewal", func(r *record, _ ops) { delete(r.Final, "mortal:2") }},
		{"stock", "too much is taken", func(r *record, o ops) { o["take too many"].Status, r.Final = ok, nil }},
		{"stock", "below zero", func(_ *record, o ops) { o["read stock"].Value = "-1" }},
		{"stock", "a unit is lost", func(r *record, _ ops) { r.Final["units:1"] = entry{Value: "1"} }},
		{"stock", "a take is lost", func(r *record, _ ops) { r.Final["units:1"] = entry{Value: "5"} }},
		{"stock", "refused with no cause", func(_ *record, o ops) { o["take too many"].Units = 2 }},
		{"members", "half of a command", func(_ *record, o ops) { o["late members"].List = []string{"t:a", "u"} }},
		{"members", "a session misses its removal", func(_ *record, o ops) { o["own members"].List = []string{"t", "u"} }},
		{"members", "an old read", func(_ *record, o ops) { o["late members"].List = nil }},
		{"members", "lost at the end", func(r *record, _ ops) { delete(r.Final, "hash:1") }},
		{"members", "a push is lost", func(r *record, _ ops) { r.Final["queue:1"] = entry{Trios: []string{"q2"}} }},
		{"members", "a pop does not hold", func(_ *record, o ops) { o["items"].List = []string{"q1", "q2", "q3"} }},
		{"members", "a list has two orders", func(_ *record, o ops) { o["items"].List = []string{"q3", "q2"} }},
		{"members", "an item is popped twice", func(_ *record, o ops) { o["empty pop"].Status, o["empty pop"].Value = ok, "q1" }},
		{"refused", "a refused push shows", func(_ *record, o ops) { o["push 3"].Status = tryAgain }},
		{"refused", "a refused add shows", func(_ *record, o ops) { o["add u"].Status = tryAgain }},
		{"overload", "a refused increment counts", func(_ *record, o ops) { o["flood on"].Value = "16" }},
		{"overload", "an increment is lost", func(r *record, _ ops) { r.Final["flood:1"] = entry{Value: "14"} }},
		{"sigterm", "slow", func(r *record, _ ops) { r.Stops[0].Gone = 9 * sec }},
	}
	untried := map[string]bool{}
	for _, promise := range promises {
		untried[promise] = true
	}
	for _, c := range slices.Concat(cases, logDamage, userDamage) {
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

func refusedLogin(at time.Duration) *stream {
	return &stream{Node: 1, Kind: "events", Prefix: "swap:", Start: at, End: at + sec, Ending: tryAgain, NoLogin: true}
}

func TestASplitMayRefuseAWatchsLogin(t *testing.T) {
	r, _ := sound()
	r.Streams[0] = refusedLogin(21 * sec)
	if broken := check(r).broken; len(broken) > 0 {
		t.Fatal(broken)
	}
}

func listLeftOut(r *record, value string) {
	r.Final["swap:0"] = entry{Value: "y", Version: "2", History: []loser{{Value: value, Version: "3" + leftOutMark + "1"}}}
}

func TestAClosedClientsValueMayBeListedAsLeftOut(t *testing.T) {
	r, _ := sound()
	r.Ops = append(r.Ops, &op{Session: 99, Cmd: "set", Key: "swap:0", Arg: "w", Start: 12 * sec, End: 12 * sec, Status: lost, Error: abandoned})
	listLeftOut(r, "w")
	if broken := check(r).broken; len(broken) > 0 {
		t.Fatal(broken)
	}
}
