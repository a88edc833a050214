package cache

import (
	"slices"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/fresh"
)

// A Debt is what this node's island saved well before the node went over to keepers that lack it.
// Its keys are not known, so only a key that has been set since can be read. Each part has its own
// time, so that a start or a blip, which puts later records out of reach too, bars no more keys afterwards.
type Debt []Bequest

func (f *Front) stepDebt(now time.Duration) {
	records := f.Barrier.Unshared()
	if len(records)+len(f.debt) == 0 {
		return
	}
	for i, part := range f.debt { // each record goes by the first part that has it
		f.debt[i].Records, records = part.Records.Intersect(records), records.Minus(part.Records)
	}
	f.debt = append(f.debt, Bequest{records, f.MeshTime(now) - (fresh.MaxAge / 2).Milliseconds()})
	f.debt = slices.DeleteFunc(f.debt, func(part Bequest) bool { return len(part.Records) == 0 })
}

// Debt is for the node's next run.
func (f *Front) Debt() Debt { return slices.Clone(f.debt) }

// ResumeDebt takes the last run's, and all that was due then. The barrier says how much of that stands.
func (f *Front) ResumeDebt(d Debt, due Bequest) { f.debt = append(slices.Clone(d), due) }

// before is a mesh time that all of the debt is from before, or 0.
func (d Debt) before() (at int64) {
	for _, part := range d {
		at = max(at, part.Time)
	}
	return at
}

// bars reports whether an answer to one of this node's apps may be older than the debt allows.
// A collection always may, since it would keep the debt's members.
func (d Debt) bars(j *job, res *result) bool {
	return len(d) > 0 && j.ops == nil && j.hops == 0 &&
		(j.query != nil || res.bare || res.readings.any(func(_ int, s record.State) bool { return s.SetAt() < d.before() || s.HasHead() }))
}
