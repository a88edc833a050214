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

	"atoll/internal/data/collection"
	"atoll/internal/data/frontier"
	"atoll/internal/data/phrase"
	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
	"atoll/internal/storage/store"
)

// ErrHistoryUnknown is the Err of an Info whose value and version are right, but whose history no node in reach has.
var ErrHistoryUnknown = errors.New(phrase.NoKeeper + " in reach has this key's history")

// A Read asks for keys, or for a page of a listing. It has the memory of its Answer,
// so one that is used again allocates nothing, and overwrites its last Answer.
type Read struct {
	Keys      [][]byte
	Atomic    bool                // the keys must be from one state of the store
	Queries   []*collection.Query // for the first so many keys; each may be nil. The other keys of a query follow its first
	Query     *store.Query        // instead of Keys
	Wait      time.Duration       // how long a query for changes may wait for one
	Presence  bool                // it is enough to know which of the keys have a value
	Conflicts bool                // also get each key's version and history
	Part      store.Part          // of that history; the source sets its Room
	Peek      bool                // answer at once from what is known here, however old
	Need      frontier.Frontier   // what the session has seen on other nodes
	Merged    bool                // it also needs all that a merge is bringing, which other reads may miss
	Deadline  time.Duration       // on the boot clock
	Done      func(Answer)        // called once, on the node's loop; it must not block

	infos  []store.Info
	values []byte
}

// Renew makes r ask what next does. It keeps its Done and its memory.
func (r *Read) Renew(next *Read) {
	done, infos, values := r.Done, r.infos, r.values
	*r = *next
	r.Done, r.infos, r.values = done, infos, values
}

// An Answer has an Info for each key of a Read, or says why it was refused.
type Answer struct {
	Infos   []store.Info
	Page    *Page         // for a Query
	Age     time.Duration // for Peek: how long ago the oldest of them was known to be fresh, or -1 if it never was
	Refusal refusal.Refusal
	Due     frontier.Frontier // for a refused Query: the records that any read here would have to reflect
}

// answer copies the values, since a result only borrows its readings.
func (r *Read) answer(res *result) Answer {
	if res.Fate != order.Saved {
		return Answer{Refusal: res.Reason}
	}
	if res.bare {
		return Answer{Infos: res.complete(res.values)}
	}
	infos, values := slices.Grow(r.infos, res.readings.count), slices.Grow(r.values, len(res.readings.bytes))
	r.infos, r.values = emptied(infos, spareKeys), emptied(values, largeSpare)
	for i, reading := range res.readings.all {
		if i == len(r.Keys) { // see askForRows
			break
		}
		var info store.Info
		if i < len(res.histories) {
			info = res.histories[i]
			info.Shares = reading.State().UnitsBySite()
			info.Version = res.under.Version(reading.State())
		}
		if info.Value, info.Exists, info.Deadline, _ = reading.Value(); info.Exists {
			info.Type, values = reading.Type(info.Value), append(values, info.Value...)
			info.Value = slices.Clip(values[len(values)-len(info.Value):])
		}
		infos = append(infos, info)
	}
	return Answer{Infos: res.complete(infos), Page: res.page}
}
