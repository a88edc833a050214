package check

// keepers makes the other nodes caches.
func (s *story) keepers(nodes ...int) {
	s.Keepers = make([][]Span, len(s.Nodes))
	for _, n := range nodes {
		s.Keepers[n] = []Span{{0, never}}
	}
}

// stray leaves c and d without a keeper from 10 s to 40 s.
func (s *story) stray() {
	s.keepers(a, b)
	s.splitFor(10, 40)
}

// vain is a write that is refused for 10 s, until 35 s.
func vain(op Op) Op { return op.was(Refused).due(25).until(35) }

// detour has c miss a write, restart, read it through others, and get cut off with d, which missed it too.
func (s *story) detour(write, read Op) {
	s.islands(10, 0, 0, -1, -1)
	s.islands(30, 0, 0, 0, -1)
	s.islands(31, 0, 0, 1, 1)
	s.islands(50, 0, 0, 0, 0)
	s.Starts = []Start{{at(30), c, false}, {at(31), d, false}}
	s.Detours = [][]Span{c: {{at(30), at(31)}}}
	s.each(write, read)
}

var cacheCases = []storyCase{
	{"only a read from its own copy shows what a keeper holds", OneOrder, func(s *story, wrong bool) {
		s.detour(incr(20, a, 4, 4), get(30.5, c, Preload))
		s.Detours[c][0].To = at(pick(wrong, 31, 30.4))
		s.each(incr(40, c, 1, 1))
		s.end(Preload, 5)
	}},
	{"a keeper that refuses only a write's key may lack that write", OneOrder, func(s *story, wrong bool) {
		s.detour(incr(20, a, 4, 4), get(30.5, c, Preload))
		s.Detours, s.Gated = nil, map[uint32][][]Span{count: {c: {{at(30), at(pick(wrong, 31, 30.4))}}}}
		s.each(incr(40, c, 1, 1))
		s.end(Preload, 5)
	}},
	{"a refused key excuses no other, though another keeper refuses that", OneOrder, func(s *story, wrong bool) {
		s.detour(incr(20, a, 4, 4), get(30.5, c, Preload))
		here, there := [][]Span{c: {{at(30), at(31)}}}, [][]Span{d: {{at(31), at(32)}}}
		s.Detours, s.Gated = nil, map[uint32][][]Span{count: pick(wrong, here, there), plain: pick(wrong, there, here)}
		s.each(incr(40, c, 1, 1))
		s.end(Preload, 5)
	}},
	{"a read gives what its node showed to another session", SessionForward, func(s *story, wrong bool) {
		s.detour(incr(20, a, 4, 4), peek(30.5, c, 4))
		s.each(peek(40, c, pick[Value](wrong, 4, 0)))
		s.end(Preload, 4)
	}},
	{"an increment builds on what its node showed through another", OneOrder, func(s *story, wrong bool) {
		s.detour(incr(20, a, 4, 4), peek(30.5, c, 4))
		s.each(incr(40, c, 1, pick[Value](wrong, 5, 1)))
		s.end(Preload, 5)
	}},
	{"what a keeper read through another is due until a split is real", Fresh, func(s *story, wrong bool) {
		s.detour(set(20, a, 2), peek(30.5, c, 0))
		s.each(get(pick(wrong, 33, 31.5), c, Preload))
		s.end(2, 0)
	}},
	{"a keeper that is still serving through another is not taken to have had its 30 s", Fresh, func(s *story, wrong bool) {
		s.islands(50, 0, 0, 1, 1)
		s.islands(70, 0, 0, 0, 0)
		s.Detours = [][]Span{c: {{at(5), at(pick(wrong, 51.0, 49))}}, d: {{at(5), at(51)}}}
		s.each(set(10, a, 2), get(60, c, Preload))
		s.end(2, 0)
	}},
	{"what it read from its own copy stays due", Fresh, func(s *story, wrong bool) {
		s.detour(set(20, a, 2), peek(30.5, c, 0))
		s.Detours[c][0].To = at(pick(wrong, 31, 30.4))
		s.each(get(40, c, Preload))
		s.end(2, 0)
	}},
	{"a new keeper may show what it remembers as a cache, without holding it", Fresh, func(s *story, wrong bool) {
		s.keepers(a, b, d)
		s.Keepers[c] = []Span{{at(13), never}}
		s.islands(10, 0, 0, 1, 1)
		s.islands(14, 0, -1, 1, 1)
		s.islands(40, 0, 0, 0, 0)
		s.each(set(5, a, 2), get(pick(wrong, 5.5, 4), c, pick(wrong, 2, Preload)), get(15, c, 2), get(25, d, Preload))
		s.end(2, 0)
	}},
	{"but a restart clears its memory", Fresh, func(s *story, wrong bool) {
		s.keepers(a, b, d)
		s.Keepers[c] = []Span{{at(13), never}}
		s.restart(pick(wrong, 1.0, 7), c, 0, 0, 0, 0)
		s.islands(10, 0, 0, 1, 1)
		s.islands(14, 0, -1, 1, 1)
		s.islands(40, 0, 0, 0, 0)
		s.each(set(4, a, 2), get(4.5, c, 2), peek(pick(wrong, 2.2, 8.2), c, 0), get(15, c, 2), get(25, d, Preload))
		s.end(2, 0)
	}},
	{"with no keeper only a plain SET must be saved", ShortOutage, func(s *story, wrong bool) {
		s.stray()
		s.each(vain(incr(34, c, 1, 0)), vain(del(34, c)), vain(pick(wrong, swap(34, d, Preload, 2), set(34, d, 2))))
		s.end(Preload, 0)
	}},
	{"one keeper ends the excuse", ShortOutage, func(s *story, wrong bool) {
		s.stray()
		s.Keepers[d] = []Span{{0, pick(wrong, at(5), never)}}
		s.each(vain(incr(34, c, 1, 0)))
		s.end(Preload, 0)
	}},
	{"the keepers' side has no excuse", ShortOutage, func(s *story, wrong bool) {
		s.stray()
		s.each(vain(incr(34, pick[uint16](wrong, c, a), 1, 0)))
		s.end(Preload, 0)
	}},
	{"a key that was set there has no excuse", ShortOutage, func(s *story, wrong bool) {
		s.stray()
		s.each(set(12, pick[uint16](wrong, a, d), 2), vain(del(34, c)))
		s.end(2, 0)
	}},
	{"the excuse ends with the split", ShortOutage, func(s *story, wrong bool) {
		s.stray()
		s.each(incr(44, c, 1, 1).due(36).until(pick(wrong, 44.9, 45.1)))
		s.end(Preload, 1)
	}},
	{"the excuse begins with the split", ShortOutage, func(s *story, wrong bool) {
		s.stray()
		s.each(incr(12, c, 1, 0).was(Refused).due(pick(wrong, 5.1, 4.9)))
		s.end(Preload, 0)
	}},
	{"the last keeper may not step down", ShortOutage, func(s *story, wrong bool) {
		s.stray()
		s.Keepers[d] = []Span{{0, at(pick(wrong, 10.2, 20))}}
		s.each(vain(incr(34, c, 1, 0)))
		s.end(Preload, 0)
	}},
	{"a partial copy says no such key", Fresh, func(s *story, wrong bool) {
		s.stray()
		s.Keys[plain].Preloaded = false
		s.each(set(1, a, 2), get(20, c, Absent).was(pick(wrong, Refused, OK)))
		s.end(2, 0)
	}},
	{"a partial copy counts from nothing", OneOrder, func(s *story, wrong bool) {
		s.stray()
		s.each(incr(1, a, 4, 4), peek(5, c, 4), peek(5, d, 4), incr(20, c, 1, 1).was(pick(wrong, Refused, OK)))
		s.end(Preload, pick[Value](wrong, 4, 5))
	}},
	{"a blind SET leaves the older value in the history, and lasts", NoLoss, func(s *story, wrong bool) {
		s.stray()
		s.each(set(1, a, 2), get(5, c, 2), set(20, c, 3), get(23, d, 3))
		s.end(pick[Value](wrong, 3, 2), 0, pick(wrong, []Value{2}, nil)...)
	}},
	{"a blind SET is due everywhere after the merge", Fresh, func(s *story, wrong bool) {
		s.stray()
		s.each(set(20, c, 3), get(pick(wrong, 69.0, 71), a, Preload))
		s.end(3, 0, Preload)
	}},
	{"only an island with no keeper may give no dump", Identical, func(s *story, wrong bool) {
		s.keepers(a, pick(wrong, b, c))
		s.islands(10, 0, 0, 1, 1)
		s.end(Preload, 0)
		s.Dumps = s.Dumps[:2]
	}},
	{"a cache carries nothing to other keepers", Fresh, func(s *story, wrong bool) {
		s.keepers(a, d, pick(wrong, a, b))
		s.islands(1, 0, 0, 1, 1)
		s.islands(20, 0, 1, 1, 1)
		s.islands(60, 0, 0, 0, 0)
		s.each(set(10, b, 2), get(15, b, 2), get(55, b, Preload), get(56, d, Preload))
		s.end(2, 0)
	}},
	{"a cache owes what all its keepers have", Fresh, func(s *story, wrong bool) {
		s.keepers(a, d)
		s.splitFor(10, 20)
		s.each(set(1, a, 2), get(5, a, 2), get(5, d, 2), get(10.1, b, pick(wrong, 2, Preload)))
		s.end(2, 0)
	}},
	{"a keeper that steps down owes its new keepers' writes only from then", Fresh, func(s *story, wrong bool) {
		s.keepers(a, b, d)
		s.Keepers[c] = []Span{{0, at(25)}}
		s.islands(1, 0, 0, 1, 1)
		s.islands(20, 0, 0, 0, -1)
		s.islands(26, 0, 0, 0, 1)
		s.islands(40, 0, 0, 0, 0)
		s.each(set(10, a, 2), get(13, a, 2), get(13, b, 2), get(pick(wrong, 15, 26.1), c, Preload))
		s.end(2, 0)
	}},
	{"a cache that restarts is as fresh as its keepers", Fresh, func(s *story, wrong bool) {
		s.keepers(a, d)
		s.splitFor(5, 10)
		s.islands(20, 0, -1, 0, 0)
		s.islands(22, 0, 0, 0, 0)
		s.Starts = []Start{{at(22), b, false}}
		s.each(set(1, a, 2), get(4, a, 2), get(4, d, 2), get(23, b, pick(wrong, 2, Preload)))
		s.end(2, 0)
	}},
	{"a cache is stale across a keeper's crash", Fresh, func(s *story, wrong bool) {
		s.keepers(a, d)
		s.islands(10, -1, 0, 0, 0)
		s.each(set(9.5, c, 2), get(pick(wrong, 11.0, 12), b, Preload))
		s.end(2, 0)
	}},
}
