package check

// pause freezes nodes of a whole mesh for a while.
func (s *story) pause(from, to float64, nodes ...int) {
	labels := make([]int, len(s.Nodes))
	for _, n := range nodes {
		labels[n] = -1
	}
	s.islands(from, labels...)
	s.islands(to, 0, 0, 0, 0)
}

// saved adds a write with its receipt.
func (s *story) saved(op Op, epoch, host, standby string) { s.do(op).AddReceipt(epoch, host, standby) }

// restartInDebt has c restart in a split, and still lack a write well after the heal. It is a debt if it was due when the split began.
func (s *story) restartInDebt(t float64, due bool) {
	s.islands(10, 0, 0, 1, 1)
	s.restart(t, c, 0, 0, 1, 1)
	s.islands(20, 0, 0, 0, 0)
	s.each(set(pick(due, 9.0, 7), a, 2), get(28, c, Preload))
	s.end(2, 0)
}

// goOver splits a and b from c and d. At 20 s c joins a and b, while d has the given label, and 0.6 s later all meet.
func (s *story) goOver(split float64, dThen int) {
	s.islands(split, 0, 0, 1, 1)
	s.islands(20, 0, 0, 0, dThen)
	s.islands(20.6, 0, 0, 0, 0)
}

// splitCases are about what excuses an old answer.
var splitCases = []storyCase{
	{"a short break is no split", Fresh, func(s *story, wrong bool) {
		s.splitFor(10, pick(wrong, 12.0, 10.5))
		s.each(set(10.2, a, 2), get(13, c, Preload))
		s.end(2, 0)
	}},
	{"a break lasts until the nodes have found each other", Fresh, func(s *story, wrong bool) {
		s.splitFor(10, 10.5)
		s.Changes[2].Found = at(pick(wrong, 12.1, 11.8))
		s.each(set(10.2, a, 2), get(13, c, Preload))
		s.end(2, 0)
	}},
	{"breaks with no time to meet between them are one", Fresh, func(s *story, wrong bool) {
		s.splitFor(10, 10.5)
		s.splitFor(pick(wrong, 11.0, 12), pick(wrong, 11.5, 12.5))
		s.each(set(10.2, a, 2), get(13, c, Preload))
		s.end(2, 0)
	}},
	{"a split excuses nothing before it is real", Fresh, func(s *story, wrong bool) {
		s.splitFor(10, 40)
		s.each(set(5, a, 2), get(pick(wrong, 12.0, 11.5), c, Preload))
		s.end(2, 0)
	}},
	{"a waived debt returns with its holder", Fresh, func(s *story, wrong bool) {
		s.splitFor(10, 20)
		s.each(set(5, a, 2), get(15, c, Preload), get(pick(wrong, 24.9, 25.1), c, Preload))
		s.end(2, 0)
	}},
	{"a stall does not clear a lagging side's debt", Fresh, func(s *story, wrong bool) {
		s.pause(10, 11.5, a, b)
		s.each(set(pick(wrong, 9.0, 7), a, 2), get(20, c, Preload))
		s.end(2, 0)
	}},
	{"a debt outlasts a restart with no time to save it", Fresh, func(s *story, wrong bool) {
		s.restartInDebt(11.1, wrong)
	}},
	{"and a bad disk that is then lost", Fresh, func(s *story, wrong bool) {
		s.restartInDebt(14, wrong)
		s.Hindered, s.Starts[0].DiskLost = []Span{{at(11), at(13)}}, true
	}},
	{"and a cache's restart", Fresh, func(s *story, wrong bool) {
		s.keepers(a, b, d)
		s.restartInDebt(14, wrong)
	}},
	{"the other side's writes are owed soon after a merge", Fresh, func(s *story, wrong bool) {
		s.splitFor(10, 20)
		s.each(set(pick(wrong, 22.9, 23.1), a, 2), get(26, c, Preload))
		s.end(2, 0)
	}},
	{"a writer that has gone over to the other side writes for that side", Fresh, func(s *story, wrong bool) {
		s.goOver(10, pick(wrong, 1, 0))
		s.each(set(20.3, c, 2), get(24, d, Preload))
		s.end(2, 0)
	}},
	{"until that side has heard of the heal", Fresh, func(s *story, wrong bool) {
		s.goOver(10, 1)
		s.each(set(pick(wrong, 23.4, 23.6), c, 2), get(26, d, Preload))
		s.end(2, 0)
	}},
	{"but not what was saved before it went", Fresh, func(s *story, wrong bool) {
		s.goOver(10, 1)
		s.each(set(19.8, c, 2).until(pick(wrong, 20.3, 19.85)), get(24, d, Preload))
		s.end(2, 0)
	}},
	{"nor once it has come back", Fresh, func(s *story, wrong bool) {
		s.islands(10, 0, 0, 1, 1)
		s.islands(20, 0, 0, 0, 1)
		s.islands(20.5, 0, 0, 1, 1)
		s.islands(21, 0, 0, 0, 0)
		s.each(set(pick(wrong, 20.3, 21.5), c, 2), get(25, d, Preload))
		s.end(2, 0)
	}},
	{"nor if that was no real split", Fresh, func(s *story, wrong bool) {
		s.goOver(pick(wrong, 10.0, 19.8), 1)
		s.each(set(20.3, c, 2), get(24, d, Preload))
		s.end(2, 0)
	}},
	{"nor if its host went with it", Fresh, func(s *story, wrong bool) {
		s.islands(10, 0, 1, 1, 1)
		s.islands(20, 0, 0, 0, 1)
		s.islands(20.6, 0, 0, 0, 0)
		s.saved(set(20.3, c, 2), "2", pick(wrong, "a", "b"), "c")
		s.each(get(24, d, Preload))
		s.end(2, 0)
	}},
	{"nor if the reader only froze", Fresh, func(s *story, wrong bool) {
		s.goOver(10, pick(wrong, 1, -1))
		s.Changes[3].At = at(pick(wrong, 20.6, 21.1)) // too late to take an island's word
		s.each(set(20.3, c, 2), get(24, d, Preload))
		s.end(2, 0)
	}},
	{"a node's own freeze is no split", Fresh, func(s *story, wrong bool) {
		s.islands(10, 0, 0, pick(wrong, 1, -1), pick(wrong, 1, -1))
		s.islands(20, 0, 0, 0, 0)
		s.each(set(15, a, 2), get(20.2, c, Preload))
		s.end(2, 0)
	}},
	{"nor is one node's, though its isolation is", Fresh, func(s *story, wrong bool) {
		s.islands(10, 0, 0, 0, pick(wrong, 1, -1))
		s.islands(20, 0, 0, 0, 0)
		s.each(set(12, a, 2), get(15, a, 2), get(15, b, 2), get(15, c, 2), get(20.2, d, Preload))
		s.end(2, 0)
	}},
	{"nor is a restart", Fresh, func(s *story, wrong bool) {
		s.islands(10, 0, 0, -1, -1)
		s.islands(20, 0, 0, 0, 0)
		s.Starts = []Start{{at(20), c, false}, {at(20), d, false}}
		s.each(set(15, a, 2), get(24, c, pick(wrong, 2, Preload)))
		s.end(2, 0)
	}},
	{"a node that wakes in a split must first run through it", Fresh, func(s *story, wrong bool) {
		s.islands(10, 0, 0, -1, -1)
		s.islands(20, 0, 0, 1, 1)
		s.islands(40, 0, 0, 0, 0)
		s.each(set(15, a, 2), get(pick(wrong, 22.0, 21), c, Preload))
		s.end(2, 0)
	}},
	{"unless its island has", Fresh, func(s *story, wrong bool) {
		s.islands(10, 0, 0, -1, pick(wrong, 1, -1))
		s.islands(20, 0, 0, 1, 1)
		s.islands(40, 0, 0, 0, 0)
		s.each(set(15, a, 2), get(21, c, Preload))
		s.end(2, 0)
	}},
	{"and has yet to hear of the heal", Fresh, func(s *story, wrong bool) {
		s.islands(10, 0, 0, -1, 1)
		s.islands(20, 0, 0, -1, 0)
		s.islands(pick(wrong, 20.1, 21.1), 0, 0, 0, 0)
		s.each(set(15, a, 2), get(21.2, c, Preload))
		s.end(2, 0)
	}},
	{"a split began when its node stopped", Fresh, func(s *story, wrong bool) {
		s.pause(10, 20, c, d)
		s.splitFor(pick(wrong, 22.0, 24), 30)
		s.each(set(15, a, 2), get(40, c, Preload))
		s.end(2, 0)
	}},
	{"a pause of two excuses nothing while the writer's keeper runs", Fresh, func(s *story, wrong bool) {
		s.splitFor(1, 6)
		s.pause(10, 18, a, b)
		s.each(set(9.8, pick[uint16](wrong, a, d), 2), get(13, c, Preload))
		s.end(2, 0)
	}},
	{"nor while the standby runs", Fresh, func(s *story, wrong bool) {
		s.pause(10, 18, a, b)
		s.saved(set(9.8, a, 2), "1", "a", pick(wrong, "b", "d"))
		s.each(get(13, c, Preload))
		s.end(2, 0)
	}},
	{"a write between two equal receipts has the same standby", Fresh, func(s *story, wrong bool) {
		s.pause(10, 18, a, b)
		session := s.do(incr(9.5, a, 1, 1))
		session.AddReceipt(pick(wrong, "0", "1"), "a", "d")
		session.Add(set(9.6, a, 2))
		session.Add(incr(9.7, a, 1, 2))
		session.AddReceipt("1", "a", "d")
		s.each(get(13, c, Preload))
		s.end(2, 2)
	}},
	{"a receipt names no holder of a write that a fault held up", Fresh, func(s *story, wrong bool) {
		s.splitFor(10, 40)
		s.saved(set(9.9, a, 2).until(pick(wrong, 11, 9.95)), "1", "d", "a")
		s.each(get(15, c, Preload))
		s.end(2, 0)
	}},
	{"nor while a keeper runs that has shown the write", Fresh, func(s *story, wrong bool) {
		s.pause(10, 18, a, b)
		s.each(set(9.8, a, 2), get(9.9, d, pick(wrong, Preload, 2)), get(13, c, Preload))
		s.end(2, 0)
	}},
	{"a keeper that got a write by a merge ends no excuse", Fresh, func(s *story, wrong bool) {
		s.pause(10, 18, a, b)
		s.each(set(9.8, a, 2), get(pick(wrong, 18.5, 17), d, 2), get(25, c, Preload))
		s.end(2, 0)
	}},
	{"one node's loss leaves a holder, settled or not", Fresh, func(s *story, wrong bool) {
		s.splitFor(1, 6)
		s.islands(10, -1, pick(wrong, -1, 0), 0, 0)
		s.islands(60, 0, 0, 0, 0)
		s.each(set(9.8, a, 2), get(13, c, Preload))
		s.end(2, 0)
	}},
	{"a lost disk holds nothing", Fresh, func(s *story, wrong bool) {
		s.islands(10, -1, -1, 0, 0)
		s.islands(10.2, 0, 0, 0, 0)
		s.Starts = []Start{{at(10.2), a, true}, {at(10.2), b, !wrong}}
		s.each(set(9.8, a, 2), peek(10.5, a, 0), peek(10.5, b, 0), get(15, c, Preload))
		s.end(2, 0)
	}},
	{"a cache is bound while its keepers change", Fresh, func(s *story, wrong bool) {
		s.keepers(a, b, d)
		s.pause(10, 10.5, a, b)
		s.each(set(9.8, c, 2), get(pick(wrong, 11.8, 11.9), c, Preload))
		s.end(2, 0)
	}},
	{"a cache owes what one keeper has", Fresh, func(s *story, wrong bool) {
		s.keepers(a, b, d)
		s.splitFor(10, 40)
		s.saved(set(9.8, c, 2), "1", "a", pick(wrong, "b", "d"))
		s.each(get(13, c, Preload))
		s.end(2, 0)
	}},
	{"a cache's debt is waived though it served before the split was real", Fresh, func(s *story, wrong bool) {
		s.keepers(a, b, d)
		s.splitFor(10, 40)
		s.each(set(7, a, 2), get(10.05, c, 2), get(pick(wrong, 13, 11.5), c, Preload))
		s.end(2, 0)
	}},
	{"turmoil must also last to excuse", Fresh, func(s *story, wrong bool) {
		s.Turmoil = []Span{{at(10), at(pick(wrong, 13, 10.5))}}
		s.each(set(10.2, a, 2), get(14, c, Preload))
		s.end(2, 0)
	}},
}

