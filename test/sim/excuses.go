package sim

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

// Only a real split lets a node serve without a write that is due. See breaks.go for what that is.

// waived reports whether a real split has taken every holder of a write from a node,
// and none has been back for a lease by the time that a read began.
func (w *World) waived(m *Machine, s *savedWrite, began time.Duration) bool {
	var away []int // the phases since then in which it had no holder
	end, backUntil := w.now, began
	for i := len(w.phases) - 1; i >= 0 && end > max(m.timingFrom, s.in.at); i-- {
		if !w.holderNear(i, m, s) {
			if w.holdersLost(i, m, s) {
				return true
			}
			away, backUntil = append(away, i), min(w.phases[i].from, began)
		} else if backUntil-w.phases[i].from > lease {
			break
		}
		end = w.phases[i].from
	}
	return w.takesWord(away, m, s)
}

// takesWord reports whether a node may go by its island's count of a split in one of some phases. Only a stop
// has kept the node from counting that split itself, and a witness has yet to merge the write.
func (w *World) takesWord(phases []int, m *Machine, s *savedWrite) bool {
	witnesses := sync.OnceValue(func() []*Machine { // each costs a search of the whole past
		return slices.DeleteFunc(slices.Clone(w.machines), func(o *Machine) bool {
			return o.ID != m.follows.Host && !together(w.phase().islands, m.index, o.index) || !w.merging(o, s)
		})
	})
	for _, i := range phases {
		for _, other := range s.savers() {
			own, apart := w.gapAt(m.index, other.index, w.endOfPhase(i))
			if !apart || min(own.to, w.now)-own.began <= lease || w.ranThrough(m, own.began, min(own.to, w.now)) {
				continue
			}
			sameSplit := func(g gap) bool { return g.realBy(w.now) && g.began < own.to && own.began < g.to }
			if slices.ContainsFunc(witnesses(), func(o *Machine) bool {
				return slices.ContainsFunc(w.gaps[o.index][other.index], sameSplit) && w.lackedSince(o, s, w.phases[i].from) && w.cutOffWith(i, m, o, s)
			}) {
				return true
			}
		}
	}
	return false
}

// cutOffWith reports whether a witness ran with no holder of a write in its part, since m last had one before a phase.
// The break from a dead saver never ends, so a stop in that break does not show that m missed the split.
func (w *World) cutOffWith(i int, m, witness *Machine, s *savedWrite) bool {
	from, _ := w.awayAround(i, m, s)
	for ; i >= 0 && w.phases[i].from >= from; i-- {
		if !w.holderNear(i, witness, s) && w.phases[i].parts[witness.index] >= 0 {
			return true
		}
	}
	return false
}

// ranThrough reports whether a node was neither down nor paused between two times.
func (w *World) ranThrough(m *Machine, from, to time.Duration) bool {
	for i := len(w.phases) - 1; i >= 0 && w.endOfPhase(i) >= from; i-- {
		if p := w.phases[i]; p.from < to && p.parts[m.index] < 0 {
			return false
		}
	}
	return true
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

// heldIn reports whether a node had a write's record at the end of a phase.
func (w *World) heldIn(i int, h *Machine, s *savedWrite) bool {
	if holds := w.phases[i].holds; holds != nil {
		return holds[h.index].Has(s.Dot)
	}
	return h.holds().Has(s.Dot)
}

// holderNear reports whether a node in m's part had a write's record at the end of a phase.
// The judge asks that of the whole past at each step, so it keeps the answers for the phases that are over.
func (w *World) holderNear(i int, m *Machine, s *savedWrite) bool {
	look := func(i int) bool {
		return slices.ContainsFunc(w.machines, func(h *Machine) bool { return together(w.phases[i].parts, m.index, h.index) && w.heldIn(i, h, s) })
	}
	if i == len(w.phases)-1 {
		return look(i)
	}
	if s.near == nil {
		s.near = make([][]bool, len(w.machines))
	}
	near := &s.near[m.index]
	for len(*near) <= i {
		*near = append(*near, look(len(*near)))
	}
	return (*near)[i]
}

// holdersLost reports whether, at the end of a phase with no holder near, a real split lay between m and all that had a write's record.
// A node that got the record only after it had left m does not count.
func (w *World) holdersLost(i int, m *Machine, s *savedWrite) (lost bool) {
	end := w.endOfPhase(i)
	for _, h := range w.machines {
		if !w.heldIn(i, h, s) {
			continue
		}
		if g, ok := w.gapAt(m.index, h.index, end); ok && g.realBy(end) {
			lost = true
		} else if !ok || g.otherHolds.Has(s.Dot) || g.from > g.began {
			return false
		}
	}
	return lost
}

// merging reports whether a write belongs, for a node, to the other side of a real split.
// The node may then serve until it has the write. Finish bounds how long that takes.
func (w *World) merging(m *Machine, s *savedWrite) bool {
	if s.mergingAt(m) {
		return true
	}
	for _, other := range s.savers() {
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
	if !g.realBy(w.now) {
		return "was no real split"
	}
	if g.began-s.at >= lease {
		return "began when the write was already due"
	}
	// Once a path is back, the other side's host goes on until it hears of that.
	pathBack := s.in.at > g.to || s.in.at > g.from && together(w.phaseAt(s.in.at).islands, m.index, other.index)
	// A standby's return does not make its host's epoch the other side's.
	if (other == s.host || other == s.writer) && pathBack && s.in.at-g.to < lease && m.followedUntil[s.epoch] < max(s.in.at, g.to) {
		return ""
	}
	if s.in.at > g.to {
		return "had ended before the write"
	}
	if other == s.host && s.in.at > g.from && w.phaseAt(max(g.realAt, s.in.at)).parts[other.index] >= 0 {
		return ""
	}
	from, to := forever, forever // of the last phase with no holder, which its neighbours share
	for i := len(w.phases) - 1; i >= 0 && w.endOfPhase(i) > s.in.at; i-- {
		if w.phases[i].from < g.to && w.endOfPhase(i) > g.from {
			if w.holderNear(i, m, s) {
				continue
			}
			if w.phases[i].from <= from && (from == forever || w.endOfPhase(i) <= from) {
				from, to = w.awayAround(i, m, s)
			}
			// A saver that has died stays away, so its gap may outlast the write's youth.
			if from-s.at < lease && (to-max(from, g.from) > lease || w.holdersLost(i, m, s)) {
				return ""
			}
		}
	}
	return "never took all holders away while the write was young"
}

// awayAround is the time around a phase in which a node's part had no holder of a write.
func (w *World) awayAround(i int, m *Machine, s *savedWrite) (from, to time.Duration) {
	first, last := i, i
	for first > 0 && w.phases[first].from > s.in.at && !w.holderNear(first-1, m, s) {
		first--
	}
	for last+1 < len(w.phases) && !w.holderNear(last+1, m, s) {
		last++
	}
	return w.phases[first].from, w.endOfPhase(last)
}

func (w *World) whyNoMerge(m *Machine, s *savedWrite) string {
	why := ""
	for _, other := range slices.Compact(s.savers()) {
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
