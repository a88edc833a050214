package order

import (
	"slices"

	"atoll/internal/data/record"
	"atoll/internal/data/stream"
)

// overwrittenSince reports whether a write whose client has gone goes before another node's SET or DEL of its key, which then hides it.
// It has waited in its node, so its app may have moved on with no token. That node puts its own writes in order.
func (s *sequencer) overwrittenSince(st *step, state record.State) bool {
	turn := s.turns.turn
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
func (s *sequencer) spareMembers(st *step) {
	if s.request[0].op.Spared.Since == 0 || st.op.Kind != record.Set && st.op.Kind != record.Del || st.op.WantOld {
		return
	}
	state := s.living(st).Clone()
	head, looked := state.Head(), 0
	if !head.Exists || !state.Meets(&st.op) || !s.spares(st, state) || s.overwrittenSince(st, state) {
		return
	}
	for name := range s.draftOf(st.op.Key, &head).From("") {
		if looked >= min(MaxMovedMembers, s.spareWork(workSteps)/2) {
			break
		}
		looked++
		key := record.AppendRowKey(nil, head.Type, st.op.Key, name)
		_, isEntry := stream.RunOf(head.Type, []byte(name))
		if row := head.Shown(head.Type, s.state(&step{op: record.Op{Key: key}})); s.spares(st, row) && (isEntry || head.Type != record.TypeStream) {
			s.add(key, record.State{}, head.Displaced(head.Type, row))
		}
	}
	s.payFor(looked, workSteps, 0)
}
