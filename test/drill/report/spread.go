package report

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// Spread says how one time differs between nodes.
type Spread struct {
	HalfS float64  `json:"p50_s"`
	MostS float64  `json:"p90_s"`
	LastS float64  `json:"max_s"`
	Tail  []string `json:"tail"` // the last tenth of the nodes, the very last first
}

func (f *Facts) spread(times map[int]time.Duration) *Spread {
	if len(times) == 0 {
		return nil
	}
	order := slices.SortedFunc(maps.Keys(times), func(a, b int) int { return cmp.Or(cmp.Compare(times[b], times[a]), a-b) })
	tenth, nodes := len(order)/10, f.Scenario.Nodes()
	s := &Spread{HalfS: seconds(times[order[len(order)/2]]), MostS: seconds(times[order[tenth]]), LastS: seconds(times[order[0]])}
	for _, node := range order[:max(tenth, 1)] {
		s.Tail = append(s.Tail, nodes[node].ID)
	}
	return s
}
