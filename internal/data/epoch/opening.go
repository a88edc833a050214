package epoch

import (
	"math"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// An Opening announces an epoch to its island.
type Opening struct {
	Epoch   Epoch
	Standby string
	Start   frontier.Dot // of the first record that the host will order
	// Parents are the epochs that the island's members followed before. There
	// is one after a failover, and one per island after a merge.
	Parents []Parent
	// Partial is nil unless the host has no whole copy, which happens only in an island with no keeper.
	Partial *Partial
	// HostLacks is the part of Inherited that the host had yet to get.
	HostLacks frontier.Frontier
	// Rivals are calls that members had answered before this one, and whose callers have not reported. They may have opened.
	Rivals  []Epoch
	Dropped []Dropped // the latest first
	// Continues is the host's last epoch, if no island can list what it dropped there. Otherwise it is none.
	Continues Epoch
	// Earlier is how far below this one the number of its run's first epoch is; see Run.
	Earlier uint64
	// WaitedOut says that the host has heard nothing of the last one's side for so long that the split is real.
	WaitedOut bool
}

// Partial describes a run of epochs whose hosts had no whole copy. They know
// only the keys that they have written themselves.
type Partial struct {
	Written frontier.Frontier
	Since   int64 // the mesh time when the first of them opened
}

// The origins of such epochs share their first 12 bits, so that any node can tell their records. Their 52 others keep them apart.
const partialMark, partialShift = 0xa71, 52

// PartialOrigin makes a random origin one for such an epoch.
func PartialOrigin(random frontier.Origin) frontier.Origin {
	return partialMark<<partialShift | random&(1<<partialShift-1)
}

// IsPartial is true of those, and of one other origin in 4,096.
func IsPartial(o frontier.Origin) bool { return o>>partialShift == partialMark }

// Append appends the encoding of p, which may be nil.
func (p *Partial) Append(b []byte) []byte {
	if b = wire.AppendBool(b, p != nil); p == nil {
		return b
	}
	return wire.AppendInt(p.Written.Append(b), p.Since)
}

// ReadPartial reads what Partial.Append wrote.
func ReadPartial(r *wire.Reader) *Partial {
	if !r.Bool() {
		return nil
	}
	return &Partial{frontier.Read(r), r.Int()}
}

// A Parent is what a new host learned about one earlier epoch.
type Parent struct {
	Epoch Epoch // none for members that had followed no epoch since they started
	// Sealed says that its host or standby has stopped, so it saves no more writes.
	Sealed    bool
	Hosted    bool  // its host has reported, in that role
	Marks     Marks // if Sealed
	Holders   []Holder
	Ancestors []Ancestor
}

// Own is every record that the epoch's host has ordered or ever will.
func (o *Opening) Own() frontier.Frontier {
	return frontier.Of(frontier.Range{Origin: o.Start.Origin, First: o.Start.Seq, Last: math.MaxInt64})
}

// Before is the part of its origin that the host must hold before it appends.
func (o *Opening) Before() frontier.Range {
	return frontier.Range{Origin: o.Start.Origin, First: 1, Last: o.Start.Seq - 1}
}

// Parent finds e among the parents, or returns nil.
func (o *Opening) Parent(e Epoch) *Parent {
	for i := range o.Parents {
		if o.Parents[i].Epoch == e {
			return &o.Parents[i]
		}
	}
	return nil
}

// Seals reports whether e was sealed before o opened.
func (o *Opening) Seals(e Epoch) bool {
	p := o.Parent(e)
	return p != nil && p.Sealed
}

// Inherited is all that the holders of all parents had.
func (o *Opening) Inherited() (all frontier.Frontier) {
	for i := range o.Parents {
		all = all.Union(o.Parents[i].Position())
	}
	return all
}

// Hosted is the part of Inherited from epochs that had their host to the end.
func (o *Opening) Hosted() (all frontier.Frontier) {
	for _, p := range o.Parents {
		if p.Hosted {
			all = all.Union(p.Position())
		}
	}
	return all
}

// Position is all that the parent's holders had.
func (p *Parent) Position() frontier.Frontier { return HeldBy(p.Holders) }

// Append appends the encoding of o.
func (o *Opening) Append(b []byte) []byte {
	b = o.Start.Append(wire.AppendBytes(o.Epoch.Append(b), o.Standby))
	b = o.HostLacks.Append(o.Partial.Append(wire.AppendList(b, o.Parents, Parent.append)))
	b = o.Continues.Append(wire.AppendList(wire.AppendList(b, o.Rivals, Epoch.Append), o.Dropped, Dropped.Append))
	return wire.AppendBool(wire.AppendUint(b, o.Earlier), o.WaitedOut)
}

// ReadOpening reads what Opening.Append wrote.
func ReadOpening(r *wire.Reader) *Opening {
	o := &Opening{Read(r), r.Text(), frontier.ReadDot(r), wire.ReadList(r, readParent), ReadPartial(r), frontier.Read(r),
		wire.ReadList(r, Read), wire.ReadList(r, ReadDropped), Read(r), r.Uint(), r.Bool()}
	if o.Earlier > o.Epoch.Number || o.Start.Seq == 0 || o.Start.Seq > math.MaxInt64 {
		r.Fail()
	}
	return o
}

func (p Parent) append(b []byte) []byte {
	b = p.Marks.Append(wire.AppendBool(wire.AppendBool(p.Epoch.Append(b), p.Sealed), p.Hosted))
	return wire.AppendList(wire.AppendList(b, p.Holders, Holder.Append), p.Ancestors, Ancestor.Append)
}

func readParent(r *wire.Reader) Parent {
	return Parent{Read(r), r.Bool(), r.Bool(), ReadMarks(r), wire.ReadList(r, ReadHolder), wire.ReadList(r, ReadAncestor)}
}

// Solo reports whether the host is alone, and stands by for itself.
func (o *Opening) Solo() bool { return o.Standby != "" && o.Standby == o.Epoch.Host }
