package main

// A bug replaces one piece of a file under internal/.
type bug struct{ name, file, right, wrong string }

var bugs = []bug{
	{"answer-before-standby-sync", "order/standby.go",
		"	n := s.received\n", "	n := s.received\n	s.synced = n\n"},
	{"skip-the-seal", "election/elector.go",
		"p.role, p.marks = e.role, e.Node.Seal()", "p.role, p.marks = e.role, nil"},
	{"open-without-reports", "election/lead.go",
		"until := max(e.leadersDue(), e.membersDue(now)); now < until", "until := now; now < until"},
	{"order-before-catching-up", "core/step.go",
		"d.Step(now, caughtUp)", "d.Step(now, caughtUp || true)"},
	{"reuse-an-origin", "election/origin.go",
		"	e.spares = slices.Delete(e.spares, i, i+1)\n", ""},
	{"drop-a-loser", "order/sequencer.go",
		", state, hidden)", ", state, hidden[:0])"},
	{"ignore-freshness", "fresh/lease.go",
		"return ok && age < MaxAge-driftMargin", "return ok || age > 0"},
	{"fresh-without-the-records", "fresh/lease.go",
		"	return len(lacks) == 0\n", "	return len(lacks) >= 0\n"},
	{"resend-what-may-be-ordered", "order/requester.go",
		"marks[s.ticket]+1", "0"},
	{"order-a-repeat", "order/sequencer.go",
		"seq != max(s.marks[u.ticket]+1, u.floor)", "seq > max(s.marks[u.ticket]+1, u.floor)"},
	{"carry-nothing", "order/requester.go",
		"st.carries = !st.carried.Within(hostHolds)", "st.carries = false"},
	{"never-offer-the-tail", "order/tail.go",
		"sent < maxUnsyncedBytes &&", "sent < 0 &&"},
	{"lead-from-an-empty-disk", "core/node.go",
		"record.Joined && !n.replica.Damaged()", "true"},
	{"ignore-the-token", "session/token.go",
		"return t.There.Union(t.Elsewhere)", "return nil"},
	{"cache-forgets-what-it-served", "cache/served.go",
		"state = record.Join(state, before)", "_ = before"},
	{"no-such-key-from-a-partial-copy", "cache/local.go",
		"if partial && !res.states[i].Touches(", "if false && !res.states[i].Touches("},
}
