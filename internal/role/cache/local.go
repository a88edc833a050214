package cache

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
	"atoll/internal/storage/store"
)

const (
	// MaxAnswerBytes bounds the states, the values or the conflicts in one answer.
	MaxAnswerBytes = 2 << 20

	// floorWait is about as long as a merge of a few keys takes.
	floorWait = time.Second
)

// outdates reports whether j only sets keys, and so late that its values win over all in the floor.
func (j *job) outdates(b bar, meshTime int64) bool {
	return j.ops != nil && meshTime > b.floorTime+floorWait.Milliseconds() && blind(j.ops)
}

// blind reports whether neither the effect of some writes nor their answers depend on what their keys hold.
func blind(ops []record.Op) bool {
	return !slices.ContainsFunc(ops, func(op record.Op) bool { return !order.Blind(op) })
}

// onlyTells reports whether j only brings a host its node's doubts of IDs. That shows no key, so any copy will do.
func (j *job) onlyTells() bool {
	return j.ops != nil && !slices.ContainsFunc(j.ops, func(op record.Op) bool { return op.Kind != record.Guard })
}

// lacksOnlyOlder reports whether the copy has all that this run has shown, and j's keys have been set since what earlier ones have.
// A floor has only one time, so without this each thing that is shown would bar such keys anew.
func (f *Front) lacksOnlyOlder(j *job, held frontier.Frontier) bool {
	return f.source.Whole && held.Covers(f.raiseInRun(j).floor) && j.setSince(f.latestStamp(j, f.inherited.Time), f.Replica.Store().State)
}

// serveLocally runs a job on this node's own copy, or reports that it must wait.
func (f *Front) serveLocally(now time.Duration, j *job) bool {
	held, b := f.Replica.Held(), f.raise(j)
	if j.noHistory = false; j.onlyTells() {
		b = bar{}
	} else if !held.Covers(b.floor) && f.source.Whole && j.setSince(b.floorTime, f.Replica.Store().State) {
		b.floor, j.noHistory = nil, true
	} else if !held.Covers(b.floor) && f.lacksOnlyOlder(j, held) {
		b.floor, j.noHistory = f.raiseInRun(j).floor, true
	} else if !held.Covers(b.floor) {
		b.floor = b.floor.Minus(f.unshown(j, held))
	}
	if j.errand == nil || !j.errand.stands(f, b) {
		j.under = f.Replica.Store().Floor()
	}
	partial := !f.source.Whole
	_, intact := f.Lease.Intact()
	lineage := f.Barrier.Following().Partial
	if partial && lineage == nil {
		return false // its epoch has not opened yet
	}
	switch {
	case !held.Covers(b.token):
		if now-j.arrived < tokenWait {
			return false
		}
		f.end(now, j, refusedAs(refusal.TokenAhead))
	// Whatever an island wrote from nothing is newer than a floor from before it began. So is a late SET.
	case partial && b.floorTime >= lineage.Since && !held.Covers(b.floor) && !j.outdates(b, f.MeshTime(now)):
		f.end(now, j, refusedAs(refusal.NoKeeper))
	case !partial && !held.Covers(b.floor) && (f.floorBlocks || !j.outdates(b, f.MeshTime(now))):
		if now-j.arrived < floorWait {
			if j.ops != nil { // the next of its lanes may have a lower floor
				f.floorBlocks = true
				f.lanes.stop(j)
			}
			return false
		}
		f.end(now, j, refusedAs(refusal.BelowFloor))
	case j.ops != nil:
		f.writeLocally(now, j, j.follows.Union(b.floor), partial)
	case !f.Lease.Fresh(now) || j.atomic && !intact || j.claim.Seq > 0 && !f.findAnswer(j):
		return false
	case (j.query != nil || j.queries != nil) && partial:
		f.end(now, j, refusedAs(refusal.NoKeeper))
	case j.errand != nil && j.errand.stands(f, b):
		return f.endErrand(now, j)
	case !f.budget.allows(j):
		return false
	default:
		return f.readThroughGate(now, j, held, partial)
	}
	return true
}

