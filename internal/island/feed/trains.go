package feed

import (
	"maps"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/mesh/link"
)

// A busy feed goes at once only towards the keepers that are waiting for a batch. Elsewhere batches travel in trains,
// which a keeper also takes in with one wake-up and one sync. See journal/decisions/trains.md.

// busyBatches in recentAge make a feed busy. Fewer would seldom share a train.
const busyBatches = 200

// Busy reports whether batches have lately come dozens of times a second.
func (f *Feed) Busy() bool { return len(f.recent.batches) >= busyBatches }

// A wayBack is where the requests of one ticket have last come from.
type wayBack struct {
	peer string
	at   time.Duration
}

// Requested notes that a ticket's requests have come up through a neighbour, which will wait for their answers.
func (f *Feed) Requested(now time.Duration, peer string, ticket uint64) {
	f.waysBack[ticket] = wayBack{peer, now}
}

// Hurry notes that a keeper behind a neighbour is waiting for every batch.
func (f *Feed) Hurry(now time.Duration, peer string) {
	if e := f.edge(peer); e != nil {
		e.hurryUntil = now + recentAge
	}
}

func (f *Feed) forgetWaysBack(now time.Duration) {
	maps.DeleteFunc(f.waysBack, func(_ uint64, way wayBack) bool { return now-way.at > recentAge })
}

// sendLive sends the message of a live batch.
func (f *Feed) sendLive(now time.Duration, e *edge, b record.Batch, msg []byte) {
	behindEdge := func(ticket uint64) bool { return f.waysBack[ticket&^record.LateTicket].peer == e.peer }
	if !f.Busy() || e.peer == f.parent || now < e.hurryUntil || b.HasAnswerTo(behindEdge) {
		f.Links.Send(e.peer, link.Feed, msg)
	} else {
		f.Links.SendInTrain(e.peer, msg)
	}
}
