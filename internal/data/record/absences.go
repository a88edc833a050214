package record

import (
	"maps"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// Absences says what the nodes that are away cannot have, and what they are known to have. So a life
// can go while some are away. Hosts log it in notes, which merge as the floor does. It is never changed in place.
//
// A host claims that a node gets nothing more of its log. Nobody can promise that, so each node
// that has had a link with the absent one reports the meeting before it answers a roll call.
// A meeting voids every claim that was made without word of it. See journal/decisions/when-a-life-may-go.md.
type Absences struct {
	meetings frontier.Frontier // each log up to its last report of one
	claims   map[string]claim  // by node

	// heard has what some nodes held, at a time when all their own writes were among needs.
	heard map[string]frontier.Frontier
	needs frontier.Frontier
}

// A claim says that a node lacks some records, unless it was in a meeting that is not among these.
type claim struct{ meetings, untold frontier.Frontier }

// NoAbsences says nothing: any node may have any record.
var NoAbsences = &Absences{}

// A node with no claim may have been in every meeting.
func (a *Absences) claimOn(node string) claim {
	if c, ok := a.claims[node]; ok {
		return c
	}
	return claim{meetings: a.meetings}
}

func (c claim) join(d claim) claim {
	joined := claim{meetings: c.meetings.Union(d.meetings)}
	for _, part := range []claim{c, d} {
		if part.meetings.Covers(joined.meetings) {
			joined.untold = joined.untold.Union(part.untold)
		}
	}
	return joined
}

// Join has all that a or b knows.
func (a *Absences) Join(b *Absences) *Absences {
	joined := &Absences{a.meetings.Union(b.meetings), map[string]claim{}, map[string]frontier.Frontier{}, a.needs.Union(b.needs)}
	for _, part := range []*Absences{a, b} {
		for node := range part.claims {
			if c := a.claimOn(node).join(b.claimOn(node)); len(c.untold) > 0 {
				joined.claims[node] = c
			}
		}
		for node, held := range part.heard {
			joined.heard[node] = held.Union(joined.heard[node])
		}
	}
	return joined
}

// Claimed lists, in order, the nodes that are said to lack some records.
func (a *Absences) Claimed() []string { return slices.Sorted(maps.Keys(a.claims)) }

// HasClaims reports whether there is such a node.
func (a *Absences) HasClaims() bool { return len(a.claims) > 0 }

// Untold is the records that a node lacks, once every other that may have them has vouched for that.
func (a *Absences) Untold(node string) frontier.Frontier { return a.claims[node].untold }

// Claims reports whether a node is said to lack the rest of a log.
func (a *Absences) Claims(node string, log frontier.Origin) bool {
	return a.Untold(node).Has(frontier.Dot{Origin: log, Seq: endOfLog})
}

// Heard is what a node held at a time when all its writes were among some records.
func (a *Absences) Heard(node string, held frontier.Frontier) frontier.Frontier {
	if !held.Covers(a.needs) {
		return nil
	}
	return a.heard[node]
}

// endOfLog is past any record.
const endOfLog = 1 << 56

// What an op on the Absences says, in its Delta.
const (
	saysMet = iota
	saysAway
	saysHeard
)

func absencesOp(says int64, value []byte) Op {
	return Op{Kind: RaiseFloor, Key: OfAbsences.Key(), Delta: says, Value: value}
}

// MetOp reports that any node but some may have any record so far.
func MetOp(spared []string) Op { return absencesOp(saysMet, wire.AppendTexts(nil, spared)) }

// AwayOp claims that some nodes get no later record of the host's log.
func AwayOp(nodes []string) Op { return absencesOp(saysAway, wire.AppendTexts(nil, nodes)) }

// HeardOp notes what some nodes held at a time when all their writes were among needs.
func HeardOp(heard map[string]frontier.Frontier, needs frontier.Frontier) Op {
	return absencesOp(saysHeard, (&Absences{heard: heard, needs: needs}).Append(nil))
}

// Note is what the record at dot adds to a, for one of those ops.
func (a *Absences) Note(op *Op, dot frontier.Dot) []byte {
	if op.Delta == saysHeard {
		return op.Value
	}
	note := &Absences{claims: map[string]claim{}}
	if op.Delta == saysMet {
		note.meetings = a.meetings.Add(upTo(dot))
	}
	for _, node := range wire.NewReader(op.Value).Texts() {
		c := a.claimOn(node)
		if op.Delta == saysAway {
			c.untold = frontier.Of(frontier.Range{Origin: dot.Origin, First: dot.Seq + 1, Last: endOfLog})
		}
		note.claims[node] = c
	}
	return note.Append(nil)
}

// Append appends the encoding of a. Nodes that left together share their bytes.
func (a *Absences) Append(b []byte) []byte {
	b = appendByNode(a.needs.Append(a.meetings.Append(b)), a.claims, func(c claim, b []byte) []byte {
		return c.untold.Append(c.meetings.Append(b))
	})
	return appendByNode(b, a.heard, frontier.Frontier.Append)
}

// ReadAbsences is the reverse of Append.
func ReadAbsences(r *wire.Reader) *Absences {
	a := &Absences{meetings: frontier.Read(r), needs: frontier.Read(r)}
	a.claims = readByNode(r, func(r *wire.Reader) claim { return claim{frontier.Read(r), frontier.Read(r)} })
	a.heard = readByNode(r, frontier.Read)
	return a
}

func appendByNode[T any](b []byte, byNode map[string]T, encode func(T, []byte) []byte) []byte {
	nodes := map[string][]string{}
	for _, node := range slices.Sorted(maps.Keys(byNode)) {
		value := string(encode(byNode[node], nil))
		nodes[value] = append(nodes[value], node)
	}
	return wire.AppendList(b, slices.Sorted(maps.Keys(nodes)), func(value string, b []byte) []byte {
		return wire.AppendTexts(append(b, value...), nodes[value])
	})
}

func readByNode[T any](r *wire.Reader, read func(*wire.Reader) T) map[string]T {
	byNode := map[string]T{}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		value := read(r)
		for _, node := range r.Texts() {
			byNode[node] = value
		}
	}
	return byNode
}
