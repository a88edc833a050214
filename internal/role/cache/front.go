package cache

import (
	"iter"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/island/fresh"
	"atoll/internal/island/order"
	"atoll/internal/mesh/link"
	"atoll/internal/storage/replica"
	"atoll/internal/storage/store"
)

const (
	// DefaultMemory is the default of Config.Memory.
	DefaultMemory = 8 << 20

	tokenWait  = 250 * time.Millisecond
	maxJobs    = 1 << 16 // waiting here, and again in flight
	maxHops    = 64      // as for a message on its way to the host
	sweepEvery = 20 * time.Millisecond
)

// Links is the part of the transport that this package uses.
type Links interface {
	SendBy(peer string, class link.Class, msg []byte, by time.Duration)
	Queued(peer string, class link.Class) int
	Hurry(peer string)
	Peer(id string) (link.Info, bool)
}

// Config is fixed for the life of a Front.
type Config struct {
	ID        string
	Memory    int // bytes of served states to remember
	Links     Links
	Replica   *replica.Replica
	Barrier   *fresh.Barrier
	Lease     *fresh.Lease
	Requester *order.Requester
	MeshTime  func(now time.Duration) int64
	Clock     func(now time.Duration) record.Clock             // for deadlines
	Way       func() int64                                     // by about how many milliseconds that trails the host's
	Trails    func(now time.Duration) bool                     // the node is too far behind its host to read, with no fault whose end it could wait for
	Want      func(asOf time.Duration)                         // asks for a proof. It may be nil
	Answer    func(ticket, seq uint64) ([]record.Result, bool) // from the feed
	Recent    iter.Seq[record.Batch]                           // likewise
	Paused    iter.Seq[string]                                 // the neighbours that have left it
	TellBelow func(msg []byte)                                 // the keepers that get the feed through this node
	IsMate    func(peer string) bool                           // of this site. It may be nil
}

// A Source is where a Front sends its jobs.
type Source struct {
	Node  string // this node's ID for its own copy; "" if there is none
	Whole bool   // that node has a whole copy, so it will not pass them on
	Keeps bool   // this node has one too, and will fall back on it
	Ahead bool   // the feed does not reach this node in time, and that node is nearer to the host
	Thin  bool   // the link to that node cannot carry the feed
}

// A Front orders a node's commands to its source. It guarantees, whichever sources it uses:
//
//   - Each job ends exactly once, and no write goes to a second source.
//   - The writes of an order.Lane go to a new source only once the last has answered or lost them.
//   - A read is answered only from a copy that passes this node's barrier.
//   - No answer shows a key older than an earlier answer did. Either served has that
//     state and joins it in, or the source holds the floor.
//   - No write builds on an older row than an answer has shown, or runs an ID that was answered; see traces.go.
//   - An atomic read is never mended in that way. It waits for a source that needs no mending.
//   - Seen covers all that was shown, and never shrinks.
//
// Direct, Held and Seen may be called from any goroutine.
type Front struct {
	Config
	source   Source
	hopeless bool

	queue
	spare      []*job
	lanes      lanes
	holdWrites bool

	upstream
	parking
	arrivals
	lenders
	listing
	errands
	wholeRows
	pulledKeys
	gifts     gifts
	served    served
	sweepAt   time.Duration
	now       time.Duration // of the last Step
	budget    budget
	allowance allowance
	lookup    lookup

	// brought covers the tokens of the sessions that sources have served for this
	// node. All of it is from before broughtTime, on the mesh clock.
	brought     frontier.Frontier
	broughtTime int64
	// resolved covers the writes through this node that changed a history, which no served state shows.
	resolved  frontier.Frontier
	inherited Bequest
	debt      Debt

	answeredUpTo         time.Duration // see noteSource
	answeredAsOf         time.Duration // asOf, for the answers that are being taken
	meshFloor, lastUnder *record.Floor // see noteMeshFloor
	leads                store.Leads   // of all its sources so far

	direct     atomic.Bool
	held, seen atomic.Pointer[frontier.Frontier] // the source's, and all that sources have shown
}

