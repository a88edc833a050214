package cache

import (
	"slices"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/storage/store"
)

const (
	// Ended jobs and buffers are used again, since new memory is in no processor's cache. These bound what a burst leaves behind.
	spareJobs  = 256
	spareKeys  = 64
	spareBytes = 4 << 10
	// largeSpare bounds the few buffers that a node has only one of, or that the collector takes when they are idle.
	largeSpare = 256 << 10
)

// A job is a read or a write on its way through a Front. Nothing may use it after Front.end.
type job struct {
	// Its result goes to one of these.
	read   *Read
	write  *order.Request
	caller *caller
	id     uint64 // the caller's for it

	bar
	hops              byte // nodes that it has passed through
	arrived, deadline time.Duration
	sentAt            time.Duration // to the source

	keys       [][]byte
	queries    []*collection.Query
	atomic     bool
	presence   bool
	conflicts  bool
	noHistory  bool // its source has the states of its keys, and may lack losers
	awaitsPull bool
	sentUnmet  bool // before the node had met its lenders, so its floor may lack what they have
	putOff     bool // by a Step that had done its share of reading
	follow     bool // on a link: it is no job, but the word of askToFollow
	hostAsked  bool // to end its overdue keys
	sameMatch  bool // on a link: its patterns are those of the last query for changes
	part       store.Part
	errand     *errand // on this node's own copy
	query      *store.Query
	wait       time.Duration

	// A read of history may be overtaken by later reads. It need only be as new as what had been shown when it came.
	shown       frontier.Frontier
	shownStates []record.State

	under  *record.Floor     // the source's, from before it read the keys
	spared frontier.Frontier // records that the source lacks, and that would change nothing in its answer
	own    frontier.Frontier // see ownSide

	ops     []record.Op // nil for a read
	carried []record.State
	follows frontier.Frontier // see order.Request
	past    frontier.Frontier // its Shown
	brings  frontier.Frontier // likewise
	from    order.Session
	place   int    // in lanes.present, or -1 once its source is a former one
	begun   uint64 // its number among the writes that have gone to a source
	at      string // where it last went

	claim   order.Claim // whose answer a read is to bring
	claimed []record.Op
	answer  []byte // its results

	prefetched bool
	keyRoom    [][]byte
	byteRoom   []byte
}

// unmendable reports whether the keys of j must all be from its source.
func (j *job) unmendable() bool { return j.atomic || j.queries != nil }

func (j *job) readsHistory() bool {
	return j.conflicts || j.query != nil && j.query.Listing == store.Conflicted
}

func (j *job) editsHistory() bool {
	for i := range j.ops {
		if kind := j.ops[i].Kind; kind == record.Dismiss || kind == record.Restore || kind == record.Adopt {
			return true
		}
	}
	return false
}

func (j *job) setOps(ops []record.Op) {
	for i := range ops {
		j.keyRoom = append(j.keyRoom, ops[i].Key)
	}
	j.ops, j.keys = ops, j.keyRoom
}

func isID(key []byte) bool { return record.TopicOf(key) == record.OfID }

// addKey keeps a copy of key.
func (j *job) addKey(key []byte) {
	j.byteRoom = append(j.byteRoom, key...)
	j.keyRoom = append(j.keyRoom, slices.Clip(j.byteRoom[len(j.byteRoom)-len(key):]))
	j.keys = j.keyRoom
}

// A bar is what a copy must reach before it may serve a job.
type bar struct {
	token frontier.Frontier // the session's
	// floor covers what the nodes on the way have shown and no longer remember.
	// All of it is from before floorTime, on the mesh clock.
	floor     frontier.Frontier
	floorTime int64
}

func (f *Front) newJob() *job {
	if len(f.spare) == 0 {
		return new(job)
	}
	return pop(&f.spare)
}

// end gives a job its result.
func (f *Front) end(now time.Duration, j *job, res result) {
	if j.ops != nil && res.Fate == order.Refused { // also here, so that its retry keeps its age
		f.Requester.Floors.Note(j.arrived, now, j.from, j.ops, res.Outcome)
	}
	switch {
	case j.caller != nil:
		j.caller.reply(now, j, &res)
	case j.write != nil:
		j.write.Done(res.Outcome)
	case j.claim.Seq > 0:
		f.endClaim(now, j, &res)
	case j.read.Peek && res.Fate != order.Saved && f.peek(now, j.read, true):
	case j.read.Peek:
		f.endPeek(now, j.read, j.read.answer(&res), f.freshAt(j), true)
	default:
		a := j.read.answer(&res)
		if j.query != nil && a.Refusal.Given() {
			a.Due = f.Barrier.Required()
		}
		j.read.Done(a)
	}
	if len(f.spare) < spareJobs {
		clear(j.keyRoom)
		*j = job{keyRoom: emptied(j.keyRoom, spareKeys), byteRoom: emptied(j.byteRoom, spareBytes)}
		f.spare = append(f.spare, j)
	}
}

// emptied is room for the next use of a buffer, unless it has grown past most.
func emptied[S ~[]T, T any](buffer S, most int) S {
	if cap(buffer) > most {
		return nil
	}
	return buffer[:0]
}

func pop[T any](stack *[]T) (top T) {
	last := len(*stack) - 1
	top, (*stack)[last] = (*stack)[last], top
	*stack = (*stack)[:last]
	return top
}
