package record

import (
	"math"
	"slices"

	"atoll/internal/data/frontier"
)

// A cell from a disk format before 8 names no life. Its head named the records whose rows counted, so a life adopts it by its dot.
// One that no life adopts, and that was not deleted, is a conflict.

// oldFacts are what such heads say besides their lives.
type oldFacts struct {
	deleted   frontier.Frontier // the records whose rows are gone, and the births of the hashes whose edits are beaten
	renewed   frontier.Frontier // had expired in one island, while another gave their collection a new deadline
	shortened frontier.Frontier // by origin, the stamps of the timers that an earlier deadline has replaced. They renew nothing
	at        int64             // a delete that followed an uncertain write beats a set's members, or a whole stream, from before this
	wroteAt   int64             // the last write of a set or a stream, from feature level 2. An earlier DEL of a string is such a delete
	endedAt   int64             // the last deadline at which the key had ended. Another head that was due by then had lost
	lapsed    frontier.Frontier // are conflicts unless they show: they may have expired before their time, or no life adopts them
	dropped   frontier.Frontier // those of deleted whose life had only been emptied. Their tombs still count
}

func (o oldFacts) join(other oldFacts) oldFacts {
	return oldFacts{o.deleted.Union(other.deleted), o.renewed.Union(other.renewed), o.shortened.Union(other.shortened),
		max(o.at, other.at), max(o.wroteAt, other.wroteAt), max(o.endedAt, other.endedAt), o.lapsed.Union(other.lapsed), o.dropped.Union(other.dropped)}
}

func (o oldFacts) isZero() bool {
	return len(o.deleted)+len(o.renewed)+len(o.shortened)+len(o.lapsed) == 0 && o.at == 0 && o.wroteAt == 0 && o.endedAt == 0
}

// beatsAll reports whether all the writes of a set or a stream came before such a delete.
func (o oldFacts) beatsAll(l *headLife) bool {
	return len(l.adopts) > 0 && l.kind != TypeHash && l.wrote < o.at
}

// mayBeat is true if some did.
func (o oldFacts) mayBeat(l *headLife) bool {
	return len(l.adopts) > 0 && l.kind != TypeHash && !l.isPlaceholder() && slices.ContainsFunc(l.births, func(b rank) bool { return b.stamp < o.at })
}

func (d Digest) withOldFacts(o oldFacts) Digest {
	if o.isZero() {
		return d
	}
	return d.With(o.deleted.Len()).With(o.renewed.Len()).With(o.shortened.Len()).With(o.lapsed.Len()).With(uint64(o.at))
}

// wasDeleted reports whether such a delete beats the edits of a hash. One that has gone on from the delete's own base, or outranks it by a pin, is the highest.
func (h *Head) wasDeleted(l *headLife, birth frontier.Dot) bool {
	return h.before.deleted.Has(birth) && birth != h.top.dot && l.pinned < h.top.stamp
}

// outlastsDelete reports whether the string that ranks highest is a DEL, after which another island wrote a converted set or stream.
// Such a collection ranks by its birth, yet that DEL beat only its earlier adds.
func (s State) outlastsDelete(top *cell) bool {
	if !top.isBase() || top.base.exists || top.Sibling.life != nil {
		return false
	}
	return slices.ContainsFunc(s.siblings, func(a Sibling) bool {
		if a.role() != isHead || a.Stamp <= top.Stamp {
			return false
		}
		_, f := readHead(&a)
		return f.before.wroteAt > top.Stamp
	})
}

// fateOfTomb is rival, unless the tomb is an old one. That went with its collection.
func (h *Head) fateOfTomb(a *Sibling) fate {
	if h.before.deleted.Has(a.Dot) && !h.before.dropped.Has(a.Dot) {
		return removed
	}
	if l, _ := h.placeOfOld(a); l != nil && (!h.keepsTombs(l) || l.kind.isSet() && a.Stamp < h.before.at) {
		return dormant
	}
	return rival
}

func (h *Head) keepsTombs(l *headLife) bool {
	return !l.isPlaceholder() && !l.hadEnded() && l.kind == h.Type && h.mayStand(l)
}

