package cache

import (
	"fmt"
	"math"
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/data/wire"
	"atoll/internal/island/order"
	"atoll/internal/mesh/link"
)

const (
	messageBytes   = 16 << 10
	maxQueuedBytes = 1 << 20
	// quietAfter allows for a late ack and a few lost packets.
	quietAfter = 80 * time.Millisecond
	// replyMargin is how long before a job's deadline its keeper must answer.
	replyMargin = 60 * time.Millisecond
	// Each hop takes its margin from the job's time. Past nearHops it takes less, so that some is left after maxHops.
	nearHops  = 8
	farMargin = sweepEvery
)

// upstream is a Front's side of its links to other nodes' desks.
type upstream struct {
	hasAllShown *keeper // as of its last message, unless anything else has been shown since

	sent    sentJobs
	out     []byte        // the message being filled, for the source
	saved   []byte        // see noteSaved
	flushAt time.Duration // no message goes over a thin link before then
	keepers map[string]*keeper
	keeper  *keeper       // the source's
	soonest time.Duration // no sent job has an earlier deadline
}

// A keeper is a node that has been the source in this link session.
type keeper struct {
	id     string
	lender string // of its last results
	position
	watchlist watchlist
	lastSaved order.Outcome
	askedAt   time.Duration // when it was first sent a job that it may not have got, or 0

	followed map[string]bool // see askToFollow
	ration   ration
	packer   packer
	unpacker unpacker
}

// A position is what a desk's node holds and has shown, as told on one link.
type position struct {
	held, seen frontier.Frontier
	listed     frontier.Frontier // it lacks these, but can tell which reads they would change
	// lasting says that held is the node's own copy, so that it will never serve from less.
	// A node that passes jobs on tells what its source holds, and may lose that source.
	lasting  bool
	offsite  bool              // another site has all that the results show; see offsite.go
	fallback frontier.Frontier // unless lasting: its Front.fallback, and what it has given
	under    *record.Floor     // nil until one is told
}

func newUpstream() upstream { return upstream{keepers: map[string]*keeper{}, keeper: &keeper{}} }

func (u *upstream) keeperNamed(id string) *keeper {
	if u.keeper.id == id {
		return u.keeper
	}
	if u.keepers[id] == nil {
		u.keepers[id] = &keeper{id: id, ration: firstRation}
	}
	return u.keepers[id]
}

// send adds j to the next message for the source, or reports that it must wait. way is the time to allow for a slow link.
func (f *Front) send(now time.Duration, j *job, way time.Duration) bool {
	peer := f.source.Node
	if f.sent.len() >= maxJobs || f.Links.Queued(peer, link.Write) > maxQueuedBytes || f.sourceIsQuiet(now) && j.ops != nil {
		return false
	}
	f.askForRows(j)
	var held frontier.Frontier
	out := *j
	out.bar, out.deadline = f.raise(j), j.deadline-way-replyMargin
	if j.hops >= nearHops {
		out.deadline = j.deadline - way - farMargin
	}
	if f.keeper.lasting && f.source.Whole {
		held = f.keeper.held
		out.token, out.floor = out.token.Minus(held), out.floor.Minus(held)
	}
	var asked frontier.Frontier
	if j.own = nil; f.source.Thin && j.byKey() {
		j.own = f.ownSide(held)
		out.token, out.floor = out.token.Minus(j.own), out.floor.Minus(j.own)
	} else if f.source.Thin && j.hostCompletes() {
		asked = f.askedOfOwnSide(held)
		out.token, out.floor = out.token.Minus(asked), out.floor.Minus(asked)
	}
	if j.ops != nil {
		if !f.Requester.Floors.Lift(j.arrived, j.from, j.ops) {
			f.end(now, j, refusedAs(refusal.AfterDoubt))
			return true
		}
		f.outrank(j)
		out.carried, out.follows = f.carry(j, held), j.follows.Union(f.Barrier.Unmerged(held).Minus(f.Barrier.Exempt())).Minus(j.own).Union(asked)
		if slices.ContainsFunc(j.keys, isID) { // it may be ordered in a later epoch, by a host that lacks this one's end
			out.follows = out.follows.Union(f.Barrier.Following().Own())
		}
		out.brings, out.past = union(j.brings, j.own), f.pastOf(j, held)
	}
	watched := f.keeper.watchlist
	out.sameMatch = j.watches() && watched.repeats(j)
	if len(f.out) == 0 {
		f.out = append(f.out, wire.KindJobs)
	}
	f.askToFollow(now, j)
	msg := appendJob(f.out, f.sent.nextID(), &out, now)
	if len(msg)-len(f.out) > MaxAnswerBytes && j.ops != nil { // the source must then hold what the write cannot carry
		out.carried, out.floor, out.floorTime = j.carried, out.floor.Union(*f.seen.Load()).Union(j.own), f.MeshTime(now)
		out.brings = j.brings
		msg = appendJob(f.out, f.sent.nextID(), &out, now)
	}
	if len(msg)-len(f.out) > MaxAnswerBytes {
		f.end(now, j, refusedAs(refusal.Merging))
		return true
	}
	if j.ops != nil {
		f.lanes.begin(j, peer)
		f.keeper.ration.noteWrite(len(msg) - len(f.out))
	} else if j.wait == 0 {
		f.Links.Hurry(peer)
	}
	if j.watches() {
		f.keeper.watchlist = watched
	}
	j.sentAt = now
	f.sent.add(j, f.keeper)
	if f.out, f.soonest = msg, min(f.soonest, j.deadline); len(f.out) >= messageBytes {
		f.flush()
	}
	return true
}

