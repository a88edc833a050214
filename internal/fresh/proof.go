package fresh

import (
	"time"

	"atoll/internal/epoch"
	"atoll/internal/frontier"
	"atoll/internal/wire"
)

// A Proof says that Holds had every write that its epoch saved before AsOf.
type Proof struct {
	Epoch    epoch.Tag
	Serial   uint64        // rises within an epoch, from 1
	AsOf     time.Duration // on this node's boot clock; the true moment was no earlier
	Holds    frontier.Frontier
	Mirrored bool // the standby has all of Holds too
	MeshTime Reading

	Sure   bool              // the host knows of no other epoch that may be saving, real splits apart
	Beyond []epoch.Holder    // what members have that the host lacks
	Waived frontier.Frontier // the host's debt to the other side of a split
}

func (p Proof) encode() []byte {
	b := wire.AppendInt(wire.AppendUint(p.Epoch.Message(wire.KindProof), p.Serial), int64(p.AsOf))
	b = p.MeshTime.Append(wire.AppendBool(p.Holds.Append(b), p.Mirrored))
	return p.Waived.Append(wire.AppendList(wire.AppendBool(b, p.Sure), p.Beyond, epoch.Holder.Append))
}

func readProof(r *wire.Reader) (Proof, error) {
	p := Proof{epoch.ReadTag(r), r.Uint(), time.Duration(r.Int()), frontier.Read(r), r.Bool(), ReadReading(r),
		r.Bool(), wire.ReadList(r, epoch.ReadHolder), frontier.Read(r)}
	return p, r.Done()
}
