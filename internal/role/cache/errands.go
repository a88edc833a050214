package cache

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/storage/replica"
	"atoll/internal/storage/store"
)

const (
	// PageBytes is the Room of a page of conflicts. A thin link can carry that in time.
	PageBytes = 256 << 10

	// A read of several keys' histories is refused if one takes more turns than this, since
	// all of them might never end in time. Its keys can then be asked for one by one.
	sharedTurns = 8

	inspectWork = 8 // to begin an inspection
)

// An errand is the part of a read that needs a history, and so runs off the loop.
type errand struct {
	replica.Errand
	res result // whole once Done

	// The copy, as it was when the errand began.
	store  *store.Store
	held   frontier.Frontier
	direct bool
}

// errands has the jobs that wait for one.
type errands struct {
	away   []*job
	ended  uint64
	lookAt time.Duration
}

// stands reports whether what e has read may still be shown.
func (e *errand) stands(f *Front, b bar) bool {
	return e.Done() && e.store == f.Replica.Store() && e.direct == f.Direct() && e.held.Covers(b.floor)
}

// beginErrand calls turn off the loop, until it gives a result.
func (f *Front) beginErrand(j *job, held frontier.Frontier, turn func() (result, bool)) {
	e := &errand{store: f.Replica.Store(), held: held, direct: f.Direct()}
	e.Deadline, e.Turn = j.deadline, func() (done bool) {
		e.res, done = turn()
		return done
	}
	j.errand, f.away = e, append(f.away, j)
	f.Replica.Begin(&e.Errand)
}

// stepErrands returns jobs to the queue once their errands have ended, or their time has.
func (f *Front) stepErrands(now time.Duration) {
	if len(f.away) == 0 || f.ended == f.Replica.ErrandsEnded() && now < f.lookAt {
		return
	}
	f.ended, f.lookAt = f.Replica.ErrandsEnded(), now+sweepEvery
	f.away = slices.DeleteFunc(f.away, func(j *job) bool {
		back := j.errand.Done() || now >= j.deadline
		if back {
			f.waiting = append(f.waiting, j)
		}
		return back
	})
}

func (f *Front) endErrand(now time.Duration, j *job) bool {
	res := j.errand.res
	res.dated, res.held, j.errand = true, j.errand.held, nil
	return f.finishListing(now, j, res)
}

func (f *Front) searchOffLoop(j *job, search *store.Search, held frontier.Frontier) {
	f.beginErrand(j, held, func() (result, bool) {
		if !search.Turn() {
			return result{}, false
		} else if search.Err != nil {
			return refusedFor(refusal.Saying(search.Err.Error())), true
		}
		return result{page: &Page{search.Page, held}}, true
	})
}

// inspectLocally reads keys with their histories from this node's whole copy, or reports that j must wait.
func (f *Front) inspectLocally(now time.Duration, j *job, held frontier.Frontier) bool {
	part, short := j.part, true
	part.Now = now
	if part.Room = MaxAnswerBytes; part.Paged {
		part.Room = PageBytes
	}
	var r inspections
	for _, key := range j.keys {
		i := f.Replica.Store().BeginInspection(key, part)
		if part.Take {
			f.Replica.Store().JudgeSnapshot(i.Snapshot, f.Lease.Gate().Parts(f.Replica.Seen()))
		}
		if coming := false; part.Guards {
			if i.Partial, coming = f.Lease.Gate().LacksRows(f.Replica.Store(), key, f.Replica.Seen()); coming {
				f.end(now, j, refusedAs(refusal.OnItsWay))
				return true
			}
		}
		r.all, r.size, short = append(r.all, i), r.size+i.State.Size(), short && i.Short()
		f.budget.charge(j, inspectWork+i.Work()+i.State.Size()/bytesPerWork)
	}
	if !short {
		f.beginErrand(j, held, r.turn)
		return true
	}
	res, done := r.turn()
	for !done {
		res, done = r.turn()
	}
	f.budget.charge(j, r.size/bytesPerWork)
	return f.finishListing(now, j, res)
}

// finishListing reports false if j must first wait for word of a new loser's log; see store.Inspection.Early.
func (f *Front) finishListing(now time.Duration, j *job, res result) bool {
	switch {
	case !res.early || j.part.Take:
		f.finish(now, j, res, f.Replica.Seen(), false)
	case now-j.arrived < floorWait:
		return false
	default:
		f.end(now, j, refusedAs(refusal.OnItsWay))
	}
	return true
}

// inspections are those of one job.
type inspections struct {
	all         []*store.Inspection
	res         result // of those that have ended
	size, turns int
	maker       record.ReadingMaker
}

// turn goes on until a key needs another turn, or it has done the work of one.
func (r *inspections) turn() (_ result, done bool) {
	for work := 0; len(r.res.histories) < len(r.all); r.turns = 0 {
		if work >= stepWork/8 {
			return result{}, false
		}
		i := r.all[len(r.res.histories)]
		if r.turns++; !i.Turn() {
			return refusedAs(refusal.LongHistory), len(r.all) > 1 && r.turns >= sharedTurns
		}
		if !slices.Contains(historyErrors, i.Err) {
			return refusedFor(refusal.Saying(i.Err.Error())), true
		}
		if r.size += i.Size(); len(r.all) > 1 && (r.size > MaxAnswerBytes || i.Err == store.ErrTooLong) { // alone, a read may need only the count
			return refusedAs(refusal.AnswerTooLarge), true
		}
		r.res.readings.add(r.maker.Of(i.State))
		r.res.histories, r.res.early = append(r.res.histories, i.Info), r.res.early || i.Early
		work += i.Work()
	}
	return r.res, true
}
