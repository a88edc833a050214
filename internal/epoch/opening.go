package epoch

import (
	"maps"
	"math"
	"slices"

	"atoll/internal/frontier"
	"atoll/internal/wire"
)

// An Opening announces an epoch to its island.
type Opening struct {
	Epoch   Epoch
	Standby string
	Origin  frontier.Origin // the log that the host appends to, from 1
	// Parents are the epochs that the island's members followed before. There
	// is one after a failover, and one per island after a merge.
	Parents []Parent
}

// A Parent is what a new host learned about one earlier epoch.
type Parent struct {
	Epoch Epoch // none for members that had followed no epoch since they started
	// Sealed says that its host or standby has stopped, so it saves no more writes.
	Sealed  bool
	Marks   Marks // if Sealed
	Holders []Holder
}

// A Holder is a process that had these records when the epoch opened. Others
// wait for them only while it is in their view: after that, the records belong
// to another island.
type Holder struct {
	Node     string
	Boot     uint64
	Position frontier.Frontier
}

// Marks give, for each requester's ticket, the last request that an epoch may
// have ordered. A later one will never take effect, and is safe to send again.
type Marks map[uint64]uint64

// Own is every record that the epoch's host has ordered or ever will.
func (o *Opening) Own() frontier.Frontier {
	return frontier.Of(frontier.Range{Origin: o.Origin, First: 1, Last: math.MaxInt64})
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

// Position is all that the parent's holders had.
func (p *Parent) Position() frontier.Frontier {
	var all frontier.Frontier
	for _, h := range p.Holders {
		all = all.Union(h.Position)
	}
	return all
}

// Append appends the encoding of o.
func (o *Opening) Append(b []byte) []byte {
	b = wire.AppendFixed(wire.AppendBytes(o.Epoch.Append(b), o.Standby), uint64(o.Origin))
	return wire.AppendList(b, o.Parents, Parent.append)
}

// ReadOpening reads what Opening.Append wrote.
func ReadOpening(r *wire.Reader) *Opening {
	return &Opening{Read(r), r.Text(), frontier.Origin(r.Fixed()), wire.ReadList(r, readParent)}
}

func (p Parent) append(b []byte) []byte {
	b = p.Marks.Append(wire.AppendBool(p.Epoch.Append(b), p.Sealed))
	return wire.AppendList(b, p.Holders, Holder.Append)
}

func readParent(r *wire.Reader) Parent {
	return Parent{Read(r), r.Bool(), ReadMarks(r), wire.ReadList(r, ReadHolder)}
}

// Append appends the encoding of h.
func (h Holder) Append(b []byte) []byte {
	return h.Position.Append(wire.AppendFixed(wire.AppendBytes(b, h.Node), h.Boot))
}

// ReadHolder reads what Holder.Append wrote.
func ReadHolder(r *wire.Reader) Holder { return Holder{r.Text(), r.Fixed(), frontier.Read(r)} }

// Append appends the encoding of m.
func (m Marks) Append(b []byte) []byte {
	return wire.AppendList(b, slices.Sorted(maps.Keys(m)), func(ticket uint64, b []byte) []byte {
		return wire.AppendUint(wire.AppendFixed(b, ticket), m[ticket])
	})
}

// ReadMarks reads what Marks.Append wrote.
func ReadMarks(r *wire.Reader) Marks {
	m := Marks{}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		ticket := r.Fixed()
		m[ticket] = r.Uint()
	}
	return m
}