// sourceIsQuiet reports that the source has stopped acking, so it may be gone.
// A write held back then can go to the next source, while one that was sent would end uncertain.
func (f *Front) sourceIsQuiet(now time.Duration) bool {
	k := f.keeper
	if k.askedAt != 0 {
		if now-k.askedAt < quietAfter {
			return false
		}
		if info, _ := f.Links.Peer(k.id); info.ReachedAt < k.askedAt {
			return now-k.askedAt >= quietAfter+2*info.RTT
		}
	}
	k.askedAt = now
	return false
}

// turnTo takes a new source. Keepers often fail together, so after one that went quiet, a near one is quiet too until it acks.
func (f *Front) turnTo(source Source) {
	askedAt := f.keeper.askedAt
	f.keeper.followed = nil
	if f.keeper = f.keeperNamed(source.Node); askedAt == 0 || f.now-askedAt < quietAfter || source.Node == f.ID || source.Thin {
		return
	}
	if info, linked := f.Links.Peer(source.Node); info.ReachedAt < askedAt && info.RTT < quietAfter {
		if f.keeper.askedAt = askedAt; linked {
			f.Links.SendBy(source.Node, link.Write, f.keeper.packer.seal([]byte{wire.KindJobs}, wire.KindPackedJobs, false), 0)
		}
	}
}

// flushIfDue sends the message so far, or returns when it will.
func (f *Front) flushIfDue(now time.Duration) (next time.Duration) {
	if f.source.Thin && len(f.out) > 1 {
		if now < f.flushAt {
			return f.flushAt
		}
		f.flushAt = now + thinGather
	}
	f.flush()
	return math.MaxInt64
}

func (f *Front) flush() {
	if len(f.out) > 1 {
		f.Links.SendBy(f.source.Node, link.Write, f.keeper.packer.seal(f.out, wire.KindPackedJobs, f.source.Thin), 0)
		f.out = emptied(f.out, 2*messageBytes)
	}
}

// OnResults handles a desk's answers.
func (f *Front) OnResults(now time.Duration, peer string, r *wire.Reader) error {
	return f.onResults(now, peer, r, false)
}

func (f *Front) onResults(now time.Duration, peer string, r *wire.Reader, packed bool) error {
	k := f.keeperNamed(peer)
	r, err := k.unpacker.open(r, packed)
	if err != nil {
		return err
	}
	w := withheld{k, r.Rest(), packed, now}
	if f.mayShow(w) && !f.Withholds() {
		if err := f.showResults(now, k, r.Reset(w.body), packed); err != errUnsavedLead {
			return err
		}
	}
	w.body = slices.Clone(w.body)
	f.withheld, k.askedAt = append(f.withheld, w), 0
	return nil
}

// next reads how a keeper's position has changed.
func (p position) next(r *wire.Reader) position {
	if p.lasting, p.offsite, p.held = r.Bool(), r.Bool(), readChange(r, p.held); r.Bool() {
		p.seen = readChange(r, p.seen)
	} else {
		p.seen = p.held
	}
	if !p.lasting {
		p.fallback = readChange(r, p.fallback)
	}
	p.listed = readChange(r, p.listed)
	p.under = readFloorChange(r, p.under)
	return p
}

