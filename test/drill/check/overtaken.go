package check

// A session's uncertain write may take effect late, but never in place of a
// write to the same key that the session sent afterwards and was told is saved.

// overtakes reports whether b is such a later write, and a the uncertain one.
func (r *register) overtakes(b, a int32) bool {
	wa, wb := &r.writes[a], &r.writes[b]
	if a == 0 || b == 0 || wa.saved || !wb.saved || wa.step > wb.step {
		return false
	}
	s := &r.steps[wa.step]
	// If its node died, the session went on with a token that is older than the write.
	return s.session == r.steps[wb.step].session && r.placeAt(int(s.Node), s.End).island != none &&
		r.lastStart(int(s.Node), s.End) <= s.Start
}

// rankOvertaken ranks a write that is known to have taken effect below the
// first one that overtook it. The session's own order does the rest.
func (r *register) rankOvertaken(a int32) {
	w := &r.writes[a]
	if w.saved || w.ranked {
		return
	}
	w.ranked = true
	for i := w.step + 1; int(i) < len(r.steps) && r.steps[i].session == r.steps[w.step].session; i++ {
		if b := r.steps[i].write; b != none && r.overtakes(b, a) {
			r.graph.link(b, edge{to: a, why: sentEarlier, step: i})
			return
		}
	}
}
