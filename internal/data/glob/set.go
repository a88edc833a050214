package glob

import (
	"cmp"
	"slices"
	"sort"
	"strings"
)

// A Set matches what any of its patterns does, at the cost of those that share
// a prefix with the text. It never changes.
type Set struct {
	groups []group // sorted; no key can match patterns of two
	cost   int
}

// A group is patterns whose prefixes all start with that of the first.
type group []split

type split struct{ prefix, rest string }

// NewSet returns the Set of patterns.
func NewSet(patterns ...string) Set {
	splits := make([]split, len(patterns))
	for i, pattern := range patterns {
		splits[i].prefix, splits[i].rest = Split(pattern)
	}
	return setOf(splits)
}

func setOf(splits []split) (s Set) {
	// Of those with one prefix, a plain key comes last, so that it starts no group that others need.
	slices.SortFunc(splits, func(a, b split) int {
		return cmp.Or(cmp.Compare(a.prefix, b.prefix), cmp.Compare(b.rest, a.rest))
	})
	for _, p := range slices.Compact(splits) {
		if n := len(s.groups) - 1; n >= 0 && s.groups[n][0].rest != "" && strings.HasPrefix(p.prefix, s.groups[n][0].prefix) {
			if s.groups[n][0].rest != "*" {
				s.groups[n] = append(s.groups[n], p)
			}
		} else {
			s.groups = append(s.groups, group{p})
		}
	}
	for _, g := range s.groups {
		s.cost = max(s.cost, g.cost())
	}
	return s
}

func (g group) cost() (cost int) {
	for _, p := range g {
		cost += len(p.rest) + 1
	}
	return cost
}

// Match reports whether key matches any pattern.
func (s Set) Match(key []byte) bool {
	after := sort.Search(len(s.groups), func(i int) bool { return s.groups[i][0].prefix > string(key) })
	if after == 0 {
		return false
	}
	for _, p := range s.groups[after-1] {
		if n := len(p.prefix); len(key) >= n && string(key[:n]) == p.prefix && Match(p.rest, key[n:]) {
			return true
		}
	}
	return false
}

// MayStartWith is false only if no match starts with some text.
func (s Set) MayStartWith(text string) bool {
	after := sort.Search(len(s.groups), func(i int) bool { return s.groups[i][0].prefix > text })
	return after > 0 && strings.HasPrefix(text, s.groups[after-1][0].prefix) || after < len(s.groups) && strings.HasPrefix(s.groups[after][0].prefix, text)
}

// Is reports whether s and t are copies of one Set.
func (s Set) Is(t Set) bool {
	return len(s.groups) == len(t.groups) && (len(s.groups) == 0 || &s.groups[0] == &t.groups[0])
}

// Cost bounds the steps that Match takes for each byte of a key.
func (s Set) Cost() int { return s.cost }

// Prefix is text that every match starts with.
func (s Set) Prefix() string {
	if len(s.groups) == 0 {
		return ""
	}
	first, last := s.groups[0][0].prefix, s.groups[len(s.groups)-1][0].prefix
	n := 0
	for n < min(len(first), len(last)) && first[n] == last[n] {
		n++
	}
	return first[:n]
}

// Patterns lists patterns that make an equal Set.
func (s Set) Patterns() (patterns []string) {
	for _, p := range slices.Concat(s.groups...) {
		patterns = append(patterns, Quote(p.prefix)+p.rest)
	}
	return patterns
}

// Widen returns a Set that matches all that s does, and whose patterns have at
// most size bytes in all and at most that cost. It is s if that fits.
func (s Set) Widen(size, cost int) Set {
	for keep := size; ; keep -= 1 + keep/16 {
		var splits []split
		total, longest := 0, 0
		for _, g := range s.groups {
			if g.cost() > cost {
				g = group{{g[0].prefix, "*"}}
			}
			for _, p := range g {
				if len(p.prefix)+len(p.rest) > keep {
					p = split{p.prefix[:min(len(p.prefix), keep)], "*"}
				}
				splits, longest = append(splits, p), max(longest, len(p.prefix)+len(p.rest))
			}
		}
		s, keep = setOf(splits), min(keep, longest)
		for _, p := range slices.Concat(s.groups...) {
			total += len(p.prefix) + len(p.rest)
		}
		if total <= size && s.cost <= cost || keep == 0 {
			return s
		}
	}
}

// Prefixes lists texts, one of which every match starts with.
func (s Set) Prefixes() (prefixes []string) {
	for _, g := range s.groups {
		prefixes = append(prefixes, g[0].prefix)
	}
	return prefixes
}

// Union matches what any of sets does.
func Union(sets ...Set) Set {
	var splits []split
	for _, s := range sets {
		for _, g := range s.groups {
			splits = append(splits, g...)
		}
	}
	return setOf(splits)
}

// A Range is the part of a Set whose matches start with one prefix.
type Range struct {
	Prefix string
	Set    Set
	Exact  bool // only the prefix itself matches
	Whole  bool // all that starts with it does
}

// Ranges lists them in order.
func (s Set) Ranges() (ranges []Range) {
	for _, g := range s.groups {
		ranges = append(ranges, Range{g[0].prefix, Set{[]group{g}, g.cost()}, g[0].rest == "", g[0].rest == "*"})
	}
	return ranges
}
