package stream

import (
	"encoding/hex"
	"slices"
	"strings"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// In a merge, an app's keeper and its host can have different parts of a stream, and a split can leave them so.
// So a new entry follows what both have, and waits for what only the keeper has. Its writer's readers can then always
// get it, and no reader gets it before that writer's earlier ones. See journal/decisions/stream-readers.md.
//
// Such entries go in a side run, which keepers with the same part share. It is joined as their merges end:
// a join for each entry would fill the graph.

// A Side is the keeper that has sent an XADD.
type Side struct {
	Ticket uint64 // differs for each keeper and epoch
	Keeper uint64
	Writer uint64            // the app's node
	After  ID                // the last entry of the app's node, or 0-0
	Lacks  frontier.Frontier // records whose rows the host has, and it may not. The graph then goes by what both have
	Has    frontier.Frontier // the stream's records that it holds, but for those that every keeper does
	Ahead  frontier.Frontier // those of them that the host is without
}

// waitsMark and the records that it waits for end the row of a run. No way leads to such a run until a host has joined it after them.
const waitsMark = "waits"

func waitsField(needs frontier.Frontier) string {
	return waitsMark + hex.EncodeToString(needs.Append(nil))
}

func needsIn(field string) (needs frontier.Frontier, waits bool) {
	digits, waits := strings.CutPrefix(field, waitsMark)
	if b, _ := hex.DecodeString(digits); waits && len(b) > 0 {
		needs = frontier.Read(wire.NewReader(b))
	}
	return needs, waits
}

// A sideTail is the row that keeps a side run open for one keeper.
type sideTail struct {
	row    string
	start  ID
	keeper uint64
	isOwn  bool // of this host's epoch
}

func (s *stream) sideTails() (tails []sideTail) {
	for _, ticket := range slices.Collect(s.under(sideRow, "")) {
		fields, _ := s.fields(sideRow+ticket, 3)
		tails = append(tails, sideTail{sideRow + ticket, named(fields[0]), number(fields[2]), fields[1] == s.owner(s.Epoch)})
	}
	return tails
}

// endForEntry is the end of the run to which an XADD adds.
func (s *stream) endForEntry() ID {
	row, tails, lacksLast := sideRow+decimal(s.Side.Ticket), s.sideTails(), s.lacksLastEntry()
	if lacksLast || len(tails) > 0 && s.has(s.writersRow()) { // a split may keep that away, and must hold up no other node's
		row = s.writersRow()
	}
	own, open := s.openRuns(tails, row)
	waits := lacksLast || s.lacksEntries() || own != nil && s.awaitsRows(own.start)
	inStep := !waits && len(s.Side.Lacks) == 0
	s.Forked = len(tails) > 0 || !inStep
	if !inStep && own != nil && own.waits == waits && own.needs.Covers(s.Side.Ahead) {
		if end, ok := s.endOf(own); ok && s.followsWriter(end) {
			return end
		}
	}
	if end, ok := s.endOf(s.mainRun()); ok && !waits && (s.whole() && !s.Loose && !s.Forked || s.isOnlyTip(end, open)) {
		s.leave(row)
		return end
	}
	end, shares := ID{}, false
	for i := 0; i < len(open) && !shares && !inStep && own == nil; i++ {
		end, shares = s.shared(open, i, waits)
	}
	switch {
	case shares:
	case waits:
		end = s.beginWaiting(own, open)
	default:
		end = s.beginAfterAll(open)
	}
	if inStep {
		s.putTail(end)
		s.leave(row)
	} else {
		s.put(row, s.startOf(end).name(), s.owner(s.Epoch), decimal(s.Side.Keeper))
	}
	return end
}

func (s *stream) writersRow() string { return sideRow + decimal(s.Side.Ticket^s.Side.Writer) }

// lacksLastEntry reports whether the writer's last entry is yet to come, or to get its place.
func (s *stream) lacksLastEntry() bool {
	last := s.Side.After
	if s.whole() || last == (ID{}) {
		return false
	} else if s.graph().byTag[last.tag()] == nil {
		return s.SetBy(last.name()).Seq == 0 && int64(last.ms) > s.EndedAt && !s.beginsAfter(last) // or it has gone with its run
	}
	return !s.holdsUpTo(last) || s.awaitsRows(last)
}

func (s *stream) leave(sideRow string) {
	if s.Forked && s.has(sideRow) {
		s.withdraw(sideRow)
	}
}

// openRuns gives the side run that a row names, or nil, and the starts of those that a new entry need not follow.
func (s *stream) openRuns(tails []sideTail, row string) (own *run, others []ID) {
	for _, tail := range tails {
		if tail.isOwn && tail.row == row {
			own = s.run(tail.start)
		}
	}
	for _, tail := range tails {
		isWriters := own != nil && tail.start == own.start || tail.start.hasTagOf(s.Side.After)
		if tail.isOwn && !isWriters && !slices.Contains(others, tail.start) {
			others = append(others, tail.start)
		}
	}
	return own, others
}

// shared gives the end of one of some side runs, if it suits this keeper too.
func (s *stream) shared(open []ID, i int, waits bool) (_ ID, suits bool) {
	r := s.graph().byTag[open[i].tag()]
	end, ok := s.endOf(r)
	if !ok || r.waits != waits || !r.ready {
		return end, false
	} else if waits {
		return end, slices.Equal(r.needs, s.Side.Has) && s.followsWriter(end) && !s.followsAwaited(r)
	}
	return end, s.isOnlyTip(end, slices.Delete(slices.Clone(open), i, i+1))
}

// followsWriter reports whether the end of a run stands for the writer's last entry, or need not.
func (s *stream) followsWriter(end ID) bool {
	last, seen := s.Side.After, map[uint64]ID{}
	if last == (ID{}) || last.hasTagOf(end) {
		return true
	}
	s.graph().missed(end, seen, nil)
	return !last.after(seen[last.tag()]) || !s.has(last.name()) && !s.lacksLastEntry()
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

// isShared reports whether the app's keeper has a row that the host has.
func (s *stream) isShared(name string) bool {
	return len(s.Side.Lacks) == 0 || !s.Side.Lacks.Has(s.SetBy(name))
}

// sharedUpTo is the last of a run's entries, up to one, before any that the app's keeper lacks.
func (s *stream) sharedUpTo(end ID) ID {
	for _, lacked := range s.Side.Lacks {
		rank := s.search(end.tag(), func(id ID, _ int) bool {
			by := s.SetBy(id.name())
			return by.Origin == lacked.Origin && by.Seq >= lacked.First
		})
		if before := s.before(end.tag(), rank); end.after(before) {
			if id, ok := first(s.inRun(before)); ok && !s.isShared(id.name()) {
				end = before
			}
		}
	}
	return end
}

// lacksEntries reports whether the app's keeper may have some that the host has not.
func (s *stream) lacksEntries() bool {
	if len(s.Side.Ahead) == 0 {
		return false
	}
	return s.Behind && s.Coming(tailRow) || slices.ContainsFunc(s.graph().all, func(r *run) bool { return !s.holdsAll(r) })
}

func (s *stream) isOnlyTip(end ID, open []ID) bool {
	return slices.Equal(slices.Concat(s.tips(open)), []ID{end})
}

// beginAfterAll starts a run that follows every ready one, but for some that are open.
func (s *stream) beginAfterAll(open []ID) ID {
	known := len(s.graph().all)
	tips := s.uniteAll(open)
	if len(s.graph().all) > known {
		return tips[0]
	}
	return s.begin(tips...)
}

// beginWaiting starts a run that waits, after any earlier one of its keeper. Its links only say what a reader that starts in it has had.
func (s *stream) beginWaiting(earlier *run, open []ID) ID {
	tips := slices.Concat(s.unite(open))
	end, _ := s.endOf(earlier)
	writers := s.Side.After
	if s.graph().byTag[writers.tag()] == nil && !s.lacksLastEntry() {
		writers = ID{}
	}
	for _, last := range []ID{end, writers} {
		if last != (ID{}) && !slices.Contains(tips, last) {
			tips, s.runs.top = append(tips, last), later(s.runs.top, last)
		}
	}
	r := &run{start: s.mint(), listed: true, waits: true, needs: s.Side.Has}
	for _, tip := range tips {
		r.after = append(r.after, link{end: tip})
		if earlier := s.graph().byTag[tip.tag()]; earlier != nil {
			r.before = max(r.before, earlier.before+tip.number())
		}
	}
	s.putRun(r)
	return r.start
}

// uniteAll is unite, with the runs that wait.
func (s *stream) uniteAll(open []ID) []ID {
	tips, waiting := s.unite(open)
	for _, end := range waiting {
		tips = []ID{s.begin(append(tips, end)...)}
	}
	return tips
}

// closeSides ends the side runs of the keepers whose merges are over. It gives the starts of those that need no join yet.
func (s *stream) closeSides() (open []ID) {
	var closed []ID
	for _, tail := range s.sideTails() {
		if tail.isOwn && (s.Merging(tail.keeper) || s.awaitsRows(tail.start)) {
			open = append(open, tail.start)
		} else {
			s.withdraw(tail.row)
			closed = append(closed, tail.start)
		}
	}
	return slices.DeleteFunc(open, func(start ID) bool { return slices.Contains(closed, start) })
}

// awaitsRows reports whether the run with some ID has not been joined, and cannot be yet.
func (s *stream) awaitsRows(id ID) bool {
	r := s.graph().byTag[id.tag()]
	if r == nil || s.whole() || !s.isBarred(r) {
		return false
	}
	return !r.ready || s.Lacks(r.needs) || s.followsAwaited(r)
}

func (s *stream) followsAwaited(r *run) bool {
	return slices.ContainsFunc(r.after, func(l link) bool { return r.start.after(s.startOf(l.end)) && s.awaitsRows(l.end) })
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
	return waiting.waits && !slices.ContainsFunc(s.graph().all, func(r *run) bool {
		return r.ready && !r.waits && slices.ContainsFunc(r.after, func(l link) bool { return l.end.tag() == waiting.start.tag() })
	})
}

// end is the ID that $ stands for.
func (s *stream) end() ID {
	var sides []ID
	for _, tail := range s.sideTails() {
		sides = append(sides, tail.start)
	}
	tips, waiting := s.tips(nil)
	isSide := func(tip ID) bool { return slices.ContainsFunc(sides, tip.hasTagOf) }
	for _, ends := range [][]ID{slices.DeleteFunc(slices.Clone(tips), isSide), tips, waiting} {
		if len(ends) > 0 {
			return slices.MaxFunc(ends, ID.compare)
		}
	}
	return ID{}
}
