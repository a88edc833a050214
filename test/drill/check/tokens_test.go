package check

// restart takes a node down for 1 s. The labels are the islands before and after.
func (s *story) restart(t float64, node int, labels ...int) {
	down := append([]int{}, labels...)
	down[node] = -1
	s.islands(t, down...)
	s.islands(t+1, labels...)
	s.Starts = append(s.Starts, Start{at(t + 1), node, false})
}

// stuck adds a session whose last command, a SET, is refused for 10 s.
func (s *story) stuck(from float64, node uint16, before ...Op) {
	s.do(append(before, set(from, node, 2).was(Refused), set(from+10, node, 3).was(Refused).due(from))...)
}

var tokenCases = []storyCase{
	{"a token waits only while its node is apart", ShortOutage, func(s *story, wrong bool) {
		s.splitFor(10, 90)
		s.stuck(50, d, get(20, pick[uint16](wrong, a, c), Preload))
		s.end(Preload, 0)
	}},
	{"a cache's token waits for keepers that a split took", ShortOutage, func(s *story, wrong bool) {
		s.keepers(a, d)
		s.splitFor(10, 90)
		s.stuck(50, d, get(pick(wrong, 5.0, 20), c, Preload))
		s.end(Preload, 0)
	}},
	{"that wait ends with the merge", ShortOutage, func(s *story, wrong bool) {
		s.keepers(a, d)
		s.splitFor(10, 20)
		s.stuck(pick(wrong, 44.0, 46), d, get(5, c, Preload))
		s.end(Preload, 0)
	}},
	{"one keeper's crash takes no part of a token", ShortOutage, func(s *story, wrong bool) {
		s.keepers(a, d)
		s.islands(10, -1, pick(wrong, -1, 0), 0, 0)
		s.stuck(50, d, get(5, c, Preload))
		s.end(Preload, 0)
	}},
	{"an absent cache takes no part of a token", ShortOutage, func(s *story, wrong bool) {
		s.keepers(d, pick(wrong, a, d))
		s.islands(10, -1, -1, 0, 0)
		s.restart(12, c, -1, -1, 0, 0)
		s.stuck(50, c, get(5, c, Preload))
		s.end(Preload, 0)
	}},
	{"a cache asks new keepers only for what a session brought", ShortOutage, func(s *story, wrong bool) {
		s.keepers(a, d)
		s.splitFor(10, 90)
		s.stuck(20, c, get(4, pick[uint16](wrong, a, c), Preload), get(5, c, Preload))
		s.end(Preload, 0)
	}},
	{"what a session brought outlives one keeper's crash", ShortOutage, func(s *story, wrong bool) {
		s.keepers(a, d)
		s.islands(10, -1, pick(wrong, -1, 0), 0, 0)
		s.stuck(20, c, get(4, a, Preload), get(5, c, Preload))
		s.end(Preload, 0)
	}},
	{"only a cache forgets its tokens in a restart", ShortOutage, func(s *story, wrong bool) {
		s.keepers(a, d, pick(wrong, d, c))
		s.islands(10, 0, 0, 1, 1)
		s.restart(20, c, 0, 0, 1, 1)
		s.stuck(25, c, get(5, c, Preload))
		s.each(get(22, c, Preload))
		s.end(Preload, 0)
	}},
	{"a new keeper's disk lacks what it showed from other keepers", ShortOutage, func(s *story, wrong bool) {
		s.keepers(a, d)
		s.Keepers[c] = []Span{{at(pick(wrong, 12.0, 2)), never}}
		s.islands(10, 0, 0, 1, 1)
		s.restart(20, c, 0, 0, 1, 1)
		s.stuck(50, c, get(1, c, Preload), get(15, c, Preload))
		s.each(get(22, c, Preload))
		s.end(Preload, 0)
	}},
}