// lossCases are about order and waits as nodes go and return.
var lossCases = []storyCase{
	{"one order begins at once after the loss of several nodes", OneOrder, func(s *story, wrong bool) {
		s.pause(10, 20, a, b)
		s.each(incr(11, c, 5, 5), incr(12, d, 3, pick[Value](wrong, 8, 3)))
		s.end(Preload, 8)
	}},
	{"and one host", OneHost, func(s *story, wrong bool) {
		s.pause(10, 20, a, b)
		s.saved(incr(11, c, 1, 1), "2", "c", "d")
		s.saved(incr(12, d, 1, 2), "3", "d", "c")
		s.saved(incr(13, c, 1, 3), pick(wrong, "4", "2"), "c", "d")
		s.end(Preload, 3)
	}},
	{"the next host builds on what a remaining keeper holds", OneOrder, func(s *story, wrong bool) {
		s.pause(10, 20, a, b)
		s.each(incr(9.8, pick[uint16](wrong, a, d), 5, 5), incr(11, c, 3, 3))
		s.end(Preload, 8)
	}},
	{"but not on what the merge has yet to bring", OneOrder, func(s *story, wrong bool) {
		s.splitFor(1, pick(wrong, 8.0, 4))
		s.islands(10, -1, 0, -1, 0)
		s.islands(20, 0, 0, 0, 0)
		s.each(incr(pick(wrong, 7, 9.5), d, 5, 5), incr(14, b, 3, 3))
		s.end(Preload, 8)
	}},
	{"one node's wake forks nothing", OneOrder, func(s *story, wrong bool) {
		s.pause(10, 11, a, pick(wrong, b, a))
		s.each(incr(12, a, 5, 5), incr(13, c, 3, 3))
		s.end(Preload, 8)
	}},
	{"two that wake close together are a merge", OneOrder, func(s *story, wrong bool) {
		s.islands(10, -1, -1, 0, 0)
		s.islands(pick(wrong, 19.99, 14), 0, -1, 0, 0)
		s.islands(20, 0, 0, 0, 0)
		s.each(incr(20.5, a, 5, 5), incr(21, c, 3, 3))
		s.end(Preload, 8)
	}},
	{"a second fault starts a wait anew only during an election", ShortOutage, func(s *story, wrong bool) {
		s.islands(pick(wrong, 10.0, 7), -1, 0, 0, 0)
		s.islands(13, -1, -1, 0, 0)
		s.each(set(17, c, 2).due(10))
		s.end(2, 0)
	}},
	{"and only in the writer's island", ShortOutage, func(s *story, wrong bool) {
		s.Nodes = append(s.Nodes, "e", "f")
		s.Changes = []Change{{At: 0, Islands: make([]int, 6)}}
		s.islands(10, 0, 0, 0, 1, 1, 1)
		s.islands(13, -1, 0, 0, 1, 1, 1)
		s.islands(40, 0, 0, 0, 0, 0, 0)
		s.each(set(17, pick[uint16](wrong, c, d), 2).due(10))
		s.end(2, 0)
	}},
	{"a node's return is no second fault", ShortOutage, func(s *story, wrong bool) {
		s.pause(10, 13, a, pick(wrong, b, a))
		s.each(set(17, c, 2).due(10))
		s.end(2, 0)
	}},
	{"an uncertain write ends in place of its session's later one", NoLoss, func(s *story, wrong bool) {
		s.do(set(1, a, 2).was(Uncertain), set(2, b, 3))
		s.end(pick[Value](wrong, 3, 2), 0, pick[Value](wrong, 2, 3))
	}},
	{"an uncertain write is read in place of its session's later one", SessionForward, func(s *story, wrong bool) {
		s.do(set(1, a, 2).was(Uncertain), set(2, a, 3), get(2.5, a, pick[Value](wrong, 3, 2)))
		s.each(set(3, b, 4))
		s.end(4, 0)
	}},
	{"so is an uncertain delete", Fresh, func(s *story, wrong bool) {
		if first, second := del(1, a).was(Uncertain), set(2, a, 3); wrong {
			s.do(first, second)
		} else {
			s.each(first, second)
		}
		s.each(get(5, c, Absent), set(6, b, 4))
		s.end(4, 0)
	}},
	{"a token cannot know of a write that died with its node", NoLoss, func(s *story, wrong bool) {
		s.restart(1.5, a, 0, 0, 0, 0)
		s.do(set(1, a, 2).was(Uncertain).until(pick(wrong, 1.5, 1.4)), set(2, b, 3))
		s.end(2, 0, 3)
	}},
}
