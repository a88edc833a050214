package feed

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
)

const (
	checkEvery = 20 * time.Millisecond
	// An offer goes out when there is news, and this often anyway: what a peer
	// said it was getting may never have come.
	offerEvery = time.Second
	// resendBytes bounds the answer to one request; the peer asks again for the rest.
	resendBytes = 1 << 20
	// So much of it goes with the feed: reads wait for a short gap, and must not wait for a parcel too.
	liveResendBytes = 16 << 10
	askBackoff      = 100 * time.Millisecond
	// settleTime lets the tree stop moving before a long transfer starts on an
	// edge: after a split, the first link to come up is seldom the one that stays.
	settleTime = 300 * time.Millisecond
	// fewRecords make no long transfer. They may be due, and a host that lacks them for long loses its standing.
	fewRecords = 1000
)

// A Gap is what a neighbour offers, this node lacks, and no recent batches cover.
type Gap struct {
	Peer  string
	Lacks frontier.Frontier
}

// Step makes offers and asks for recent batches. incoming is what parcels on
// their way here will give, and foreign what other islands wrote. It returns the gaps that are left for package merge.
func (f *Feed) Step(now time.Duration, incoming, foreign frontier.Frontier) (gaps []Gap) {
	if !f.changed && now < f.checkAt {
		return nil
	}
	f.changed, f.checkAt = false, now+checkEvery
	f.recent.expire(now)
	f.clearFormer(now)
	f.forgetWaysBack(now)
	// Not all that is accepted: a host's batch is no one else's until its sync ends.
	offers := f.Replica.Held().Union(f.recent.covers).Union(incoming)
	expected := f.Replica.Accepted()
	f.noteOwed(now)
	f.sampleDemand(now)
	f.reviewStance(now)
	for _, e := range f.edges {
		f.reviewStop(now, e)
		f.Links.SetPaused(e.peer, e.stopped() && !f.reach.lost) // or the fault may lie further up
		f.tellNarrow(now, e)
		f.offer(now, e, offers.Union(f.passable(e)))
		expected = expected.Union(e.asked)
	}
	for _, e := range f.edges {
		recent := f.wantedFrom(e)
		if expected.Covers(e.offers) && len(recent) == 0 {
			continue
		}
		var old, lacks frontier.Frontier
		if f.Replica.FillsGaps() { // or else it asks only for its neighbours
			lacks = e.offers.Minus(expected)
		}
		// An epoch may continue another island's origin. Its own first batches, which
		// reads and answers wait for, must not be taken for part of that backlog.
		for _, span := range slices.Concat(lacks.Minus(foreign), lacks.Intersect(foreign)) {
			if e.recent.HasRange(span) {
				recent = recent.Add(span)
			} else {
				old = old.Add(span)
			}
		}
		if len(recent) > 0 && e.asked == nil && now >= e.askAfter {
			e.asked, expected = recent, expected.Union(recent)
			f.Links.Send(e.peer, link.Control, recent.Append([]byte{wire.KindResend}))
		}
		if old = old.Minus(incoming); len(old) > 0 && (now-e.since >= settleTime || old.Len() <= fewRecords) {
			gaps = append(gaps, Gap{e.peer, old})
		}
		f.fillFromTail(now, lacks.Minus(e.recent).Minus(foreign))
	}
	return gaps
}

// passable is what a node with a failed disk or too little memory offers a neighbour on behalf of the others, since it will never hold that itself.
func (f *Feed) passable(to *edge) (offers frontier.Frontier) {
	for _, e := range f.edges {
		if e != to && !f.Replica.FillsGaps() {
			offers = offers.Union(e.offers)
		}
	}
	return offers
}

// SourceFor names the neighbour on whose behalf this node has offered most of what another lacks, or is "".
// sought gives what may be asked of each.
func (f *Feed) SourceFor(sought func(peer string) frontier.Frontier) (source string) {
	var most uint64
	for _, e := range f.edges {
		if has := e.offers.Intersect(sought(e.peer)).Len(); has > most && !f.Replica.FillsGaps() {
			source, most = e.peer, has
		}
	}
	return source
}

// noteOwed finds the gaps that reads have waited for since the last look. The rest is most likely on its way.
func (f *Feed) noteOwed(now time.Duration) {
	if now >= f.owedAt {
		owed := f.Owed().Minus(f.Replica.Accepted())
		f.owed, f.stuck, f.owedAt = owed, owed.Intersect(f.owed), now+askBackoff
	}
}

