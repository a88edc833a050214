package order

import (
	"atoll/internal/data/record"
)

// claim gives a write what keeps its session's SET from replacing a later increment; see record.Claim.
func (s *sequencer) claim(st *step) {
	turn, c := &s.turns.turn, &s.claiming
	if s.doubt(&st.op); st.op.Kind != record.Incr {
		st.op.Author = s.author(st.writer)
		return
	}
	if c.Open == nil {
		c.Open = func(c record.Claim) bool { return s.Roll.MayTurnUp(c.Node, c.Floor) }
	}
	st.op.Claiming, c.New, c.Full = c, c.New[:0], false
	if st.op.Floor != 0 {
		s.want(record.NewClaim{Claim: record.Claim{Node: st.writer, Floor: st.op.Floor}, Enough: st.op.Floor})
	}
	for _, move := range turn.Left {
		node := record.Writer(move.Key)
		if st.op.Floor != 0 && move.Floor > st.op.Floor-turn.Life { // the token may have brought the doubt from there
			s.want(record.NewClaim{Claim: record.Claim{Node: node, Floor: st.op.Floor}, Enough: st.op.Floor})
		}
		if turn.Session == 0 {
			continue
		}
		// The SET came before the move, but by another island's clock.
		own := record.NewClaim{Claim: record.Claim{Author: s.author(node), Node: node, Floor: min(move.Floor, turn.At) + floorSlack}}
		if own.Routine = s.Roll.Here(node); move.Floor <= turn.At {
			own.Enough = own.Floor
		}
		s.want(own)
	}
}

// doubt gives an op the floor above its session's write in doubt.
func (s *sequencer) doubt(op *record.Op) {
	op.Floor, op.Pins = s.turns.overwriteOf(op.Key), true
	if op.Floor != 0 && op.Kind == record.Expire || op.Kind == record.Incr && !record.IsRow(op.Key) || op.Merging == record.Amends {
		if op.ValueFloor = s.turns.turn.Overwrites.OfValue(record.Owner(op.Key)); op.ValueFloor != 0 {
			op.Doubter = s.turns.doubter()
		}
	}
}

// doubter is nil if the session's token may have forgotten a node that it used.
func (t *turns) doubter() *record.Doubter {
	if t.turn.Left.Full() {
		return nil
	}
	d := record.DoubterOf(t.turn.Session, t.node)
	for _, move := range t.turn.Left {
		d = d.With(record.Writer(move.Key))
	}
	return &d
}

// author is that of the session's writes through a node.
func (s *sequencer) author(node record.Writer) record.Author {
	return record.AuthorOf(s.turns.turn.Session, node)
}

// checkClaims refuses an increment that has found no room for its claim. There is some once the nodes that it is about are back.
func (s *sequencer) checkClaims(op *record.Op) {
	if op.Claiming != nil && op.Claiming.Full {
		s.veto = record.Unmerged
	}
}

func (s *sequencer) want(c record.NewClaim) {
	if s.claiming.Open(c.Claim) {
		s.claiming.New = append(s.claiming.New, c)
	}
}
