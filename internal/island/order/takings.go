package order

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"atoll/internal/data/collection"
	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

// A blocked pop's members stay in a note until its node says what became of them; see collection.Taking.
// A try takes only in the epoch that it names. So any host that has all of that epoch knows for good what it took.

// takingOf is the last note of a connection.
func (s *sequencer) takingOf(waiter uint64) record.Sibling {
	key := collection.KeyOfTaking(waiter)
	last := s.store.Taking(key)
	for _, draft := range s.drafts.byKey[string(key)] {
		if collection.RankOfTaking(&draft) > collection.RankOfTaking(&last) {
			last = draft
		}
	}
	return last
}

// hasClosed reports whether a connection's call is over, so that it takes nothing and gives nothing back.
func (s *sequencer) hasClosed(waiter, call uint64) bool {
	return collection.RankOfTaking(new(s.takingOf(waiter))).Closes(call)
}

func (s *sequencer) noteTaking(st *step, waiter uint64, t collection.Taking) {
	s.add(collection.KeyOfTaking(waiter), record.State{}, []record.Sibling{record.Holding(s.write(st.writer), t.Append(nil))})
}

// mayTake is false for a try whose node could not learn what it took.
func (s *sequencer) mayTake(w *collection.Waiter) bool {
	return w.Epoch == 0 || epoch.Tag(w.Epoch) == s.tag && !s.hasClosed(w.ID, w.Call)
}

// keepTaken notes the members that a try has removed, after their tombs. That closes its connection's last taking too.
func (s *sequencer) keepTaken(st *step, t record.Type, w *collection.Waiter, members []collection.Member) {
	if len(members) > 0 && w.Epoch != 0 {
		s.noteTaking(st, w.ID, collection.Taking{Call: w.Call, Members: members, Type: t, Key: st.op.Key, ID: s.runningID})
	} else if !s.hasClosed(w.ID, w.Handed) {
		s.noteTaking(st, w.ID, collection.Taking{Call: w.Handed})
	}
}

// runErrand runs an op of a Waiter that is no try.
func (s *sequencer) runErrand(st *step, q *collection.Query, w *collection.Waiter) record.Result {
	if w.Errand == collection.ListTaken {
		return record.Result{Status: record.Skipped, Old: s.takenFrom(st.op.Key).Append(nil)}
	}
	if w.Errand == collection.Settle {
		return s.settle(st, q, w.Settlements)
	}
	s.lines.leaveCall(w)
	if s.keepTaken(st, q.Type, w, nil); w.Errand == collection.GiveBack && !s.giveBack(st, q, w) {
		return record.Result{Status: record.Skipped}
	}
	return record.Result{}
}

func (s *sequencer) settle(st *step, q *collection.Query, all []collection.Settlement) (result record.Result) {
	for _, each := range all {
		w := &collection.Waiter{ID: each.Try.ID, Call: each.Try.Call, Epoch: each.Epoch}
		if each.Handed {
			s.keepTaken(st, q.Type, &collection.Waiter{ID: w.ID, Handed: w.Call}, nil)
		} else {
			s.lines.leaveCall(w)
		}
		result.Old = wire.AppendBool(result.Old, each.Handed || s.giveBack(st, q, w))
	}
	return result
}

// giveBack reports whether all that a call took, or ever will, is back in its place or must stay away. It takes one op for each of the call's keys.
func (s *sequencer) giveBack(st *step, q *collection.Query, w *collection.Waiter) bool {
	if s.hasClosed(w.ID, w.Call) {
		return true
	}
	note := s.takingOf(w.ID)
	if t := collection.ReadTaking(note.Held()); t.Call == w.Call {
		// A merge brings the note ahead of the removal, which would take the members again.
		if !bytes.Equal(t.Key, st.op.Key) || !s.holds(note.Dot) {
			return false
		} else if found := s.query(st, q, 0); found == nil || found.Status != collection.OK {
			return false
		}
		members, known := s.owed(&t, note.Dot)
		if !known {
			return false
		} else if !s.undoID(t.ID) {
			return true // the note stays open, since no node has said that its client has them
		}
		s.writeMembers(st, record.OpenOp(t.Type, st.op.Key, 0), record.Fill, members)
		s.closeRows()
	} else if !s.ended(epoch.Tag(w.Epoch)) {
		s.Roll.Call()
		return false
	}
	s.noteTaking(st, w.ID, collection.Taking{Call: w.Call})
	return true
}

// owed leaves out the items that another pop has taken for good, as on the other side of a split. It reports false while a merge has yet to tell.
// If that pop's note is open too, nobody may have the item. So the first of the two to give it back does, and so replaces both tombs.
func (s *sequencer) owed(t *collection.Taking, note frontier.Dot) (members []collection.Member, known bool) {
	if t.Type != record.TypeList { // an app can add a member of that name again
		return t.Members, true
	}
	isOwn := func(tomb frontier.Dot) bool { return tomb.Origin == note.Origin && tomb.Seq < note.Seq }
	others := sync.OnceValue(func() map[string]bool { return s.openBeside(t.Key, note) })
	for _, m := range t.Members {
		tombs := s.Latest(record.AppendRowKey(nil, t.Type, t.Key, m.Name)).Tombs()
		hasOwn := slices.ContainsFunc(tombs, isOwn)
		if tombs = slices.DeleteFunc(tombs, isOwn); slices.ContainsFunc(tombs, func(tomb frontier.Dot) bool { return !s.holds(tomb) }) {
			return nil, false // the row has been fetched ahead of its notes
		} else if len(tombs) == 0 || hasOwn && others()[m.Name] {
			members = append(members, m)
		}
	}
	return members, true
}

// openBeside has the names in a key's open takings, but for one.
func (s *sequencer) openBeside(key []byte, own frontier.Dot) map[string]bool {
	names := map[string]bool{}
	for _, note := range s.store.OpenTakings() {
		if t := collection.ReadTaking(note.Held()); note.Dot != own && bytes.Equal(t.Key, key) {
			for _, m := range t.Members {
				names[m.Name] = true
			}
		}
	}
	return names
}

// takenFrom lists a key's open takings, newest first and as far as they fit an answer. Each member is
// the note's writer for a name, its stamp for a score, and the item or the member's name for a value.
func (s *sequencer) takenFrom(key []byte) *collection.Found {
	notes, found, room := s.store.OpenTakings(), new(collection.Found), MaxToldBytes-s.told-64
	slices.SortFunc(notes, func(a, b record.Sibling) int {
		return cmp.Or(cmp.Compare(b.Stamp, a.Stamp), cmp.Compare(b.Dot.Seq, a.Dot.Seq))
	})
	for _, note := range notes {
		t := collection.ReadTaking(note.Held())
		for i := 0; bytes.Equal(t.Key, key) && i < len(t.Members); i++ {
			m := collection.Member{Name: string(wire.AppendUint(nil, uint64(note.Writer))), Value: t.Members[i].Value, Score: float64(note.Stamp)}
			if t.Type != record.TypeList {
				m.Value = []byte(t.Members[i].Name)
			}
			if room -= (&collection.Found{Members: []collection.Member{m}}).Size(); room < 0 {
				return found
			}
			found.Members = append(found.Members, m)
		}
	}
	return found
}
