package server

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/frontier"
	"atoll/internal/data/phrase"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/role/cache"
	"atoll/internal/storage/store"
)

// A fetcher gets a connection's reads through Backend.Read, on a node with no store.
//
// Reads are sent in order and ahead of their turn, once every earlier write has
// its outcome; but see earlyReads. Fetches may land in any order, so a key is in one at a time: its
// next read starts after the last has ended, and cannot go back.
//
// A few hot keys would so cut a backlog into small fetches, a round trip apart. So once a read has had to wait for its key,
// none is sent until all have landed. The backlog then goes as one round, in which the reads of a key share its fetch.
type fetcher struct {
	earlyReads
	asked     int               // calls at the front that need no further fetch
	gathering *fetch            // the one being put together
	airborne  []*fetch          // sent, and not yet collected
	fetching  map[uint64]*fetch // the one of those that has a key, by its hash; see fetchOf
	earlier   int               // so many of them are from before this round
	jammed    bool              // a read waits for its key
	reserved  int               // the most that unanswered fetches can bring
}

// A fetch is one Read: reads of one connection that were ready together.
type fetch struct {
	read     cache.Read
	calls    int  // those that still need it
	closed   bool // no other call may join
	listed   bool // its keys are in fetching
	keyBytes int
	reserved int
	brought  int // bytes of values

	landed atomic.Pointer[delivery]
	result *delivery // once collected

	// These are the backend's, until the fetch has landed.
	conn     *conn
	request  cache.Read
	delivery delivery
}

// Fetches are used again, since a Read has the memory for its answer.
var spareFetches = sync.Pool{New: func() any {
	f := new(fetch)
	f.request.Done = f.land
	return f
}}

func (f *fetch) land(answer cache.Answer) {
	c := f.conn
	c.server.readBytes.Add(-int64(f.keyBytes + opWeight))
	f.delivery = delivery{answer, c.server.backend.Seen()}
	f.landed.Store(&f.delivery)
	c.sock.wake()
}

// recycle takes a fetch that no call needs. A refused one may still be in use.
func (f *fetch) recycle() {
	if f.result == nil || f.result.Refusal.Given() || f.closed || f.read.Conflicts {
		return
	}
	clear(f.read.Keys)
	*f = fetch{read: cache.Read{Keys: f.read.Keys[:0]}, request: f.request}
	spareFetches.Put(f)
}

type delivery struct {
	cache.Answer
	seen frontier.Frontier
}

// ask sends all the reads that can go now.
func (c *conn) ask() {
	if c.server.backend.Store() == nil {
		c.askAll()
	}
}

// fetchFirst has k and the reads right behind it fetched, though the node has a store. It reports that k must wait.
func (c *conn) fetchFirst(k *call) bool {
	if len(c.queue) > 0 && k == &c.queue[0] {
		c.asked = 0
		c.askAll()
		c.unstarted = k.fetch != nil || k.refusal != ""
	}
	return false
}

func (c *conn) askAll() {
	c.earlier = len(c.airborne)
	c.jammed = c.jammed && c.earlier > 0
	for c.scout(); c.asked < len(c.queue) && c.askFor(&c.queue[c.asked]); {
		c.asked++
	}
	c.dispatch()
}

// askFor reports whether later reads may go, and gathers k if it is a read.
func (c *conn) askFor(k *call) bool {
	switch {
	case c.hurried && c.asked > 0 && c.asked >= c.scouted:
		return false
	case k.fences() && !k.is(read):
		return false
	case k.is(write):
		return c.asked < c.scouted || k.flight != nil && k.flight.landed.Load()
	case !k.is(read) && !k.is(peek):
		return true
	case k.fetch != nil:
	case !c.authed:
		k.refusal = errNoAuth
	case c.now >= k.arrived+c.server.readHold:
		k.refusal = "STALE the read ran out of time behind earlier commands"
	case c.server.readBytes.Load() > maxReadBytes:
		k.refusal = "STALE this node has too many reads in flight"
	case k.is(read) && c.awaitsProof(k):
		return false
	case k.cmd.query != nil && (c.asked > 0 || !c.readQuery(k)): // a listing may have any key, so it goes alone
	case k.cmd.pick != nil && !c.picked(k):
	case !c.gather(k):
		return false
	}
	return !k.fences()
}

