package reclaim

import (
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// While nodes are away, a host runs partial rounds among the others, for the markers that no absent node can miss; see record/unseen.go.
// One round finds those, and the next lets stores drop the rows that have been freed.

const (
	// A merge after such rounds takes a list of rows, so they wait until these markers are a thirty-second of the store.
	unseenShare = 32
	// markerBytes is about what one takes.
	markerBytes = 100
)

type partial struct {
	goal    frontier.Frontier // nil between rounds
	beganAt time.Duration
	counted uint64 // of the unseen markers ever made, as the last round began
	// owed says that some have been freed since then, and raises that some had been before.
	owed, raises bool
}

// callPartialRound starts one if it is wanted, and repeats the call of one that has not ended.
func (r *Reclaimer) callPartialRound(now time.Duration) {
	p, made := &r.partial, r.Store().UnseenMarkers()
	if p.goal == nil && made > 0 && (p.owed || r.isWorthARound(made-p.counted)) {
		*p = partial{goal: r.Held(), beganAt: now, counted: made, raises: p.owed}
	}
	if p.goal != nil {
		r.Call()
	} else {
		r.pass.rate = 0 // no round will say whether the links have room
	}
}

func (r *Reclaimer) isWorthARound(made uint64) bool {
	if made == 0 || r.Eager {
		return made > 0
	}
	return made >= enoughMarkers && (r.Tight || int64(made)*markerBytes >= r.Store().Stats().Bytes/unseenShare)
}

func (r *Reclaimer) endPartialRound(now time.Duration) {
	p := &r.partial
	r.pass.roundTook(now, now-p.beganAt)
	r.pass.restart()
	if p.raises {
		r.raise(now, &record.Floor{Partial: p.goal[:min(len(p.goal), record.FloorRanges)]})
	}
	p.goal = nil
}
