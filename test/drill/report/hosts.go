package report

import (
	"cmp"
	"slices"
	"time"

	"atoll/test/drill/scenario"
	"atoll/test/drill/topology"
)

// hostChanges lists each epoch that replaced some node's host, at the time when
// any node first named it. So 400 nodes that follow one change count once, and a
// node that learns of it late adds nothing.
func (f *Facts) hostChanges() []HostChange {
	type sighted struct {
		Sighting
		from string
	}
	var all []sighted
	for _, sightings := range f.Sightings {
		var host string
		for _, s := range sightings {
			if s.Host != "" {
				all = append(all, sighted{s, cmp.Or(host, s.Host)})
				host = s.Host
			}
		}
	}
	slices.SortStableFunc(all, func(a, b sighted) int { return cmp.Compare(a.At, b.At) })

	ranks := map[string]scenario.Node{}
	for _, node := range f.Scenario.Nodes() {
		ranks[node.ID] = node
	}
	disturbances := f.disturbances()
	changes := []HostChange{}
	known := map[[2]string]bool{}
	for _, s := range all {
		epoch := [2]string{s.Host, s.Epoch}
		if !known[epoch] && s.from != s.Host {
			needless := isCalm(disturbances, s.At, s.At) && scenario.CompareRank(ranks[s.Host], ranks[s.from]) < 0
			changes = append(changes, HostChange{AtS: seconds(s.At), From: s.from, To: s.Host, Needless: needless})
		}
		known[epoch] = true
	}
	return changes
}

// floor is a node's least possible write wait from some time on, or topology.Unreachable.
type floor struct{ at, wait time.Duration }

// floors gives each node's floor over time: the true round trips to the host
// and standby that it named.
func (f *Facts) floors() [][]floor {
	index := map[string]int{}
	for i, node := range f.Scenario.Nodes() {
		index[node.ID] = i
	}
	floors := make([][]floor, len(f.Sightings))
	for node, sightings := range f.Sightings {
		if len(sightings) == 0 {
			floors[node] = []floor{{0, topology.Unreachable}}
			continue
		}
		var times []time.Duration
		for _, s := range sightings {
			times = append(times, s.At)
		}
		for _, s := range f.States {
			times = append(times, s.At)
		}
		slices.Sort(times)
		for _, at := range times {
			status := latest(sightings, at, func(s Sighting) time.Duration { return s.At })
			network := latest(f.States, at, func(s State) time.Duration { return s.At }).Topology
			wait := topology.Unreachable
			host, hasHost := index[status.Host]
			if standby, ok := index[status.Standby]; ok && hasHost {
				if up, across := network.RoundTrip(node, host), network.RoundTrip(host, standby); up >= 0 && across >= 0 {
					wait = up + across
				}
			}
			floors[node] = append(floors[node], floor{at, wait})
		}
	}
	return floors
}
