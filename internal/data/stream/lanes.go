package stream

import (
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"atoll/internal/data/frontier"
)

// A group needs only each writer's order, so it need not wait for all that a run follows. The entries that are added in a merge
// are therefore sorted into lanes, by the records that their writers may have had. A copy with those can deliver the lane.
//
// A lane is the prefix of its rows. The first has those records, and each of the others names an entry.

func lanesPrefix(tag uint64) string { return laneRow + decimal(tag) + " " }

func (s *stream) hasLanes(tag uint64) bool { return s.countUnder(lanesPrefix(tag)) > 0 }

// putInLane takes a new entry.
func (s *stream) putInLane(id ID) {
	needs := recordsField(waitsMark, s.Side.Past.Minus(s.logSince(s.mainRun().start)))
	lane := lanesPrefix(id.tag()) + decimal(xxh3.HashString(needs)) + " "
	if !s.has(lane) {
		s.put(lane, needs)
	}
	s.put(lane + id.name())
}

// partsUnder gives the longer prefixes, each with one more word, of the rows that have a prefix.
func (s *stream) partsUnder(prefix string) (parts []string) {
	for rest, more := first(s.under(prefix, "")); more; {
		word, _, _ := strings.Cut(rest, " ")
		parts = append(parts, prefix+word+" ")
		rest, more = first(s.under(prefix, pastPrefix(word+" ")))
	}
	return parts
}

func (s *stream) lanesOf(r *run) []string { return s.partsUnder(lanesPrefix(r.start.tag())) }

// isOpen reports whether a copy that is not whole has all that a lane needs.
func (s *stream) isOpen(lane string) bool {
	value, ok := s.get(lane)
	needs, _ := recordsIn(string(value), waitsMark)
	return ok && !s.Lacks(needs)
}

func (s *stream) hasOpenLane(r *run) bool { return slices.ContainsFunc(s.lanesOf(r), s.isOpen) }

// reachOfLanes is the last entry of a run that has no gap before it in the lanes. Those also list the entries that have been removed.
func (s *stream) reachOfLanes(r *run) ID {
	lanes, tag := s.lanesOf(r), r.start.tag()
	if len(lanes) == 0 {
		return ID{}
	}
	return s.before(tag, s.search(tag, func(id ID, _ int) bool {
		listed := 0
		for _, lane := range lanes {
			listed += s.CountBefore(lane+id.next().name()) - s.CountBefore(lane+"0")
		}
		return uint64(listed) != id.number()
	}))
}

// nextInLane is the first entry of a lane after a place in its run, unless the copy has a gap before that.
func (s *stream) nextInLane(lane string, at ID) (_ ID, ok bool) {
	from, more := first(s.inRun(at))
	if !more {
		return ID{}, false
	}
	for name := range s.under(lane, from.name()) {
		if id := named(name); id.hasTagOf(at) && s.has(name) {
			return id, s.holdsRunUpTo(id)
		}
	}
	return ID{}, false
}

func (g *group) laneMarkRow(lane, round string) string {
	return g.rows + readRow + lane + round
}

// placeInLane is the last ID of a lane that a group has had, or else its place in the run.
func (s *stream) placeInLane(g *group, lane string, inRun ID) ID {
	for _, round := range g.rounds {
		if mark, _ := s.mark(g.laneMarkRow(lane, round)); mark.hasTagOf(inRun) {
			inRun = later(inRun, mark)
		}
	}
	return inRun
}

// isAheadInLanes reports whether a group has had some entries past its place in a run, and the lanes still say which.
func (s *stream) isAheadInLanes(g *group, lanes []string, place ID) bool {
	ahead, listed := false, 0
	for _, lane := range lanes {
		ahead = ahead || s.placeInLane(g, lane, place) != place
		listed += s.countInLane(lane, place)
	}
	return ahead && listed > 0 && listed >= s.countAfter(place)
}

// countInLane counts a lane's entries after a place, and those among them that XDEL has removed.
func (s *stream) countInLane(lane string, at ID) int {
	from, more := first(s.inRun(at))
	if !more {
		return 0
	}
	return s.CountBefore(pastPrefix(lane)) - s.CountBefore(lane+from.name())
}

