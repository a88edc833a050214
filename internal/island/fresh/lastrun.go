package fresh

import (
	"slices"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// A lastEpoch is the one that a run of this node ended in. A node saves it as the epoch opens, so it covers
// the debts that came too late to be saved. Its records have no excuse in a later run, whoever brings them.
// The zero lastEpoch is an unknown one, which may have had any record.
type lastEpoch struct {
	host, standby string
	records       frontier.Frontier // all that it took over, or may ever order
}

func lastEpochOf(o *epoch.Opening) lastEpoch {
	return lastEpoch{o.Epoch.Host, o.Standby, o.Inherited().Union(o.Own())}
}

func (e lastEpoch) unknown() bool { return e.host == "" }

// among picks the records that e may have had.
func (e lastEpoch) among(records frontier.Frontier) frontier.Frontier {
	if e.unknown() {
		return records
	}
	return records.Intersect(e.records)
}

func (e lastEpoch) within(other lastEpoch) bool {
	return other.unknown() || !e.unknown() && other.records.Covers(e.records)
}

func (e lastEpoch) append(b []byte) []byte {
	return e.records.Append(wire.AppendBytes(wire.AppendBytes(b, e.host), e.standby))
}

func readLastEpoch(r *wire.Reader) lastEpoch { return lastEpoch{r.Text(), r.Text(), frontier.Read(r)} }

// lastEpochs is the list for the next run, if this one ends in o.
func (x *excuses) lastEpochs(o *epoch.Opening) []lastEpoch {
	if o.Epoch.None() {
		return x.earlier
	}
	now := lastEpochOf(o)
	var list []lastEpoch
	for _, e := range x.earlier { // one entry for each pair of leaders, however often the node restarts
		if e.host == now.host && e.standby == now.standby {
			now.records = now.records.Union(e.records)
		} else {
			list = append(list, e)
		}
	}
	return append(list, now)
}

// forgetMet drops the epochs whose host or standby this run has met. Each has all that its epoch saved, and has named it.
func (x *excuses) forgetMet() {
	x.earlier = slices.DeleteFunc(x.earlier, func(e lastEpoch) bool { return !x.stranger(e.host) || !x.stranger(e.standby) })
}

// Met reports whether this run has named all that a node held when it began.
func (b *Barrier) Met(id string) bool { return !b.excuses.stranger(id) }

// LastLeaders gives the host and the standby of each epoch that an earlier run ended in, unless this run has met one of them.
func (b *Barrier) LastLeaders() (pairs [][]string) {
	for _, e := range b.excuses.earlier {
		if !e.unknown() {
			pairs = append(pairs, []string{e.host, e.standby})
		}
	}
	return pairs
}

// mayHaveOwed picks the records of the epochs that are left.
func (x *excuses) mayHaveOwed(records frontier.Frontier) (owed frontier.Frontier) {
	for _, e := range x.earlier {
		owed = owed.Union(e.among(records))
	}
	return owed
}
