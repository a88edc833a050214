package order

import (
	"cmp"
	"slices"

	"atoll/internal/data/collection"
	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// MaxNoteBytes is the memory in notes at which an island takes no new ID.
const MaxNoteBytes = 96 << 20

// A Roll is what a host has learned of the writes that other hosts may have ordered.
type Roll interface {
	// Call asks all nodes again.
	Call()
	// Ended reports whether the host holds all that an epoch has saved or ever will.
	Ended(e epoch.Tag) bool
	// ForgotAfter reports whether a node may have hosted an epoch after one that has ended, and has restarted since.
	ForgotAfter(e epoch.Tag) bool
	// Absent counts the known nodes that have not said, since the record at dot
	// was saved, that they follow this host and have nothing that it lacks.
	Absent(dot frontier.Dot) int
	// SoloAbsent reports whether one of those may go on alone.
	SoloAbsent(dot frontier.Dot) bool
	// IsAbsent reports whether a node is one of those.
	IsAbsent(node record.Writer, dot frontier.Dot) bool
	// Holds reports whether the host has all that the record at dot came with.
	Holds(dot frontier.Dot) bool
	// Missing counts the known nodes that are out of the island.
	Missing() int
	// SoloMissing reports whether one of those may go on alone.
	SoloMissing() bool
	// Early reports that the island's nodes have not had time to tell their doubts.
	Early() bool
	// HasMet reports whether the host knows of just the nodes that met stands for.
	HasMet(met uint64) bool
	// MayTurnUp reports whether another island may yet bring a write that a node took before a time.
	MayTurnUp(node record.Writer, before int64) bool
	// Here reports whether a node is in the island.
	Here(node record.Writer) bool
	// Doubts lists those that the host's own node has of an ID.
	Doubts(key []byte) []record.Note
}

// An attempt is one under an ID that the host has run.
type attempt struct {
	key         []byte
	ticket, seq uint64 // of its request
	record      uint64 // the seq of its note
}

// Unsaved lists the keys of the IDs that a sealed host has run and does not hold.
// Whether they take effect is up to its standby's tail, unless next knows that they never got there.
func (s *sequencer) Unsaved(own epoch.Epoch, next *epoch.Opening) (keys [][]byte) {
	marks, sealed := next.MarksOf(own)
	for _, a := range s.attempts {
		if !sealed || marks[a.ticket].Has(a.seq) {
			keys = append(keys, a.key)
		}
	}
	return keys
}

func (s *sequencer) notes(key []byte) []record.Note {
	return append(s.store.Notes(key), record.NotesIn(s.drafts.byKey[string(key)])...)
}

// note orders n, and returns it with its dot.
func (s *sequencer) note(key []byte, n record.Note) record.Note {
	w := s.write(0)
	s.add(key, record.State{}, []record.Sibling{record.Holding(w, n.Append(nil))})
	n.Write = w
	return n
}

func (s *sequencer) noteFact(key []byte, fact record.Fact) record.Note {
	return s.note(key, record.Note{Fact: fact, Time: s.stamp})
}

func verdict(v record.Verdict) record.Result { return record.Result{Number: int64(v)} }

// guard runs the steps of an ID's first attempt, and answers for its later ones.
// With no steps, it only takes note of doubts. It reports false if they or their results are too large.
func (s *sequencer) guard(g *step, steps []step) (fits bool) {
	notes, undoneAt := s.learn(g.op)
	if hasPut(steps) {
		notes = s.doubtPut(g.op.Key, notes)
	}
	at := len(s.results)
	s.results = append(s.results, record.Result{})
	v := record.Unknown
	if done := record.First(notes, record.Done); done == nil {
		v = s.admit(g.op, steps, notes)
	} else if !s.hasWriteOf(done) || !s.showsRun(g, steps, done) {
		v = record.Unknown
	} else if !record.SameCommand(done.Command, g.op.Value) {
		v = record.OtherCommand
	} else if v = record.Unanswered; len(done.Results) == len(steps) {
		if !s.repeatPop(g.op.Key, notes, done, steps) {
			s.add(g.op.Key, record.State{}, nil)
			s.results = append(append(s.results[:at], verdict(record.StillWaiting)), lookedAt(steps)...)
			return true
		}
		v, s.results = record.Repeated, append(s.results, done.Results...)
	}
	if s.results[at] = verdict(v); v == record.Ran && s.lacksRoom(steps) {
		v, s.results[at] = record.StoreFull, record.Result{Number: int64(record.StoreFull), Old: []byte(s.NoRoom)}
	}
	for _, n := range notes {
		if v == record.Unknown && s.inDoubt(n) { // the app's node takes them along if it moves
			s.results[at].Old = n.Append(s.results[at].Old)
		}
	}
	counting := new(record.Counting)
	s.lines.unserved = false
	for i := range steps {
		switch st := &steps[i]; v {
		case record.Ran:
			s.counting = counting
			s.tellCounting(st)
			s.counting = nil
			s.closeBefore(steps[i+1:])
		case record.Repeated: // so that the app's node holds the write behind the answer
			s.add(st.op.Key, s.state(st).Clone(), nil)
		case record.Unanswered:
			s.add(st.op.Key, s.state(st).Clone(), nil)
			fallthrough
		default:
			s.results = append(s.results, record.Result{Status: record.Skipped})
		}
		if s.overflows() {
			return false
		}
	}
	if s.lines.unserved {
		s.results[at] = verdict(record.StillWaiting)
	}
	if done, ran := record.DoneBy(g.op, s.results[at:], max(s.stamp, undoneAt+1)); ran && v == record.Ran {
		collection.MarkPop(&done, len(steps), func(i int) *record.Op { return &steps[i].op })
		counting.Into(&done, s.builder.Next().Seq)
		if (len(steps) > 1 || steps[0].op.Kind >= record.Select) && !done.Fits() {
			return false
		}
		done = s.note(g.op.Key, done)
		s.attempts = append(s.attempts, attempt{g.op.Key, s.ticket, s.seq, done.Dot.Seq})
	} else {
		s.add(g.op.Key, record.State{}, nil)
	}
	return true
}

// tellCounting is tell, and notes what a step under an ID has added to a counter or a stock.
func (s *sequencer) tellCounting(st *step) {
	var before record.State
	if st.op.Kind.MovesStock() {
		before = s.living(st).Clone()
	}
	if s.tell(st); s.counting == nil || s.turns.late { // a late step leaves no entry, and its request is taken back
		return
	}
	op, result := st.op, s.results[len(s.results)-1]
	if op.Kind.AddsFloat() {
		op = s.edited.op
	}
	if result.Status == record.Applied && op.Kind == record.Incr {
		s.counting.Add(&op, s.pending.get(op.Key), frontier.Dot{Origin: s.next.Origin, Seq: s.builder.Next().Seq - 1})
	} else if result.Status == record.Applied && op.Kind.MovesStock() && !s.countsOnceAnyway(&op) {
		s.counting.AddMoves(op.Key, before.Ledger(), s.pending.get(op.Key).Ledger(), s.builder.Next().Seq-1)
	}
}

// correctsTooSoon reports whether st begins a request of corrections, and a merge is changing one of their keys.
// An ID's come together, so all wait for the next pass.
func (s *sequencer) correctsTooSoon(st *step) bool {
	if st.op.Kind != record.Uncount || len(s.results) > 0 {
		return false
	}
	headOver := func(row []byte) *record.Head { return new(s.Latest(record.Owner(row)).Head()) }
	mayChange := func(key []byte) bool { return st.completed != nil && s.Scout.MayChange(key, st.completed.All) }
	return slices.ContainsFunc(s.request, func(other step) bool { return s.state(&other).Clone().InPassing(other.op.Key, headOver, mayChange) })
}

// uncount takes back what other islands have counted under the same IDs.
func (s *sequencer) uncount(st *step) record.Result {
	state := s.living(st).Clone()
	if state.Ledger() != nil {
		return s.uncountStock(st, state)
	}
	next, hidden, result := state.Uncount(st.op, s.write(st.writer))
	s.add(st.op.Key, next, s.unaged(state, hidden))
	return result
}

// hasWriteOf is false in the middle of a parcel, whose notes come ahead of its keys.
// A note with no dot came with its guard, and has no command if its node was at that point.
func (s *sequencer) hasWriteOf(done *record.Note) bool {
	if done.Dot == (frontier.Dot{}) {
		return len(done.Command) > 0
	}
	return s.holds(done.Dot)
}

// showsRun reports whether the app's keeper will show an earlier run once it has a repeat's batch. That has the states of the steps' keys,
// but not the rows that the host had picked for them.
func (s *sequencer) showsRun(g *step, steps []step, done *record.Note) bool {
	if g.holding == nil || done.Dot == (frontier.Dot{}) || g.holding.held.Has(done.Dot) || s.own.Has(done.Dot) {
		return true
	}
	return !slices.ContainsFunc(steps, func(st step) bool {
		k := st.op.Kind
		return k != record.Open && k != record.Del && k != record.Expire && !record.IsRow(st.op.Key) && s.state(&st).HasHead()
	})
}

// learn lists an ID's notes, with those that came with its guard, but for runs that have been undone. It orders the doubts that are new.
func (s *sequencer) learn(g record.Op) (_ []record.Note, undoneAt int64) {
	notes, undoneAt := withoutUndone(s.notes(g.Key))
	for _, n := range append(record.AppendNotes(nil, g.Match, record.Write{}), s.Roll.Doubts(g.Key)...) {
		switch {
		case isVoid(notes, &n, undoneAt): // it would hide the doubt of a later run
		case n.Fact == record.Done:
			notes = append(notes, n)
		case n.Fact != record.Doubt || slices.ContainsFunc(notes, func(o record.Note) bool {
			return o.Fact == record.Done || o.Fact == record.Doubt && o.Time == n.Time && o.Epoch == n.Epoch && o.Relayed == n.Relayed
		}):
		default:
			notes = append(notes, s.note(g.Key, n))
		}
	}
	return notes, undoneAt
}

// admit judges an ID that has not run in this island.
func (s *sequencer) admit(g record.Op, steps []step, notes []record.Note) record.Verdict {
	if fence := cmp.Or(record.First(notes, record.Closed), record.First(notes, record.Fenced)); fence != nil {
		// A retry is inside its window, or else its ID counts as new.
		return s.settleID(g.Key, notes, fence.Fact == record.Closed || s.stamp-fence.Time < record.Window.Milliseconds())
	}
	switch {
	case slices.ContainsFunc(notes, s.inDoubt), hasPut(steps) && slices.ContainsFunc(notes, s.mayBeSolos):
		s.Roll.Call()
		return record.Unknown
	case hasPut(steps) && s.mayBeResent(notes):
		s.Roll.Call()
		return record.MayBeResent
	case s.Roll.Early(), g.Delta > 0 && !s.Roll.HasMet(g.Met): // see inDoubt
		return record.TooSoon
	case s.full(), s.store.LacksIDs(): // it may be one of those
		return record.TooMany
	}
	return record.Ran
}

// inDoubt reports whether n is of an attempt that may yet turn up as saved.
func (s *sequencer) inDoubt(n record.Note) bool {
	if n.Fact != record.Doubt {
		return false
	}
	ended := s.ended(epoch.Tag(n.Epoch))
	if ended && !n.Relayed {
		return false
	}
	// The keeper that had it can save nothing alone: an island takes two. And the app's
	// node would miss the other too, since a host runs an ID only if both know of the same nodes.
	// But one absent node may be the standby of a later epoch, of which only its host would have a doubt.
	absent, e := s.Roll.Absent(n.Dot), epoch.Tag(n.Epoch)
	return absent > 1 || absent == 1 && (!ended || e != s.tag && s.Roll.ForgotAfter(e))
}

// ended counts this host's own epoch too: it knows all that it has ordered.
func (s *sequencer) ended(e epoch.Tag) bool { return e == s.tag || s.Roll.Ended(e) }

func (s *sequencer) full() bool {
	ids, names := s.store.NoteBytes()
	return ids+names >= min(MaxNoteBytes, cmp.Or(s.NoteRoom, MaxNoteBytes))
}

// fenced reports whether a request must not run, since its outcome was asked for.
func (s *sequencer) fenced(name record.Name) bool {
	return s.fences && len(s.notes(name.Key())) > 0
}

// holds reports whether the host has all that the record at dot came with.
func (s *sequencer) holds(dot frontier.Dot) bool { return s.own.Has(dot) || s.Roll.Holds(dot) }