// gather puts k's keys in the fetch being put together, or in a new one. It
// reports false if k must wait, which the front of the queue never does.
func (c *conn) gather(k *call) bool {
	keys, alone := k.cmd.keysOf(k.args), k.alone || k.is(peek) || k.query != nil
	if f := c.gathering; f != nil && (alone || f.closed || f.read.Conflicts != (k.cmd.history != nil) || !sameButForCount(f.read.Part, k.part()) ||
		len(f.read.Keys)+len(keys) > requestOps || f.keyBytes > requestBytes) {
		c.dispatch()
	}
	if c.asked > 0 {
		if c.jammed {
			return false
		}
		if f := c.fetchOf(keys); f != nil {
			c.jammed = alone || !c.shareFetch(k, f, keys)
			return !c.jammed
		}
		if c.gathering == nil && c.reserved >= c.share(maxQueuedBytes) {
			return false
		}
	}
	if c.gathering == nil {
		f := spareFetches.Get().(*fetch)
		c.gathering, f.conn, f.closed, f.read = f, c, alone, cache.Read{Keys: f.read.Keys,
			Query: k.query, Presence: true, Conflicts: k.cmd.history != nil, Part: k.part(), Peek: k.is(peek), Deadline: k.arrived + c.server.readHold}
	}
	f := c.gathering
	k.fetch, k.first, k.end = f, len(f.read.Keys), len(f.read.Keys)+len(keys)
	f.read.Keys, f.read.Atomic = append(f.read.Keys, keys...), f.read.Atomic || k.atomic()
	if k.picks != nil {
		f.read.Queries = append(append(f.read.Queries, make([]*collection.Query, k.first-len(f.read.Queries))...), k.picks.own()...)
	}
	f.read.Presence, f.read.Part.Count = f.read.Presence && k.cmd.counts, f.read.Part.Count && k.part().Count
	f.read.Part.Guards = f.read.Part.Guards || k.part().Guards
	f.keyBytes += k.weight
	f.calls++
	return true
}

// sameButForCount reports whether one fetch can bring two parts of a history. A list gives its own count,
// and a key's ATOLL.GET and ATOLL.CONFLICTS would otherwise take a round trip each.
func sameButForCount(a, b store.Part) bool {
	a.Count, a.Guards = b.Count, b.Guards
	return a == b
}

// shareFetch has f answer k too, if that is a plain read of one value and f is of this round.
func (c *conn) shareFetch(k *call, f *fetch, keys [][]byte) bool {
	plain := len(keys) == 1 && k.picks == nil && k.cmd.history == nil && !k.atomic()
	bringsValues := !f.closed && !f.read.Conflicts && f.read.Queries == nil && (!f.read.Presence || k.cmd.counts)
	if !plain || !bringsValues || !slices.Contains(c.airborne[c.earlier:], f) {
		return false
	}
	place := f.placeOf(keys[0])
	if place >= 0 {
		k.fetch, k.first, k.end = f, place, place+1
		f.calls++
	}
	return place >= 0
}

// placeOf is -1 for a key that f does not ask for.
func (f *fetch) placeOf(key []byte) int {
	return slices.IndexFunc(f.read.Keys, func(asked []byte) bool { return string(asked) == string(key) })
}

// fetchOf finds a fetch in the air that has one of the keys, or gives nil. Comparing a few costs less than listing them.
func (c *conn) fetchOf(keys [][]byte) *fetch {
	const fewPairs = 32
	first, unlisted := len(c.airborne), 0
	for first > 0 && !c.airborne[first-1].listed {
		first--
		unlisted += len(c.airborne[first].read.Keys)
	}
	for _, f := range c.airborne[first:] {
		if unlisted*len(keys) <= fewPairs {
			if slices.ContainsFunc(keys, func(key []byte) bool { return f.placeOf(key) >= 0 }) {
				return f
			}
			continue
		}
		if f.listed = true; c.fetching == nil {
			c.fetching = map[uint64]*fetch{}
		}
		for _, key := range f.read.Keys {
			c.fetching[hashKey(key)] = f
		}
	}
	for i := 0; i < len(keys) && len(c.fetching) > 0; i++ {
		if f := c.fetching[hashKey(keys[i])]; f != nil {
			return f
		}
	}
	return nil
}

