// Package reclaim finds out what no node can bring back. A host raises the mesh's floor in rounds, and has the markers
// under it freed. It also learns which lives may go, even while nodes are away. docs/merging.md has the rules.
package reclaim

import (
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

const (
	// Rounds cost a call of every node, so they wait for this many new markers, or for any that are this old.
	enoughMarkers, longestWait = 1000, 10 * time.Minute
	// Rounds are further apart in a large mesh.
	roundGap, roundGapPerNode, eagerGap = 250 * time.Millisecond, 5 * time.Millisecond, 100 * time.Millisecond
	lookGap                             = 50 * time.Millisecond
	// leastAge keeps the markers whose stamps still put a held write in its turn.
	leastAge = 5 * time.Second
	// A floor that is this far ahead is from before the mesh clock was set back.
	setBack = time.Minute
	// roundsToDrop bring a record into the floor: one that is under way, one in which all get it, and one in which their earlier writes come.
	roundsToDrop = 3

	writeLimit = time.Second
)

// A Node is what a Reclaimer needs from its host.
type Node interface {
	Store() *store.Store
	Held() frontier.Frontier
	MeshTime(now time.Duration) int64
	// Start is the first record of the host's epoch.
	Start() frontier.Dot
	// Census lists the nodes in the island, and the others that may bring writes.
	Census() (here, away []string)
	// Vouched and Vouches are those of retry.Roll and of the host's own Contacts.
	Vouched() map[string]frontier.Frontier
	Vouches(claimed []string) bool
	// Call asks every node for its part in Cleared.
	Call()
	// Cleared reports whether each known node holds some records, and the host all that the node had by then.
	Cleared(records frontier.Frontier) bool
	// Write orders ops like any app's.
	Write(deadline time.Duration, ops []record.Op, done func())
}

// A Reclaimer serves one epoch of a host with a whole copy.
type Reclaimer struct {
	Node
	// Eager starts rounds for a single marker, and hurries them, so that the simulator's short runs free their few keys.
	Eager bool
	// Tight says that the store is nearly full. Even a few markers may then hide much of it.
	Tight bool

	// Rounds go on until the markers from before until have been freed, and then for so many more,
	// unless a pass finds nothing left to do.
	until     int64
	owed      int
	counted   uint64 // of the markers ever made, when until was set
	countedAt time.Duration
	inBurst   bool

	round
	lives
	partial        partial
	lookAt, callAt time.Duration
	hurryAt        time.Duration // no call comes early before then
	raising        bool
	pass           pass
}

// A round ends once goal is cleared. The one before had the goal cleared.
type round struct {
	goal, cleared frontier.Frontier
	from          *record.Floor // nil between rounds
	beganAt       time.Duration
}

// Step does what is due.
func (r *Reclaimer) Step(now time.Duration) (next time.Duration) {
	if now >= r.lookAt && !r.raising {
		r.lookAt = now + lookGap
		r.stepRound(now)
		r.reviewHolders()
	}
	if ops := r.pass.next(now, r.Store(), &r.holders); len(ops) > 0 {
		r.Write(now+writeLimit, ops, func() { r.pass.open, r.owed, r.partial.owed = false, roundsToDrop, true })
	}
	return min(now+lookGap, r.pass.dueAt(r.Store()))
}

func (r *Reclaimer) stepRound(now time.Duration) {
	floor, time := r.Store().Floor(), r.MeshTime(now)
	switch {
	case floor.Latest() > time+setBack.Milliseconds():
		r.round, r.until = round{}, min(r.until, time)
		r.raise(now, &record.Floor{Era: floor.Era + 1})
	case r.from != nil && r.Cleared(r.goal):
		next := r.from.Next(r.cleared, time-leastAge.Milliseconds())
		r.cleared, r.from, r.owed = r.goal, nil, max(r.owed-1, 0)
		r.pass.roundTook(now, now-r.beganAt)
		r.raise(now, next)
	case r.partial.goal != nil && r.holders.Here.Covers(r.partial.goal):
		r.endPartialRound(now)
	case now >= r.callAt:
		r.call(now, floor)
	case now >= r.hurryAt && r.Store().NeedsRollNow():
		r.hurryAt = now + eagerGap
		r.Call()
	}
}

// call starts a round if one is wanted, and repeats the call of one that has not ended.
func (r *Reclaimer) call(now time.Duration, floor *record.Floor) {
	here, away := r.Census()
	gap := roundGap + time.Duration(len(here)+len(away))*roundGapPerNode
	if r.Eager {
		gap = eagerGap
	}
	if r.callAt = now + gap; r.wantsRound() {
		r.Call()
	}
	if r.noteAbsences(now, away, gap); len(away) > 0 {
		r.callPartialRound(now)
		return
	}
	r.partial.goal, r.partial.owed = nil, false
	if r.countMarkers(now); r.from == nil && r.pass.needed && (floor.FreesBefore() < r.until || r.owed > 0) {
		r.from, r.goal, r.beganAt = floor, r.Held(), now
	}
	if r.from != nil {
		r.Call()
	}
}

func (r *Reclaimer) raise(now time.Duration, by *record.Floor) {
	r.raising = true
	r.Write(now+writeLimit, []record.Op{by.Op()}, func() { r.raising = false })
}

func (r *Reclaimer) countMarkers(now time.Duration) {
	if r.countedAt == 0 {
		r.countedAt = now
	}
	markers, made := r.Store().Markers()
	news := min(uint64(markers), made-r.counted)
	many := news >= enoughMarkers
	// The last few of a burst do not wait, since rounds run anyway.
	if many || news > 0 && (r.Eager || r.Tight || r.inBurst || now-r.countedAt >= longestWait) {
		r.inBurst, r.owed, r.counted, r.countedAt = many, max(r.owed, roundsToDrop), made, now
		r.pass.restart()
		r.until = r.MeshTime(now) + leastAge.Milliseconds() // a write that follows one in doubt is stamped a little ahead
	}
}
