package cache

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/refusal"
	"atoll/internal/data/wire"
	"atoll/internal/island/fresh"
)

// A bequest is saved up to 2 s after what it covers was shown. So the node saves a bound ahead of that: its
// lenders, the keepers whose copies it may show. Its disk also names its epoch. After a crash it serves its own
// apps only once it has met all those lenders, or that epoch's host or standby. While it shows nothing new, the
// bequest is exact and it names no lender, so any keeper that has those records will do.

// anyLender stands for the copies that a source passes jobs on to. It is never met.
const anyLender = ""

type lenders struct {
	// Lent reports whether the node's disk names a lender and the followed epoch, or others would remember for it.
	// Unless offsite, the disk must name no outposts. If Lent is nil, nothing need be named.
	Lent func(lender string, offsite bool) bool
	// LeadsSaved is the same for all that FarLeads has counted.
	LeadsSaved func() bool
	farLeads   uint64
	// Bequeathed gives the records of the bequest that the disk surely has.
	Bequeathed func() frontier.Frontier

	lastSeen frontier.Frontier // at the last ForgetLenders
	newsAt   time.Duration     // when that had last grown, or results were waiting

	used     []string // since the last ForgetLenders
	foreseen bool     // see Foresee
	unsent   bool     // since then, it may have shown what no other site has
	withheld []withheld
	stopped  bool // the node's own apps get no more answers

	unmet     bool // the last run's lenders may have had more than this island
	startedAt time.Duration
	unmetAt   time.Duration // when the node last did not know its island
}

// A withheld message has results that wait until the disk names their lender.
type withheld struct {
	from   *keeper
	body   []byte
	packed bool
	cameAt time.Duration
}

// lender reads the start of a message of results.
func (w withheld) lender() (_ string, offsite bool) {
	r := wire.NewReader(w.body)
	if partial, lasting := r.Bool(), r.Bool(); partial || !lasting {
		return anyLender, false
	}
	return w.from.id, r.Bool()
}

func (l *lenders) use(lender string) {
	if !l.stopped && !slices.Contains(l.used, lender) {
		l.used = append(l.used, lender)
	}
}

// mayShow reports whether the results in a message could be shown now.
func (l *lenders) mayShow(w withheld) bool {
	lender, offsite := w.lender()
	w.from.lender = lender
	if l.stopped || len(l.used)+len(l.withheld) == 0 && l.Bequeathed != nil && w.within(l.Bequeathed()) {
		return true
	}
	l.use(lender)
	l.unsent = l.unsent || !offsite
	return l.Lent == nil || l.Lent(lender, offsite)
}

// within reports whether the results come from a copy that has only those records. No earlier message may be waiting.
func (w withheld) within(records frontier.Frontier) bool {
	r := wire.NewReader(w.body)
	partial, p := r.Bool(), w.from.position.next(r)
	return !partial && p.lasting && records.Covers(p.seen)
}

// Foresee says whether the disk should name a source with a whole copy before any results have come from it.
func (f *Front) Foresee(early bool) {
	if f.foreseen = early && f.Remote() && f.source.Whole; f.foreseen {
		f.use(f.source.Node)
	}
}

// Foresees reports that it should.
func (f *Front) Foresees() bool { return f.foreseen }

// Lenders lists those that the disk must name, and gives a copy.
func (f *Front) Lenders() []string { return slices.Clone(f.used) }

// ShowsUnsent reports whether the disk must name no outposts.
func (f *Front) ShowsUnsent() bool { return f.unsent }

// ForgetLenders keeps only those in use that have lately had news. The caller must save Shown with that.
func (f *Front) ForgetLenders(now time.Duration) {
	if seen := *f.seen.Load(); f.Withholds() || !slices.Equal(seen, f.lastSeen) {
		f.lastSeen, f.newsAt = seen, now
	}
	f.unsent = f.unsent && (!f.keeper.offsite || f.Withholds())
	f.used = slices.DeleteFunc(f.used, func(lender string) bool {
		inUse := f.Remote() && lender == f.keeper.lender && (lender == anyLender || now-f.newsAt < fresh.MaxAge)
		return !inUse && !f.Withholds() && !(f.foreseen && lender == f.source.Node)
	})
}

// Stop is ForgetLenders for a node that will show no more.
func (f *Front) Stop() { f.used, f.stopped = nil, true }

// Withholds reports whether results wait for the disk.
func (f *Front) Withholds() bool { return len(f.withheld) > 0 }

// awaitsDisk reports whether results have waited so long that further jobs should stay here, where they can still be refused.
func (f *Front) awaitsDisk(now time.Duration) bool {
	return f.Withholds() && now-f.withheld[0].cameAt >= floorWait
}

// ShowWithheld handles the results that need wait no longer. If it cannot read some, it names their sender.
func (f *Front) ShowWithheld(now time.Duration) (peer string, err error) {
	for err == nil && len(f.withheld) > 0 && f.mayShow(f.withheld[0]) {
		w := f.withheld[0]
		f.withheld[0], f.withheld = withheld{}, f.withheld[1:]
		if peer, err = w.from.id, f.showResults(now, w.from, wire.NewReader(w.body), w.packed); err == errUnsavedLead {
			f.withheld = slices.Insert(f.withheld, 0, w)
			return "", nil
		}
	}
	return peer, err
}

// SetUnmet says whether the node's last run, which ended before startedAt, may have shown more than it has met since.
func (f *Front) SetUnmet(now, startedAt time.Duration, unmet bool) {
	if f.unmet, f.startedAt = unmet, startedAt; unmet {
		f.endDirect(now)
	}
	if unmet && !f.Barrier.Passable(now) {
		f.unmetAt = now
	}
}

// mayGoBack reports whether that bars j. As with a floor, a late SET and what an island has written from nothing are newer anyway.
func (f *Front) mayGoBack(now time.Duration, j *job) bool {
	if !f.unmet || j.hops > 0 || j.onlyTells() || j.read != nil && j.read.Peek {
		return false
	}
	meshTime, lineage := f.MeshTime(now), f.Barrier.Following().Partial
	b := bar{floorTime: f.lastRunEnded(now)}
	if j.ops == nil && now-f.unmetAt >= floorWait { // see goesBack
		j.sentUnmet = true
		return false
	}
	if j.ops != nil && j.setSince(f.latestStamp(j, b.floorTime), f.servedState) {
		return false
	}
	return !j.outdates(b, meshTime) && (lineage == nil || b.floorTime >= lineage.Since)
}

// goesBack reports whether it bars the answer to a read. A key that has been set since is newer too.
func (f *Front) goesBack(now time.Duration, j *job, res *result) bool {
	return (f.unmet || j.sentUnmet) && (j.read == nil || !j.read.Peek) && Debt{{Time: f.lastRunEnded(now)}}.bars(j, res)
}

// lastRunEnded is startedAt on the mesh clock.
func (f *Front) lastRunEnded(now time.Duration) int64 {
	return f.MeshTime(now) - (now - f.startedAt).Milliseconds()
}

// awaitLenders is dispatch for such a job.
func (f *Front) awaitLenders(now time.Duration, j *job) bool {
	if now-f.unmetAt < floorWait {
		if j.ops != nil {
			f.lanes.stop(j)
		}
		return false
	}
	f.end(now, j, refusedAs(refusal.BelowFloor))
	return true
}
