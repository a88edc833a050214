package check

import (
	"cmp"
	"slices"
	"time"
)

// A keeper on a detour serves through another, and its own copy may fall behind. In a real split it
// may serve what it has, so its stay ends there. That excuses only the writes that it may never have
// got. It still owes those that its copy held, and those that it has shown.

// parentOf returns the cohort whose copy a node brings to a stay that begins with an era, or none,
// and when the node had last been free to serve from that copy.
func (t *timeline) parentOf(node, e int) (parent int32, ownUntil time.Duration) {
	p := &t.eras[e].places[node]
	if !p.sameCopy {
		return none, always
	}
	ownUntil = p.since
	for was := never; was != ownUntil; {
		was = ownUntil
		for _, spans := range [...][][]Span{t.detours, t.gated} {
			for i := 0; node < len(spans) && i < len(spans[node]); i++ {
				if s := spans[node][i]; s.From <= ownUntil && ownUntil <= s.To {
					ownUntil = s.From
				}
			}
		}
	}
	return t.eras[e-1].places[node].cohort, ownUntil
}

// inherit gives a cohort the write in hand if its parent held it: by the proof of a read,
// or since it was on no detour when a merge's time had run out.
func (j *judge) inherit(heir int32, due, held []time.Duration) bool {
	c := &j.cohorts[heir]
	i := slices.IndexFunc(j.holders, func(h holder) bool { return h.cohort == c.parent })
	if i < 0 || !j.proved[c.parent] && held[c.parent] >= c.ownUntil {
		return false
	}
	due[heir], held[heir], j.proved[heir] = due[c.parent], held[c.parent], true
	j.holders = append(j.holders, holder{heir, held[heir], j.holders[i].native})
	return true
}

// withHeirs appends the cohorts that went on with the copies of holders[first:].
func (t *timeline) withHeirs(holders []holder, first int) []holder {
	for i := first; i < len(holders); i++ {
		if h := holders[i]; t.cohorts[h.cohort].heir != none {
			holders = append(holders, holder{t.cohorts[h.cohort].heir, h.from, h.native})
		}
	}
	return holders
}

// loan is an answer that a node gave through another.
type loan struct {
	*Op
	write int32 // the latest that the node's process had shown or saved in that way by then
}

func (r *register) noteLoans() {
	r.loans = r.loans[:0]
	for _, s := range r.steps {
		if s.Outcome != OK || !r.tookDetour(s.Op) {
			continue
		}
		w := s.write
		if s.Kind == Get && s.Value >= FirstID {
			_, w = r.source(s.Value)
		}
		if w != none {
			r.loans = append(r.loans, loan{s.Op, w})
		}
	}
	slices.SortFunc(r.loans, func(a, b loan) int { return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.End, b.End)) })
	for i := 1; i < len(r.loans); i++ {
		if a, b := &r.loans[i-1], &r.loans[i]; a.Node == b.Node && !r.restarted(a.Node, a.Start, b.End) {
			b.write = max(b.write, a.write)
		}
	}
}

// lastLoan returns the last that an answer's node gave before it, since the node started.
func (r *register) lastLoan(s *step) (loan, bool) {
	i, _ := slices.BinarySearchFunc(r.loans, s, func(l loan, s *step) int {
		return cmp.Or(cmp.Compare(l.Node, s.Node), cmp.Compare(l.End, s.Start))
	})
	if i == 0 || !answered(s.Op) {
		return loan{}, false
	}
	l := r.loans[i-1]
	return l, l.Node == s.Node && !r.restarted(s.Node, l.Start, s.End)
}
