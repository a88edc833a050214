package cache

import (
	"errors"
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/storage/store"
)

// A plain SET may go to a copy that lacks what this node or its session has seen, because it is the
// later write. But some stamps are ahead of the clock. So each source tells its caches of
// those, and such a SET is lifted above them.

// leadSlack, in milliseconds, is what the delay of a reading of the clock explains. No source changes that fast.
const leadSlack = 100

// farLead, in milliseconds, is more than a floor's. Such a stamp may still be ahead after a crash, so results wait until it is saved.
const farLead = 2500

var errUnsavedLead = errors.New("a stamp that is far ahead has yet to be saved")

// FarLeads counts those that sources have told of.
func (f *Front) FarLeads() uint64 { return f.farLeads }

// gatherLeads takes in those of the node's own copy, and returns the time past which a stamp is ahead.
func (f *Front) gatherLeads(now time.Duration) int64 {
	ahead := f.MeshTime(now) + leadSlack
	f.Replica.Store().CopyLeads(&f.leads, ahead)
	return ahead
}

// outrank lifts an app's write above all that its keys can have had, unless the source is sure to have that.
// It is not for a relay, since only the app's node may raise a request's top.
func (f *Front) outrank(j *job) {
	if j.ops == nil || j.hops > 0 || j.ops[0].Turn.None() {
		return
	}
	turn := j.ops[0].Turn
	for i := range j.ops {
		if lead := f.leads.Of(j.ops[i].Key); lead > 0 {
			turn.RaiseKey(j.ops[i].Key, lead+1)
		}
	}
	lasting := f.source.Whole && (!f.Remote() || f.keeper.lasting)
	if len(turn.Keys) > 0 && !(lasting && f.Held().Covers(f.raise(j).floor)) {
		j.ops[0].Turn.Keys = turn.Keys
	}
}

// appendLeads tells a peer those that it has not been told.
func (f *Front) appendLeads(b []byte, told *store.Leads) []byte {
	for group, stamp := range f.leads.After(f.gatherLeads(f.now)) {
		if told.Raise(group, stamp) {
			b = wire.AppendInt(wire.AppendUint(b, uint64(group)+1), stamp)
		}
	}
	return append(b, 0)
}

// AppendLeads saves them for the node's next run. A copy of its own has the stamps themselves.
func (f *Front) AppendLeads(b []byte) []byte {
	if f.Direct() {
		return append(b, 0)
	}
	return f.appendLeads(b, &store.Leads{})
}

// ReadLeads takes in a source's, or those of the node's last run.
func (f *Front) ReadLeads(r *wire.Reader) {
	for group := r.Uint(); group > 0; group = r.Uint() {
		if group > store.LeadGroups {
			r.Fail()
			return
		}
		if stamp := r.Int(); f.leads.Raise(int(group-1), stamp) && stamp > f.MeshTime(f.now)+farLead {
			f.farLeads++
		}
	}
}
