package cache

import (
	"math"
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// A cache of the host's site that has crashed may go on through the outposts; see lenders.go. So its keeper holds back
// a read that shows a write which has yet to leave the site, as it does an OK. Each message says whether all its results
// have waited so. If not, the cache first takes the outposts off its disk. See journal/bugs/cache-showed-an-unsent-write.md.

// A heldRead is an encoded result that waits until another site has some records.
type heldRead struct {
	caller  *caller
	result  []byte
	under   *record.Floor
	records frontier.Frontier
	until   time.Duration
}

// waitsForOutposts reports whether the caller's reads are held back.
func (c *caller) waitsForOutposts() bool { return c.mate && !c.thin && c.desk.front.Direct() }

// holdBack takes the result of a read, if that may show a record which no other site has.
func (d *Desk) holdBack(now time.Duration, j *job, res *result) bool {
	f := d.front
	unsent := f.Requester.Unsent()
	if len(unsent) == 0 || j.ops != nil || res.Fate != order.Saved || !j.caller.waitsForOutposts() {
		return false
	}
	touches := func(key []byte) bool { return f.Replica.Store().Lend(&d.loan, key).Touches(unsent) }
	if res.page == nil && !j.conflicts && !slices.ContainsFunc(j.keys, touches) {
		return false
	}
	if !res.dated {
		res.dated, res.held = true, f.Held()
	}
	h := heldRead{j.caller, appendFitting(nil, j, res), j.under, unsent, min(now+order.OffsiteLimit, j.deadline)}
	d.held, d.heldBytes = append(d.held, h), d.heldBytes+len(h.result)
	return true
}

// release passes on the oldest reads, as far as they need wait no longer, and returns when the next must go.
func (d *Desk) release(now time.Duration) (next time.Duration) {
	q := d.front.Requester
	for len(d.held) > 0 {
		h := d.held[0]
		if now >= h.until || d.heldBytes > maxReplyBytes {
			q.StopAwaiting(h.records)
		} else if len(h.records.Intersect(q.Unsent())) > 0 {
			return h.until
		}
		d.held[0], d.held, d.heldBytes = heldRead{}, d.held[1:], d.heldBytes-len(h.result)
		if c := h.caller; !c.gone {
			c.makeRoom(h.under, 0)
			c.results = append(c.results, h.result...)
			c.sendIfFull()
		}
	}
	return math.MaxInt64
}
