package auditor

import (
	"slices"
	"testing"
	"time"
)

// addTypes gives a sound record a deadline, a renewal, a stock, a hash, a list and a flood.
func addTypes(r *record, add func(string, time.Duration, op)) {
	r.Final["mortal:2"], r.Final["units:1"], r.Final["flood:1"] = entry{Value: "k"}, entry{Value: "2"}, entry{Value: "15"}
	r.Final["hash:1"] = entry{Trios: []string{"u"}}
	add("setpx", 7, op{Session: 20, Cmd: "setpx", Key: "mortal:1", Arg: "l", Life: 5 * sec})
	add("alive", 10, op{Session: 21, Node: 1, Cmd: "get", Key: "mortal:1", Value: "l"})
	add("expired", 13, op{Session: 21, Node: 1, Cmd: "get", Key: "mortal:1"})
	add("setpx 2", 7, op{Session: 20, Cmd: "setpx", Key: "mortal:2", Arg: "k", Life: 5 * sec})
	add("persist", 8, op{Session: 21, Node: 1, Cmd: "persist", Key: "mortal:2"})
	add("supply", 7, op{Session: 22, Cmd: "supply", Key: "units:1", Units: 5})
	add("take", 10, op{Session: 22, Cmd: "take", Key: "units:1", Units: 3, ID: "take:1"})
	add("take again", 11, op{Session: 23, Node: 1, Cmd: "take", Key: "units:1", Units: 3, ID: "take:1", Repeat: true})
	add("take too many", 12, op{Session: 22, Cmd: "take", Key: "units:1", Units: 3, Status: unmet})
	add("read stock", 13, op{Session: 22, Cmd: "get", Key: "units:1", Value: "2"})
	add("add t", 7, op{Session: 24, Cmd: "add", Key: "hash:1", Arg: "t"})
	add("add u", 8, op{Session: 24, Cmd: "add", Key: "hash:1", Arg: "u"})
	add("remove t", 9, op{Session: 24, Cmd: "remove", Key: "hash:1", Arg: "t"})
	add("own members", 9, op{Session: 24, Cmd: "members", Key: "hash:1", List: []string{"u"}})
	add("late members", 12, op{Session: 25, Node: 1, Cmd: "members", Key: "hash:1", List: []string{"u"}})
	r.Final["queue:1"] = entry{Trios: []string{"q2", "q3"}}
	add("push 1", 7, op{Session: 27, Cmd: "push", Key: "queue:1", Arg: "q1"})
	add("push 2", 8, op{Session: 27, Cmd: "push", Key: "queue:1", Arg: "q2"})
	add("push 3", 8, op{Session: 28, Cmd: "push", Key: "queue:1", Arg: "q3"})
	add("pop", 9, op{Session: 27, Cmd: "pop", Key: "queue:1", Value: "q1"})
	add("items", 9, op{Session: 27, Cmd: "items", Key: "queue:1", List: []string{"q2", "q3"}})
	add("empty pop", 6, op{Session: 27, Cmd: "pop", Key: "queue:1", Status: unmet})
	add("flood", 1, op{Session: 26, Cmd: "incr", Key: "flood:1", Units: 10, Value: "10"})
	add("excess", 2, op{Session: 26, Cmd: "incr", Key: "flood:1", Units: 10, Status: tryAgain})
	add("flood on", 3, op{Session: 26, Cmd: "incr", Key: "flood:1", Units: 5, Value: "15"})
}

func TestOnlyAWholeTrioHasAName(t *testing.T) {
	got := trios([]string{"v2:z", "v1:z", "v10:a", "v1:a", "v2:a", "v1:m"})
	if want := []string{"v10:a", "v1", "v2:a", "v2:z"}; !slices.Equal(got, want) {
		t.Error(got)
	}
}

func TestADelAfterAnUncertainAddExcusesNoLaterAdd(t *testing.T) {
	for at, broken := range map[time.Duration]bool{21 * sec: false, 23 * sec: false, 24 * sec: true} {
		r, _ := sound()
		r.Ops = append(r.Ops,
			&op{Session: 90, Node: 2, Cmd: "add", Key: "set:1", Arg: "doubt", Start: 22 * sec, End: 22 * sec, Status: uncertain},
			&op{Session: 91, Cmd: "add", Key: "set:1", Arg: "unseen", Start: at, End: at, Status: ok},
			&op{Session: 90, Node: 2, Cmd: "del", Key: "set:1", Start: 22*sec + 1, End: 22*sec + 2, Status: ok})
		if got := check(r).broken["members"]; (len(got) > 0) != broken {
			t.Errorf("with the add at %v: %v", at, got)
		}
	}
}

func TestAThinLinkExcusesOnlyTheNodesBehindIt(t *testing.T) {
	for behind, broken := range map[int]int{1: 0, 2: 1} {
		r, o := sound()
		r.Phases[0].Strained, r.Phases[0].Behind, o["late read"].Status = true, []int{behind}, stale
		if got := check(r).broken["serves"]; len(got) != broken {
			t.Errorf("with node %d behind it: %v", behind, got)
		}
	}
}

func TestADrillBlamesTheTypeThatBroke(t *testing.T) {
	for want, damage := range map[string]func(*record, ops){
		"":             func(_ *record, o ops) { o["late members"].List = nil }, // a split may explain that
		"collections":  func(r *record, _ ops) { delete(r.Final, "hash:1") },
		"expiry":       func(_ *record, o ops) { o["expired"].Value = "l" },
		"messages":     func(r *record, _ ops) { hears(r, "q") },
		"stocks":       func(_ *record, o ops) { o["take too many"].Status = ok },
		"lists":        func(r *record, _ ops) { delete(r.Final, "queue:1") },
		"streams":      func(_ *record, o ops) { gives(o["follow"], "f", "10-1") },
		"transactions": func(r *record, _ ops) { delete(r.Final, debited) },
	} {
		r, o := sound()
		damage(r, o)
		for _, v := range checkTypes(r) {
			if v.Tested == 0 || (len(v.Broken) > 0) != (v.Type == want) {
				t.Errorf("with %q damaged: %v", want, v)
			}
		}
	}
}

func TestALongMergeExcusesNoRefusalOfOneString(t *testing.T) {
	for key, broken := range map[string]int{"reg:9": 1, "hash:9#f": 0} {
		r, _ := sound()
		whole, apart := r.Phases[0], r.Phases[1]
		r.Phases = []phase{whole, apart, whole, apart}
		r.Phases[0].To, r.Phases[1].From, r.Phases[1].To, r.Phases[2].From = sec, sec, 6*sec, 6*sec
		r.Ops = []*op{{Cmd: "get", Key: key, Start: 14 * sec, End: 14 * sec, Status: stale}}
		if got := check(r).broken["serves"]; len(got) != broken {
			t.Errorf("%s: %v", key, got)
		}
	}
}