// tombTerms stands for all that fateOfTomb depends on. It is 0 for a head with nothing old.
func (h *Head) tombTerms() (d Digest) {
	for i := range h.lives {
		if l := &h.lives[i]; len(l.adopts) > 0 && !h.keepsTombs(l) {
			d += Digest(l.adopts.Len())
		}
	}
	return d.withOldFacts(h.before)
}

// isOld is for a cell that its head has seen.
func (s *Sibling) isOld() bool { return s.in == membership{} }

// isShelved is for such a cell; see convertShelf.
func (s *Sibling) isShelved() bool { return s.node != nil && s.saw != nil }

// oldDot is the record that wrote the value of such a cell.
func (s *Sibling) oldDot() frontier.Dot {
	if s.isShelved() {
		return s.seen()[0]
	}
	return s.Dot
}

// isPlaceholder reports whether l only stands for rows that had expired; see birthBefore.
func (l *headLife) isPlaceholder() bool { return l.births[0].stamp == 0 && l.passed == 1 }

// placeOfOld is placeOf for such a cell. It cannot tell under which of a life's births the cell was written, and takes one that stands.
func (h *Head) placeOfOld(a *Sibling) (found *headLife, birth rank) {
	for i := range h.lives {
		if l := &h.lives[i]; l.adopts.Has(a.oldDot()) && (found == nil || !l.isPlaceholder()) {
			found = l
		}
	}
	if found == nil {
		return nil, rank{}
	}
	worth := func(b rank) uint64 {
		removes := func(r removal) bool { return r.lives.Has(b.dot) && r.held.Has(a.oldDot()) }
		return flag(found.adopts.Has(b.dot), 4) | flag(slices.ContainsFunc(h.removals, removes), 2) | flag(!h.beats(found, b), 1)
	}
	birth = found.births[0]
	for _, b := range found.births[1:] {
		if worth(b) > worth(birth) {
			birth = b
		}
	}
	return found, birth
}

// fateOfOld is fateOf for such a cell. A shelf is done with once it need not wait; see Unshelved.
func (h *Head) fateOfOld(a *Sibling) fate {
	f := h.fateOfOldWrite(a)
	if a.isShelved() && f != dormant {
		return dropped
	}
	return f
}

func (h *Head) fateOfOldWrite(a *Sibling) fate {
	if h.before.deleted.Has(a.oldDot()) {
		return removed
	}
	l, birth := h.placeOfOld(a)
	if l == nil {
		return beaten
	}
	// The members of every type ranked against another type by their collection's birth.
	placed := Sibling{Write: Write{Dot: a.oldDot(), Stamp: -1}, in: membership{birth: birth.dot, pinned: l.pinned}}
	if l.kind.isSet() && a.Stamp < h.before.at && !l.isPlaceholder() { // even if it has expired since
		return beaten
	}
	if birth.max(rank{stamp: l.pinned}).compare(h.rivalTop(l.kind)) > 0 && !h.before.beatsAll(l) {
		placed.Stamp = math.MaxInt64
	}
	own := placed.rank()
	if l.kind == TypeHash {
		own = h.rankOf(l, birth, &placed)
	}
	if f := h.fateIn(l, birth, own, &placed); f != dormant || !h.before.lapsed.Has(a.oldDot()) {
		return f
	}
	return overrun
}

// Unshelved gives the ops that make conflicts of the writes on a shelf, if their collection has come back or has lost.
func (h *Head) Unshelved(shelf State, stateOf func(row []byte) State) (ops []Op) {
	for _, a := range shelf.siblings {
		if a.role() != isString || !a.isShelved() {
			continue
		}
		row, f := []byte(*a.node), h.fateOfOldWrite(&a)
		if f == beaten || f == overrun || f == rival && !h.Shown(h.Type, stateOf(row)).winner().hasWoken(&a) {
			lost := a.Clone().losing(a.rank(), adopted)
			lost.Dot, lost.node = a.oldDot(), nil
			ops = append(ops, RescueOp(row, lost))
		}
	}
	return ops
}

