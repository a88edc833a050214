package epoch

import (
	"cmp"
	"slices"

	"atoll/internal/frontier"
	"atoll/internal/wire"
)

// maxDropped is how many lost standbys an island remembers, of those that have yet to return.
const maxDropped = 16

// Dropped is what a host had proposed, and its standby had not confirmed, when it sealed its epoch. The host
// syncs second, so that epoch saved none of it. If the island goes on without the standby, these records must
// never take effect there: their conditions were tested on states that later writes have built on or replaced.
type Dropped struct {
	Epoch   uint64 // its number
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
	slices.SortStableFunc(o.Dropped, func(a, b Dropped) int { return cmp.Compare(b.Epoch, a.Epoch) })
	o.Dropped = o.Dropped[:min(len(o.Dropped), maxDropped)]
}

// ForgetReused takes off o's list the records that never reached their standby, if o goes on
// from where that one's log ended. It gives their numbers to new records. Call it once Start is known.
func (o *Opening) ForgetReused() {
	o.Dropped = slices.DeleteFunc(o.Dropped, func(d Dropped) bool { return d.Records.Has(o.Start) })
}

// DroppedSince is what the hosts of the epochs from a number on have dropped.
func DroppedSince(list []Dropped, number uint64) (records frontier.Frontier) {
	for _, d := range list {
		if d.Epoch >= number {
			records = records.Union(d.Records)
		}
	}
	return records
}

// Append appends the encoding of d.
func (d Dropped) Append(b []byte) []byte {
	return d.Records.Append(wire.AppendBytes(wire.AppendUint(b, d.Epoch), d.Standby))
}

// ReadDropped reads what Dropped.Append wrote.
func ReadDropped(r *wire.Reader) Dropped { return Dropped{r.Uint(), r.Text(), frontier.Read(r)} }
