package main

// A bug replaces one piece of a file under internal/.
type bug struct{ name, file, right, wrong string }

// scripts names a test for each bug that random faults seldom reach.
var scripts = map[string]string{
	"order-before-catching-up": "TestTheThirdHostWaitsForWhatTheSecondNeverGot",
}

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
		"Add(key, state, hidden)", "Add(key, state, hidden[:0])"},
	{"ignore-freshness", "fresh/lease.go",
		"return current(now, time.Duration(min(l.asOf.Load(), l.heardAt.Load())))", "return l.bestAt.Load() != never"},
	{"fresh-without-the-records", "fresh/barrier.go",
		"return min(b.sureAt, b.firstGap(held.Union(b.waived)))", "return b.sureAt"},
	{"any-break-is-a-split", "fresh/absences.go",
		"now-max(a.leftAt, s.countFrom) >= splitAfter", "now-max(a.leftAt, s.countFrom) >= 0"},
	{"waive-at-once", "fresh/barrier.go",
		"if now-m.at >= splitAfter {", "if now-m.at >= 0 {"},
	{"exempt-a-debt", "fresh/barrier.go",
		"b.exempt.Union(foreign.Minus(b.due))", "b.exempt.Union(foreign)"},
	{"trust-a-woken-host", "fresh/doubts.go",
		"	d.frozeAt, d.wokeAt = frozeAt, now\n", "	d.blindFrom = never\n"},
	{"a-cache-trusts-any-keeper", "cache/upstream.go",
		"f.Barrier.Passes(now, p.held)", "true"},
	{"resend-what-may-be-ordered", "order/requester.go",
		"marks[s.ticket]+1", "0*marks[s.ticket]"},
	{"order-a-repeat", "order/sequencer.go",
		"seq != max(s.marks[u.ticket]+1, u.floor)", "seq > max(s.marks[u.ticket]+1, u.floor)"},
	{"carry-nothing", "order/send.go",
		"st.carries = !st.carried.Within(hostHolds)", "st.carries = false"},
	{"never-offer-the-tail", "order/tail.go",
		"open < maxUnsyncedBytes &&", "open < 0 &&"},
	{"tail-skips-the-new-standby", "order/host.go",
		"h.propose(now, b)\n	}\n	return nil", "h.Replica.Add(now, b, true)\n	}\n	return nil"},
	{"lead-from-an-empty-disk", "core/node.go",
		"record.Joined && !n.replica.Damaged()", "true"},
	{"ignore-the-token", "session/token.go",
		"return t.There.Union(t.Elsewhere)", "return nil"},
	{"cache-forgets-what-it-served", "cache/served.go",
		"state = record.Join(state, before)", "_ = before"},
	{"no-such-key-from-a-partial-copy", "cache/local.go",
		"if partial && !res.states[i].Touches(", "if false && !res.states[i].Touches("},
}
