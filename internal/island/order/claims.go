package order

import "atoll/internal/data/record"

// claim gives a write what keeps its session's SET from replacing a later increment; see record.Claim.
func (s *sequencer) claim(st *step) {
	turn, c := &s.turns.turn, &s.claiming
	if st.op.Floor = s.turns.overwriteOf(st.op.Key); st.op.Kind != record.Incr {
		st.op.Author = record.AuthorOf(turn.Session, st.writer)
		return
	}
	if c.Open == nil {
		c.Open = func(c record.Claim) bool { return s.Roll.MayTurnUp(c.Node, c.Floor) }
	}
	st.op.Claiming, c.New = c, c.New[:0]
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
		own := record.NewClaim{Claim: record.Claim{Author: record.AuthorOf(turn.Session, node), Node: node, Floor: min(move.Floor, turn.At) + floorSlack}}
		if own.Routine = s.Roll.Here(node); move.Floor <= turn.At {
			own.Enough = own.Floor
		}
		s.want(own)
	}
}

func (s *sequencer) want(c record.NewClaim) {
	if s.claiming.Open(c.Claim) {
		s.claiming.New = append(s.claiming.New, c)
	}
}
