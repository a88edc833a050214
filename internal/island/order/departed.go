package order

import (
	"bytes"
	"slices"

	"atoll/internal/data/record"
	"atoll/internal/data/stream"
)

// overwrittenSince reports whether a write whose client has gone goes before another node's SET or DEL of its key, which then hides it.
// It has waited in its node, so its app may have moved on with no token. That node puts its own writes in order.
func (s *sequencer) overwrittenSince(st *step, state record.State) bool {
	turn := &s.turns.turn
	if turn.Session != 0 || turn.Since == 0 || len(s.results) < s.lastUntil || s.work.inScript {
		return false
	}
	// A node's clock is behind by the way from its host, and the request has come back that way.
	sent := turn.Since + max(0, s.turns.now-turn.At)/2
	last, ok := state.Overwrite()
	return ok && last.Writer != st.writer && last.Stamp > sent && last.Stamp <= s.turns.now
}

// restsOnOthers reports whether leaving a step out could leave half of a transfer or a move. The later write may have read its key.
func (s *sequencer) restsOnOthers(st *step) bool {
	blind := (st.op.Kind == record.Set || st.op.Kind == record.Del) && st.op.Cond == record.Always
	return !blind && slices.ContainsFunc(s.request, func(other step) bool { return other.op.Several })
}

// writesShielded reports whether an op of a script has changed a key that its node has declared with a Read.
// The script's client has gone, and another write of that key has got ahead.
func writesShielded(op *record.Op, result record.Result, declared []step) bool {
	if result.Status != record.Applied || !op.Kind.ChangesValue() || op.Kind == record.Open {
		return false
	}
	key := record.Owner(op.Key)
	return slices.ContainsFunc(declared, func(st step) bool { return st.op.Kind == record.Read && bytes.Equal(st.op.Key, key) })
}

// shows reports whether a step's key, or its member of the open collection, has the step's value.
func (s *sequencer) shows(st *step) bool {
	state := s.state(st)
	if record.IsRow(st.op.Key) {
		state = s.opened.head.Shown(s.opened.kind, state)
	}
	value, exists := state.Value(nil)
	return exists && state.Type() == record.TypeString && bytes.Equal(value, st.op.Value)
}

// spares reports whether a write keeps the value that it replaces as a conflict. A stream's rows have none.
// Such values take at most half of a request's room, so that they get no honest write refused.
func (s *sequencer) spares(st *step, state record.State) bool {
	spared := s.request[0].op.Spared
	if spared.Since == 0 || record.IsRow(st.op.Key) && s.opened.kind == record.TypeStream || s.builder.Size()-s.sizeBefore > maxEncodedBytes/2 {
		return false
	}
	return spared.Covers(state, record.Write{Dot: s.firstDot, Stamp: s.turns.farthest(), Writer: st.writer})
}

// spareMembers is spares for a write that replaces a whole collection, which has no record for each member.
// A member that the write makes again with the same value loses nothing.
func (s *sequencer) spareMembers(st *step) {
	remade := s.remade
	s.remade = nil
	if s.request[0].op.Spared.Since == 0 || st.op.Kind != record.Set && st.op.Kind != record.Del || st.op.WantOld {
		return
	}
	state := s.living(st).Clone()
	head, looked := state.Head(), 0
	if !head.Exists || !state.Meets(&st.op) || !s.spares(st, state) || s.overwrittenSince(st, state) {
		return
	}
	stays := map[string][]byte{}
	for _, member := range remade {
		stays[member.Name] = member.RowValue(head.Type)
	}
	for name := range s.draftOf(st.op.Key, &head).From("") {
		if looked >= min(MaxMovedMembers, s.spareWork(workSteps)/2) {
			break
		}
		looked++
		key := record.AppendRowKey(nil, head.Type, st.op.Key, name)
		_, isEntry := stream.RunOf(head.Type, []byte(name))
		row := head.Shown(head.Type, s.state(&step{op: record.Op{Key: key}}))
		was, _ := row.Value(nil)
		if value, ok := stays[name]; ok && bytes.Equal(value, was) {
			continue
		}
		if s.spares(st, row) && (isEntry || head.Type != record.TypeStream) {
			s.add(key, record.State{}, head.Displaced(head.Type, row))
		}
	}
	s.payFor(looked, workSteps, 0)
}