// NewFront returns a Front with no source.
func NewFront(cfg Config) *Front {
	f := &Front{Config: cfg, served: served{limit: cfg.Memory / 2}, upstream: newUpstream(), meshFloor: record.NoFloor}
	f.held.Store(new(frontier.Frontier))
	f.seen.Store(new(frontier.Frontier))
	return f
}

// Direct reports whether apps may read the node's store themselves.
func (f *Front) Direct() bool { return f.direct.Load() }

// Remote reports whether another node is the source. Only the loop may call it.
func (f *Front) Remote() bool { return f.source.Node != "" && f.source.Node != f.ID }

// Held is what the node can show now.
func (f *Front) Held() frontier.Frontier {
	if held := f.Replica.Held(); f.Direct() {
		return held
	}
	return *f.held.Load()
}

// Seen covers all that the node has shown.
func (f *Front) Seen() frontier.Frontier {
	own := f.Replica.Seen() // first, since Drop moves it to seen
	return union(own, *f.seen.Load())
}

// union allocates only if neither covers the other.
func union(a, b frontier.Frontier) frontier.Frontier {
	if b.Covers(a) {
		return b
	}
	return a.Union(b)
}

func (f *Front) addSeen(more frontier.Frontier) {
	f.hasAllShown = nil
	switch seen, held := *f.seen.Load(), f.held.Load(); {
	case seen.Covers(more):
	case more.Covers(seen) && slices.Equal(more, *held):
		f.seen.Store(held)
	default:
		f.seen.Store(new(seen.Union(more)))
	}
}

// Vouch reports whether the node can show records now. If so, they count as shown.
// Their keys are not known, so every later source must hold them.
func (f *Front) Vouch(now time.Duration, records frontier.Frontier) bool {
	if !f.Held().Covers(records) {
		return false
	}
	if !f.Direct() {
		f.mayHaveShown(now, records)
	}
	return true
}

func (f *Front) mayHaveShown(now time.Duration, records frontier.Frontier) {
	f.addSeen(records)
	f.served.raiseFloor(records, f.MeshTime(now))
}

// Read takes an app's read.
func (f *Front) Read(now time.Duration, r *Read) {
	if r.Peek && f.peek(now, r, !f.Remote()) {
		return
	}
	j := f.newJob()
	j.read, j.keys, j.queries, j.token, j.deadline = r, r.Keys, r.Queries, r.Need, r.Deadline
	j.atomic, j.presence, j.conflicts, j.part, j.query, j.wait = r.Atomic, r.Presence, r.Conflicts, r.Part, r.Query, r.Wait
	if r.Merged {
		j.token = j.token.Union(f.Barrier.Unmerged(nil))
	}
	if r.Peek && f.source.Keeps { // the rest is for falling back on the copy
		j.deadline = now + (r.Deadline-now)/2
	}
	f.submit(now, j)
}

// freshAt is when the states in the answer to j were last known to be the latest.
func (f *Front) freshAt(j *job) time.Duration {
	if j.ops != nil {
		return j.arrived
	}
	return min(max(f.answeredAsOf, j.arrived-fresh.MaxAge), f.answeredUpTo)
}

// noteSource dates the answers that are about to be taken. Those of a copy that a split has left behind are older than its proofs say.
func (f *Front) noteSource(now, asOf time.Duration, held frontier.Frontier) {
	f.answeredAsOf, f.answeredUpTo = asOf, now
	if f.Barrier.LeftBehind(held) {
		f.answeredUpTo = f.Barrier.DataAt(held, now)
	}
}

