package stream

import (
	"slices"

	"atoll/internal/data/phrase"
	"atoll/internal/data/record"
)

// An ID can fail to say which entries its reader has had. The reader is then told so, and how to go on.
// See journal/decisions/stream-readers.md.

// mayRepeat reports whether the way from the end of a run gives entries that a renewal or a restore has brought back, to a reader that may have had them.
// Such a reader has begun anew while they were hidden, and so in a first run that they do not follow.
func (s *stream) mayRepeat(end, way ID) bool {
	part, ok := s.replay(way)
	for ; ok && part.next.after(part.start); part, ok = s.replay(part.next) {
		id, has := first(s.inRun(part.from))
		renewed := has && s.isRenewed(id)
		if !has || id.after(part.to) || !renewed && !s.isLoaded(id.tag()) {
			continue
		}
		ofEntries, ofReader := s.roots(part.to), s.roots(end)
		if !renewed && slices.ContainsFunc(ofReader, s.mayBeLoaded) { // it began with the file's entries, or has been told already
			continue
		}
		if slices.ContainsFunc(ofReader, func(tag uint64) bool { return !slices.Contains(ofEntries, tag) }) {
			return true
		}
	}
	return false
}

func (s *stream) isRenewed(id ID) bool { return s.HasComeBack != nil && s.HasComeBack(id.name()) }

func (s *stream) isLoaded(tag uint64) bool {
	r := s.graph().byTag[tag]
	return r != nil && r.loaded
}

// mayBeLoaded is also true of a run that has no row to say so.
func (s *stream) mayBeLoaded(tag uint64) bool {
	r := s.graph().byTag[tag]
	return r == nil || !r.listed || r.loaded
}

// roots gives the tags of the first runs of all that an ID stands for.
func (s *stream) roots(at ID) (tags []uint64) {
	g, seen := s.graph(), newHad()
	g.missed(at, seen, nil)
	for tag := range seen.upTo {
		if r := g.byTag[tag]; r == nil || len(r.after) == 0 {
			tags = append(tags, tag)
		}
	}
	slices.Sort(tags)
	return tags
}

// RunEnds gives the last ID of each run of a stream that is about to end, and of each replay.
func RunEnds(rows *Rows) (ends []record.RunEnd) {
	s := &stream{Rows: rows}
	for _, r := range s.graph().all {
		ends = append(ends, r.last.asEnd())
	}
	for name := range s.under(lateRow, "") {
		ends = append(ends, named(name).numbered(maxNumber).asEnd())
	}
	return ends
}

func (a ID) asEnd() record.RunEnd {
	return record.RunEnd{Tag: a.tag(), Number: a.number(), At: int64(a.ms)}
}

// mayBeForeign takes an ID from before an earlier stream's end. It reports whether another island may still have its entries: one that
// gave that ID, or one that has them beside the entries here. A reader that went on to those would lose all trace of the former.
func (s *stream) mayBeForeign(cursor ID) bool {
	return s.Apart && (!s.Ended.Has(cursor.asEnd()) || s.EndedApart(int64(cursor.ms)))
}

// hasHadNone reports whether the reader of an unknown ID is sure to have had no entry that is here, and none that is still to come.
// ended says that a stream has been deleted, or has expired, since that ID's time.
func (s *stream) hasHadNone(cursor ID, ended bool) bool {
	if ended && s.mayBeForeign(cursor) {
		return false
	} else if !ended {
		oldest, _ := s.oldest()
		return oldest.after(cursor) && s.beginsAfter(cursor)
	}
	return !slices.ContainsFunc(slices.Collect(s.firsts), func(id ID) bool { return s.isRenewed(id) || s.isLoaded(id.tag()) })
}

// beginsAfter reports whether an ID is older than a ready run that follows no other here. It is then of a run that has been forgotten, or of an earlier stream.
func (s *stream) beginsAfter(id ID) bool {
	g := s.graph()
	return slices.ContainsFunc(g.all, func(r *run) bool {
		return r.ready && r.start.after(id) && !slices.ContainsFunc(r.after, func(l link) bool { return g.byTag[l.end.tag()] != nil && g.byTag[l.end.tag()].listed })
	})
}

