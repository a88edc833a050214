package cache

import (
	"slices"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
	"atoll/internal/storage/store"
)

// maxReplyBytes is the most that may wait for one peer before its reads are refused.
const maxReplyBytes = 8 << 20

// A cache that has gone on reading during a write will soon read again. So the write's answer may wait for
// that read's, which saves both ends a packet and the cache a wake-up: for a quarter of the time so far, up to longestLinger.
const longestLinger = 10 * time.Millisecond

// A Desk serves other nodes' jobs through this node's Front.
type Desk struct {
	front   *Front
	callers map[string]*caller
	rowLogs map[string]*rowLog // of the callers that use collections over a thin link
	due     []*caller          // have results to send
	msg     []byte
	large   []byte // room for a caller's results that will be sent at once

	held      []heldRead // oldest first
	heldBytes int
	loan      store.Loan
}

// A caller is a peer that has sent jobs in this link session.
type caller struct {
	desk      *Desk
	gone      bool // its link has
	peer      string
	mate      bool // it is of this node's site
	told      position
	leads     store.Leads
	results   []byte
	sendBy    time.Duration // for those
	readAt    time.Duration // when its last read came
	under     *record.Floor // of those
	watchlist watchlist

	thin     bool          // its last jobs were packed, so its results are
	flushAt  time.Duration // none go over a thin link before then
	packer   packer
	unpacker unpacker
}

// NewDesk returns a Desk that serves through f.
func NewDesk(f *Front) *Desk {
	return &Desk{front: f, callers: map[string]*caller{}, rowLogs: map[string]*rowLog{}}
}

// OnJobs takes a peer's jobs, and counts the keys that they read.
func (d *Desk) OnJobs(now time.Duration, peer string, r *wire.Reader) (keysRead int, err error) {
	return d.onJobs(now, peer, r, false)
}

func (d *Desk) onJobs(now time.Duration, peer string, r *wire.Reader, packed bool) (keysRead int, err error) {
	c := d.callers[peer]
	if c == nil {
		c = &caller{desk: d, peer: peer}
		d.callers[peer] = c
	}
	if r, err = c.unpacker.open(r, packed); err != nil {
		return 0, err
	}
	if c.mate = c.mate || d.front.IsMate != nil && d.front.IsMate(peer); c.thin != packed {
		d.send(c)
		c.thin = packed
	}
	for r.Len() > 0 {
		j := d.front.newJob()
		j.caller = c
		readJob(r, j, now)
		if j.watches() && !c.watchlist.complete(j) {
			r.Fail()
		}
		if r.Err() != nil {
			break
		}
		if own := d.front.Replica; j.follow {
			d.rowLogOf(now, peer).follow(j.keys[0], j.token, own.Held(), own.Store())
			continue
		}
		if j.ops == nil {
			keysRead, c.readAt = keysRead+len(j.keys), now
		}
		d.front.submit(now, j)
	}
	return keysRead, r.Err()
}

func (c *caller) reply(now time.Duration, j *job, res *result) {
	d := c.desk
	if c.gone {
		return
	}
	if j.ops == nil && d.front.Links.Queued(c.peer, link.Write) > maxReplyBytes {
		*res = refusedAs(refusal.LinkFull)
	}
	if res.spared, res.answer = j.spared, j.answer; d.holdBack(now, j, res) {
		return
	}
	var by time.Duration
	if j.ops != nil && c.readAt > j.arrived {
		by = now + min((now-j.arrived)/4, longestLinger)
	}
	c.makeRoom(j.under, by)
	before := len(c.results)
	if c.thin && j.ops != nil {
		res.readings = res.readings.withoutValues(j.ops)
	}
	own, large := c.results, len(res.readings.bytes) >= messageBytes
	if large {
		c.results = append(d.large, own...)
	}
	c.results = appendFitting(c.results, j, res)
	if log := d.rowLogs[c.peer]; log != nil {
		log.answered(j, len(c.results)-before)
	}
	if !large {
		c.sendIfFull()
		return
	}
	d.large = emptied(c.results, largeSpare)
	d.send(c)
	c.results = own[:0]
}

// makeRoom comes before a result that must be sent by a time.
func (c *caller) makeRoom(under *record.Floor, by time.Duration) {
	if under != nil && under != c.under { // a message has one
		c.desk.send(c)
		c.under = under
	}
	if c.sendBy = min(c.sendBy, by); len(c.results) == 0 {
		c.desk.due, c.sendBy = append(c.desk.due, c), by
	}
}

func (c *caller) sendIfFull() {
	if len(c.results) >= messageBytes {
		c.desk.send(c)
	}
}

// appendFitting appends a result, or says that it is too large.
func appendFitting(b []byte, j *job, res *result) []byte {
	if whole := appendResult(b, j.id, res); len(whole)-len(b) <= link.LargeMessage*3/4 {
		return whole
	}
	return appendResult(b, j.id, new(tooLargeToTell(j.id, j)))
}

// Flush sends the results so far, and returns when it must send those that it has kept back.
func (d *Desk) Flush(now time.Duration) (next time.Duration) {
	d.front.stepAllowance(now)
	next = d.release(now)
	d.due = slices.DeleteFunc(d.due, func(c *caller) bool {
		if c.thin && now < c.flushAt && len(c.results) > 0 {
			next = min(next, c.flushAt)
			return false
		}
		c.flushAt = now + thinGather
		d.tellRows(c)
		d.send(c)
		return true
	})
	return next
}

// tellRows adds the rows that go with the results so far.
func (d *Desk) tellRows(c *caller) {
	for log := d.rowLogs[c.peer]; log != nil && !c.gone && len(log.due) > 0 && d.front.Direct(); {
		if entries := log.tell(d.front.Replica.Store()); len(entries) > 0 {
			c.results = appendRows(c.results, entries)
		}
		if len(log.due) > 0 {
			d.send(c)
		}
	}
}

func (d *Desk) send(c *caller) {
	if len(c.results) == 0 || c.gone {
		return
	}
	f := d.front
	now := position{f.Held(), f.Seen(), f.Listed(), f.Direct(), false, c.told.fallback, c.under}
	now.offsite = c.waitsForOutposts() && f.Requester.SentOrAwaited(now.seen)
	msg := wire.AppendBool(append(d.msg, wire.KindResults), f.Barrier.Following().Partial != nil)
	msg = appendChange(wire.AppendBool(wire.AppendBool(msg, now.lasting), now.offsite), c.told.held, now.held)
	differs := !slices.Equal(now.held, now.seen)
	if msg = wire.AppendBool(msg, differs); differs {
		msg = appendChange(msg, c.told.seen, now.seen)
	}
	if !now.lasting {
		now.fallback = f.fallback().Union(f.gifts.given)
		msg = appendChange(msg, c.told.fallback, now.fallback)
	}
	msg = appendFloorChange(appendChange(msg, c.told.listed, now.listed), c.told.under, now.under)
	msg = append(f.appendLeads(f.allowance.append(msg), &c.leads), c.results...)
	f.Links.SendBy(c.peer, link.Write, c.packer.seal(msg, wire.KindPackedResults, c.thin), c.sendBy)
	c.told, c.results, d.msg = now, emptied(c.results, 2*messageBytes), emptied(msg, largeSpare)
}

// LinkDown forgets a peer.
func (d *Desk) LinkDown(peer string) {
	if c := d.callers[peer]; c != nil {
		c.gone = true
		delete(d.rowLogs, peer)
		delete(d.callers, peer)
	}
}
