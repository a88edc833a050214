package fresh

import (
	"cmp"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/mesh/view"
)

// MergeLimit is how long a read may miss exempt records that are in reach. With the
// time that two sides take to find each other, that is within 30 s of a heal.
const MergeLimit = 25 * time.Second

// excuses says which exempt records a read may miss. Elections and the host never wait for
// exempt records, so the end of an excuse stalls neither.
type excuses struct {
	running []dated           // in reach since their dates. A real split ends the count, and the next merge has its own
	coming  frontier.Frontier // in reach at the last review
	late    frontier.Frontier // have been in reach for MergeLimit
	// unearned may be from before this node started. Its last run may have owed them, and cannot always have saved that.
	unearned frontier.Frontier
	cleared  frontier.Frontier // of that doubt, by an Alibi

	// met is the nodes whose records have all been named at some time in this run, so that
	// what they bring later is no older than the run. With metAll that is every known node.
	met    map[string]bool
	metAll bool
	metIn  *view.View
	// earlier is the last epochs of earlier runs, while their leaders are strangers. A node that this run has met may bring their records.
	earlier []lastEpoch
}

// stranger reports whether a node may bring records from before this node started.
func (x *excuses) stranger(id string) bool { return !x.metAll && !x.met[id] }

// meet takes a view whose members have accounted for all that they hold.
func (x *excuses) meet(v *view.View, whole bool) {
	if x.metAll = x.metAll || whole; x.metAll || x.metIn == v {
		return
	}
	for m := range v.NotIn(cmp.Or(x.metIn, &view.View{})) {
		x.met[m.ID] = true
	}
	x.metIn = v
}

// review takes the exempt records that are in reach. The others keep their dates, since it may be only this node that has dropped out.
func (x *excuses) review(now time.Duration, coming frontier.Frontier) {
	x.coming = coming
	news := coming.Minus(x.late)
	for _, r := range x.running {
		if news = news.Minus(r.records); now-r.at >= MergeLimit {
			x.late = x.late.Union(r.records.Intersect(coming))
		}
	}
	if len(news) > 0 {
		x.running = append(x.running, dated{now, news})
	}
}

// endSince ends the excuse of those of some records that came in reach during a short break.
// Its nodes may have saved them, and a node from across a real split only carried them here.
func (x *excuses) endSince(began time.Duration, records frontier.Frontier) {
	for _, r := range x.running {
		if r.at >= began {
			x.late = x.late.Union(r.records.Intersect(records).Intersect(x.coming))
		}
	}
}

// proved takes a proof that the node is with its island. So what is out of reach is across a real split.
func (x *excuses) proved(now time.Duration) {
	if len(x.running) > 0 {
		x.running = redate(x.running, x.coming.Minus(x.late), now)
	}
}

// ended is the exempt records that a read may not miss. It can do without them only if they have not changed its keys.
func (x *excuses) ended() frontier.Frontier { return x.late.Union(x.unearned.Minus(x.cleared)) }

// Unearned is the exempt records that may be from before this node started, whatever an Alibi says.
func (b *Barrier) Unearned() frontier.Frontier { return b.excuses.unearned }

// Unexcused is the records that no read may miss while they are in reach.
func (b *Barrier) Unexcused() frontier.Frontier { return b.due.Union(b.excuses.ended()) }

// ExcusedUntil is how long reads may go on missing some records, or 0 if any has no excuse.
func (b *Barrier) ExcusedUntil(records frontier.Frontier) time.Duration {
	if len(records) == 0 || len(records.Intersect(b.Unexcused())) > 0 {
		return 0
	}
	for _, r := range b.excuses.running { // oldest first
		if len(r.records.Intersect(records)) > 0 {
			return r.at + MergeLimit
		}
	}
	return 0
}

// lacks reports whether a copy is without some of the records, waived ones apart.
func (b *Barrier) lacks(held, records frontier.Frontier) bool {
	return !held.Covers(records) && !held.Union(b.waived).Covers(records)
}

// endExemption is the only way out of exempt. An ended excuse that outlived its record would bar reads for good.
func (b *Barrier) endExemption(records frontier.Frontier) {
	b.exempt, b.excuses.late, b.excuses.unearned = b.exempt.Minus(records), b.excuses.late.Minus(records), b.excuses.unearned.Minus(records)
}
