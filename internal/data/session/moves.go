package session

import "slices"

// Moves has when a session left each of its last nodes, by record.Writer. It may have sent
// a SET there and had no answer, which nobody would then doubt; see record.Claim.
type Moves Floors

// maxMoves is how many a token keeps.
const maxMoves = 8

// UsedAt is t once a node has given it or taken it on. process is that node's, and meshTime is 0 if it has no clock yet.
func (t Token) UsedAt(node uint32, process uint64, meshTime int64) Token {
	if meshTime == 0 {
		meshTime = maxFloor // any time before its next write
	}
	restarted := t.Process != 0 && t.Process != process // it has forgotten its doubts
	if t.Node != 0 && (t.Node != node || restarted) {
		t.Left = t.Left.join(KeyFloor{t.Node, meshTime})
	}
	t.Node, t.Left = node, slices.Clone(t.Left)
	for i := range t.Left {
		t.Left[i].Floor = min(t.Left[i].Floor, meshTime) // it may be from another island's clock
	}
	return t
}

func (m Moves) join(more ...KeyFloor) Moves {
	return Moves(Floors(m).with(more...).highest(maxMoves))
}

// AttemptedElsewhere reports whether the session has an attempt under an ID in doubt, perhaps at a node that it has left; see Token.Attempted.
func (t Turn) AttemptedElsewhere(id []byte) bool { return len(t.Left) > 0 && t.Overwrites.Of(id) != 0 }
