// Package reclaim is a host's part in freeing the markers of deleted keys. It raises the
// mesh's floor in rounds, and has the markers under it freed. docs/merging.md has the rule.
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
	roundGap, roundGapPerNode = 250 * time.Millisecond, 5 * time.Millisecond
	eagerGap                  = 100 * time.Millisecond
	// leastAge keeps the markers whose stamps still put a held write in its turn.
	leastAge = 5 * time.Second
	// A floor that is this far ahead is from before the mesh clock was set back.
	setBack = time.Minute
	// roundsToDrop bring a record into the floor: one that is under way, one in which all get it, and one in which their earlier writes come.
	roundsToDrop = 3

	// One request looks at so many markers, and has up to so many bytes of keys.
	lookGap, lookAt, requestBytes = 10 * time.Millisecond, record.MaxOps, record.MaxRequestBytes / 4
	// Keys are freed at leastRate a second, or twice as fast as markers have lately come. So freeing
	// keeps up with any load, and the backlog of a long absence does not fill a link.
	leastRate, rateMemory = 2000, 30 * time.Second

	writeLimit = time.Second
)

// A Node is what a Reclaimer needs from its host.
type Node interface {
	Store() *store.Store
	Held() frontier.Frontier
	MeshTime(now time.Duration) int64
	// Nodes counts the known nodes, and says whether all are in the island.
	Nodes() (known int, all bool)
	// Call asks every node for its part in Cleared.
	Call()
	// Cleared reports whether each known node holds some records, and the host all that the node had by then.
	Cleared(records frontier.Frontier) bool
	// Write orders ops like any app's.
	Write(deadline time.Duration, ops []record.Op, done func(saved bool))
}

// A Reclaimer serves one epoch of a host with a whole copy.
type Reclaimer struct {
	Node
	// Eager starts rounds for a single marker, and hurries them, so that the simulator's short runs free their few keys.
	Eager bool

	// Rounds go on until the markers from before until have been freed, and then for so many more.
	until     int64
	owed      int
	counted   uint64 // of the markers ever made, when until was set
	countedAt time.Duration
	inBurst   bool

	round
	pass
}

// A round ends once goal is cleared. The one before had the goal cleared.
type round struct {
	goal, cleared frontier.Frontier
	from          *record.Floor // nil between rounds
	raising       bool
	stepAt        time.Duration
}

// A pass goes through the markers once for each floor.
type pass struct {
	under   *record.Floor
	row     int
	keys    [][]byte
	freeing bool
	freeAt  time.Duration

	rate    float64 // markers a second, at a recent peak
	made    uint64
	ratedAt time.Duration
}

// Step does what is due.
func (r *Reclaimer) Step(now time.Duration) (next time.Duration) {
	if now >= r.stepAt && !r.raising {
		r.stepRound(now)
	}
	if now >= r.freeAt && !r.freeing {
		r.stepPass(now)
	}
	if r.passing() && !r.freeing {
		return r.freeAt
	}
	return now + roundGap
}

func (r *Reclaimer) stepRound(now time.Duration) {
	known, all := r.Nodes()
	r.stepAt = now + roundGap + time.Duration(known)*roundGapPerNode
	if r.Eager {
		r.stepAt = now + eagerGap
	}
	floor, time := r.Store().Floor(), r.MeshTime(now)
	r.countMarkers(now, time)
	if floor.Latest() > time+setBack.Milliseconds() {
		r.round, r.until = round{stepAt: r.stepAt}, min(r.until, time)
		r.raise(now, &record.Floor{Era: floor.Era + 1})
		return
	}
	if r.from != nil && r.Cleared(r.goal) {
		next := r.from.Next(r.cleared, time-leastAge.Milliseconds())
		next.Records = next.Records[:min(len(next.Records), record.FloorRanges)]
		r.cleared, r.from, r.owed = r.goal, nil, max(r.owed-1, 0)
		r.raise(now, next)
		return
	}
	if all {
		r.call()
	}
}

// call starts a round if one is wanted, and repeats the call of one that has not ended.
func (r *Reclaimer) call() {
	floor := r.Store().Floor()
	if r.from == nil && (floor.FreesBefore() < r.until || r.owed > 0) {
		r.from, r.goal = floor, r.Held()
	}
	if r.from != nil {
		r.Call()
	}
}

func (r *Reclaimer) raise(now time.Duration, by *record.Floor) {
	r.raising = true
	r.Write(now+writeLimit, []record.Op{by.Op()}, func(bool) {
		r.raising = false
		if _, all := r.Nodes(); all {
			r.call()
		}
	})
}

func (r *Reclaimer) countMarkers(now time.Duration, meshTime int64) {
	markers, made := r.Store().Markers()
	if r.ratedAt == 0 {
		r.countedAt = now
	} else {
		span := now - r.ratedAt
		r.rate = max(r.rate*max(0, 1-float64(span)/float64(rateMemory)), float64(made-r.made)/span.Seconds())
	}
	r.made, r.ratedAt = made, now
	// The last few of a burst do not wait, since rounds run anyway.
	news := min(uint64(markers), made-r.counted)
	many := news >= enoughMarkers
	if many || news > 0 && (r.Eager || r.inBurst || now-r.countedAt >= longestWait) {
		r.inBurst = many
		r.until, r.owed, r.counted, r.countedAt = meshTime+1, max(r.owed, roundsToDrop), made, now
	}
}

func (r *Reclaimer) passing() bool {
	return r.row > 0 || len(r.keys) > 0 || r.under != r.Store().Floor()
}

func (r *Reclaimer) stepPass(now time.Duration) {
	if !r.passing() {
		return
	}
	if len(r.keys) == 0 {
		if r.row == 0 {
			r.under = r.Store().Floor()
		}
		if r.under.FreesBefore() > 0 {
			r.keys, r.row = r.Store().Freeable(r.row, lookAt)
		}
	}
	var ops []record.Op
	for size := 0; len(r.keys) > 0 && size < requestBytes; r.keys = r.keys[1:] {
		ops, size = append(ops, record.Op{Kind: record.Free, Key: r.keys[0]}), size+len(r.keys[0])
	}
	if r.freeAt = now + max(lookGap, time.Duration(float64(len(ops))/max(leastRate, 2*r.rate)*float64(time.Second))); len(ops) == 0 {
		return
	}
	r.freeing = true
	r.Write(now+writeLimit, ops, func(bool) { r.freeing, r.owed = false, roundsToDrop })
}