// joinAdopted follows a join. Lives that have adopted the same members are one.
func (f *facts) joinAdopted() {
	for i := 0; i < len(f.lives) && f.before.endedAt != 0; i++ {
		l := &f.lives[i]
		if deadline := l.longest(nil).deadline; len(l.adopts) > 0 && l.shows && Due(deadline, f.before.endedAt) {
			l.passed, l.shows = deadline, false
			f.before.lapsed = f.before.lapsed.Union(l.adopts.Minus(f.expiredOld()))
		}
	}
	for _, l := range slices.Clone(f.lives) {
		if len(l.adopts) == 0 || l.isPlaceholder() {
			continue
		}
		own := f.adoptedSinceBirth(&l)
		for _, ended := range f.lives {
			if l.shows && ended.isPlaceholder() && len(f.hidden(&ended).Intersect(ended.records).Intersect(own)) > 0 {
				own = own.Union(f.revive(&l, &ended))
			}
		}
		var same []frontier.Dot
		for i := range f.lives {
			if other := &f.lives[i]; other.kind == l.kind && !other.isPlaceholder() && len(f.adoptedSinceBirth(other).Intersect(own)) > 0 {
				same = append(same, other.births[0].dot)
			}
		}
		if len(same) > 1 {
			f.add(*f.lifeOf(l.births[0].dot), func(other *headLife) bool { return slices.Contains(same, other.births[0].dot) })
		}
	}
}

func (l *headLife) precedes(birth frontier.Dot) bool {
	return birthBefore(birth) == l.births[0].dot
}

// hidden is the records of a placeholder, and those of the life after it if that has expired too.
func (f *facts) hidden(ended *headLife) frontier.Frontier {
	records := ended.adopts
	for i := range f.lives {
		if next := &f.lives[i]; next.passed != 0 && next.kind == ended.kind && slices.ContainsFunc(next.names(), ended.precedes) {
			records = records.Union(next.adopts)
		}
	}
	return records
}

// revive gives a life that has gone on in one island all that has expired since in another, and returns those records.
func (f *facts) revive(l, ended *headLife) frontier.Frontier {
	hidden := f.hidden(ended)
	back, unseen := hidden.Minus(f.expiredBefore(l)), l.adopts.Minus(hidden)
	kept := f.lifeOf(l.births[0].dot)
	kept.adopts, kept.records = kept.adopts.Union(back), kept.records.Union(back)
	renews := func(t timer) bool {
		setAt := frontier.Dot{Origin: t.origin, Seq: uint64(t.by.stamp)}
		isUnseen := slices.ContainsFunc(unseen, func(r frontier.Range) bool { return r.Origin == t.origin })
		return t.by.stamp != 0 && isUnseen && !ended.precedes(t.birth) && !f.before.shortened.Has(setAt)
	}
	if slices.ContainsFunc(l.timers, renews) {
		f.before.renewed = f.before.renewed.Union(back)
	}
	return back
}

// fuseAdopted follows the settling of several heads. Old collections that were begun apart were one from their merge on, with the longest deadline.
func (h *Head) fuseAdopted() {
	showsOld := func(l *headLife) bool { return l.shows && len(l.adopts) > 0 }
	if i := slices.IndexFunc(h.lives, func(l headLife) bool { return showsOld(&l) }); i >= 0 {
		h.add(h.lives[i], showsOld).shows = true
		h.settle()
	}
}

// isConverted reports whether a head is as the old release wrote it.
func (h *Head) isConverted(a *Sibling) bool {
	return a.role() == isHead && (h.before.deleted.Has(a.Dot) || slices.ContainsFunc(h.lives, func(l headLife) bool { return l.adopts.Has(a.Dot) }))
}

// noteStrays finds the records that converted heads had seen and do not name. Their head had lost, and then been replaced.
func (h *Head) noteStrays() {
	strays := h.past.Minus(h.before.deleted)
	for i := range h.lives {
		strays = strays.Minus(h.lives[i].records)
	}
	h.before.lapsed = h.before.lapsed.Union(strays)
}

