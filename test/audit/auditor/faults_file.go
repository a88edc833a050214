package auditor

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// An event is one line of a faults file. It took hold at some time between from and to.
type event struct {
	Do, Node, Disk string
	Sides          [][]string
	For            time.Duration

	from, to time.Duration
	text     string
}

// parseFaults gives the events in order, in the record's time, each widened by the skew.
func parseFaults(text string, began time.Time, skew time.Duration) (all []event, err error) {
	for i, line := range strings.Split(text, "\n") {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		e, err := parseEvent(line, began)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
		e.from, e.to = e.from-skew, e.to+skew
		if all = append(all, e); e.For > 0 {
			all = append(all, event{Do: "resume", Node: e.Node, from: e.from + e.For, to: e.to + e.For, text: e.Node + " resumes"})
		}
	}
	slices.SortStableFunc(all, func(a, b event) int { return cmp.Compare(a.from, b.from) })
	return all, nil
}

func parseEvent(line string, began time.Time) (e event, err error) {
	window := strings.Fields(line)[0]
	first, last, _ := strings.Cut(window, "..")
	since := func(text string) time.Duration {
		seconds, failure := strconv.ParseFloat(text, 64)
		err = cmp.Or(err, failure)
		return time.UnixMilli(int64(math.Round(seconds * 1000))).Sub(began)
	}
	if e.from, e.to = since(first), since(cmp.Or(last, first)); err != nil || e.to < e.from {
		return e, fmt.Errorf("%q is not a Unix time, or two in order", window)
	}
	e.text = strings.TrimSpace(line[len(window):])
	decoder := yaml.NewDecoder(strings.NewReader(e.text))
	decoder.KnownFields(true)
	if err := decoder.Decode(&e); err != nil {
		return e, fmt.Errorf("no event: %w", err)
	}
	if e.For != 0 && (e.Do != "pause" || e.For < 0) {
		return e, errors.New("only a pause has a length, and it is positive")
	}
	if e.Disk != "" && (e.Do != "start" || !slices.Contains([]string{"kept", "empty", "old"}, e.Disk)) {
		return e, errors.New("only a start has a disk, and it is kept, empty or old")
	}
	return e, nil
}

// names lists what a faults file may call the node, the most exact first.
func (n node) names() []string {
	machine, _, _ := net.SplitHostPort(n.Resp)
	return []string{n.ID, machine, n.Site}
}

func (r *record) named(name string) (all []int, err error) {
	for n, node := range r.Nodes {
		if name != "" && slices.Contains(node.names(), name) {
			all = append(all, n)
		}
	}
	if all == nil {
		return nil, fmt.Errorf("%q is not a node, a machine or a site", name)
	}
	return all, nil
}

// sides numbers each node's side. The nodes that no side names are the rest.
func (r *record) sides(lists [][]string) ([]int, error) {
	byName := map[string]int{}
	for i, list := range lists {
		for _, name := range list {
			if _, err := r.named(name); err != nil && name != "rest" {
				return nil, err
			}
			byName[name] = i + 1
		}
	}
	side := make([]int, len(r.Nodes))
	for n, node := range r.Nodes {
		for _, name := range append(node.names(), "rest") {
			side[n] = cmp.Or(side[n], byName[name])
		}
	}
	if slices.Min(side) == slices.Max(side) {
		return nil, errors.New("all nodes are on one side")
	}
	return side, nil
}
