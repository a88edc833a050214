package order

import (
	"slices"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// That a write was saved is shown by its note or receipt. That it was not takes
// two steps. A fence stops each host that holds it from running the write. Then
// every node that could have it otherwise must say that it has nothing new.

// ask settles an ID or a name as far as this host can.
func (s *sequencer) ask(st *step) record.Result {
	key := st.op.Key
	notes, name := s.notes(key), record.NameIn(key)
	var saved frontier.Frontier
	if !name.None() {
		saved = s.store.Receipt(name)
	} else if done := record.First(notes, record.Done); done != nil {
		saved = frontier.Of(frontier.Range{Origin: done.Dot.Origin, First: done.Dot.Seq, Last: done.Dot.Seq})
	}
	var res record.Result
	switch {
	case saved != nil:
		res = record.Result{Number: int64(record.Saved), Old: saved.Append(nil)}
	case name.None():
		res = verdict(s.settleID(key, notes, st.op.Delta == record.InWindow))
	default:
		res = verdict(s.settleName(name, epoch.Tag(st.op.Delta), notes))
	}
	s.add(key, record.State{}, nil)
	return res
}

// settleID is for an ID with no note of having run. It may have been sent to any node.
// Past its window, that is also true of one that ran.
func (s *sequencer) settleID(key []byte, notes []record.Note, inWindow bool) record.Verdict {
	asked := record.First(notes, record.Asked)
	switch {
	case !inWindow:
		return record.Unknown
	case record.First(notes, record.Closed) != nil:
		return record.NotSaved
	case s.Roll.Missing() > 0, s.store.LacksIDs(), asked == nil && s.full():
		return record.Unknown
	case asked == nil:
		asked = new(s.noteFact(key, record.Asked))
	}
	switch fence := record.First(notes, record.Fenced); {
	case fence != nil && s.Roll.Absent(fence.Dot) == 0:
		s.noteFact(key, record.Closed)
		return record.NotSaved
	// A fence also stops retries, so it waits for proof that no node has just died.
	case fence == nil && s.Roll.Absent(asked.Dot) == 0:
		s.noteFact(key, record.Fenced)
	}
	s.Roll.Call()
	return record.Soon
}

// settleName is for a request with no receipt here. If sentTo is not 0, no other epoch can have run it.
func (s *sequencer) settleName(name record.Name, sentTo epoch.Tag, notes []record.Note) record.Verdict {
	key := name.Key()
	switch {
	case record.First(notes, record.Closed) != nil:
		return record.NotSaved
	case !name.Recent(s.stamp), s.store.LacksReceipt(name, s.stamp):
		return record.Unknown
	case sentTo != s.tag && s.Roll.Ended(sentTo):
		return record.NotSaved
	}
	// Once its own fence is in the store, so are the receipts of all that this host ran before.
	i := slices.IndexFunc(notes, func(n record.Note) bool { return n.Fact == record.Fenced && s.own.Has(n.Dot) })
	switch {
	case i < 0 && s.full():
		return record.Unknown
	case i < 0:
		s.noteFact(key, record.Fenced)
		s.fences = true
	case notes[i].Dot.Seq <= s.applied && (sentTo == s.tag || s.Roll.Absent(notes[i].Dot) == 0):
		s.noteFact(key, record.Closed)
		return record.NotSaved
	}
	if sentTo == 0 && s.Roll.Missing() > 0 {
		return record.Unknown
	}
	if sentTo != s.tag {
		s.Roll.Call()
	}
	return record.Soon
}
