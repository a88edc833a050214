package reclaim

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// heardEvery is in gaps between rounds. The note names every node, and only another island or a later host needs it.
const heardEvery = 40

// lives is a host's part in letting lives go while nodes are away.
type lives struct {
	holders record.Holders
	asked   bool // somebody needs them, though the store may have no lives
	waited  bool // a write has kept a life that a round may let go
	// claimed was held once the last claims were saved. Rounds go on until all have vouched for those, since a later report would void more.
	claimed frontier.Frontier
	noting  bool
	noted   frontier.Frontier // the Here of the last note of what was heard
	noteAt  time.Duration
}

// Holders says which lives may go. It is valid until the next Step.
func (r *Reclaimer) Holders() *record.Holders { return &r.holders }

// Gone is a record.Gone.
func (r *Reclaimer) Gone(births []frontier.Dot, notice frontier.Dot) bool {
	hold := r.holders.HoldOfString(births, notice)
	r.waited, r.asked = r.waited || hold == record.HeldHere, r.asked || births == nil
	return hold == record.NotHeld
}

// wantsRound reports whether a claim waits for one, or a life has since the last call.
func (r *Reclaimer) wantsRound() bool {
	waited := r.waited
	r.waited = false
	return waited || r.Store().AwaitsRoll() || r.mayHaveLives() && !r.holders.Here.Covers(r.claimed)
}

// mayHaveLives is false for a store in which nothing can come back. Its host then logs no absences.
func (r *Reclaimer) mayHaveLives() bool {
	return r.Store().Timed() > 0 || r.Store().HasCollections() || r.Store().HasIdleLives()
}

// HoldersOf is for a host that holds some records, and has had those answers from the nodes in its island and some others.
func HoldersOf(known *record.Absences, held frontier.Frontier, vouched map[string]frontier.Frontier, here, away []string) record.Holders {
	h := record.Holders{Here: held}
	for _, id := range here {
		if !vouched[id].Covers(h.Here) {
			h.Here = h.Here.Intersect(vouched[id])
		}
	}
	for _, id := range away {
		h.Add(record.Absentee{Untold: known.Untold(id), Heard: known.Heard(id, held).Union(vouched[id])})
	}
	return h
}

func (r *Reclaimer) reviewHolders() {
	// The host's own earlier answers do not count once it has doubts, as after a write-off.
	if known := r.Store().Absences(); (r.asked || r.mayHaveLives()) && r.Vouches(known.Claimed()) {
		here, away := r.Census()
		r.holders = HoldersOf(known, r.Held(), r.Vouched(), here, away)
	}
}

// noteAbsences logs that some nodes get no more of this host's log, and now and then what the others have been heard with.
// An epoch with no write logs nothing: a cache that left it would refuse to read until it had those records again.
func (r *Reclaimer) noteAbsences(now time.Duration, away []string, roundGap time.Duration) {
	if r.noting || len(away) == 0 || !r.mayHaveLives() || !r.Held().Has(r.Start()) {
		return
	}
	var ops []record.Op
	known := r.Store().Absences()
	unclaimed := slices.DeleteFunc(slices.Clone(away), func(id string) bool { return known.Claims(id, r.Start().Origin) })
	if len(unclaimed) > 0 {
		ops = append(ops, record.AwayOp(unclaimed))
	}
	if now >= r.noteAt && !r.noted.Covers(r.holders.Here) {
		r.noted, r.noteAt = r.holders.Here, now+heardEvery*roundGap
		ops = append(ops, record.HeardOp(r.Vouched(), r.Held()))
	}
	if r.noting = len(ops) > 0; r.noting {
		r.Write(now+writeLimit, ops, func() {
			if r.noting = false; len(unclaimed) > 0 {
				r.claimed = r.Held()
			}
		})
	}
}
