package feed

import (
	"math"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/mesh/link"
)

// After a short break the views take a round trip to join, and a gap takes two more to be offered and asked for.
// It then comes as backlog, in which each loss costs another. On a long path reads cannot wait for all that.
// So a feed that stopped with its link goes on where it stopped, as soon as the link is back.

// longPath is the round trip from which that is worth putting the gap ahead of new batches and their answers.
const longPath = 150 * time.Millisecond

// A source is the parent that brought the last live batch.
type source struct {
	peer string
	last frontier.Range
	at   time.Duration
	lost bool // its link has dropped since
}

// A resumption holds on to a source until the tree has settled.
type resumption struct {
	peer  string
	until time.Duration
	// Records may pass only between members, since a read must know of all that its island has. So until
	// the source is back in the view, nothing goes to it, and what comes from it waits here.
	stranger bool
	parked   [][]byte
}

func (r *resumption) awaits(peer string) bool { return r.stranger && r.peer == peer }

// Resume returns the parent to take in place of the tree's, or "".
func (f *Feed) Resume(now time.Duration, inView func(peer string) bool) (parent string) {
	s, r := &f.source, &f.resumption
	if s.lost && now-s.at < recentAge && !r.stranger {
		if info, linked := f.Links.Peer(s.peer); linked && info.MinRTT >= longPath {
			s.lost, *r = false, resumption{peer: s.peer, until: now + 2*info.MinRTT + settleTime, stranger: true}
			f.subscribe(now, s.peer, frontier.Of(frontier.Range{Origin: s.last.Origin, First: s.last.Last + 1, Last: math.MaxInt64}))
		}
	}
	if r.stranger && inView(r.peer) {
		parked := r.parked
		r.stranger, r.parked = false, nil
		for _, msg := range parked {
			_ = f.Message(now, r.peer, msg) // an unreadable one leaves a gap, which is filled like any other
		}
	}
	if now < r.until {
		return r.peer
	}
	return ""
}

// Awaited is the source from which the feed has resumed, until that is back in the view. Otherwise it is "".
func (f *Feed) Awaited() string {
	if f.resumption.stranger {
		return f.resumption.peer
	}
	return ""
}

// onSubscribe starts a child's feed, with the recent batches that it has missed if they are few enough.
func (f *Feed) onSubscribe(now time.Duration, peer string, missed frontier.Frontier) {
	e := f.addEdge(now, peer)
	if e.child = true; len(missed) == 0 || f.recent.size(missed) > resendBytes {
		return
	}
	for _, b := range f.recent.batches {
		if missed.HasRange(b.span) {
			f.Links.Send(peer, link.Feed, pack(b.data))
		}
	}
}
