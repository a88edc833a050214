package status

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestASiteIsLostWithItsLastNode(t *testing.T) {
	early, late := new(time.Unix(10, 0)), new(time.Unix(20, 0))
	got := SitesOf([]Node{
		{Site: "pier", UnreachableSince: early}, {Site: "pier", Reachable: true, Role: "keeper"}, {Site: "pier", UnreachableSince: late},
		{Site: "camp", UnreachableSince: late}, {Site: "camp"}, {Site: "camp", UnreachableSince: early}, {Site: "mill"},
	})
	if want := []Site{{"camp", 3, 0, 0, late, 0}, {"mill", 1, 0, 0, nil, 0}, {"pier", 3, 1, 1, nil, 0}}; !reflect.DeepEqual(got, want) {
		t.Errorf("%+v", got)
	}
}

func TestWarnings(t *testing.T) {
	for want, change := range map[string]func(*Status){
		"": func(s *Status) { s.Links = []Link{{Loss: new(0.5)}, {InUse: true}, {InUse: true, Loss: new(0.02)}} },
		"alone This node is alone": func(s *Status) {
			s.Members, s.Host, s.Nodes[1].Reachable, s.Nodes[2].Reachable = 1, "", false, false
		},
		"one_copy This island has only one whole copy of the data: b.": func(s *Status) { s.Nodes[1].Role = "keeper" },
		"uncorrected": func(s *Status) { s.Uncorrected = "the ledger of a stock is full" },
		"left_behind This node was behind when it was cut off. What it has from the other side is 1m10s old.": func(s *Status) { s.BehindS = 70 },
		"unmirrored":       func(s *Status) { s.Unmirrored = true },
		"outgrown":         func(s *Status) { s.Outgrown = true },
		"no_host":          func(s *Status) { s.Host, s.Serving = "", false },
		"commands_failing": func(s *Status) { s.Traffic = Traffic{Reads: Rates{PerS: 9000}, Writes: Rates{PerS: 10, FailedPerS: 1}} },
		"no_keeper":        func(s *Status) { s.Partial, s.Serving = true, false },
		"stale":            func(s *Status) { s.Serving = false },
		"sites_unreachable Cut off from here: camp.":                 func(s *Status) { s.Nodes[2].Reachable = false },
		"nodes_unreachable Unreachable nodes: b.":                    func(s *Status) { s.Nodes[1].Reachable = false },
		"store_full Writes that add data are refused, since it is.":  func(s *Status) { s.StoreFull = "it is" },
		"merge_waits This node lacks the room for a merge: it does.": func(s *Status) { s.MergeWaits = "it does" },
		"disk_failed Cannot write to disk: c.":                       func(s *Status) { s.Nodes[2].DiskFailed = true },
		"wrong_clock Wall clocks that differ from the mesh clock: a (57 years behind), b (5 hours ahead), c (70 seconds ahead).": func(s *Status) {
			s.Nodes[0].ClockErrorS, s.Nodes[1].ClockErrorS, s.Nodes[2].ClockErrorS = -1_800_000_000, 17_999, 70
		},
		"held_off Kept apart, since the path there keeps failing: camp.": func(s *Status) { s.HeldOff = []string{"camp"} },
		"lossy_link Losing many packets: base to camp (25%).": func(s *Status) {
			s.Links = []Link{{FromSite: "base", ToSite: "camp", InUse: true, Loss: new(0.25)}}
		},
		"thin_path Too slow for the writes: a path from base to camp.": func(s *Status) { s.ThinPaths = []string{"base to camp"} },
		"dead_path Has stopped working: a path from base to camp.":     func(s *Status) { s.DeadPaths = []string{"base to camp"} },
		"merging Another island":                                       func(s *Status) { s.Merging = true },
		"merging Catching up: n, n, n, n, n, n and 2 more.":            func(s *Status) { s.Merges = slices.Repeat([]Merge{{Node: "n"}}, 8) },
	} {
		s := &Status{Members: 3, Host: "a", Serving: true,
			Nodes: []Node{{ID: "a", Site: "base", Reachable: true}, {ID: "b", Site: "base", Reachable: true}, {ID: "c", Site: "camp", Reachable: true}}}
		change(s)
		s.Sites = SitesOf(s.Nodes)
		got := WarningsOf(s)
		if len(got) != min(1, len(want)) || want != "" && !strings.HasPrefix(got[0].Code+" "+got[0].Message, want) {
			t.Errorf("got %+v, want only %q", got, want)
		}
	}
}

func TestANodeThatWorksAloneWarnsOfTheSplit(t *testing.T) {
	s := &Status{Members: 1, Host: "a", Serving: true, Nodes: []Node{{ID: "a", Site: "truck", Reachable: true}, {ID: "b", Site: "truck"}, {ID: "c", Site: "camp"}}}
	s.Sites = SitesOf(s.Nodes)
	for _, code := range []string{"sites_unreachable", "nodes_unreachable"} {
		if !slices.ContainsFunc(WarningsOf(s), func(w Warning) bool { return w.Code == code }) {
			t.Errorf("no %s among %+v", code, WarningsOf(s))
		}
	}
}
