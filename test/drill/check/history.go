package check

import "slices"

// checkFinal checks that an island's final value and history account for the writes.
func (r *register) checkFinal(f final) {
	r.found.constrain(NoPhantom)
	r.floors = r.floors[:0]
	top := r.topRung(mustLastOnIsland, f.cohort, never)
	var lasting []rung // by start
	if top != none {
		first := top
		for !r.ladders.rungs[first].bottom {
			first--
		}
		lasting = r.ladders.rungs[first : top+1]
	}

	winners := r.finalWinners(f, lasting)
	losers, ok := r.finalLosers(f)
	if len(winners) == 0 || !ok {
		return
	}
	if len(winners) == 1 && top != none {
		r.rankOvertaken(winners[0])
		r.graph.link(winners[0], edge{to: r.rungVertex(top), why: atTheEnd, step: int32(f.dump.Node)})
	}
	for _, l := range lasting {
		r.found.constrain(NoLoss)
		// Whatever replaced it must in turn be accounted for, so some write that is
		// still there has seen it.
		accounts := func(w int32) bool { return w == l.write || r.mayHaveSeen(w, l.write) }
		if !slices.ContainsFunc(winners, accounts) && !slices.ContainsFunc(losers, accounts) {
			r.violate(NoLoss, l.at, "%v is gone: %v, and none of these can have seen it", r.tellWrite(l.write), r.tellFinal(f))
			return
		}
	}
	r.checkRivals(f, lasting, losers)
}

// finalWinners returns the writes that the final value may be.
func (r *register) finalWinners(f final, lasting []rung) []int32 {
	if f.Value != Absent {
		r.choices = r.choices[:0]
		if w := r.finalSource(f, f.Value); w != none {
			r.choices = append(r.choices, w)
		}
		return r.choices
	}
	for _, l := range slices.Backward(lasting) {
		r.floors = append(r.floors, floor{latest: l.write})
	}
	if _, blame := r.choose(sight{value: Absent}, f.cohort, never-1, len(r.writes)); len(r.choices) == 0 {
		lost := int32(0)
		if blame != nil {
			lost = blame.latest
		} else if len(lasting) > 0 {
			lost = r.floors[0].latest
		}
		r.violate(NoLoss, f.dump.At, "%v is gone: %v, and no delete came after it", r.tellWrite(lost), r.tellFinal(f))
	}
	return r.choices
}

// finalLosers returns the writes that the history may hold, latest first.
func (r *register) finalLosers(f final) (losers []int32, ok bool) {
	deletes := 0
	for _, v := range f.History {
		if v == Absent {
			deletes++
			continue
		}
		w := r.finalSource(f, v)
		if w == none {
			return nil, false
		}
		if v == f.Value || slices.Contains(losers, w) {
			r.violate(NoPhantom, f.dump.At, "%v appears twice: %v", r.tellWrite(w), r.tellFinal(f))
		}
		losers = append(losers, w)
	}
	if deletes > 0 {
		for w := 1; w < len(r.writes); w++ {
			if r.writes[w].value == Absent {
				losers, deletes = append(losers, int32(w)), deletes-1
			}
		}
	}
	if deletes > 0 {
		r.violate(NoPhantom, f.dump.At, "%v, with more deletes than were made", r.tellFinal(f))
	}
	slices.Sort(losers)
	slices.Reverse(losers)
	return losers, true
}

func (r *register) finalSource(f final, v Value) int32 {
	sender, w := r.source(v)
	switch {
	case w != none:
	case sender != none:
		r.violate(NoPhantom, f.dump.At, "%v, which shows %v", r.tellFinal(f), r.tell(sender))
	default:
		r.violate(NoPhantom, f.dump.At, "%v, but nobody wrote %s", r.tellFinal(f), r.show(r.key, v))
	}
	return w
}

// mayHaveSeen reports whether b can have been ordered by a host that knew of a.
func (r *register) mayHaveSeen(b, a int32) bool {
	if b == 0 || r.below(b, a) {
		return false
	}
	wb := &r.writes[b]
	return wb.end == never || r.arrival(a, wb.holder) <= wb.end
}

// checkRivals checks that a conflict leaves its loser in the history, even when
// the key is written again after the merge. If neither of two writes saw the
// other, then the first write to see both hid a loser that descends from only
// one of them; or no write has, and that loser is still beside the winner.
func (r *register) checkRivals(f final, lasting []rung, losers []int32) {
	// It is enough to try the last write from each island of each era.
	type where struct{ era, island int32 }
	var places []where
	var last []int32
	for _, l := range slices.Backward(lasting) {
		if w := &r.writes[l.write]; w.saved {
			e := r.eraAt(w.start)
			if at := (where{int32(e), r.eras[e].places[r.steps[w.step].Node].island}); !slices.Contains(places, at) {
				places, last = append(places, at), append(last, l.write)
			}
		}
	}
	apart := func(a, b int32) bool { return r.arrival(a, r.writes[b].holder) > r.writes[b].end }
	descends := func(w, from, other int32) bool {
		return w == from || r.mayHaveSeen(w, from) && !r.sawFirst(w, other)
	}
	for i, a := range last {
		for _, b := range last[:i] {
			if apart(a, b) && apart(b, a) && !slices.ContainsFunc(losers, func(w int32) bool { return descends(w, a, b) || descends(w, b, a) }) {
				r.violate(NoLoss, r.writes[b].start, "%v and %v were made apart, but the history holds no loser of theirs: %v",
					r.tellWrite(a), r.tellWrite(b), r.tellFinal(f))
				return
			}
		}
	}
}
