// Package topology is the true state of a scenario's network and nodes after
// each event. It does no I/O, and nodes never see it.
package topology

import (
	"fmt"
	"slices"

	"atoll/test/drill/scenario"
)

// NodeState says whether a node's process exists and runs.
type NodeState uint8

// The states of a node.
const (
	Running NodeState = iota
	Paused
	Down
)

func (s NodeState) String() string { return [...]string{"running", "paused", "down"}[s] }

// Link is the present state of a link.
type Link struct {
	scenario.Medium
	Sites  [2]int // indexes, in the order of the scenario's between
	Ends   [2]int // the only nodes that have it, or -1
	Up     bool
	OneWay int // the only site whose packets pass, or -1
}

// Carries reports whether the link takes packets from one site to another.
func (l Link) Carries(from, to int) bool {
	joins := l.Sites == [2]int{from, to} || l.Sites == [2]int{to, from}
	return joins && l.Up && (l.OneWay < 0 || l.OneWay == from)
}

// Has reports whether a node of either site may use the link.
func (l Link) Has(node int) bool { return l.Ends[0] < 0 || l.Ends[0] == node || l.Ends[1] == node }

// Topology indexes nodes, sites and links as its scenario does.
type Topology struct {
	scenario *scenario.Scenario
	nodes    []scenario.Node
	states   []NodeState
	sides    []int // per node; all equal when there is no split
	links    []Link
	paths    *paths // derived from the above, and replaced at each event
}

// New is the state at time 0: every node runs.
func New(sc *scenario.Scenario) *Topology {
	t := &Topology{scenario: sc, nodes: sc.Nodes()}
	t.states, t.sides = make([]NodeState, len(t.nodes)), make([]int, len(t.nodes))
	for _, l := range sc.Links {
		sites := [2]int{sc.SiteIndex(l.Between[0]), sc.SiteIndex(l.Between[1])}
		t.links = append(t.links, Link{Medium: l.Medium, Sites: sites, Ends: [2]int{sc.NodeIndex(l.Ends[0]), sc.NodeIndex(l.Ends[1])}, Up: l.Up, OneWay: -1})
	}
	t.paths = t.findPaths()
	return t
}

// Clone is a snapshot. Any number of goroutines may read one.
func (t *Topology) Clone() *Topology {
	c := *t
	c.states, c.sides, c.links = slices.Clone(t.states), slices.Clone(t.sides), slices.Clone(t.links)
	return &c
}

// State is a node's state.
func (t *Topology) State(node int) NodeState { return t.states[node] }

// Link is a link's state.
func (t *Topology) Link(link int) Link { return t.links[link] }

// Divided reports whether a split stands between two nodes.
func (t *Topology) Divided(a, b int) bool { return t.sides[a] != t.sides[b] }

// Apply changes the state by one event, which must name nodes by ID. A pause,
// and a swap with a gap, are completed by applying the event's Sequel in its
// time. After an error the state is as it was.
func (t *Topology) Apply(e scenario.Event) error {
	var err error
	switch e.Do {
	case scenario.DoSplit:
		err = t.split(e.Sides)
	case scenario.DoHeal:
		clear(t.sides)
	case scenario.DoLink:
		err = t.changeLink(e)
	case scenario.DoSwap:
		err = t.swap(e)
	case scenario.DoRate:
	case scenario.DoSlow, scenario.DoDisk:
		err = fmt.Errorf("a %s event needs a mesh of real processes", e.Do)
	default:
		err = t.changeNode(e)
	}
	t.paths = t.findPaths()
	return err
}

// split puts the nodes that no side names on a side of their own, unless one
// side has the rest.
func (t *Topology) split(sides [][]string) error {
	sideOf := map[string]int{scenario.Rest: len(sides)}
	for side, names := range sides {
		for _, name := range names {
			if name != scenario.Rest && t.scenario.SiteIndex(name) < 0 && t.scenario.NodeIndex(name) < 0 {
				return fmt.Errorf("unknown site or node %q", name)
			}
			sideOf[name] = side
		}
	}
	for i, n := range t.nodes {
		for _, name := range []string{n.ID, t.scenario.Sites[n.Site].Name, scenario.Rest} {
			if side, ok := sideOf[name]; ok {
				t.sides[i] = side
				break
			}
		}
	}
	return nil
}

func (t *Topology) link(name string) (*Link, error) {
	i := t.scenario.LinkIndex(name)
	if i < 0 {
		return nil, fmt.Errorf("unknown link %q", name)
	}
	return &t.links[i], nil
}

func (t *Topology) changeLink(e scenario.Event) error {
	l, err := t.link(e.Name)
	if err != nil {
		return err
	}
	if e.OneWay != "" {
		site := t.scenario.SiteIndex(e.OneWay)
		if e.OneWay != scenario.None && !slices.Contains(l.Sites[:], site) {
			return fmt.Errorf("link %s does not end at %q", e.Name, e.OneWay)
		}
		l.OneWay = site
	}
	update(&l.Up, e.Up)
	update(&l.RTT, e.RTT)
	update(&l.Jitter, e.Jitter)
	update(&l.Loss, e.Loss)
	update(&l.Burst, e.Burst)
	update(&l.Mbit, e.Mbit)
	update(&l.MTU, e.MTU)
	update(&l.Crowd, e.Crowd)
	return nil
}

func update[T any](setting, to *T) {
	if to != nil {
		*setting = *to
	}
}

func (t *Topology) swap(e scenario.Event) error {
	from, err := t.link(e.From)
	if err != nil {
		return err
	}
	to, err := t.link(e.To)
	if err != nil {
		return err
	}
	from.Up = false
	to.Up = to.Up || e.Gap == 0
	return nil
}

func (t *Topology) changeNode(e scenario.Event) error {
	node := t.scenario.NodeIndex(e.Node)
	if node < 0 {
		return fmt.Errorf("unknown node %q", e.Node)
	}
	if err := t.Allows(e.Do, node); err != nil {
		return err
	}
	switch state := &t.states[node]; {
	case e.Do == scenario.DoKill:
		*state = Down
	case e.Do == scenario.DoPause:
		*state = Paused
	case e.Do == scenario.DoStart, e.Do == scenario.DoResume && *state == Paused: // else it was killed meanwhile
		*state = Running
	}
	return nil
}

// Allows says why a node's state rules out an action, if it does.
func (t *Topology) Allows(do scenario.Action, node int) error {
	ok, state := true, t.states[node]
	switch do {
	case scenario.DoKill, scenario.DoSlow, scenario.DoDisk:
		ok = state != Down
	case scenario.DoPause:
		ok = state == Running
	case scenario.DoStart:
		ok = state == Down
	}
	if !ok {
		return fmt.Errorf("cannot %s %s: it is %s", do, t.nodes[node].ID, state)
	}
	return nil
}

// Expand turns an event for a site into one for each of its nodes whose state
// allows it. Any other event stands for itself.
func (t *Topology) Expand(e scenario.Event) (events []scenario.Event, err error) {
	site := t.scenario.SiteIndex(e.Node)
	if site < 0 {
		return []scenario.Event{e}, nil
	}
	for node, n := range t.nodes {
		if n.Site != site {
			continue
		}
		if err = t.Allows(e.Do, node); err == nil {
			e.Node = n.ID
			events = append(events, e)
		}
	}
	if len(events) > 0 {
		return events, nil
	}
	return nil, err
}
