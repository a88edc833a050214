package order

import (
	"cmp"
	"slices"

	"atoll/internal/data/record"
)

// claim gives a write what keeps its session's write in doubt from undoing it; see record.Claim.
func (s *sequencer) claim(st *step) {
	turn, c := &s.turns.turn, &s.claiming
	if s.mayTurnUp == nil {
		s.mayTurnUp = func(c record.Claim) bool { return s.Roll.MayTurnUp(c.Node, c.Floor) }
	}
	st.op.Author, st.op.Open, st.op.Gone = cmp.Or(s.author(st.writer), record.Author(turn.Author)), s.mayTurnUp, s.Gone
	if s.doubt(&st.op); st.op.Kind != record.Incr {
		return
	}
	st.op.Claiming, c.New, c.Full = c, c.New[:0], false
	floor := s.turns.overwriteOf(st.op.Key) // a lost write needs no more than the claims of its session's moves
	if floor != 0 {
		s.want(record.NewClaim{Claim: record.Claim{Node: st.writer, Floor: floor}, Enough: floor})
	}
	for _, move := range turn.Left {
		node := record.Writer(move.Key)
		if floor != 0 && move.Floor > floor-turn.Life { // the token may have brought the doubt from there
			s.want(record.NewClaim{Claim: record.Claim{Node: node, Floor: floor}, Enough: floor})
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

// mayBeUndone reports whether one of the session's writes in doubt, whose key its token has dropped, could undo a request.
// A write is saved on two disks, so one node that is away has none to itself, unless it is solo. One that the session has left may be by now.
func (s *sequencer) mayBeUndone(steps []step) bool {
	floor := s.turns.turn.Overwrites.Unnamed()
	if floor == 0 {
		return false
	}
	isAway := func(node record.Writer) bool { return !s.Roll.Here(node) }
	if missing := s.Roll.Missing(); missing == 0 || missing == 1 && !s.Roll.SoloMissing() && !s.hasLeft(isAway) {
		return false
	}
	needsPin := func(st step) bool { // a new value outranks any write by its stamp
		return st.op.Kind.ChangesValue() && st.op.Kind != record.Set && st.op.Kind != record.Fill && !st.op.Replaces()
	}
	// The writes may be from long before the floor, so it is no help that their node was here at that time.
	const anyNode = 0
	return slices.ContainsFunc(steps, needsPin) && s.Roll.MayTurnUp(anyNode, floor)
}

// doubt gives an op the floors above its session's write in doubt, and says whose write that may be.
func (s *sequencer) doubt(op *record.Op) {
	turn := &s.turns.turn
	if op.Floor, op.ValueFloor, op.Doubts = s.turns.overwriteOf(op.Key), 0, nil; len(turn.Overwrites) == 0 {
		return
	}
	isRow, lost := record.IsRow(op.Key), s.lostFloor()
	op.Floor = max(op.Floor, lost)
	if op.Floor != 0 && op.Kind == record.Expire || op.Kind == record.Incr && !isRow || op.Merging.Pins() {
		op.ValueFloor = max(turn.Overwrites.OfValue(record.Owner(op.Key)), lost)
	}
	floor := max(op.Floor, op.ValueFloor)
	if floor == 0 || isRow && !op.Merging.Pins() {
		return
	}
	// The node's own floors are for all its connections. It has shown them every write that it has confirmed.
	op.Doubts = []record.Claim{{Node: s.turns.node, Floor: floor}}
	for _, move := range turn.Left {
		node := record.Writer(move.Key)
		op.Doubts = append(op.Doubts, record.Claim{Author: s.author(node), Node: node, Floor: floor})
	}
	op.Doubts = slices.DeleteFunc(op.Doubts, func(c record.Claim) bool { return !s.Roll.MayTurnUp(c.Node, c.Floor) })
}

// lostFloor is above the writes that the session has sent on a lost connection, while they may turn up, and else 0. They may be to any key.
func (s *sequencer) lostFloor() int64 {
	floor := s.turns.turn.Overwrites.Lost()
	mayTurnUp := func(node record.Writer) bool { return s.Roll.MayTurnUp(node, floor) }
	if floor == 0 || !mayTurnUp(s.turns.node) && !s.hasLeft(mayTurnUp) {
		return 0
	}
	return floor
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
	if s.mayTurnUp(c.Claim) {
		s.claiming.New = append(s.claiming.New, c)
	}
}