func (s *stream) renewedRefusal(way ID) string {
	return "ERR " + s.lostPlace("a restore, or another island, has brought back entries that had gone. Go on from "+way.String()+" to get them all, some perhaps again")
}

// unknownRefusal is STALE for an ID that this copy may be about to get.
func (s *stream) unknownRefusal(cursor ID) string {
	if s.Ended.Has(cursor.asEnd()) && s.mayBeForeign(cursor) {
		return "ERR " + s.lostPlace("its stream has ended here, but perhaps not on a node that is away. Go on from 0 and get some entries again only if you then read there")
	}
	if s.graph().byTag[cursor.tag()] == nil && int64(cursor.ms) > s.EndedAt && cursor.after(s.runs.top) {
		return "STALE " + s.lostPlace("it may be newer than this node, or from a stream that has ended. Read again, or go on from 0 and get some entries again")
	}
	return "ERR " + s.lostPlace("it may be from another island, or newer than a backup. Wait for the merge, or go on from 0 and get some entries again")
}

func (s *stream) lostPlace(why string) string {
	return phrase.LostPlace + " of '" + string(s.Key) + "': " + why
}

// withhold refuses a read that has stopped short of some entries. It gives none, since a short page would pass for the end.
// But in a split it gives what it has found, or the reader would be without those until the merge.
func (s *stream) withhold(end ID, found bool) {
	refusal := ""
	if !s.Merges {
		refusal = s.splitRefusal(end)
	}
	if refusal == "" || !found {
		s.Reply = Reply{Refusal: refusal, Withheld: true, Lagging: !s.whole()}
	}
}

// splitRefusal is for a reader from which entries are withheld, though no merge is bringing any. It is "" if that will end by itself.
func (s *stream) splitRefusal(end ID) string {
	from, r := []ID{end}, s.graph().byTag[end.tag()]
	_, inReplay := s.replay(end.numbered(0))
	if inReplay || r != nil && !r.ready {
		return s.acrossSplit("0 and get some entries again")
	} else if r == nil {
		from, _ = s.tips()
	}
	for _, at := range from {
		switch way := s.detourFrom(at); {
		case way == ID{}:
		case r == nil && end.minted(): // by another island, so its reader has not had what comes before the detour
			return s.acrossSplit("0 and get some entries again")
		case s.mayRepeat(at, way):
			return s.acrossSplit(way.String() + " and get some entries again")
		default:
			return s.acrossSplit(way.String() + " to get this side's first")
		}
	}
	if slices.ContainsFunc(s.graph().all, s.strandsAny) { // this side has added none since, so there is nothing to go on to
		return s.untilMerge()
	}
	return ""
}

func (s *stream) untilMerge() string {
	return "STALE entries of '" + string(s.Key) + "' " + phrase.AcrossASplit + ". Wait for the merge"
}

func (s *stream) acrossSplit(way string) string { return s.untilMerge() + ", or go on from " + way }

// withholds reports whether the copy has entries that a reader at the end of its way has yet to be led to.
// The other side's do not count if a split keeps them from their place, since each side of one serves what it has.
func (s *stream) withholds(end ID) bool {
	if newest, _ := s.newest(); s.whole() && !s.Loose && !newest.after(end) {
		return false
	}
	g, seen := s.graph(), newHad()
	isPlace := g.byTag[end.tag()] != nil
	if isPlace {
		g.missed(end, seen, nil)
	} else if _, ok := s.replay(end.numbered(0)); ok {
		return !s.whole()
	}
	return slices.ContainsFunc(g.all, func(r *run) bool {
		had := later(seen.upTo[r.start.tag()], beforeRun(r.start.tag()))
		if !isPlace {
			had = s.lastUpTo(r.start.tag(), end)
		}
		id, has := first(s.inRun(had))
		return has && (s.Merges || s.holdsUpTo(id) || s.holdsRunUpTo(id) && s.hasOpenLane(r) || !s.awaitsRows(end) && s.strandsAny(r))
	})
}