// endPeek gives a peek its age, and the members of a collection that this node has. Those may be older than its head.
func (f *Front) endPeek(now time.Duration, r *Read, a Answer, at time.Duration, dated bool) {
	age, known := fresh.Since(now, at)
	for i := 0; i < len(a.Infos) && f.source.Keeps; i++ {
		info := &a.Infos[i]
		if info.Found = f.Replica.Store().Glimpse(info.Type, r.Keys[i]); info.Found != nil {
			own, ownKnown := f.ownAge(now, r.Keys[i])
			age, known = max(age, own), known && ownKnown
		}
	}
	if a.Age = age; !dated || !known {
		a.Age = -1
	}
	r.Done(a)
}

// ownAge is that of a key in this node's copy.
func (f *Front) ownAge(now time.Duration, key []byte) (age time.Duration, known bool) {
	age, known = f.Lease.DataAge(now)
	return age, known && !f.Lease.Gate().Bars(f.Replica.Store(), [][]byte{key}, false)
}

// peek answers from what was served or, with no better node to ask, from a whole copy.
func (f *Front) peek(now time.Duration, r *Read, noneToAsk bool) bool {
	res, oldest, dated := result{}, now, true
	for _, key := range r.Keys {
		state, at, ok := f.served.get(key)
		if !ok && !(f.source.Keeps && noneToAsk) {
			return false
		}
		if !ok {
			age, known := f.ownAge(now, key)
			state, at, dated = f.Replica.Store().State(key), now-age, dated && known
		}
		res.readings.add(f.lookup.maker.Of(state))
		oldest = min(oldest, at)
	}
	f.endPeek(now, r, r.answer(&res), oldest, dated)
	return true
}

// Write takes an app's write, or one of the node's own. One that its receiver could not decode would close every link that it tried.
func (f *Front) Write(now time.Duration, r *order.Request) {
	if record.CheckRequest(r.Ops) != nil {
		r.Done(order.Outcome{Fate: order.Refused, Reason: refusal.Of(refusal.Oversized)})
		return
	}
	if held := f.Replica.Held(); f.Direct() && len(f.waiting) == 0 && !f.holdWrites && held.Covers(r.Need) {
		f.Requester.Submit(now, r)
		return
	}
	j := f.newJob()
	j.setOps(r.Ops)
	j.write, j.from, j.bar, j.deadline = r, order.Session{Writer: r.Writer, Number: r.Session}, f.writeBar(r.Need), r.Deadline
	f.submit(now, j)
}

// writeBar makes a floor of a token that this node has honoured before. Its age
// is then known, so a plain SET can outdate it on a keeper that lacks it.
func (f *Front) writeBar(token frontier.Frontier) bar {
	if len(token) == 0 || f.Direct() || !f.served.floor.Covers(token.Minus(f.brought)) {
		return bar{token: token}
	}
	return bar{floor: token, floorTime: f.broughtTime} // raise adds the floor's own time
}

func (f *Front) submit(now time.Duration, j *job) {
	if j.arrived = now; len(f.waiting)+len(f.parked)+len(f.listening)+len(f.away) >= maxJobs || j.hops > maxHops {
		f.end(now, j, refusedAs(refusal.TooManyCommands))
		return
	}
	if j.shown = *f.seen.Load(); j.part.Take { // nothing can mend a snapshot's keys
		j.floor = j.floor.Union(j.shown)
	}
	for i := 0; j.conflicts && i < len(j.keys); i++ {
		state, _, _ := f.served.get(j.keys[i])
		j.shownStates = append(j.shownStates, state)
	}
	if j.query != nil { // in the queue, it would send the writes behind it the long way
		f.parked = append(f.parked, j)
	} else {
		f.waiting = append(f.waiting, j)
	}
}

