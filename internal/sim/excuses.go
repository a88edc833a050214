package sim

import (
	"fmt"
	"slices"
	"time"
)

// Only a real split lets a node serve without a write that is due. See breaks.go for what that is.

// waived reports whether a real split has taken every holder of a write from a node,
// and none has been back for a lease by the time that a read began.
func (w *World) waived(m *Machine, s *savedWrite, began time.Duration) bool {
	if w.lostSince(m, s, began, func(lost bool) bool { return lost }) {
		return true
	}
	// A node that was stopped meanwhile may take its island's word, while no holder is back.
	return max(m.timingFrom, m.stoppedAt) > s.at-lease && w.lostSince(m, s, began, func(bool) bool {
		return slices.ContainsFunc(w.machines, func(o *Machine) bool {
			return (o.ID == m.follows.Host || together(w.phase().islands, m.index, o.index)) && w.merging(o, s) && w.lackedSince(o, s, m.timingFrom)
		})
	})
}

// lackedSince reports whether a node has been without a write's record at some time since t.
func (w *World) lackedSince(m *Machine, s *savedWrite, t time.Duration) bool {
	for i := len(w.phases) - 2; i >= 0 && w.endOfPhase(i) >= t; i-- {
		if !w.phases[i].holds[m.index].Has(s.Dot) {
			return true
		}
	}
	return !m.holds().Has(s.Dot)
}

// lostSince looks back for a phase that excuses a write, with no holder in the node's part for over a lease since.
func (w *World) lostSince(m *Machine, s *savedWrite, began time.Duration, excuses func(lost bool) bool) bool {
	end, backUntil := w.now, began
	for i := len(w.phases) - 1; i >= 0 && end > max(m.timingFrom, s.in.at); i-- {
		switch back, lost := w.holdersIn(i, m, s); {
		case !back && excuses(lost):
			return true
		case !back:
			backUntil = min(w.phases[i].from, began)
		case backUntil-w.phases[i].from > lease:
			return false
		}
		end = w.phases[i].from
	}
	return false
}

// holdersIn looks at the end of a phase. It reports whether a node in m's part had a
// write's record, or else whether a real split lay between m and all that had it.
// A node that got the record only after it had left m does not count.
func (w *World) holdersIn(i int, m *Machine, s *savedWrite) (back, lost bool) {
	p, end, blocked := w.phases[i], w.endOfPhase(i), false
	for _, h := range w.machines {
		if p.holds != nil && !p.holds[h.index].Has(s.Dot) || p.holds == nil && !h.holds().Has(s.Dot) {
			continue
		}
		if together(p.parts, m.index, h.index) {
			return true, false
		}
		if g, ok := w.gapAt(m.index, h.index, end); ok && g.realBy(end) {
			lost = true
		} else if !ok || g.otherHolds.Has(s.Dot) || g.from > g.began {
			blocked = true
		}
	}
	return false, lost && !blocked
}

// merging reports whether a write belongs, for a node, to the other side of a real split.
// The node may then serve until it has the write. Finish bounds how long that takes.
func (w *World) merging(m *Machine, s *savedWrite) bool {
	if s.merging != nil && s.merging[m.index] {
		return true
	}
	for _, other := range [...]*Machine{s.host, s.writer, s.standby} {
		for _, g := range slices.Backward(w.gaps[m.index][other.index]) {
			if g.to+lease < s.in.at {
				break
			}
			if w.noMergeIn(g, m, other, s) != "" {
				continue
			}
			if s.merging == nil {
				s.merging = make([]bool, len(w.machines))
			}
			s.merging[m.index] = true
			return true
		}
	}
	return false
}

// noMergeIn says why a gap between m and a write's host, standby or writer does not excuse the write, or is empty if it does.
func (w *World) noMergeIn(g gap, m, other *Machine, s *savedWrite) string {
	switch {
	case !g.realBy(w.now):
		return "was no real split"
	case g.began-s.at >= lease && !g.sinceReboot:
		return "began when the write was already due"
	}
	// Once a path is back, the other side's host goes on until it hears of that.
	pathBack := s.in.at > g.to || s.in.at > g.from && together(w.phaseAt(s.in.at).islands, m.index, other.index)
	if pathBack && s.in.at-g.to < lease && m.followedUntil[s.epoch] < max(s.in.at, g.to) {
		return ""
	}
	if s.in.at > g.to {
		return "had ended before the write"
	}
	if other == s.host && s.in.at > g.from && w.phaseAt(max(g.realAt, s.in.at)).parts[other.index] >= 0 {
		return ""
	}
	for i := len(w.phases) - 1; i >= 0 && w.endOfPhase(i) > s.in.at; i-- {
		if w.phases[i].from < g.to && w.endOfPhase(i) > g.from {
			if back, lost := w.holdersIn(i, m, s); lost || !back && w.awayForALease(i, g.from, m, s) {
				return ""
			}
		}
	}
	return "never took all holders away"
}

// awayForALease reports whether a node's part had no holder of a write for over a lease around a phase.
func (w *World) awayForALease(i int, from time.Duration, m *Machine, s *savedWrite) bool {
	away := func(i int) bool {
		back, _ := w.holdersIn(i, m, s)
		return !back
	}
	first, last := i, i
	for first > 0 && w.phases[first].from > s.in.at && away(first-1) {
		first--
	}
	for last+1 < len(w.phases) && away(last+1) {
		last++
	}
	return w.endOfPhase(last)-max(w.phases[first].from, from) > lease
}

func (w *World) whyNoMerge(m *Machine, s *savedWrite) string {
	why := ""
	for _, other := range slices.Compact([]*Machine{s.host, s.writer, s.standby}) {
		for _, g := range w.gaps[m.index][other.index] {
			if g.to+lease >= s.in.at && g.to > g.from && g.from < s.at+2*lease {
				why += fmt.Sprintf("; the break from %s, %v, %s", other.ID, g, w.noMergeIn(g, m, other, s))
			}
		}
	}
	if why == "" {
		return "no break has parted it from the write's host, standby or writer"
	}
	return why[2:]
}

func (g gap) String() string {
	s := fmt.Sprint("since ", g.began.Round(time.Millisecond))
	if g.from > g.began {
		s += fmt.Sprint(" but timed from ", g.from.Round(time.Millisecond))
	}
	if g.to != forever {
		s += fmt.Sprint(" until ", g.to.Round(time.Millisecond))
	}
	return s
}

func (w *World) describeBreak(m, other *Machine) string {
	gaps := w.gaps[m.index][other.index]
	if len(gaps) == 0 {
		return "never apart"
	}
	g := gaps[len(gaps)-1]
	switch {
	case g.to != forever:
		return fmt.Sprint("back at ", g.to.Round(time.Millisecond))
	case g.realBy(w.now):
		return fmt.Sprint("split off ", g)
	}
	return fmt.Sprint("apart only ", g)
}