// dispatch hands the fetch being put together to the backend.
func (c *conn) dispatch() {
	f, s := c.gathering, c.server
	if f == nil {
		return
	}
	c.gathering, c.airborne = nil, append(c.airborne, f)
	if f.reserved = min(len(f.read.Keys)*record.MaxValueBytes, maxAnswerBytes); f.read.Conflicts && !f.read.Part.Count || f.read.Atomic && f.read.Queries != nil {
		f.reserved = maxAnswerBytes
	}
	c.reserved += f.reserved
	if !f.read.Peek {
		f.read.Need = c.brought
	}
	s.readBytes.Add(int64(f.keyBytes + opWeight))
	f.request.Renew(&f.read)
	s.backend.Read(&f.request)
}

// collect takes in the fetches that have landed, and gives up on overdue ones.
func (c *conn) collect() {
	c.airborne = slices.DeleteFunc(c.airborne, func(f *fetch) bool {
		if f.result = f.landed.Load(); f.result == nil {
			if c.now < c.overdue(f) {
				return false
			}
			f.result = &delivery{Answer: cache.Answer{Refusal: refusal.Of(refusal.NotKeepingUp)}}
		}
		for i := 0; f.listed && i < len(f.read.Keys); i++ {
			if hash := hashKey(f.read.Keys[i]); c.fetching[hash] == f {
				delete(c.fetching, hash)
			}
		}
		if f.result.Refusal.Given() {
			c.retry(f)
		} else if f.calls > 0 {
			c.weigh(f)
		}
		return true
	})
}

// overdue is when the connection stops waiting for f.
func (c *conn) overdue(f *fetch) time.Duration {
	return f.read.Deadline - c.server.readHold + c.server.backstop
}

func (c *conn) weigh(f *fetch) {
	for _, info := range f.result.Infos {
		f.brought += len(info.Value) + info.Size() + info.Found.Size()
	}
	c.queuedBytes += f.brought
}

// retry gives another chance to the calls of a refused fetch that may fare better.
func (c *conn) retry(f *fetch) {
	b := c.server.backend
	now := b.Now()
	// Later arrivals have time left, and a node that has got its copy needs no keeper.
	together := now >= f.read.Deadline || b.Store() != nil
	// One key may be to blame, unless the cause is the node's or the session's.
	singly := !together && f.calls > 1 && !b.Hopeless() && b.Held().Covers(f.read.Need)
	for i := 0; (together || singly) && f.calls > 0 && i < len(c.queue); i++ {
		if k := &c.queue[i]; k.fetch == f && now < k.arrived+c.server.readHold {
			c.release(k)
			k.alone, c.asked = singly, min(c.asked, i)
		}
	}
}

// release parts k from its fetch.
func (c *conn) release(k *call) {
	f := k.fetch
	k.fetch = nil
	if f.calls--; f.calls == 0 {
		c.reserved -= f.reserved
		c.queuedBytes -= f.brought
		f.recycle()
	}
}

func (c *conn) answerFetched(k *call) bool {
	result := k.fetch.result
	switch {
	case result == nil:
		c.wakeBy(c.overdue(k.fetch))
		return false
	case result.Refusal.Code == refusal.AnswerTooLarge && k.end-k.first == len(k.fetch.read.Keys) && k.picks != nil:
		c.fail(k, errTooManyMembers)
	case result.Refusal.Code == refusal.AnswerTooLarge && k.end-k.first == len(k.fetch.read.Keys):
		c.fail(k, fmt.Sprintf("ERR %s: the limit on a cache is %d bytes", phrase.ReplyTooLarge, cache.MaxAnswerBytes))
	case result.Refusal.Given() && c.server.backend.Status().Blank:
		c.fail(k, "STALE "+phrase.NoKeeper+" is in reach: each node here is empty, or has lost its meta file")
	case result.Refusal.Given():
		c.fail(k, result.Refusal.OfRead())
	default:
		c.fetched = fetched{result.Infos[k.first:k.end], result.Age, result.Page}
		done := c.readFrom(&c.fetched, k)
		c.fetched = fetched{}
		if k.is(read) {
			c.see(result.seen)
		}
		if !done {
			c.release(k)
			c.asked, c.unstarted = 0, true
		}
		return done
	}
	return true
}
