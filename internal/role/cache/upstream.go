package cache

import (
	"fmt"
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/island/order"
	"atoll/internal/mesh/link"
)

const (
	messageBytes   = 16 << 10
	maxQueuedBytes = 1 << 20
	// replyMargin is how long before a job's deadline its keeper must answer.
	replyMargin = 60 * time.Millisecond
	// Each hop takes its margin from the job's time. Past nearHops it takes less, so that some is left after maxHops.
	nearHops  = 8
	farMargin = sweepEvery
)

// upstream is a Front's side of its links to other nodes' desks.
type upstream struct {
	sent       map[uint64]sentJob
	lastID     uint64
	out        []byte // the message being filled, for the source
	told       map[string]position
	watchlists map[string]watchlist
	soonest    time.Duration // no sent job has an earlier deadline
}

type sentJob struct {
	*job
	peer string
}

// A position is what a desk's node holds and has shown, as told on one link.
type position struct {
	held, seen frontier.Frontier
	listed     frontier.Frontier // it lacks these, but can tell which reads they would change
	// lasting says that held is the node's own copy, so that it will never serve from less.
	// A node that passes jobs on tells what its source holds, and may lose that source.
	lasting bool
	under   *record.Floor // nil until one is told
}

func newUpstream() upstream {
	return upstream{sent: map[uint64]sentJob{}, told: map[string]position{}, watchlists: map[string]watchlist{}}
}

// send adds j to the next message for the source, or reports that it must wait.
func (f *Front) send(now time.Duration, j *job) bool {
	peer := f.source.Node
	if len(f.sent) >= maxJobs || f.Links.Queued(peer, link.Write) > maxQueuedBytes {
		return false
	}
	var held frontier.Frontier
	out := *j
	out.bar, out.deadline = f.raise(j), j.deadline-replyMargin
	if j.hops >= nearHops {
		out.deadline = j.deadline - farMargin
	}
	if told := f.told[peer]; told.lasting && f.source.Whole {
		held = told.held
		out.token, out.floor = out.token.Minus(held), out.floor.Minus(held)
	}
	if j.ops != nil {
		if !f.Requester.Floors.Lift(j.from, j.ops) {
			j.done(now, refusal(order.AfterDoubt))
			return true
		}
		f.outrank(j)
		out.carried, out.follows = f.carry(j, held), j.follows.Union(f.Barrier.Unmerged(held).Minus(f.Barrier.Exempt()))
	}
	watched := f.watchlists[peer]
	out.sameMatch = j.watches() && watched.repeats(j)
	encoded := appendJob(nil, f.lastID+1, &out, now)
	if len(encoded) > MaxAnswerBytes && j.ops != nil { // the source must then hold what the write cannot carry
		out.carried, out.floor, out.floorTime = j.carried, out.floor.Union(*f.seen.Load()), f.MeshTime(now)
		encoded = appendJob(nil, f.lastID+1, &out, now)
	}
	if len(encoded) > MaxAnswerBytes {
		j.done(now, refusal(order.TooLarge))
		return true
	}
	if j.ops != nil {
		f.beginWrite(j)
	} else if j.wait == 0 {
		f.Links.Hurry(peer)
	}
	if j.watches() {
		f.watchlists[peer] = watched
	}
	f.lastID++
	f.sent[f.lastID], f.soonest = sentJob{j, peer}, min(f.soonest, j.deadline)
	if f.out == nil {
		f.out = []byte{wire.KindJobs}
	}
	if f.out = append(f.out, encoded...); len(f.out) >= messageBytes {
		f.flush()
	}
	return true
}

func (f *Front) flush() {
	if f.out != nil {
		f.Links.Send(f.source.Node, link.Write, f.out)
		f.out = nil
	}
}

// OnResults handles a desk's answers.
func (f *Front) OnResults(now time.Duration, peer string, r *wire.Reader) error {
	p := f.told[peer]
	partial := r.Bool()
	p.lasting, p.held, p.seen = r.Bool(), readChange(r, p.held), readChange(r, p.seen)
	p.listed = readChange(r, p.listed)
	p.under = readFloorChange(r, p.under)
	f.ReadLeads(r)
	if f.told[peer] = p; peer == f.source.Node {
		f.held.Store(new(p.held))
	} else {
		f.aheadKnown = false
	}
	f.answeredAsOf = f.Barrier.AsOf(p.held.Union(p.listed))
	trusted := f.Barrier.Passes(now, p.held.Union(p.listed))
	if trusted && peer == f.source.Node {
		f.distrusted = false
	}
	for r.Len() > 0 {
		id, res := readResult(r)
		s, ok := f.sent[id]
		if !ok || s.peer != peer || r.Err() != nil {
			continue
		}
		if res.Fate == order.Saved && !res.fits(s.job) {
			return wire.ErrMalformed
		}
		delete(f.sent, id)
		if s.ops == nil && res.Fate == order.Saved && !trusted {
			f.distrust(now, s.job)
			continue
		}
		if s.spared = res.spared; s.ops == nil && res.Fate == order.Saved && !s.spared.Covers(p.listed) && !f.Barrier.Passes(now, p.held.Union(s.spared)) {
			res = refusal(OnItsWay)
		}
		if res.dated && !f.Barrier.Passes(now, res.held.Union(s.spared)) {
			f.parked = append(f.parked, s.job)
			continue
		}
		s.under = p.under
		f.finish(now, s.job, res, p.seen, partial)
	}
	return r.Err()
}

// takeBack removes the sent jobs that match, oldest first.
func (f *Front) takeBack(match func(sentJob) bool, each func(id uint64, j *job)) {
	var ids []uint64
	for id, s := range f.sent {
		if match(s) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	for _, id := range ids {
		j := f.sent[id].job
		delete(f.sent, id)
		each(id, j)
	}
}

// recallReads puts the reads in flight back in the queue, for another source.
func (f *Front) recallReads() {
	var reads []*job
	f.takeBack(func(s sentJob) bool { return s.ops == nil }, func(_ uint64, j *job) { reads = append(reads, j) })
	f.waiting = append(reads, f.waiting...)
}

// giveUp ends a sent job that will get no answer.
func (f *Front) giveUp(now time.Duration, id uint64, j *job) {
	res := refusal("no answer from a keeper")
	if j.ops != nil {
		res.Outcome = order.Outcome{Fate: order.Uncertain, ID: fmt.Sprintf("%s-%x-%d", f.ID, f.MeshTime(now), id)}
	}
	f.finish(now, j, res, nil, false)
}

func (f *Front) expire(now time.Duration) {
	if now < f.soonest {
		return
	}
	f.soonest = now + time.Hour
	f.takeBack(func(s sentJob) bool {
		if now < s.deadline {
			f.soonest = min(f.soonest, s.deadline)
		}
		return now >= s.deadline
	}, func(id uint64, j *job) { f.giveUp(now, id, j) })
	f.soonest = max(f.soonest, now+scanPause(len(f.sent)))
}

// LinkDown ends the writes that were sent to peer. Its reads go to the next source.
func (f *Front) LinkDown(now time.Duration, peer string) {
	delete(f.told, peer)
	delete(f.watchlists, peer)
	f.takeBack(func(s sentJob) bool { return s.peer == peer && s.ops != nil }, func(id uint64, j *job) { f.giveUp(now, id, j) })
	if f.source.Node == peer {
		f.setSource(Source{})
	}
}