// Step hands waiting jobs to the source, and refuses those that cannot wait.
func (f *Front) Step(now time.Duration, source Source, hopeless bool) (next time.Duration) {
	f.stepDebt(now)
	if source.Node != f.ID {
		f.endDirect(now)
	}
	if source.Ahead && !f.source.Ahead {
		f.claimAnswers(now)
	}
	f.setSource(source)
	f.hopeless, f.now, f.budget = hopeless, now, budget{}
	if now >= f.sweepAt {
		f.sweepAt = now + sweepEvery
		f.expire(now)
	}
	f.passable = !f.Remote() || f.Barrier.Passable(now)
	if f.stepArrivals(now); !f.Remote() {
		f.noteSource(now, f.asOf(), f.Replica.Held())
	}
	f.unpark(now)
	f.stepListing(now)
	f.stepErrands(now)
	next = min(f.stepQueue(now), f.flushIfDue(now))
	switch next = min(next, f.listingDue(now)); {
	case len(f.waiting)+len(f.parked)+len(f.away) > 0:
		return min(next, f.sweepAt)
	case f.sent.len() > 0:
		return min(next, max(f.sweepAt, f.soonest))
	}
	return next
}

// endDirect makes what apps have read or written through the node's own copy the floor of the next source.
func (f *Front) endDirect(now time.Duration) {
	if f.Direct() {
		f.Drop(now, func() bool { return true })
		f.Requester.Watch(f.enlist)
	}
}

// enlist puts a write that went straight to the requester in its lanes, until end.
func (f *Front) enlist(r *order.Request) (end func()) {
	j := &job{ops: r.Ops, from: order.Session{Writer: r.Writer, Number: r.Session}}
	f.lanes.begin(j, f.ID)
	return func() {
		if f.lanes.end(j); !f.Direct() {
			f.mayHaveShown(f.now, f.Replica.Seen())
		}
	}
}

func (f *Front) setSource(source Source) {
	if source.Node != f.source.Node {
		f.flush()
		f.lanes.leave()
		f.turnTo(source)
		f.held.Store(new(f.keeper.held))
		f.recallReads()
		f.distrusted, f.unparkAt, f.listenUntil, f.aheadKnown, f.pulled = false, 0, 0, false, nil
	}
	if !source.Thin || !f.source.Thin {
		f.keeper.followed = nil
	}
	f.source = source
	if source.Node != f.ID || f.Direct() {
		return
	}
	held := f.Replica.Held()
	if !slices.Equal(held, *f.held.Load()) {
		f.held.Store(new(held))
	}
	if source.Whole && held.Covers(*f.seen.Load()) && held.Covers(f.inherited.Records) && len(f.debt) == 0 && !f.unmet && !f.lanes.openElsewhere(f.ID) {
		f.served, f.inherited = served{limit: f.served.limit}, Bequest{}
		f.ahead, f.gifts, f.remembered = nil, gifts{open: f.gifts.open}, nil
		f.direct.Store(true)
	}
}

// dispatch reports whether j has left the queue.
func (f *Front) dispatch(now time.Duration, j *job) bool {
	cameBack := j.ops != nil && f.lanes.cameBack(j)
	// A node's own chore has no name by which to find its place. It is tried again anyway.
	circled := cameBack && (j.ops[0].Name.None() || f.holdWrites)
	blocked := j.ops != nil && !circled && (f.holdWrites || f.lanes.hold(j, f.source.Node))
	f.markShownRows(j)
	switch {
	case f.hopeless:
		f.end(now, j, refusedAs(refusal.Alone))
	case circled, now >= j.deadline && j.ops != nil:
		f.end(now, j, refusedAs(refusal.NoHost))
	case now >= j.deadline && (j.errand != nil || j.putOff):
		f.end(now, j, refusedAs(refusal.ReaderBusy))
	case now >= j.deadline:
		f.end(now, j, refusedAs(refusal.NoProof))
	case j.query != nil && j.query.Listing == store.Changes && f.Trails(now): // to hold it would keep watchers from knowing
		f.end(now, j, refusedAs(refusal.Behind))
	case f.source.Node == "" || blocked || f.awaitsDisk(now) || j.ops == nil && (f.pullIsOpen(now, j) || !f.mayAsk(now)):
		return false
	case f.mayGoBack(now, j):
		return f.awaitLenders(now, j)
	case f.lacksRows(j):
		f.end(now, j, refusedAs(refusal.BelowFloor))
	case f.source.Node == f.ID:
		return f.serveLocally(now, j)
	case f.source.Thin:
		return f.sendIfRoom(now, j)
	default:
		return f.send(now, j, 0)
	}
	return true
}