// A next is the first entry that a group has yet to deliver of a run, or of one of its lanes.
type next struct {
	id   ID
	lane string
	by   frontier.Dot // its record, once firstDue has needed that
}

func (s *stream) nextAfter(at ID, lane string) (_ next, ok bool) {
	if lane != "" {
		id, ok := s.nextInLane(lane, at)
		return next{id: id, lane: lane}, ok
	}
	id, ok := first(s.heldAfter(at))
	return next{id: id}, ok
}

// addNext keeps some in falling order.
func addNext(heads []next, head next) []next {
	i, _ := slices.BinarySearchFunc(heads, head, func(a, b next) int { return b.id.compare(a.id) })
	return slices.Insert(heads, i, head)
}

// firstDue picks the least of those. But a run that has waited can have lower IDs than those that it waited for.
func (s *stream) firstDue(heads []next) int {
	for i, head := range slices.Backward(heads) {
		needs, waits := s.graph().byTag[head.id.tag()].needs, false
		for j := 0; j < i && len(needs) > 0 && !waits; j++ {
			if heads[j].by.Seq == 0 {
				heads[j].by = s.SetBy(heads[j].id.name())
			}
			waits = needs.Has(heads[j].by)
		}
		if !waits {
			return i
		}
	}
	return 0
}

// nextOfRun gives where a group goes on in a run. isDue says that nothing need come before the run's entries.
// A group that has got to the end of all the lanes leaves them.
func (s *stream) nextOfRun(g *group, r *run, isDue bool) (heads []next) {
	place, lanes := s.placeIn(g, r.start.tag()), s.lanesOf(r)
	if isDue && !s.isAheadInLanes(g, lanes, place) {
		lanes = []string{""}
	}
	for _, lane := range lanes {
		at := place
		if lane != "" {
			at = s.placeInLane(g, lane, place)
		}
		if head, ok := s.nextAfter(at, lane); ok && (isDue || s.isOpen(lane)) {
			heads = append(heads, head)
		}
	}
	if isDue && len(heads) == 0 && lanes[0] != "" {
		s.raise(g.markRow(place.tag(), g.rounds[0]), s.reach(r))
	}
	return heads
}

// undeliveredIn counts the entries of a run that a group has yet to deliver.
func (s *stream) undeliveredIn(g *group, r *run) (n int) {
	place, lanes := s.placeIn(g, r.start.tag()), s.lanesOf(r)
	if !s.isAheadInLanes(g, lanes, place) {
		return s.countAfter(place)
	}
	for _, lane := range lanes {
		n += s.countInLane(lane, s.placeInLane(g, lane, place))
	}
	return min(n, s.countAfter(place))
}

// sweepLanes removes some of the lanes that no copy and no group needs.
func (s *stream) sweepLanes() {
	room := s.removable(0) / 4
	for _, prefix := range s.partsUnder(laneRow) {
		lanes := s.partsUnder(prefix)
		groups := s.groups()
		if s.needsLanes(number(strings.TrimSpace(strings.TrimPrefix(prefix, laneRow))), lanes, groups) {
			s.Awaited += s.countUnder(prefix)
			continue
		}
		for _, lane := range lanes {
			for i := 0; i < len(groups) && room > 0; i++ {
				for _, round := range groups[i].rounds {
					if mark := groups[i].laneMarkRow(lane, round); s.has(mark) {
						s.withdraw(mark)
						room -= costOfRow(mark)
					}
				}
			}
		}
		for _, rest := range take(s.under(prefix, ""), room) {
			s.delete(prefix + rest)
			room--
		}
	}
}

func (s *stream) needsLanes(tag uint64, lanes []string, groups []*group) bool {
	r := s.graph().byTag[tag]
	if _, hasEntries := s.LastWith(float64(tag)); !hasEntries || !r.listed {
		return false
	}
	placed := []*run{r}
	if r.waits {
		placed = s.joinsOf(r)
	}
	return !slices.ContainsFunc(placed, func(r *run) bool { return s.Everywhere(runRow + r.start.name()) }) ||
		slices.ContainsFunc(groups, func(g *group) bool { return s.isAheadInLanes(g, lanes, s.placeIn(g, tag)) })
}
