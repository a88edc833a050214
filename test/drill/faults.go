package drill

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"atoll/test/drill/check"
	"atoll/test/drill/layout"
	"atoll/test/drill/mesh"
	"atoll/test/drill/report"
	"atoll/test/drill/scenario"
	"atoll/test/drill/topology"
)

// fault is an event that someone applied. It took hold between its At and by.
type fault struct {
	scenario.Event
	by   time.Duration
	line int
}

// ParseUnixTime reads seconds since 1970, with any fraction.
func ParseUnixTime(text string) (time.Time, error) {
	seconds, err := strconv.ParseFloat(text, 64)
	if err != nil || !(seconds > 0 && seconds < 1<<33) {
		return time.Time{}, fmt.Errorf("%q is not a Unix time in seconds", text)
	}
	return time.UnixMicro(int64(seconds*1e6 + 0.5)), nil
}

// parseFaults reads lines of "TIME EVENT" or "TIME..TIME EVENT", in any order.
// An event for a site or a machine becomes one for each of its nodes.
func parseFaults(text string, nodes []mesh.Node, zero time.Time) (faults []fault, err error) {
	for i, line := range strings.Split(text, "\n") {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		more, err := parseFault(line, i+1, nodes, zero)
		if err != nil {
			return nil, fmt.Errorf("line %d of the faults: %w", i+1, err)
		}
		faults = append(faults, more...)
	}
	return faults, nil
}

func parseFault(line string, number int, nodes []mesh.Node, zero time.Time) (faults []fault, err error) {
	times, event, _ := strings.Cut(strings.Replace(line, "\t", " ", 1), " ")
	first, last, _ := strings.Cut(times, "..")
	from, fromErr := ParseUnixTime(first)
	to, toErr := ParseUnixTime(cmp.Or(last, first))
	e, eventErr := scenario.ParseEvent(event)
	if err := cmp.Or(fromErr, toErr, eventErr); err != nil {
		return nil, err
	}
	if from.Before(zero) || to.Before(from) {
		return nil, errors.New("its times must be in order, and not before the load's start")
	}
	ids := func(names ...string) (ids []string) {
		chosen, problem := layout.Select(nodes, names...)
		for _, node := range chosen {
			ids = append(ids, nodes[node].ID)
		}
		err = cmp.Or(err, problem)
		return ids
	}
	for _, side := range e.Sides {
		for i, name := range side {
			if name != scenario.Rest && !slices.ContainsFunc(nodes, func(n mesh.Node) bool { return n.Site == name }) {
				side[i] = strings.Join(ids(name), " ")
			}
		}
	}
	for i, side := range e.Sides {
		e.Sides[i] = strings.Fields(strings.Join(side, " "))
	}
	e.At = from.Sub(zero)
	targets := []string{""}
	if e.Node != "" {
		targets = ids(e.Node)
	}
	for _, e.Node = range targets {
		faults = append(faults, fault{e, to.Sub(zero), number})
	}
	return faults, err
}

// sharp reports whether the checker may take a fault to have struck at once. It
// allows for a node that is slow to start, or a little slow to die.
func (f fault) sharp() bool {
	switch took := f.by - f.At; f.Do {
	case scenario.DoStart, scenario.DoClock, scenario.DoRate, scenario.DoReaddress:
		return true
	case scenario.DoKill:
		return took <= time.Second
	default:
		return took <= 100*time.Millisecond
	}
}

// replay works out the true islands that the faults made, as a local mesh would
// have noted them, and fills in the facts that follow from them.
func (d *drill) replay(faults []fault) (changes []mesh.Change, err error) {
	for _, f := range faults {
		if sequel, ok := f.Sequel(); ok {
			faults = append(faults, fault{sequel, f.by + sequel.At - f.At, -f.line})
		}
	}
	slices.SortStableFunc(faults, func(a, b fault) int { return cmp.Compare(a.At, b.At) })
	network := topology.New(d.sc)
	d.facts.States = []report.State{{Topology: network}}
	changes = []mesh.Change{{Began: d.zero, At: d.zero, Islands: network.Islands(), Topology: network}}
	for len(faults) > 0 {
		step, before := report.Step{At: faults[0].At}, network.Islands()
		change := mesh.Change{Began: d.zero.Add(step.At)}
		var by time.Duration
		for network = network.Clone(); len(faults) > 0 && faults[0].At == step.At; faults = faults[1:] {
			f := faults[0]
			if f.Ails() {
				f.For += f.by - f.At
				step.Events = append(step.Events, f.Event)
				continue
			}
			if err := network.Apply(f.Event); err != nil {
				return nil, fmt.Errorf("line %d of the faults: %w", max(f.line, -f.line), err)
			}
			if f.line >= 0 { // else it ends a pause or a gap, which is no step
				step.Events = append(step.Events, f.Event)
			}
			if f.Do == scenario.DoStart {
				d.noteStart(f.At, f.Event)
			}
			if !f.sharp() {
				d.blurred = append(d.blurred, check.Span{From: f.At, To: f.by})
			}
			change.Events, by = append(change.Events, f.Event), max(by, f.by)
		}
		if change.At, change.Islands, change.Topology = d.zero.Add(by), network.Islands(), network; !slices.Equal(before, change.Islands) {
			changes = append(changes, change)
		}
		if step.Parts = partsOf(findMerges(before, change.Islands)); len(step.Events) > 0 {
			d.facts.Steps = append(d.facts.Steps, step)
		}
		d.facts.States = append(d.facts.States, report.State{At: step.At, Topology: network})
	}
	return changes, nil
}

// allLinked is a scenario in which every two sites have a link of their own, as
// on a routed network, with the round trip of the best path that they had.
func allLinked(sc *scenario.Scenario) *scenario.Scenario {
	network, routed := topology.New(sc), *sc
	routed.Links = nil
	for i, a := range sc.Sites {
		for _, b := range sc.Sites[:i] {
			rtt := network.RoundTrip(sc.NodeIndex(scenario.NodeID(a.Name, 0)), sc.NodeIndex(scenario.NodeID(b.Name, 0)))
			routed.Links = append(routed.Links, scenario.Link{Between: [2]string{a.Name, b.Name}, Medium: scenario.Medium{RTT: max(rtt, 0)}, Up: true})
		}
	}
	return &routed
}
