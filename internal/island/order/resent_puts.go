package order

import (
	"slices"

	"atoll/internal/data/record"
	"atoll/internal/data/session"
)

// A merge takes back an ID's second run. But if that adds to a stock, both islands may have given out its units by then.
// So a put waits while its session says that another island may have run it. See journal/bugs/solo-put-was-spent-twice.md.

func hasPut(steps []step) bool {
	return slices.ContainsFunc(steps, func(st step) bool { return st.op.Kind == record.Supply })
}

// doubtPut adds to the notes of a put's ID that its session has sent it before, or may have. The roll goes by that note.
func (s *sequencer) doubtPut(key []byte, notes []record.Note) []record.Note {
	isNew := !slices.ContainsFunc(notes, func(n record.Note) bool { return n.Fact != record.Suspect })
	switch {
	case isNew && s.turns.turn.AttemptedElsewhere(key):
		return append(notes, s.note(key, record.Note{Fact: record.Doubt, Time: s.stamp, Epoch: uint64(s.tag), Relayed: true}))
	case len(notes) == 0 && s.hasLostIDs() && !s.full():
		return append(notes, s.noteFact(key, record.Suspect))
	}
	return notes
}

// hasLostIDs reports whether another island may have run IDs that the session's token cannot name, and that may still be resent.
func (s *sequencer) hasLostIDs() bool {
	floor := s.lostFloor()
	return floor != 0 && s.stamp <= floor+record.KeepTime.Milliseconds()
}

// mayBeResent reports whether a put may be one of those.
func (s *sequencer) mayBeResent(notes []record.Note) bool {
	n := record.First(notes, record.Suspect)
	return n != nil && s.hasLostIDs() && (s.Roll.Absent(n.Dot) > 1 || s.mayBeOnOneNode(*n))
}

// mayBeOnOneNode reports whether a node may have saved alone the put that n doubts. A solo one runs only its own apps' attempts.
// It may have been made solo since it left, so any node that the session has used counts as one.
func (s *sequencer) mayBeOnOneNode(n record.Note) bool {
	return s.Roll.SoloAbsent(n.Dot) || s.hasLeft(func(node record.Writer) bool { return s.Roll.IsAbsent(node, n.Dot) })
}

// mayBeSolos is that for a note of any fact.
func (s *sequencer) mayBeSolos(n record.Note) bool {
	return n.Fact == record.Doubt && n.Relayed && s.mayBeOnOneNode(n)
}

// hasLeft reports whether the request's session has left such a node.
func (s *sequencer) hasLeft(such func(record.Writer) bool) bool {
	return slices.ContainsFunc(s.turns.turn.Left, func(move session.KeyFloor) bool { return such(record.Writer(move.Key)) })
}
