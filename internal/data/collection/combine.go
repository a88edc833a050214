package collection

import (
	"math"
	"slices"
	"sort"

	"atoll/internal/data/record"
)

// A part is one key of a combination.
type part struct {
	*Index
	weight float64
}

// combine gives all of a combination in order, or counts it up to the Limit.
func (r *run) combine(indexes []*Index) {
	parts := make([]part, len(indexes))
	for i, x := range indexes {
		if parts[i] = (part{x, 1}); r.Weights != nil {
			parts[i].weight = r.Weights[i]
		}
	}
	if r.Combine != Difference { // the order of a sum shows in its last digit, and this is Redis's
		slices.SortStableFunc(parts, func(a, b part) int { return a.Len() - b.Len() })
	}
	var members []scored
	if r.Combine == Union {
		members = r.union(parts)
	} else {
		members = r.sift(parts[0], parts[1:])
	}
	if r.Type == record.TypeSet {
		for i := range members {
			members[i].score = 0
		}
	}
	if r.found.Exists = len(members) > 0; r.Gives != OnlyCount && r.spend(0) {
		sort.Slice(members, func(i, j int) bool { return members[i].before(members[j]) })
	}
	slices.Values(members)(r.give)
}

func (r *run) union(parts []part) (members []scored) {
	for _, p := range parts {
		if !r.spend(p.Len()) {
			return nil
		}
	}
	places := make(map[string]int, parts[len(parts)-1].Len())
	for _, p := range parts {
		for name, score := range p.From("") {
			if i, met := places[name]; met {
				members[i].score = r.aggregate(members[i].score, orZero(score*p.weight))
			} else {
				places[name], members = len(members), append(members, scored{orZero(score * p.weight), name})
			}
		}
	}
	return members
}

// sift keeps the members of first that all of the others have, or for a Difference that none has.
func (r *run) sift(first part, others []part) (members []scored) {
	for name, score := range first.From("") {
		if len(members) == int(r.Limit) || !r.spend(max(len(others), 1)) {
			break
		}
		score = orZero(score * first.weight)
		if !slices.ContainsFunc(others, func(p part) bool {
			other, has := p.byName.Get(name)
			if has {
				score = r.aggregate(score, float64(other*p.weight))
			}
			return has == (r.Combine == Difference)
		}) {
			members = append(members, scored{score, name})
		}
	}
	return members
}

func (r *run) aggregate(a, b float64) float64 {
	switch {
	case r.Aggregate == Sum:
		return orZero(a + b)
	case r.Aggregate == Least && b < a, r.Aggregate == Greatest && b > a:
		return b
	}
	return a
}

// orZero is Redis's answer to sums and products of infinities.
func orZero(score float64) float64 {
	if math.IsNaN(score) {
		return 0
	}
	return score
}