// raise adds this node's own demands to a job's.
func (f *Front) raise(j *job) bar {
	b := f.raiseInRun(j)
	if !f.Direct() && j.hops == 0 && len(f.inherited.Records) > 0 {
		b.floor, b.floorTime = b.floor.Union(f.inherited.Records), max(b.floorTime, f.inherited.Time)
	}
	return b
}

// raiseInRun leaves out what the node's earlier runs have shown.
func (f *Front) raiseInRun(j *job) bar {
	b := j.bar
	if !f.Direct() {
		if j.readsHistory() {
			b.floor = b.floor.Union(f.resolved)
		}
		if rows := f.rowFloor(j); len(rows) > 0 {
			b.floor, b.floorTime = union(b.floor, rows), max(b.floorTime, f.MeshTime(f.now))
		}
		b.floor, b.floorTime = union(b.floor, f.served.floor), f.latestStamp(j, max(b.floorTime, f.served.floorTime))
	}
	return b
}

// carry gives, for each key of a write, what was shown here that held lacks.
// A keeper that writes through another adds what its own copy has: in a merge that one may be of the other side.
func (f *Front) carry(j *job, held frontier.Frontier) (carried []record.State) {
	ahead := f.source.Keeps && f.Remote() && !held.Covers(f.Replica.Seen())
	shown := !held.Covers(*f.seen.Load())
	add := func(i int, state record.State) {
		if state.Within(held) {
			return
		}
		if carried == nil {
			carried = make([]record.State, len(j.keys))
		}
		carried[i] = record.Join(carried[i], state)
	}
	if shown {
		f.carryNotes(j)
	}
	for i, state := range j.carried {
		add(i, state)
	}
	for i := 0; (shown || ahead) && i < len(j.keys); i++ {
		state, _, _ := f.served.get(j.keys[i])
		if add(i, state); ahead {
			add(i, f.Replica.Store().State(j.keys[i]))
		}
	}
	return carried
}

// finish ends a job that a source has taken. seen covers what the result shows.
func (f *Front) finish(now time.Duration, j *job, res result, seen frontier.Frontier, partial bool) {
	if j.ops != nil {
		f.lanes.end(j)
		f.Requester.Floors.Note(j.arrived, now, j.from, j.ops, res.Outcome)
	}
	if res.Fate == order.Saved && (f.debt.bars(j, &res) || f.goesBack(now, j, &res)) {
		res = refusedAs(refusal.BelowFloor)
	}
	if res.Fate == order.Saved && j.ops == nil && f.gifts.overdue(now) && (j.query != nil || f.outdoes(j, &res)) {
		res = refusedAs(refusal.OnItsWay)
	}
	if res.Fate == order.Saved {
		f.noteMeshFloor(now, j, &res)
	}
	if res.Fate == order.Saved && !f.Direct() {
		f.addSeen(seen)
		if j.editsHistory() {
			f.resolved = f.resolved.Union(seen)
		}
		if !f.brought.Covers(j.token) {
			f.brought, f.broughtTime = f.brought.Union(j.token), max(f.broughtTime, f.MeshTime(now))
		}
		if j.unmendable() && f.outdoes(j, &res) || j.queries != nil && f.mayLackRows(j, &res) {
			f.awaitShown(now, j, partial)
			return
		}
		if res.bare { // there is nothing to remember
			f.served.raiseFloor(seen, f.MeshTime(now))
		}
		if j.part.Snapshot == 0 { // a snapshot's states are old on purpose
			f.remember(j, &res)
			f.noteTraces(now, j, &res, seen)
		}
		if res.page != nil && !f.joinPage(now, j, res.page) || f.endServedFirst(now, j, &res) {
			return
		}
		// An island with no keeper shows only its own few writes, and none is forgotten.
		if !partial {
			f.forgetOldest(now)
		}
	}
	f.end(now, j, res)
}

