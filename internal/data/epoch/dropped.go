package epoch

import (
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// Dropped is what a host had proposed, and its standby had not confirmed, when it sealed its epoch. The host
// syncs second, so that epoch saved none of it. If the island goes on without the standby, these records must
// never take effect there: their conditions were tested on states that later writes have built on or replaced.
type Dropped struct {
	Epoch   Epoch
	Standby string
	Records frontier.Frontier
}

// Equal reports whether both are of the same records.
func (d Dropped) Equal(other Dropped) bool { return slices.Equal(d.Records, other.Records) }

// NoteDropped adds to o's list, which leaves out what o has taken over after all. Call it once the parents are known.
func (o *Opening) NoteDropped(more []Dropped) {
	for _, d := range more {
		if !slices.ContainsFunc(o.Dropped, d.Equal) && len(d.Records) > 0 && len(d.Records.Intersect(o.Inherited())) == 0 {
			o.Dropped = append(o.Dropped, d)
		}
	}
	slices.SortStableFunc(o.Dropped, func(a, b Dropped) int { return b.Epoch.Compare(a.Epoch) })
}

// ForgetReused takes off o's list the records that never reached their standby, if o goes on
// from where that one's log ended. It gives their numbers to new records. Call it once Start is known.
func (o *Opening) ForgetReused() {
	o.Dropped = slices.DeleteFunc(o.Dropped, func(d Dropped) bool { return d.Records.Has(o.Start) })
}

// DroppedSince is what the hosts of the epochs from first on have dropped. An older disk gives only
// an epoch's number, and then none with that number counts: two islands' epochs can share one.
func DroppedSince(list []Dropped, first Epoch) (records frontier.Frontier) {
	for _, d := range list {
		if d.Epoch.Number > first.Number || first.Host != "" && !first.After(d.Epoch) {
			records = records.Union(d.Records)
		}
	}
	return records
}

// Append appends the encoding of d.
func (d Dropped) Append(b []byte) []byte {
	return d.Records.Append(wire.AppendBytes(d.Epoch.Append(b), d.Standby))
}

// ReadDropped reads what Dropped.Append wrote.
func ReadDropped(r *wire.Reader) Dropped { return Dropped{Read(r), r.Text(), frontier.Read(r)} }
