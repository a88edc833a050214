package fresh

import (
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// A Proof says that Holds had every write that its epoch saved before AsOf.
type Proof struct {
	Epoch    epoch.Tag
	Serial   uint64        // rises within an epoch, from 1
	Extra    uint64        // counts those since the regular one of that Serial; see wishes.go
	AsOf     time.Duration // on this node's boot clock; the true moment was no earlier
	Holds    frontier.Frontier
	Mirrored bool // the standby has all of Holds too
	MeshTime Reading

	// Silence is how long before AsOf some members, unheard since, can have begun to save writes of their own.
	Silence time.Duration
	Sure    bool              // the host knows its island, and Holds, Waived and Owed have all that it knows of
	Split   bool              // enough known nodes to be an island are out of its view
	Waived  frontier.Frontier // the host's debt to the other side of a split
	Owed    frontier.Frontier // what it has yet to get from its own island
	Skipped frontier.Frontier // what its opening lists, and it began without
	Losers  bool              // a member may have some; see losers.go
}

func (p Proof) encode() []byte {
	b := wire.AppendInt(wire.AppendUint(p.Epoch.Message(wire.KindProof), p.Serial), int64(p.AsOf))
	b = p.MeshTime.Append(wire.AppendBool(p.Holds.Append(b), p.Mirrored))
	b = p.Owed.Append(p.Waived.Append(wire.AppendBool(wire.AppendBool(wire.AppendInt(b, int64(p.Silence)), p.Sure), p.Split)))
	if b = wire.AppendBool(p.Skipped.Append(b), p.Losers); p.Extra > 0 {
		b = wire.AppendUint(b, p.Extra)
	}
	return b
}

// follows compares two proofs of one epoch.
func (p Proof) follows(last Proof) bool {
	return p.Serial > last.Serial || p.Serial == last.Serial && p.Extra > last.Extra
}

func readProof(r *wire.Reader) (Proof, error) {
	p := Proof{epoch.ReadTag(r), r.Uint(), 0, time.Duration(r.Int()), frontier.Read(r), r.Bool(), ReadReading(r),
		time.Duration(r.Int()), r.Bool(), r.Bool(), frontier.Read(r), frontier.Read(r), frontier.Read(r), r.Bool()}
	if r.Len() > 0 {
		p.Extra = r.Uint()
	}
	return p, r.Done()
}