func (f *Front) forgetOldest(now time.Duration) {
	if f.served.full() {
		f.dropHeld(f.Replica.Held())
		if !f.served.age(f.fallback(), *f.seen.Load(), f.MeshTime(now)) {
			f.remembered = nil
		}
	}
}

// fallback is the part of what the source holds that this node would not lose with a link to another site.
// A floor above that would shut out the site's own copies.
func (f *Front) fallback() frontier.Frontier {
	held := *f.held.Load()
	if f.Remote() && !f.keeper.lasting {
		held = held.Intersect(f.keeper.fallback)
	}
	if f.source.Keeps {
		held = f.held.Load().Intersect(f.Replica.Held())
	}
	return held
}

// remember notes what a result shows, and mends any key that it has in an older state than was shown before.
func (f *Front) remember(j *job, res *result) {
	asOf := f.freshAt(j)
	if res.newest && !j.conflicts {
		f.served.putAll(asOf, j.keys, res.readings)
		return
	}
	mended := readings{bytes: make([]byte, 0, len(res.readings.bytes))}
	for i, reading := range res.readings.all {
		given := reading.State()
		if _, joined := f.served.join(asOf, j.keys[i], given); !j.conflicts {
			reading = joined
		} else if !given.Covers(j.under.Above(j.shownStates[i], given)) || (len(f.debt) > 0 || f.unmet) && j.hops == 0 { // the history is that of another state, or may lack losers
			reading, res.histories[i] = joined, store.Info{Err: ErrHistoryUnknown,
				Partial: j.part.Guards && joined.State().HasHead() && (res.histories[i].Partial || !joined.State().SameVersion(given))}
		}
		mended.add(reading)
	}
	res.readings = mended
}

// outdoes reports whether this node may have shown one of the keys in a later state than res has.
func (f *Front) outdoes(j *job, res *result) bool {
	if !res.bare {
		return !res.newest && f.served.outdoes(j.keys, res.readings)
	}
	return slices.ContainsFunc(j.keys, func(key []byte) bool {
		state, _, _ := f.served.get(key)
		return !state.Within(res.held)
	})
}

// awaitShown has a read wait for a source that holds all that this node has shown.
func (f *Front) awaitShown(now time.Duration, j *job, partial bool) {
	if partial {
		f.end(now, j, refusedAs(refusal.BelowFloor))
		return
	}
	j.floor, j.floorTime = j.floor.Union(*f.seen.Load()), math.MaxInt64/2 // no SET is known to be later
	f.parked, f.outdone = append(f.parked, j), true
}

// HoldWrites makes new writes wait, or lets them go again.
func (f *Front) HoldWrites(hold bool) { f.holdWrites = hold }

// Drop stops serving from the node's copy, unless drop fails.
func (f *Front) Drop(now time.Duration, drop func() bool) bool {
	wasDirect, shown := f.Direct(), f.Replica.Seen()
	f.gatherLeads(now)
	f.pulled = nil
	f.lookup = lookup{} // or it would keep the store alive
	if wasDirect {
		f.addSeen(shown)
		f.held.Store(new(frontier.Frontier))
		f.direct.Store(false)
	}
	if !drop() {
		f.direct.Store(wasDirect)
		return false
	}
	if f.remembered = nil; wasDirect {
		f.served.raiseFloor(shown, f.MeshTime(now))
	}
	return true
}

// Relaying reports whether another node's write is waiting here.
func (f *Front) Relaying() bool {
	return slices.ContainsFunc(f.waiting, func(j *job) bool { return j.ops != nil && j.hops > 0 })
}