func (f *Front) showResults(now time.Duration, k *keeper, r *wire.Reader, packed bool) error {
	var roundTrip time.Duration
	if packed {
		info, _ := f.Links.Peer(k.id)
		roundTrip = info.MinRTT
	}
	k.askedAt = 0
	// The keys were read after the last message was sent, but perhaps before this one's position was taken.
	// A copy in the middle of an import has shown more than it holds, but it never goes back on that.
	hadAll := k.lasting && (k.held.Covers(*f.seen.Load()) || f.hasAllShown == k)
	partial, next, allowance := r.Bool(), k.position.next(r), r.Uint()
	if f.ReadLeads(r); f.LeadsSaved != nil && !f.LeadsSaved() {
		return errUnsavedLead
	}
	k.position = next
	if f.takeAllowance(now, k, allowance); k != f.keeper {
		f.aheadKnown = false
	} else if !slices.Equal(k.held, *f.held.Load()) {
		f.held.Store(new(k.held))
	}
	listed := k.listed.Union(f.ownSide(k.held))
	if len(listed) == 0 && k == f.keeper {
		f.pulled = nil
	}
	f.noteSource(now, f.Barrier.AsOf(k.held.Union(listed)), k.held.Union(listed))
	trusted := f.Barrier.Passes(now, k.held.Union(listed))
	if trusted && k == f.keeper {
		f.distrusted = false
	}
	for r.Len() > 0 {
		left := r.Len()
		id, res := readResult(r, &k.lastSaved)
		if res.rows != nil {
			f.saved = append(f.saved, res.rows...)
			if err := f.takeSaved(now, k.seen, wire.NewReader(res.rows)); err != nil {
				return err
			}
			hadAll = false
			continue
		}
		j := f.sent.find(id, k)
		if j == nil || r.Err() != nil {
			continue
		}
		if res.Fate == order.Saved && !res.fits(j) {
			return wire.ErrMalformed
		}
		if f.sent.remove(id); packed && j.rationed() > 0 {
			k.ration.noteRead(j.rationed(), left-r.Len(), now-j.sentAt-roundTrip, f.sent.rationed)
		} else if packed && j.ops != nil {
			res.readings = res.readings.withValues(j.ops)
		}
		if j.answer = res.answer; packed && (j.ops != nil || j.answer != nil) {
			f.noteSaved(j, &res)
		}
		if j.ops == nil && res.Fate == order.Saved && !trusted {
			f.distrust(now, j)
			continue
		}
		if len(j.own) > 0 && j.ops == nil && res.Fate == order.Saved {
			if !f.Replica.Held().Covers(j.own) { // the copy has been given up
				f.parked = append(f.parked, j)
				continue
			}
			f.joinOwn(j, &res, k.under)
			hadAll = false
		}
		if j.spared = res.spared; j.ops == nil && res.Fate == order.Saved && !j.spared.Covers(listed) && !f.Barrier.Passes(now, k.held.Union(j.spared)) {
			if f.pullable(j) && k == f.keeper {
				spared, waits := f.sparedByPulls(now, j, k.listed, func(int) frontier.Frontier { return res.spared })
				if j.spared = j.spared.Union(spared); waits {
					f.waiting = append(f.waiting, j)
					continue
				}
			}
			if !f.Barrier.Passes(now, k.held.Union(j.spared)) {
				res = refusedAs(refusal.OnItsWay)
			}
		}
		if res.dated && !f.Barrier.Passes(now, res.held.Union(j.spared)) {
			f.parked = append(f.parked, j)
			continue
		}
		j.under, res.newest = k.under, hadAll && k.lasting && !res.dated
		f.finish(now, j, res, k.seen, partial)
	}
	if f.hasAllShown = nil; hadAll && k.lasting && k == f.keeper {
		f.hasAllShown = k
	}
	f.shareSaved(k.seen)
	return r.Err()
}

// recallReads puts the reads in flight back in the queue, for another source.
func (f *Front) recallReads() {
	var reads []*job
	f.sent.takeBack(func(s sentJob) bool { return s.ops == nil }, func(_ uint64, j *job) { reads = append(reads, j) })
	f.putFirst(reads)
}

// giveUp ends a sent job that will get no answer.
func (f *Front) giveUp(now time.Duration, id uint64, j *job) {
	res := refusedAs(refusal.NoAnswer)
	if j.ops != nil {
		res.Outcome = order.Outcome{Fate: order.Uncertain, ID: fmt.Sprintf("%s-%x-%d", f.ID, f.MeshTime(now), id)}
	} else if keys := j.rationed(); keys > 0 && f.source.Thin { // its answer takes the link all the same
		f.keeper.ration.noteRead(keys, keys*f.keeper.ration.perKey, now-j.sentAt, 0)
	}
	f.finish(now, j, res, nil, false)
}

func (f *Front) expire(now time.Duration) {
	if now < f.soonest {
		return
	}
	f.soonest = now + time.Hour
	f.sent.takeBack(func(s sentJob) bool {
		if now < s.deadline {
			f.soonest = min(f.soonest, s.deadline)
		}
		return now >= s.deadline
	}, func(id uint64, j *job) { f.giveUp(now, id, j) })
	f.soonest = max(f.soonest, now+scanPause(f.sent.len()))
}

// LinkDown ends the writes that were sent to peer. Its reads go to the next source.
func (f *Front) LinkDown(now time.Duration, peer string) {
	k := f.keepers[peer]
	delete(f.keepers, peer)
	f.withheld = slices.DeleteFunc(f.withheld, func(w withheld) bool { return w.from == k })
	f.sent.takeBack(func(s sentJob) bool { return s.to == k && s.ops != nil }, func(id uint64, j *job) { f.giveUp(now, id, j) })
	if f.source.Node == peer {
		f.out = nil
		f.setSource(Source{})
	}
}