// wantedFrom is what a neighbour can resend of the gaps that other neighbours have named, and this node cannot fill.
func (f *Feed) wantedFrom(source *edge) (spans frontier.Frontier) {
	for _, e := range f.edges {
		for _, span := range f.cannotFill(e) {
			if e != source && source.recent.HasRange(span) {
				spans = spans.Add(span)
			}
		}
	}
	return spans
}

// wantsFor is the gaps to name to a neighbour: those on this side of it, unless it can resend them already.
func (f *Feed) wantsFor(peer *edge) frontier.Frontier {
	wants := f.stuck
	for _, e := range f.edges {
		if e != peer {
			wants = wants.Union(f.cannotFill(e))
		}
	}
	return wants.Minus(peer.recent)
}

func (f *Feed) cannotFill(e *edge) frontier.Frontier {
	return e.wants.Minus(f.recent.covers).Minus(f.Replica.Held())
}

// fillFromTail takes the batches that this node synced as a standby, and that a neighbour
// has only by a parcel. Reads need them, and in a parcel they would wait for the whole backlog.
// Only the host can say whether their answers still hold, so its copy gets as long as reads can spare.
func (f *Feed) fillFromTail(now time.Duration, lacks frontier.Frontier) {
	if len(lacks) == 0 || f.CanWait(now) {
		return
	}
	for _, b := range f.Replica.Tail() {
		if lacks.HasRange(b.Range) {
			f.Replica.Add(now, b.Unanswered(), true)
		}
	}
}

// Recent is what this node can resend as batches.
func (f *Feed) Recent() frontier.Frontier { return f.recent.covers }

// Rate is the bytes a second that have passed through this node lately.
func (f *Feed) Rate() float64 { return float64(f.recent.bytes) / recentAge.Seconds() }

func (f *Feed) offer(now time.Duration, e *edge, offers frontier.Frontier) {
	news := !e.told.Covers(offers) && !e.told.Union(e.offers).Covers(offers)
	wait, wants := offerEvery, f.wantsFor(e)
	if news = news || !e.toldWants.Covers(wants); news && e.paused {
		wait = askBackoff
	} else if news {
		wait = 0
	}
	if now-e.toldAt >= wait && !f.resumption.awaits(e.peer) && f.Links.Queued(e.peer, link.Feed) < maxQueuedBytes {
		e.told, e.toldWants, e.toldAt = offers, wants, now
		msg := wants.Append(f.recent.covers.Append(offers.Append([]byte{wire.KindOffer})))
		class, paused := link.Feed, f.pause.paused && e.peer == f.parent
		if paused {
			class = link.Control
		}
		msg = wire.AppendUint(pause{paused, paused && f.pause.thin, f.pause.serial}.append(msg), uint64(f.Rate()))
		f.Links.Send(e.peer, class, f.appendDemand(msg, e))
	}
}

func (f *Feed) onResend(now time.Duration, peer string, r *wire.Reader) error {
	wanted := frontier.Read(r)
	if err := r.Done(); err != nil {
		return err
	}
	e := f.edge(peer)
	if e == nil { // it is about to join the tree here, or has left it since it asked
		e = &edge{peer: peer, since: now}
		f.former = append(f.former, e)
	}
	// What is queued already arrives before the end of this answer. But it may be
	// behind a parcel, so a short gap goes again.
	if e.paused || !f.short(wanted) {
		wanted = wanted.Minus(e.sentLate)
	}
	e.sentLate = nil
	sent, class := 0, link.Feed
	for _, b := range f.recent.batches {
		if sent < resendBytes && wanted.HasRange(b.span) {
			if e.paused || sent+len(b.data) > liveResendBytes {
				class = link.Backlog
			}
			f.Links.Send(peer, class, append([]byte{wire.KindLateBatch}, b.data...))
			sent += len(b.data)
		}
	}
	if sent == 0 {
		class = link.Backlog
	}
	f.Links.Send(peer, class, []byte{wire.KindResent})
	return nil
}

// short reports whether all that this node can resend of a gap may go with the feed.
func (f *Feed) short(gap frontier.Frontier) bool { return f.recent.size(gap) <= liveResendBytes }

func (f *Feed) onResent(now time.Duration, e *edge) {
	if len(e.asked.Intersect(f.Replica.Accepted())) == 0 {
		e.askAfter = now + askBackoff
	}
	e.asked, f.changed = nil, true
}
