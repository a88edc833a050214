package feed

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/island/fresh"
	"atoll/internal/mesh/link"
)

// Proofs and batches come down the same links, and proofs go first. So they show a node how far behind the feed is.
// That may be for want of processor time, which another keeper would only add to. So the sender on some link must have found that one full, too.

// outOfReachAfter leaves half of a lease in which to turn to another keeper.
const outOfReachAfter = fresh.MaxAge / 2

// A node that holds on to the feed (see demand.go) still leaves it if the cause lasts, since off the feed its reads at least give way
// to its writes. It does so before their answers would come too late, or once the feed has been late for longer than any burst makes it.
const longestLag, longestLateness = fresh.MaxAge * 3 / 4, fresh.MaxAge

// reach follows how far the feed is behind the proofs.
type reach struct {
	// clock runs only while proofs come steadily, so neither a break nor a stall counts.
	clock, provedAt    time.Duration
	brought            int     // bytes of live batches, ever
	proofs             []proof // oldest first
	lost               bool
	behindAt, onTimeAt time.Duration // by the clock
	forMost            bool          // so it stays on the feed, and its children would gain nothing by turning to it
	thin               bool          // as the last Route said
	stance             stance
	narrowUntil        time.Duration
}

// A proof is what the host held, and when this node heard that by the reach's clock.
type proof struct {
	at      time.Duration
	brought int // by then
	holds   frontier.Frontier
	latest  frontier.Frontier // the last record of its epoch, and all that will follow it
}

// OutOfReach reports whether the feed has fallen behind on its way to this node. That lasts until the copy has caught up.
func (f *Feed) OutOfReach() bool { return f.reach.lost }

// A Route is what a node knows of the feed's way to it.
type Route struct {
	RoundTrip time.Duration
	// Thin says that a link on the way is known to be too thin, so the feed must show that it keeps up.
	Thin bool
	// ForMost says that most of the island gets the feed through this node. The host is then about to move to this side.
	ForMost bool
}

// Proved takes a proof that the host holds some records. live is all that its epoch may write.
func (f *Feed) Proved(now time.Duration, holds, live frontier.Frontier, route Route) {
	r := &f.reach
	r.clock, r.provedAt = r.clock+min(now-r.provedAt, outOfReachAfter/5), now
	r.forMost, r.thin = route.ForMost, route.Thin
	p := proof{at: r.clock, brought: r.brought, holds: holds}
	if written := holds.Intersect(live); len(written) > 0 {
		last := written[len(written)-1]
		last.First = last.Last
		p.latest = live.Minus(written).Add(last)
	}
	r.proofs = append(r.proofs, p)

	resend := 2 * route.RoundTrip // a lost packet takes that to come again
	newest, recent, oldest := r.before(outOfReachAfter/10+route.RoundTrip), r.before(outOfReachAfter/3+resend), r.before(outOfReachAfter+resend)
	if route.ForMost {
		oldest = r.before(fresh.MaxAge + resend)
	}
	if r.lost || newest < 0 || f.arrived(r.proofs[newest]) {
		r.onTimeAt = r.clock
	}
	var behind bool
	switch f.reviewStance(now); {
	case r.stance == holdsOn && (route.Thin || !route.ForMost): // or else it holds on for longer
		long := r.before(outOfReachAfter + resend)
		oldest = r.before(longestLag + resend)
		behind = (route.Thin || f.narrowAbove(now)) && f.staysBehind(oldest, long, recent)
	case recent < 0 && (r.lost || route.Thin || f.narrowAbove(now) && !route.ForMost): // before a new epoch's backlog of writes goes by the feed
		behind = true
	case r.lost:
		behind = !f.caughtUp(r.proofs[recent])
	case route.Thin && f.Replica.FillsGaps():
		behind = !f.Replica.Accepted().Covers(r.proofs[recent].holds.Intersect(live))
	case newest < 0, !route.Thin && !f.narrowAbove(now):
	case !route.ForMost && f.slow(r.proofs[newest]):
		behind = !f.arrived(r.proofs[newest])
	default:
		behind = oldest >= 0 && !f.arrived(r.proofs[oldest])
	}
	if behind {
		r.behindAt = r.clock
	}
	r.lost = behind || r.lost && r.clock-r.behindAt < outOfReachAfter // it may only be a lull
	r.proofs = slices.Delete(r.proofs, 0, max(oldest, 0))
}

// staysBehind reports that the feed has not brought a proof's records, or has long been late and has not gained since two later proofs.
func (f *Feed) staysBehind(lag, long, short int) bool {
	r := &f.reach
	return lag >= 0 && !f.arrived(r.proofs[lag]) ||
		r.clock-r.onTimeAt >= longestLateness && long >= 0 && f.slow(r.proofs[long]) && f.slow(r.proofs[short])
}

// tellNarrow keeps telling a child that the feed waits for a full link on its way.
func (f *Feed) tellNarrow(now time.Duration, e *edge) {
	if e.child && !e.paused && now-e.toldNarrowAt >= askBackoff && (f.reach.lost && f.parent != "" || f.narrowAbove(now) && !f.reach.forMost || f.Links.Narrow(e.peer)) {
		e.toldNarrowAt = now
		f.Links.Send(e.peer, link.Control, []byte{wire.KindNarrow})
	}
}

// onNarrow's word outlasts a change of parent, since the next link most often shares the path.
func (f *Feed) onNarrow(now time.Duration, peer string) {
	if peer == f.parent {
		f.reach.narrowUntil, f.changed = now+outOfReachAfter/2, true
	}
}

// Rerouted drops that word. The feed now comes from a different site, and so over a different link.
func (f *Feed) Rerouted() { f.reach.narrowUntil = 0 }

func (f *Feed) narrowAbove(now time.Duration) bool {
	return now < f.reach.narrowUntil
}

// Follow notes a new epoch, whose feed need not bring what the last one's proofs named.
func (f *Feed) Follow() { f.reach.proofs = nil }

// before finds the last proof that is at least so old, or gives -1.
func (r *reach) before(age time.Duration) int {
	return slices.IndexFunc(r.proofs, func(p proof) bool { return r.clock-p.at < age }) - 1
}

// arrived reports whether the feed has come as far as p. Older gaps, as in a merge, do not count, and nor does the disk.
func (f *Feed) arrived(p proof) bool {
	return len(p.latest) == 0 || len(p.latest.Intersect(f.recent.covers)) > 0 || len(p.latest.Intersect(f.Replica.Accepted())) > 0
}

// slow reports that the feed has come at under its usual rate since p. If it comes faster, it is only working off a burst.
func (f *Feed) slow(p proof) bool {
	return float64(f.reach.brought-p.brought) < f.usualRate()*(f.reach.clock-p.at).Seconds()
}

// usualRate is Rate as it would be if the link to the parent carried all of the feed.
func (f *Feed) usualRate() float64 {
	if e := f.edge(f.parent); e != nil {
		return max(f.Rate(), float64(e.rate))
	}
	return f.Rate()
}

func (f *Feed) caughtUp(p proof) bool {
	return f.Replica.Held().Covers(p.holds) || !f.Replica.FillsGaps() && f.arrived(p)
}
