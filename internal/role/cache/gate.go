package cache

import (
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/frontier"
	"atoll/internal/data/refusal"
)

// readThroughGate answers a read from a fresh copy, or reports that it must wait.
func (f *Front) readThroughGate(now time.Duration, j *job, held frontier.Frontier, partial bool) bool {
	gate, own := f.Lease.Gate(), f.Replica.Store()
	tear := gate.Tear(j.unmendable())
	var found []*collection.Found
	if j.queries != nil {
		found = f.selectLocally(now, j, tear)
	} else if tear != nil {
		own.GetStates(j.keys, tear.Add)
	}
	if j.spared = nil; j.query == nil && !j.part.Take { // a listing or a snapshot may have any key
		j.spared = gate.Spared(own, j.keys, j.conflicts)
	}
	if late := gate.Late(); len(late) == 0 {
		f.pulled = nil
	} else if !j.spared.Covers(late) && f.pullable(j) && !partial {
		spared, waits := f.sparedByPulls(now, j, late, func(i int) frontier.Frontier { return gate.Spared(own, j.keys[i:i+1], false) })
		if waits {
			return false
		}
		if j.spared, j.noHistory = j.spared.Union(spared), true; tear != nil {
			tear.Carried = spared
		}
	}
	overdue := f.overdueKeys(now, j)
	switch torn := tear != nil && tear.Torn(f.Replica.Seen()); {
	case !j.spared.Covers(gate.Late()):
		f.end(now, j, refusedAs(refusal.OnItsWay))
	case torn && tear.Mending() && now-j.arrived < floorWait:
		return false
	case torn:
		f.end(now, j, refusedAs(refusal.OutOfStep))
	case len(found) < len(j.queries):
		return false
	case len(overdue) > 0:
		return f.endFirst(now, j, overdue)
	case j.query != nil:
		return f.listLocally(now, j, held)
	case j.conflicts && !partial && !j.noHistory:
		return f.inspectLocally(now, j, held)
	case found != nil:
		f.finish(now, j, f.withFound(j, held, found), f.Replica.Seen(), partial)
	default:
		f.finish(now, j, f.readLocally(j, held, partial), f.Replica.Seen(), partial)
	}
	return true
}

// unshown is the records that the copy lacks, and that j can do without even if its node has shown them.
func (f *Front) unshown(j *job, held frontier.Frontier) frontier.Frontier {
	if j.query != nil || j.part.Take {
		return nil
	}
	return f.Lease.Gate().Unshown(f.Replica.Store(), j.keys, j.needsHistory(), f.Barrier.Due().Union(f.Barrier.Exempt()).Minus(held))
}

// Listed is the records that the source lacks, and whose keys it knows.
func (f *Front) Listed() frontier.Frontier {
	if f.Remote() {
		return f.keeper.listed.Union(f.ownSide(f.keeper.held))
	}
	return f.Lease.Gate().Listed()
}
