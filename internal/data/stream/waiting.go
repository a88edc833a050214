package stream

import (
	"math"
	"slices"

	"atoll/internal/data/frontier"
)

// A new entry follows all that its island has, so readers get each island's entries in order, and each writer's.
// If the host lacks some of those, the entry goes in a run that waits, and is joined after them once they have come.
//
// A split can keep them away. A waiting run is then a detour: a reader that asks for it gets all that its side has,
// and the rest after the merge. See journal/decisions/one-order-for-a-stream.md.

// A Side is what the app that has sent an XADD may have had of the stream.
type Side struct {
	Past  frontier.Frontier     // the records that its node has, or has been shown
	Away  bool                  // a split keeps some of those from the host
	Lacks frontier.Frontier     // records whose rows the host has, and its keeper may not
	Wrote func(row string) bool // through a node that it has used. It may be nil
}

// endForEntry is the end of the run to which an XADD adds. It sets InLane.
func (s *stream) endForEntry() ID {
	stranded := s.strandedLogs()
	s.Side.Past = s.Side.Past.Union(stranded) // so that a group waits too
	r, waits := s.mainRun(), len(stranded) > 0 || s.lacksEntries() || s.isHeldBack()
	s.InLane = waits || len(s.Side.Lacks) > 0
	end, ok := s.endOf(r)
	if ok && r.waits == waits && s.mayGoOn(r, end) {
		s.InLane = s.InLane || s.hasLanes(end.tag())
		return end
	}
	if waits {
		end = s.beginWaiting(s.endsAndStrays(s.uniteAll()))
	} else {
		end = s.beginAfterAll()
	}
	s.putTail(end)
	return end
}

// mayGoOn reports whether this host's run can take the next entry.
func (s *stream) mayGoOn(r *run, end ID) bool {
	laned := s.hasLanes(end.tag())
	switch {
	case laned && !s.InLane && !s.Merging, !laned && s.InLane && end != r.start: // all of a run's entries are in lanes, or none
		return false
	case len(s.Side.Lacks) > 0 && len(s.Side.Lacks.Intersect(s.logSince(r.start))) > 0: // after a split, the keeper must have the run with no gap
		return false
	case r.waits:
		return s.awaitsRows(end) && r.needs.Covers(s.Live.Minus(s.logFrom(1)))
	}
	return s.whole() && !s.Loose || slices.Equal(slices.Concat(s.tips()), []ID{end})
}

// logSince is the records of this host's log, from the one that began a run of its own.
func (s *stream) logSince(start ID) frontier.Frontier {
	return s.logFrom(max(s.SetBy(runRow+start.name()).Seq, 1))
}

func (s *stream) logFrom(seq uint64) frontier.Frontier {
	return frontier.Of(frontier.Range{Origin: frontier.Origin(s.Log), First: seq, Last: math.MaxInt64})
}

// endOf reports false if a run can take no more entries. Another island's DEL ends one, since it may hide the last number.
func (s *stream) endOf(r *run) (_ ID, ok bool) {
	if r == nil || !r.listed {
		return ID{}, false
	}
	last, _ := s.lastOf(r.start.tag())
	last = later(last, r.start)
	return last, last.number() < maxNumber
}

// lacksEntries reports whether the island, or the app, may have had some that the host has not.
func (s *stream) lacksEntries() bool {
	return s.Side.Away || s.Behind && (s.Coming(tailRow) || slices.ContainsFunc(s.graph().all, func(r *run) bool { return !s.holdsAll(r) }))
}

// maxStranded bounds the entries of a run that stranded looks at. Past that it must assume one.
const maxStranded = 256

// stranded finds an entry of this side's apps that is here, but behind a gap and in no lane.
// Their keeper may have skipped part of the feed while that XADD was on its way, and a split have left the gap open.
func (s *stream) stranded(r *run) (_ ID, found bool) {
	from, looked := beforeRun(r.start.tag()), 0
	if s.whole() || s.FromHere == nil || s.hasLanes(from.tag()) {
		return ID{}, false
	} else if r.ready {
		from = later(from, s.reach(r))
	}
	for id := range s.inRun(from) {
		if looked++; looked > maxStranded || s.FromHere(id.name()) || s.Side.Wrote != nil && s.Side.Wrote(id.name()) {
			return id, true
		}
	}
	return ID{}, false
}

func (s *stream) strandsAny(r *run) bool {
	_, found := s.stranded(r)
	return found
}

// strandedLogs gives the stream's records in the logs that have such an entry.
func (s *stream) strandedLogs() (records frontier.Frontier) {
	for i := 0; !s.whole() && i < len(s.graph().all); i++ {
		if id, found := s.stranded(s.runs.all[i]); found {
			records = records.Union(s.Live.Intersect(frontier.Of(frontier.Range{Origin: s.SetBy(id.name()).Origin, First: 1, Last: math.MaxInt64})))
		}
	}
	return records
}

// isHeldBack reports whether the copy has entries that its own side may have added, and that come after some which it lacks.
func (s *stream) isHeldBack() bool {
	return !s.whole() && slices.ContainsFunc(s.graph().all, func(r *run) bool {
		return r.ready && s.awaitsRows(r.start) || !r.ready && s.hasOpenLane(r)
	})
}