// listEnded is for a converted head beside rival siblings. If it has lost, its members are conflicts even if they have expired,
// since the old release listed many of those. So are the ones that had expired before it began, if it was running.
func (h *Head) listEnded(a *Sibling) {
	l := h.lifeOf(a.base.dot)
	if l == nil || l.kind == h.Type && h.mayStand(l) {
		return
	}
	if earlier := h.lifeOf(birthBefore(a.base.dot)); earlier != nil && l.runs() {
		earlier.leapt = true
	}
	l.leapt = l.leapt || !l.runs()
}

// lostAmongOld gives the losers among the old cells of a row that were deleted, or have expired together.
func (h *Head) lostAmongOld(t Type, row State) (lost []Sibling) {
	if deleted := h.before.deleted; len(deleted) > 0 {
		lost = lostUnder(t, row, deleted, func(a *Sibling) bool { return deleted.Has(a.Dot) })
	}
	among := func(records frontier.Frontier, has func(*headLife) bool) {
		lost = append(lost, lostUnder(t, row, records, func(a *Sibling) bool {
			own, _ := h.placeOf(a)
			return a.isOld() && h.fateOf(a) == dormant && has(own)
		})...)
	}
	var ended frontier.Frontier
	for i := range h.lives {
		if l := &h.lives[i]; l.hadEnded() {
			ended = ended.Union(l.adopts)
		} else if len(l.adopts) > 0 && !l.runs() {
			among(l.adopts, func(own *headLife) bool { return own == l })
		}
	}
	if len(ended) > 0 {
		among(ended, (*headLife).hadEnded)
	}
	return lost
}

// hadEnded reports whether the old release logged the end of l. It made one of all such collections of a key.
func (l *headLife) hadEnded() bool { return !l.runs() && l.adopts.Has(l.notice) }

// expiredBefore is the records of the collections that had ended, or been emptied, when l began.
func (f *facts) expiredBefore(l *headLife) (records frontier.Frontier) {
	for _, b := range l.births {
		if earlier := f.lifeOf(birthBefore(b.dot)); earlier != nil {
			records = records.Union(earlier.records)
		}
	}
	return records
}

// expiredOld is the records of all the placeholders.
func (f *facts) expiredOld() (records frontier.Frontier) {
	for i := range f.lives {
		if f.lives[i].isPlaceholder() {
			records = records.Union(f.lives[i].records)
		}
	}
	return records
}

func (f *facts) adoptedSinceBirth(l *headLife) frontier.Frontier {
	return l.adopts.Minus(f.expiredBefore(l))
}

// dropAdopted comes before the lives with some births are dropped, so that their cells are no conflicts.
func (h *Head) dropAdopted(births frontier.Frontier) {
	var gone, kept frontier.Frontier
	for i := range h.lives {
		l := &h.lives[i]
		if !births.Has(l.births[0].dot) {
			kept = kept.Union(l.adopts)
		} else if gone = gone.Union(l.adopts); h.keepsTombs(l) {
			h.before.dropped = h.before.dropped.Union(l.adopts.Minus(h.before.deleted))
		}
	}
	h.before.deleted = h.before.deleted.Union(gone.Minus(kept))
}

// adoptsAnew reports whether l has cells that an earlier head had seen, and had not given to the same life.
func (l *headLife) adoptsAnew(earlier *Head, was *headLife) bool {
	news := l.adopts
	if len(news) > 0 && was != nil {
		news = news.Minus(was.adopts)
	}
	return len(news) > 0 && len(news.Intersect(earlier.past)) > 0
}

// hasMovedCells reports whether a life of an earlier head had adopted cells under a birth, and only some of them may have stopped showing under that.
func (h *Head) hasMovedCells(was *headLife, birth frontier.Dot) bool {
	return was != nil && len(was.adopts) > 0 && slices.ContainsFunc(h.lives, func(l headLife) bool {
		return l.mayShow && len(l.adopts.Intersect(was.adopts)) > 0 && !(l.has(birth) && l.adopts.Covers(was.adopts))
	})
}
