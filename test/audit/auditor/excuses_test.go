package auditor

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestAKeyWithNoMarkerCoversOnlyWhatADeleteCanHaveFollowed(t *testing.T) {
	const freed = "0000000000000009"
	for _, c := range []struct {
		name   string
		at     time.Duration
		status string
		broken string
	}{
		{"a later delete", 9 * sec, ok, ""},
		{"an uncertain delete just before", 6 * sec, uncertain, ""},
		{"an earlier delete", 6 * sec, ok, "saved session node fresh"},
		{"a refused delete", 9 * sec, tryAgain, "saved session node fresh"},
		{"a delete after the read", 17 * sec, ok, "session node fresh"},
	} {
		r, _ := sound()
		add := func(at time.Duration, o op) {
			o.Key, o.Start, o.End, o.Epoch, o.Host, o.Standby = "reg:0", at, at+sec/10, "1", "a", "b"
			r.Ops = append(r.Ops, &o)
		}
		add(c.at, op{Session: 30, Cmd: "del", Status: c.status})
		add(7*sec, op{Session: 31, Cmd: "set", Arg: "v", Status: ok})
		add(8*sec, op{Session: 31, Cmd: "get", Value: "v", Version: "0000000000000007-1", Status: ok})
		add(15*sec, op{Session: 31, Cmd: "get", Version: freed, Status: ok})
		r.Final["reg:0"] = entry{Version: freed}
		broken := check(r).broken
		for _, promise := range []string{"saved", "session", "node", "fresh"} {
			if len(broken[promise]) > 0 != strings.Contains(c.broken, promise) {
				t.Errorf("with %s, %s has %q", c.name, promise, broken[promise])
			}
		}
	}
}

func TestOnlyABusyHostOfAnotherSiteMayKeepItsDutyForLonger(t *testing.T) {
	for _, c := range []struct {
		name, site string
		writes     int
		at         time.Duration
		held       bool
	}{
		{"busy", "camp", 300, 8 * sec, true},
		{"idle", "camp", 0, 8 * sec, false},
		{"busy, in the same site", "", 300, 8 * sec, false},
		{"busy, for too long", "camp", 300, 12 * sec, false},
	} {
		r, _ := sound()
		r.Nodes[1].Site = c.site
		r.Statuses = [][]status{{{Start: c.at, End: c.at, Host: "b", Keeper: true, Ready: true}}, nil, nil}
		for i := range c.writes {
			r.Ops = append(r.Ops, &op{Cmd: "set", Key: fmt.Sprint("reg:", i), Arg: strings.Repeat("v", 1000), Status: ok, Start: c.at - sec, End: c.at - sec})
		}
		if broken := check(r).broken["rank"]; len(broken) == 0 != c.held {
			t.Errorf("%s: rank has %q", c.name, broken)
		}
	}
}

func TestOnlyAChangeOfStandbyExcusesAPollWithNoHost(t *testing.T) {
	for standby, broken := range map[string]int{"b": 1, "c": 0} {
		r, _ := sound()
		r.Statuses[1] = []status{{Start: 8 * sec, End: 8 * sec, Host: "a", Standby: standby}, {Start: 9 * sec, End: 9 * sec},
			{Start: 10 * sec, End: 10 * sec, Host: "a", Standby: "b"}}
		if got := check(r).broken["rank"]; len(got) != broken {
			t.Errorf("after standby %s: %v", standby, got)
		}
	}
}

func TestAnElectionExcusesOnlyTheMessagesOfThatMoment(t *testing.T) {
	for at, broken := range map[time.Duration]bool{7 * sec: true, 8 * sec: false, 9 * sec: true} {
		r, _ := sound()
		r.Subscribers[0].Items = r.Subscribers[0].Items[:2] // the message of 8 s is lost
		r.Statuses[0] = []status{{Start: at - pollEvery, End: at - pollEvery, Host: "b"}, {Start: at, End: at, Host: "a"}}
		if got := check(r).broken["publish"]; (len(got) > 0) != broken {
			t.Errorf("with an election at %v: %v", at, got)
		}
	}
}