func (f *Front) readLocally(j *job, held frontier.Frontier, partial bool) result {
	res := f.statesOf(j)
	if partial && res.readings.any(func(_ int, s record.State) bool { return !s.Touches(f.Barrier.Following().Partial.Written) }) {
		return refusedAs(refusal.NoKeeper)
	}
	if j.conflicts { // a write replaces a key's value, but not its history
		res.histories = slices.Repeat([]store.Info{{Err: ErrHistoryUnknown}}, res.readings.count)
	}
	switch {
	case !res.bare:
		return res
	case partial: // no floor can stand for what an island with no keeper has shown
		return refusedAs(refusal.NoKeeper)
	case !j.atomic: // its keys can be asked for one by one
		return refusedAs(refusal.AnswerTooLarge)
	}
	size := 0
	f.Replica.Store().GetInfos(j.keys, func(v store.Info) {
		value := v.Value
		if size, v.Value = size+len(value), nil; !j.presence && size <= MaxAnswerBytes {
			v.Value = slices.Clone(value)
		}
		res.values = append(res.values, v)
	})
	if !j.presence && size > MaxAnswerBytes {
		return refusedAs(refusal.AnswerTooLarge)
	}
	res.dated, res.held = true, held
	return res
}

// A lookup is the memory in which a Front reads its own copy.
type lookup struct {
	loan  store.Loan
	maker record.ReadingMaker
	found []byte
	keys  [][]byte // see prefetch
}

// prefetch lets the waits for memory of the newest few reads overlap. One read has too few keys for that.
func (f *Front) prefetch(jobs []*job) {
	const mostKeys = 128
	if f.source.Node != f.ID || !f.source.Whole || len(jobs) < 2 {
		return
	}
	keys := f.lookup.keys
	for _, j := range slices.Backward(jobs) {
		if j.prefetched || len(keys)+len(j.keys) > mostKeys {
			break
		}
		if j.prefetched = true; j.ops == nil {
			keys = append(keys, j.keys...)
		}
	}
	if len(keys) > 0 {
		f.Replica.Store().PrefetchReads(keys)
	}
	clear(keys)
	f.lookup.keys = keys[:0]
}

// statesOf gives a result with the states of j's keys, or a bare one. It is valid until the next call.
func (f *Front) statesOf(j *job) (res result) {
	l, size, own := &f.lookup, 0, f.Replica.Store()
	if len(j.keys) > 1 && !j.prefetched {
		own.PrefetchReads(j.keys)
	}
	res.readings.bytes = l.found[:0]
	for _, key := range j.keys {
		state := own.Lend(&l.loan, key)
		if size += state.Size(); size > MaxAnswerBytes && len(j.keys) > 1 {
			res = result{bare: true}
			break
		}
		res.readings.add(l.maker.Of(state))
	}
	if l.found = res.readings.bytes; size > largeSpare {
		*l = lookup{}
	}
	f.budget.charge(j, len(j.keys)+size/bytesPerWork)
	return res
}

// pastOf is what the app's node has had, and a write's keeper may lack. An entry of a stream must follow those records' entries.
func (f *Front) pastOf(j *job, held frontier.Frontier) frontier.Frontier {
	if !slices.ContainsFunc(j.ops, func(op record.Op) bool { return op.Kind == record.AddEntry || op.Kind == record.Declare }) {
		return nil
	} else if j.hops > 0 {
		return j.past
	}
	return f.seen.Load().Union(f.Replica.Seen()).Minus(held)
}

func (f *Front) writeLocally(now time.Duration, j *job, follows frontier.Frontier, partial bool) {
	f.outrank(j)
	f.lanes.begin(j, f.ID)
	f.Requester.Submit(now, &order.Request{Ops: j.ops, Writer: j.from.Writer, Session: j.from.Number, Carried: f.carry(j, f.Replica.Held()),
		Follows: follows, Shown: f.pastOf(j, f.Replica.Held()), Brings: j.brings, Deadline: j.deadline,
		Done: func(o order.Outcome) {
			var res result
			j.under = f.Replica.Store().Floor()
			if o.Fate == order.Saved {
				res = f.statesOf(j)
			}
			res.Outcome = o
			f.finish(f.now, j, res, f.Replica.Seen(), partial)
		}})
}
