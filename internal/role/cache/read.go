// Package cache lets a node serve apps without a whole copy of its own, and
// decides which nodes keep one.
//
// Every command that cannot be answered straight from the node's store goes
// through its Front, which picks a source: a keeper nearby, the next hop towards
// one, or the node's own copy. A Desk takes other nodes' commands and puts them
// through the same Front. Reads are not cached: each answer must pass the barriers of both nodes.
// What a Front remembers is only to keep keys from going back when its source changes.
package cache

import (
	"errors"
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/phrase"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/storage/store"
)

// ErrHistoryUnknown is the Err of an Info whose value and version are right, but whose history no node in reach has.
var ErrHistoryUnknown = errors.New(phrase.NoKeeper + " in reach has this key's history")

// A Read asks for keys, or for a page of a listing.
type Read struct {
	Keys      [][]byte
	Atomic    bool              // the keys must be from one state of the store
	Query     *store.Query      // instead of Keys
	Wait      time.Duration     // how long a query for changes may wait for one
	Presence  bool              // it is enough to know which of the keys have a value
	Conflicts bool              // also get each key's version and history
	Part      store.Part        // of that history; the source sets its Room
	Peek      bool              // answer at once from what is known here, however old
	Need      frontier.Frontier // what the session has seen on other nodes
	Deadline  time.Duration     // on the boot clock
	Done      func(Answer)      // called once, on the node's loop; it must not block
}

// An Answer has an Info for each key of a Read, or says why it was refused.
type Answer struct {
	Infos   []store.Info
	Page    *Page         // for a Query
	Age     time.Duration // for Peek: how long ago the oldest of them was known to be fresh, or -1 if it never was
	Refusal string
}

// A job is a read or a write on its way through a Front.
type job struct {
	keys      [][]byte
	atomic    bool
	presence  bool
	conflicts bool
	part      store.Part
	errand    *errand // on this node's own copy
	putOff    bool    // by a Step that had done its share of reading
	query     *store.Query
	wait      time.Duration
	sameMatch bool // on a link: its patterns are those of the last query for changes

	// A read of history may be overtaken by later reads. It need only be as new as what had been shown when it came.
	shown       frontier.Frontier
	shownStates []record.State

	under  *record.Floor     // the source's, from before it read the keys
	spared frontier.Frontier // records that the source lacks, and that would change nothing in its answer

	ops     []record.Op // nil for a read
	carried []record.State
	follows frontier.Frontier // see order.Request
	from    order.Session

	bar
	hops              byte // nodes that it has passed through
	arrived, deadline time.Duration
	done              func(now time.Duration, r result)
}

func (j *job) readsHistory() bool {
	return j.conflicts || j.query != nil && j.query.Listing == store.Conflicted
}

func (j *job) editsHistory() bool {
	return slices.ContainsFunc(j.ops, func(op record.Op) bool {
		return op.Kind == record.Dismiss || op.Kind == record.Restore || op.Kind == record.Adopt
	})
}

// A bar is what a copy must reach before it may serve a job.
type bar struct {
	token frontier.Frontier // the session's
	// floor covers what the nodes on the way have shown and no longer remember.
	// All of it is from before floorTime, on the mesh clock.
	floor     frontier.Frontier
	floorTime int64
}

// A result ends a job. A read that was served has the fate Saved.
type result struct {
	order.Outcome
	states    []record.State // of each key, if Saved and not bare
	histories []store.Info   // without their values and versions
	page      *Page
	under     *record.Floor // for the states' versions. It does not travel

	// A bare result leaves out states that are too large to send. That of a read has values instead.
	bare   bool
	values []store.Info

	// dated says that the read is of a copy that held just this, which may be less than its node holds now.
	dated bool
	held  frontier.Frontier

	spared frontier.Frontier // on a link: the job's
}

// fits reports whether a saved result has the parts that j asked for.
func (r *result) fits(j *job) bool {
	keys := len(r.states)
	if r.bare {
		keys = len(r.values)
	}
	return (keys == len(j.keys) || r.bare && j.ops != nil) && (r.page == nil) == (j.query == nil) && len(r.Results) == len(j.ops) &&
		(!j.conflicts || !r.bare && len(r.histories) == len(j.keys))
}

func refusal(reason string) result {
	return result{Outcome: order.Outcome{Fate: order.Refused, Reason: reason}}
}

func keysOf(ops []record.Op) [][]byte {
	keys := make([][]byte, len(ops))
	for i, op := range ops {
		keys[i] = op.Key
	}
	return keys
}

func (r result) answer(j *job) Answer {
	if r.Fate != order.Saved {
		return Answer{Refusal: r.Reason}
	}
	if r.bare {
		return Answer{Infos: r.values}
	}
	infos := make([]store.Info, len(r.states))
	for i, s := range r.states {
		if j.conflicts {
			infos[i] = r.histories[i]
			infos[i].Version = r.under.Version(s)
		}
		infos[i].Value, infos[i].Exists = s.Value(nil)
		infos[i].Deadline = s.Deadline()
	}
	return Answer{Infos: infos, Page: r.page}
}
