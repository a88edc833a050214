package check

// storyCase is a right history, and a near copy that breaks one promise.
type storyCase struct {
	name    string
	promise Promise
	tell    func(s *story, wrong bool)
}

var cases = []storyCase{
	{"an ID is sent twice", WellFormed, func(s *story, wrong bool) {
		s.each(set(1, a, 2).was(Uncertain), set(2, a, pick[Value](wrong, 3, 2)).was(Uncertain))
		s.end(Preload, 0)
	}},
	{"a written key is in no dump", WellFormed, func(s *story, wrong bool) {
		s.each(set(1, a, 2))
		s.end(2, 0)
		for i := range pick(wrong, 3, 4) {
			s.Dumps[i].Entries = nil
		}
	}},
	{"a refused write is read", NoPhantom, func(s *story, wrong bool) {
		s.each(set(1, a, 2).was(pick(wrong, Uncertain, Refused)), get(2, b, 2))
		s.end(2, 0)
	}},
	{"a failed compare-and-set is in the history", NoPhantom, func(s *story, wrong bool) {
		s.each(set(1, a, 2), swap(2, b, Preload, 3).was(Skipped))
		s.end(2, 0, pick(wrong, nil, []Value{3})...)
	}},
	{"garbled bytes", NoPhantom, func(s *story, wrong bool) {
		s.each(get(2, b, pick(wrong, Preload, Garbled)))
		s.end(Preload, 0)
	}},
	{"nil with no delete", NoPhantom, func(s *story, wrong bool) {
		s.each(get(2, b, pick(wrong, Preload, Absent)))
		s.end(Preload, 0)
	}},
	{"a value crosses a split", NoPhantom, func(s *story, wrong bool) {
		s.splitFor(1, 20)
		s.each(set(10, a, 2), get(pick(wrong, 21.0, 15), c, 2))
		s.end(2, 0)
	}},
	{"a counter runs ahead", NoPhantom, func(s *story, wrong bool) {
		s.each(incr(1, a, 3, 3), peek(2, b, pick[Value](wrong, 3, 8)), incr(3, a, 5, 8))
		s.end(Preload, 8)
	}},
	{"the last write is lost", NoLoss, func(s *story, wrong bool) {
		s.each(set(1, a, 2), set(2, b, 3).was(pick(wrong, Uncertain, OK)))
		s.end(2, 0)
	}},
	{"a write is lost with one disk, not two", NoLoss, func(s *story, wrong bool) {
		s.each(set(1, a, 2))
		s.islands(1.1, -1, -1, 0, 0)
		s.islands(10, 0, 0, 0, 0)
		s.Starts = []Start{{at(10), a, true}, {at(10), b, !wrong}}
		s.end(Preload, 0)
	}},
	{"a deleted key returns", NoLoss, func(s *story, wrong bool) {
		s.splitFor(5, 20)
		s.each(set(1, a, 2), del(10, a))
		s.end(pick(wrong, Absent, 2), 0)
	}},
	{"an old delete wins", NoLoss, func(s *story, wrong bool) {
		s.each(del(1, a), set(2, a, 2))
		s.end(pick(wrong, 2, Absent), 0)
	}},
	{"a loser is dropped", NoLoss, func(s *story, wrong bool) {
		s.splitFor(1, 20)
		s.each(set(10, a, 2), set(11, c, 3))
		s.end(3, 0, pick(wrong, []Value{2}, nil)...)
	}},
	{"a later write erases the loser", NoLoss, func(s *story, wrong bool) {
		s.splitFor(1, 20)
		s.each(del(10, a), set(11, c, 3), set(25, b, 4))
		s.end(4, 0, pick(wrong, []Value{Absent}, nil)...)
	}},
	{"a second split's loser stands in for the first's", NoLoss, func(s *story, wrong bool) {
		s.splitFor(1, 20)
		s.splitFor(60, 80)
		s.each(set(10, a, 2), set(11, c, 3), set(70, a, 4), set(71, c, 5))
		s.end(5, 0, pick(wrong, []Value{2, 4}, []Value{4})...)
	}},
	{"the earlier stamp wins", NoLoss, func(s *story, wrong bool) {
		s.splitFor(1, 20)
		s.each(set(10, a, 2), set(pick(wrong, 11.0, 15), c, 3))
		s.end(2, 0, 3)
	}},
	{"an increment counts twice", CountOnce, func(s *story, wrong bool) {
		s.each(incr(1, a, 3, 3), incr(2, b, 5, 0).was(Uncertain))
		s.end(Preload, pick[Value](wrong, 8, 6))
	}},
	{"one island's increments are lost", CountOnce, func(s *story, wrong bool) {
		s.splitFor(1, 20)
		s.each(incr(10, a, 5, 5), incr(10, c, 3, 3))
		s.end(Preload, pick[Value](wrong, 8, 5))
	}},
	{"an uncertain increment is read, then lost", CountOnce, func(s *story, wrong bool) {
		s.each(incr(1, a, 3, 0).was(Uncertain), peek(2, b, 3))
		s.end(Preload, pick[Value](wrong, 3, 0))
	}},
	{"increments fork", OneOrder, func(s *story, wrong bool) {
		s.splitFor(1, pick(wrong, 8.0, 4))
		s.each(incr(10, a, 5, 5), incr(10, c, 3, 3))
		s.end(Preload, 8)
	}},
	{"a failover forgets an increment", OneOrder, func(s *story, wrong bool) {
		s.islands(10, -1, pick(wrong, -1, 0), 0, 0)
		s.islands(50, 0, 0, 0, 0)
		s.each(incr(9.9, a, 5, 5), incr(11, c, 3, 3))
		s.end(Preload, 8)
	}},
	{"two compare-and-sets win", OneOrder, func(s *story, wrong bool) {
		s.Limits.Linearize = 0
		s.each(swap(1, a, Preload, 2), swap(1, b, Preload, 3).was(pick(wrong, Skipped, OK)))
		s.end(2, 0)
	}},
	{"two deletes both find the key", OneOrder, func(s *story, wrong bool) {
		s.each(del(1, a), del(1, b).was(pick(wrong, Skipped, OK)))
		s.end(Absent, 0)
	}},
	{"a compare fails for no reason", OneOrder, func(s *story, wrong bool) {
		s.each(set(1, a, 2), swap(2, b, pick(wrong, Preload, 2), 3).was(Skipped))
		s.end(2, 0)
	}},
	{"an epoch has two hosts", OneHost, func(s *story, wrong bool) {
		s.do(incr(1, a, 1, 1)).AddReceipt("1", "a", "b")
		s.do(incr(2, a, 1, 2)).AddReceipt(pick(wrong, "2", "1"), "c", "b")
		s.end(Preload, 2)
	}},
	{"two epochs run side by side", OneHost, func(s *story, wrong bool) {
		s.do(incr(1, a, 1, 1)).AddReceipt("1", "a", "b")
		s.do(incr(2, c, 1, 2)).AddReceipt("2", "c", "d")
		s.do(incr(3, a, 1, 3)).AddReceipt(pick(wrong, "3", "1"), "a", "b")
		s.end(Preload, 3)
	}},
	{"the standby is in another island", OneHost, func(s *story, wrong bool) {
		s.splitFor(1, 20)
		s.do(set(10, a, 2)).AddReceipt("1", "a", pick(wrong, "b", "c"))
		s.end(2, 0)
	}},
	{"a session misses its own write", SessionForward, func(s *story, wrong bool) {
		s.do(set(1, a, 2), get(1.1, b, pick(wrong, 2, Preload)))
		s.end(2, 0)
	}},
	{"a session misses its own delete", SessionForward, func(s *story, wrong bool) {
		s.do(del(1, a), get(1.1, b, pick(wrong, Absent, Preload)))
		s.end(Absent, 0)
	}},
	{"a replaced value returns across a merge", SessionForward, func(s *story, wrong bool) {
		s.splitFor(1, 20)
		s.each(set(10, c, 3))
		s.do(set(10, a, 2), get(21, a, 3), get(22, a, pick[Value](wrong, 3, 2)))
		s.end(3, 0, 2)
	}},
	{"a value returns after one of two deletes", SessionForward, func(s *story, wrong bool) {
		s.each(set(1, a, 2), del(1.5, a).was(Uncertain), del(1.5, b).was(Uncertain))
		s.do(get(1.1, c, 2), get(2, c, Absent), get(2.1, c, pick(wrong, Absent, 2)))
		s.end(Absent, 0)
	}},
	{"two sessions disagree on the order", SessionForward, func(s *story, wrong bool) {
		s.each(set(1, a, 2).until(3), set(1, b, 3).until(3))
		s.do(get(1.1, c, 2), get(1.2, c, 3))
		s.do(get(1.1, d, 3), get(1.2, d, pick[Value](wrong, 3, 2)))
		s.end(3, 0)
	}},
	{"a counter goes back", SessionForward, func(s *story, wrong bool) {
		s.do(incr(1, a, 3, 3), peek(1.1, b, pick[Value](wrong, 3, 0)))
		s.end(Preload, 3)
	}},
	{"a greater total lacks an increment already seen", SessionForward, func(s *story, wrong bool) {
		s.splitFor(1, 20)
		s.each(incr(10, c, 2, 2))
		s.do(incr(10, a, 1, 1), peek(21, c, pick[Value](wrong, 3, 2)))
		s.end(Preload, 3)
	}},
	{"a stale value", Fresh, func(s *story, wrong bool) {
		s.each(set(1, a, 2), set(2, a, 3), get(pick(wrong, 4.04, 4.06), c, 2))
		s.end(3, 0)
	}},
	{"a stale nil", Fresh, func(s *story, wrong bool) {
		s.each(del(1, a), set(2, a, 3), get(pick(wrong, 4.04, 4.06), c, Absent))
		s.end(3, 0)
	}},
	{"a stale counter", Fresh, func(s *story, wrong bool) {
		s.each(incr(2, a, 3, 3), peek(pick(wrong, 4.04, 4.06), c, 0))
		s.end(Preload, 3)
	}},
	{"a merge does not excuse a stale read of the island's own write", Fresh, func(s *story, wrong bool) {
		s.splitFor(1, 20)
		s.each(set(19, a, 2), get(22, pick[uint16](wrong, c, b), Preload))
		s.end(2, 0)
	}},
	{"a merge takes over 30 s", Fresh, func(s *story, wrong bool) {
		s.splitFor(1, 20)
		s.each(set(10, a, 2), get(pick(wrong, 49.9, 50.1), c, Preload))
		s.end(2, 0)
	}},
	{"a restarted node serves its old disk", Fresh, func(s *story, wrong bool) {
		s.islands(1, 0, 0, 0, -1)
		s.islands(20, 0, 0, 0, 0)
		s.Starts = []Start{{at(20), d, false}}
		s.each(set(10, a, 2), get(20.5, d, pick(wrong, 2, Preload)))
		s.end(2, 0)
	}},
	{"a node restarts at once with an empty disk, and serves", Fresh, func(s *story, wrong bool) {
		s.Starts = []Start{{at(20), d, true}}
		s.each(set(10, a, 2), get(13, a, 2), get(13, b, 2), get(13, c, 2), get(20.5, d, pick(wrong, 2, Preload)))
		s.end(2, 0)
	}},
	{"a frozen node wakes and serves", Fresh, func(s *story, wrong bool) {
		s.islands(10, 0, 0, 0, -1)
		s.islands(14, 0, 0, 0, 0)
		s.each(set(11, a, 2), get(13.5, a, 2), get(13.5, b, 2), get(13.5, c, 2), get(14.1, d, pick(wrong, 2, Preload)))
		s.end(2, 0)
	}},
	{"a lone node reads", LoneRefuses, func(s *story, wrong bool) {
		s.islands(1, 0, 0, 0, 1)
		s.each(get(pick(wrong, 2.9, 3.2), d, Preload))
		s.end(Preload, 0)
	}},
	{"a node is alone from the first change", LoneRefuses, func(s *story, wrong bool) {
		s.Changes = []Change{{At: at(1), Islands: []int{0, 0, 0, 1}}}
		s.each(get(pick(wrong, 2.9, 3.2), d, Preload))
		s.end(Preload, 0)
	}},
	{"a lone node saves", LoneRefuses, func(s *story, wrong bool) {
		s.islands(1, 0, 0, 0, 1)
		s.each(set(2, d, 2).was(pick(wrong, Refused, OK)))
		s.end(Preload, 0)
	}},
	{"an election takes too long", ShortOutage, func(s *story, wrong bool) {
		s.islands(10, -1, 0, 0, 0)
		s.do(set(10, b, 2).was(Refused), set(pick(wrong, 14.9, 15.1), b, 3).due(10))
		s.end(3, 0)
	}},
	{"a lone node's wait counts once it is back", ShortOutage, func(s *story, wrong bool) {
		s.islands(1, 0, 0, 0, 1)
		s.islands(20, 0, 0, 0, 0)
		s.each(set(pick(wrong, 24.9, 25.1), d, 2).due(2))
		s.end(2, 0)
	}},
	{"a started node never catches up", ShortOutage, func(s *story, wrong bool) {
		s.islands(1, 0, 0, 0, -1)
		s.islands(10, 0, 0, 0, 0)
		s.Starts = []Start{{at(10), d, true}}
		s.each(set(pick(wrong, 44.0, 46), d, 2).was(Refused).due(11))
		s.end(Preload, 0)
	}},
	{"turmoil excuses only its own time", ShortOutage, func(s *story, wrong bool) {
		s.Turmoil = []Span{{at(1), at(20)}}
		s.each(set(pick(wrong, 24.9, 25.1), d, 2).due(2))
		s.end(2, 0)
	}},
	{"a bad disk excuses a wait for its own time", ShortOutage, func(s *story, wrong bool) {
		s.Hindered = []Span{{at(1), at(20)}}
		s.each(set(pick(wrong, 24.9, 25.1), d, 2).due(2))
		s.end(2, 0)
	}},
	{"a slowed node excuses only its own clients' waits", ShortOutage, func(s *story, wrong bool) {
		s.Slowed = [][]Span{a: {{at(1), at(20)}}}
		s.each(set(10, pick[uint16](wrong, a, d), 2).due(2))
		s.end(2, 0)
	}},
	{"a bad disk excuses no stale read", Fresh, func(s *story, wrong bool) {
		s.Hindered = []Span{{at(1), at(20)}}
		s.each(set(2, a, 2), get(pick(wrong, 4.0, 4.1), c, Preload))
		s.end(2, 0)
	}},
	{"a bad disk excuses no fork", OneOrder, func(s *story, wrong bool) {
		s.Hindered = []Span{{at(1), at(20)}}
		s.each(incr(2, a, 5, 5), incr(8, c, 3, pick[Value](wrong, 8, 3)))
		s.end(Preload, 8)
	}},
	{"a bad disk holds up a merge", Identical, func(s *story, wrong bool) {
		s.Hindered = []Span{{at(10), at(20)}, {at(55), at(60)}}
		s.each(set(5, a, 2))
		s.end(2, 0)
		s.Dumps[d].At = at(pick(wrong, 49.0, 51))
	}},
	{"histories differ in order", Identical, func(s *story, wrong bool) {
		s.each(set(1, a, 2).was(Uncertain), set(1, b, 3).was(Uncertain), set(2, a, 4))
		s.end(4, 0, 2, 3)
		s.Dumps[d].Entries[0].History = pick(wrong, []Value{2, 3}, []Value{3, 2})
	}},
	{"fingerprints differ", Identical, func(s *story, wrong bool) {
		s.end(Preload, 0)
		s.Dumps[d].Fingerprint = pick(wrong, "same", "other")
	}},
	{"a node agrees too late", Identical, func(s *story, wrong bool) {
		s.each(set(5, a, 2))
		s.end(2, 0)
		s.Dumps[d].At = at(pick(wrong, 35.0, 36))
	}},
	{"a node gives no dump", Identical, func(s *story, wrong bool) {
		s.end(Preload, 0)
		s.Dumps = s.Dumps[:pick(wrong, 4, 3)]
	}},
}
