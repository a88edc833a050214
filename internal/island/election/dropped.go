package election

import (
	"slices"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/island/fresh"
	"atoll/internal/mesh/view"
)

// A former standby must discard what its island has gone on without, before it reports its tail to a call. See epoch.Dropped.
// The caller may be that standby, or have been away with it. So every member reports the list that it knows,
// and a caller that learns too late of such a tail calls again.

// Dropped is the list of the last epoch that this node followed, in this boot or an earlier one.
func (e *Elector) Dropped() []epoch.Dropped {
	if e.following.Epoch.None() {
		return e.ResumedDropped
	}
	return e.following.Dropped
}

// callsWithout is the list that goes with a call.
func (e *Elector) callsWithout() []epoch.Dropped { return slices.Concat(e.Dropped(), e.learned) }

// roomForRival reports whether two known nodes are left beside a host and its standby, or a solo one.
func (e *Elector) roomForRival() bool {
	known := len(e.view.Members) + e.view.Absent
	return known >= 4 || known == 3 && (e.view.SoloAbsent || slices.ContainsFunc(e.view.Members, (*view.Advert).Solo))
}

// noteOverslept comes before a call. Two others may have gone on without what a host dropped on waking, so it does too.
func (e *Elector) noteOverslept() {
	if !e.overslept || e.role != hosting || !e.roomForRival() {
		return
	}
	e.Node.Seal()
	for _, d := range e.Node.Dropped() {
		if len(d.Records) > 0 && !slices.ContainsFunc(e.callsWithout(), d.Equal) {
			e.learned = append(e.learned, d)
		}
	}
}

// noteDropped leaves out what a host has only just dropped: no epoch has gone on without that, and the next may take it over.
// That is not so if the host has overslept.
func (c *call) noteDropped(p report) {
	for _, d := range p.dropped {
		if (d.Epoch != p.followed || p.overslept && c.roomForRival) && !slices.ContainsFunc(c.dropped, d.Equal) {
			c.dropped = append(c.dropped, d)
		}
	}
}

// unheeded is what the call did not list, and its standby has reported though it could discard it.
func (e *Elector) unheeded() (list []epoch.Dropped) {
	if e.call == nil {
		return nil
	}
	listed := e.callsWithout()
	for _, d := range e.call.dropped {
		p := e.call.reports[d.Standby]
		if !slices.ContainsFunc(listed, d.Equal) && !p.followed.After(d.Epoch) && len(p.from.Position.Intersect(d.Records)) > 0 {
			list = append(list, d)
		}
	}
	return list
}

// settled reports whether the standby has moved on to a later epoch, and so has dealt with its tail for good.
func (e *Elector) settled(d epoch.Dropped) bool {
	m := e.view.Member(d.Standby)
	return m != nil && m.DiskOK && fresh.Followed(m).After(d.Epoch)
}

// continued is the epoch that this node has hosted until o, unless o or another caller lists what it dropped there.
func (e *Elector) continued(o *epoch.Opening) epoch.Epoch {
	last := e.following.Epoch
	if e.role != hosting || e.toldAnother || slices.ContainsFunc(o.Dropped, func(d epoch.Dropped) bool { return d.Epoch == last }) {
		return epoch.Epoch{}
	}
	return last
}

// loseBatons gives up the logs that end in dropped records, since they would go on after a gap.
func (e *Elector) loseBatons(dropped []epoch.Dropped) {
	records := epoch.DroppedSince(dropped, epoch.Epoch{})
	e.spares = slices.DeleteFunc(e.spares, func(b baton) bool { return records.Has(frontier.Dot{Origin: b.next.Origin, Seq: b.next.Seq - 1}) })
}
