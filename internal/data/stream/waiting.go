package stream

import "slices"

// A host takes an XADD while a merge has yet to bring the same app's earlier entries. It cannot name those, so it
// puts the new one in a run that waits: no way leads there. Once it has the rest, it joins such runs after all others.
// A split can end that wait too soon. So the host first tries to fetch what the app's node has, if that is little.

// waitsMark ends the row of such a run. It needs feature level 2.
const waitsMark = "waits"

// lacksEntries reports whether a merge may be bringing some.
func (s *stream) lacksEntries() bool {
	if !s.Behind || s.PutAs == nil {
		return false
	}
	return s.Coming(tailRow) || slices.ContainsFunc(s.graph().all, func(r *run) bool { return !s.holdsAll(r) })
}

// beginWaiting starts a run that waits. Its links only say what a reader that starts in it has had.
func (s *stream) beginWaiting() ID {
	tips, waiting := s.unite()
	r := &run{start: s.mint(), listed: true, waits: true}
	for _, tip := range slices.Concat(tips, waiting) {
		r.after, r.before = append(r.after, link{end: tip}), max(r.before, s.graph().byTag[tip.tag()].before+tip.number())
	}
	s.putRun(r)
	return r.start
}

// uniteAll is unite, with the runs that wait.
func (s *stream) uniteAll() []ID {
	tips, waiting := s.unite()
	for _, end := range waiting {
		tips = []ID{s.begin(append(tips, end)...)}
	}
	return tips
}

// isBarred reports whether a reader that began in r would get its entries ahead of earlier ones.
func (s *stream) isBarred(r *run) bool {
	if !r.waits {
		return false
	}
	_, waiting := s.tips()
	return slices.ContainsFunc(waiting, func(end ID) bool { return end.tag() == r.start.tag() })
}
