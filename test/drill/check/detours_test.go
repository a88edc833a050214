package check

// cutOnADetour has c and d serve through others from a time, until just after they are cut off at 50 s.
func (s *story) cutOnADetour(from float64) {
	s.splitFor(50, 70)
	s.Detours = [][]Span{c: {{at(from), at(51)}}, d: {{at(from), at(51)}}}
}

var detourCases = []storyCase{
	{"a detour does not undo the 30 s that a keeper had before it", Fresh, func(s *story, wrong bool) {
		s.cutOnADetour(pick(wrong, 39.0, 41))
		s.each(set(10, a, 2), get(60, c, Preload))
		s.end(2, 0)
	}},
	{"nor does a read on that detour", Fresh, func(s *story, wrong bool) {
		s.cutOnADetour(pick(wrong, 39.0, 41))
		s.each(set(10, a, 2), peek(45, c, 0), get(60, c, Preload))
		s.end(2, 0)
	}},
	{"a detour does not undo a read from a keeper's own copy", Fresh, func(s *story, wrong bool) {
		s.cutOnADetour(20)
		s.each(set(10, a, 2), peek(pick(wrong, 21.0, 19), c, 0), get(60, c, Preload))
		s.end(2, 0)
	}},
	{"an increment builds on what its keeper held before a detour", OneOrder, func(s *story, wrong bool) {
		s.cutOnADetour(20)
		s.each(incr(10, a, 4, 4), get(pick(wrong, 21.0, 19), c, Preload), incr(60, c, 1, 1))
		s.end(Preload, 5)
	}},
	{"a keeper still holds what it saved before a detour", Fresh, func(s *story, wrong bool) {
		s.cutOnADetour(20)
		s.each(set(pick(wrong, 21.0, 19), d, 2), get(60, c, Preload))
		s.end(2, 0)
	}},
	{"a keeper's copy outlasts two detours", Fresh, func(s *story, wrong bool) {
		s.splitFor(25, 30)
		s.cutOnADetour(20)
		s.each(set(10, a, 2), peek(pick(wrong, 21.0, 19), c, 0), get(60, c, Preload))
		s.end(2, 0)
	}},
	{"a keeper does not go back on a value that it showed on a detour", SessionForward, func(s *story, wrong bool) {
		s.cutOnADetour(5)
		s.each(set(10, a, 2), get(20, pick[uint16](wrong, d, c), 2), get(60, c, Preload))
		s.end(2, 0)
	}},
	{"nor on one that it saved there", SessionForward, func(s *story, wrong bool) {
		s.cutOnADetour(5)
		s.each(set(10, pick[uint16](wrong, d, c), 2), get(60, c, Preload))
		s.end(2, 0)
	}},
	{"a detour excuses nothing without a real split", Fresh, func(s *story, wrong bool) {
		s.Detours = [][]Span{c: {{at(5), never}}, d: {{at(5), never}}}
		s.splitFor(50, pick(wrong, 70, 50.5))
		s.each(set(10, a, 2), get(60, c, Preload))
		s.end(2, 0)
	}},
}
