package topology

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/test/drill/scenario"
)

const ring = `
sites:
  - {name: a, nodes: 3, ram_gib: [8], lan: {rtt: 2ms, mbit: 100}}
  - {name: b, nodes: 1, ram_gib: [8], lan: {rtt: 2ms, mbit: 100}}
  - {name: c, nodes: 2, ram_gib: [8], lan: {rtt: 2ms, mbit: 100}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 10ms, mbit: 10}
  - {name: bc, between: [b, c], kind: radio, rtt: 20ms, mbit: 10}
  - {name: ac, between: [a, c], kind: tunnel, rtt: 90ms, mbit: 10, up: false}
`

func TestIslandsAndRoundTripsFollowEvents(t *testing.T) {
	sc, err := scenario.Parse([]byte(ring))
	if err != nil {
		t.Fatal(err)
	}
	const ms, sequel = time.Millisecond, ""
	state := New(sc)
	var e scenario.Event
	for _, step := range []struct {
		event   string
		islands string
		aToC    time.Duration
	}{
		{"{do: heal}", "[0 0 0 0 0 0]", 30 * ms},
		{"{do: pause, node: b-0, for: 1s}", "[0 0 0 -1 1 1]", Unreachable},
		{sequel, "[0 0 0 0 0 0]", 30 * ms},
		{"{do: link, name: bc, one_way: b}", "[0 0 0 0 1 1]", Unreachable},
		{"{do: link, name: bc, one_way: none, rtt: 25ms}", "[0 0 0 0 0 0]", 35 * ms},
		{"{do: split, sides: [[a, c], [a-1, b]]}", "[0 1 0 1 2 2]", Unreachable},
		{"{do: split, sides: [[a-1], [a-2]]}", "[0 1 2 0 0 0]", 35 * ms},
		{"{do: swap, from: ab, to: ac, gap: 1s}", "[0 1 2 3 3 3]", Unreachable},
		{sequel, "[0 1 2 0 0 0]", 90 * ms},
		{"{do: heal}", "[0 0 0 0 0 0]", 90 * ms},
		{"{do: kill, node: c-0}", "[0 0 0 0 -1 0]", 90 * ms},
		{"{do: link, name: ac, loss: 1}", "[0 0 0 1 -1 1]", Unreachable},
		{"{do: start, node: c-0}", "[0 0 0 1 1 1]", Unreachable},
	} {
		if step.event == sequel {
			e, _ = e.Sequel()
		} else if e, err = sc.ParseEvent(step.event); err != nil {
			t.Fatal(err)
		}
		snapshot, before := state.Clone(), state.Islands()
		if err := state.Apply(e); err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprint(state.Islands()); got != step.islands || state.RoundTrip(0, 5) != step.aToC {
			t.Fatalf("after %s: %s and %s, want %s and %s", e, got, state.RoundTrip(0, 5), step.islands, step.aToC)
		}
		if !slices.Equal(snapshot.Islands(), before) {
			t.Fatalf("%s changed a snapshot", e)
		}
	}
	if state.RoundTrip(0, 0) != 0 || state.RoundTrip(0, 1) != 2*ms {
		t.Errorf("inside a site: %s to itself, %s to another", state.RoundTrip(0, 0), state.RoundTrip(0, 1))
	}
	for _, impossible := range []scenario.Event{
		{Do: scenario.DoStart, Node: "a-0"},
		{Do: scenario.DoKill, Node: scenario.Host},
		{Do: scenario.DoLink, Name: "ab", OneWay: "c"},
		{Do: scenario.DoSwap, From: "ab", To: "ad"},
		{Do: scenario.DoSplit, Sides: [][]string{{"d"}, {scenario.Rest}}},
	} {
		if state.Apply(impossible) == nil {
			t.Errorf("%s was accepted", impossible)
		}
	}
}

func TestRandomScenariosCanBePlayed(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(500) {
		sc := scenario.Random(seed)
		if n := len(sc.Nodes()); n < 3 || n > 24 {
			t.Fatalf("seed %d has %d nodes", seed, n)
		}
		state, err := play(sc)
		if err != nil {
			t.Fatalf("%v in\n%s", err, sc.YAML())
		}
		lostDisks := 0
		for _, e := range sc.Events {
			seen[string(e.Do)+string(e.Disk)]++
			if e.Disk == scenario.DiskEmpty || e.Disk == scenario.DiskOld {
				node := sc.NodeIndex(e.Node)
				if lostDisks++; lostDisks > 1 || node < 0 || node == sc.Founder() || slices.Contains(state.Islands(), -1) {
					t.Fatalf("a saved write may be lost in\n%s", sc.YAML())
				}
			}
		}
		seen[fmt.Sprint("healed ", slices.Max(state.Islands()) == 0)]++
	}
	if kinds := 9 + 3 + 2; len(seen) != kinds {
		t.Errorf("want %d kinds of event, disk and ending: %v", kinds, seen)
	}
}

// play lets a role fall on the last node that could have it.
func play(sc *scenario.Scenario) (*Topology, error) {
	state, last := New(sc), ""
	if slices.Max(state.Islands()) > 0 {
		return nil, fmt.Errorf("it starts split")
	}
	for queue := slices.Clone(sc.Events); len(queue) > 0; {
		e := queue[0]
		queue = queue[1:]
		if _, site, ok := scenario.Role(e.Node); ok {
			e.Node = accompaniedNode(sc, state.Islands(), site)
		} else if e.Node == scenario.Last {
			e.Node = last
		}
		if e.Do != scenario.DoResume {
			last = cmp.Or(e.Node, last)
		}
		if err := state.Apply(e); err != nil {
			return nil, fmt.Errorf("at %s: %w", e.At, err)
		}
		if sequel, ok := e.Sequel(); ok {
			queue = append(queue, sequel)
			slices.SortStableFunc(queue, func(a, b scenario.Event) int { return cmp.Compare(a.At, b.At) })
		}
	}
	return state, nil
}

func accompaniedNode(sc *scenario.Scenario, islands []int, site string) string {
	for node, island := range slices.Backward(islands) {
		if island >= 0 && slices.Index(islands, island) < node && (site == "" || island == islands[sc.NodeIndex(site+"-0")]) {
			return sc.Nodes()[node].ID
		}
	}
	return "nobody"
}