// beginAfterAll starts a run that follows every ready one.
func (s *stream) beginAfterAll() ID {
	known := len(s.graph().all)
	tips := s.uniteAll()
	if len(s.graph().all) > known {
		return tips[0]
	}
	return s.begin(tips...)
}

// endsAndStrays gives what a new waiting run must take in. The ends are the places from which no way or detour leads on.
// The strays are the last entries that the copy has of runs that are not ready, unless a detour has them already.
func (s *stream) endsAndStrays(tips []ID) (ends, strays []ID) {
	if len(tips) == 0 { // a detour needs a place to start from
		tips = []ID{s.begin()}
	}
	g, left, seen := s.graph(), map[ID]bool{}, newHad()
	ends = slices.Clone(tips)
	for _, r := range g.all {
		if r.ready && s.awaitsRows(r.start) {
			ends = append(ends, s.reach(r))
			for _, l := range r.after {
				left[l.end] = left[l.end] || l.leadsOn()
			}
		}
	}
	ends = slices.DeleteFunc(ends, func(end ID) bool { return left[end] })
	for _, end := range ends {
		g.missed(end, seen, nil)
	}
	for _, r := range g.all {
		if !r.ready && r.listed && s.reach(r).number() > seen.upTo[r.start.tag()].number() {
			strays = append(strays, s.reach(r))
		}
	}
	return ends, strays
}

func (s *stream) beginWaiting(ends, strays []ID) ID {
	return s.beginAs(&run{waits: true, needs: s.Live}, ends, strays)
}

// keepDetour sees that one leads every reader of a side to all of its entries.
func (s *stream) keepDetour(tips []ID) {
	if s.Behind {
		return
	}
	if ends, strays := s.endsAndStrays(tips); len(ends)+len(strays) > 1 {
		s.putTail(s.beginWaiting(ends, strays))
	}
}

// uniteAll is unite, and then joins the runs that need wait no longer.
func (s *stream) uniteAll() []ID {
	tips, due := s.unite()
	for len(due) > 0 {
		i := max(slices.IndexFunc(due, func(end ID) bool { return !s.waitsForAnyOf(end, due) }), 0)
		tips = []ID{s.begin(append(tips, due[i])...)}
		due = slices.Delete(due, i, i+1)
	}
	return tips
}

// waitsForAnyOf takes the ends of waiting runs. Their starts need not be in that order, since a host mints them before it has the others.
func (s *stream) waitsForAnyOf(end ID, others []ID) bool {
	needs := s.graph().byTag[end.tag()].needs
	return slices.ContainsFunc(others, func(other ID) bool {
		return other != end && needs.Has(s.SetBy(runRow+s.startOf(other).name()))
	})
}

// awaitsRows reports whether the run with some ID has not been joined, and cannot be yet.
func (s *stream) awaitsRows(id ID) bool {
	if s.whole() {
		return false
	}
	r := s.graph().byTag[id.tag()]
	return r != nil && s.isBarred(r) && (!r.ready || s.Lacks(r.needs) || s.followsAwaited(r))
}

func (s *stream) followsAwaited(r *run) bool {
	return slices.ContainsFunc(r.after, func(l link) bool {
		return !s.holdsUpTo(l.end) || r.start.after(s.startOf(l.end)) && s.awaitsRows(l.end)
	})
}

// startOf is that of the run with some ID, or 0-0.
func (s *stream) startOf(id ID) ID {
	if r := s.graph().byTag[id.tag()]; r != nil {
		return r.start
	}
	return ID{}
}

// isBarred reports whether a reader that began in a run would get its entries ahead of earlier ones.
func (s *stream) isBarred(waiting *run) bool {
	return waiting.waits && len(s.joinsOf(waiting)) == 0
}

// joinsOf gives the ready runs through which readers come to one that has waited.
func (s *stream) joinsOf(waiting *run) (joins []*run) {
	for _, r := range s.graph().all {
		if r.ready && !r.waits && slices.ContainsFunc(r.after, func(l link) bool { return l.end.hasTagOf(waiting.start) }) {
			joins = append(joins, r)
		}
	}
	return joins
}

// detourFrom is where a reader can go on from the end of a run, ahead of entries that a split keeps away. It is 0-0 if there is no such way.
func (s *stream) detourFrom(at ID) ID {
	if s.whole() || s.Merges {
		return ID{}
	}
	for _, r := range s.graph().all {
		for _, l := range r.after {
			if r.waits && r.ready && l.leadsOn() && l.end.hasTagOf(at) && !at.after(l.end) && s.awaitsRows(r.start) {
				return l.via
			}
		}
	}
	return ID{}
}

// end is the ID that $ stands for.
func (s *stream) end() (end ID) {
	tips, due := s.tips()
	if len(tips) == 0 {
		tips = due
	}
	for _, tip := range tips {
		end = later(end, tip)
	}
	for _, r := range s.graph().all {
		if r.ready && s.awaitsRows(r.start) && !s.Merges {
			end = later(end, s.reach(r))
		}
	}
	return end
}
