package retry

import (
	"math"
	"slices"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// A host cannot tell a first attempt from a retry whose first attempt it never saw.
// So a node that answers UNCERTAIN remembers the ID. It sends that doubt with any
// retry of its own, and tells its host, for retries through other nodes.

const (
	doubtsPerRequest = 512
	tellTime         = 2 * time.Second
	tellPause        = 200 * time.Millisecond // after a failure
	// maxDoubts bounds a node's memory to about 10 MB. Past it, the node takes no ID.
	maxDoubts = 1 << 16
)

type doubts struct {
	byKey   map[string][]record.Note
	queue   []doubt // oldest first
	told    int     // how many of them a host has been told
	retold  int     // and how many the present one, whose island may lack them
	telling bool
	tellAt  time.Duration
	held    []heldAnswer
}

type doubt struct {
	key string
	at  time.Duration
}

// A heldAnswer is an UNCERTAIN that waits for its doubts to be told, so that no retry overtakes them.
type heldAnswer struct {
	doubts   int // the length of the queue that has them
	deadline time.Duration
	give     func()
}

func isGuard(op record.Op) bool { return op.Kind == record.Guard }

// Doubts lists this node's doubts of an ID.
func (d *doubts) Doubts(key []byte) []record.Note { return d.byKey[string(key)] }

// AppendDoubts appends the same, encoded.
func (d *doubts) AppendDoubts(b, key []byte) []byte {
	for _, n := range d.Doubts(key) {
		b = n.Append(b)
	}
	return b
}

// Doubt notes that an attempt may have run in e, and in no other epoch.
func (c *Clerk) Doubt(key []byte, e epoch.Tag) {
	c.keep(key, record.Note{Epoch: uint64(e), Time: c.MeshTime(c.now)})
}

// anywhere is the doubt of an attempt that may have run in its node's epoch, or in any later one.
func (c *Clerk) anywhere(r *order.Request) record.Note {
	return record.Note{Epoch: r.Ops[0].Turn.Epoch, Relayed: true, Time: c.MeshTime(c.now)}
}

// keep adds a doubt that the node does not have yet.
func (c *Clerk) keep(key []byte, n record.Note) {
	if !slices.ContainsFunc(c.Doubts(key), func(o record.Note) bool { return o.Epoch == n.Epoch && o.Relayed == n.Relayed }) {
		c.add(key, n)
	}
}

func (c *Clerk) add(key []byte, n record.Note) {
	if c.byKey == nil {
		c.byKey = map[string][]record.Note{}
	}
	k := string(key)
	n.Fact = record.Doubt
	c.byKey[k], c.queue = append(c.byKey[k], n), append(c.queue, doubt{k, c.now})
}

// GiveUp takes a request whose app was told UNCERTAIN ahead of its outcome.
func (c *Clerk) GiveUp(now time.Duration, r *order.Request) {
	c.now = now
	for _, op := range r.Ops {
		if isGuard(op) && !r.Ops[0].Turn.None() { // with no turn it has not left this node
			c.add(op.Key, c.anywhere(r))
		}
	}
}

// takeDoubts keeps what made a host answer Unknown, since the app is told UNCERTAIN for that too.
// It has no doubts to give if a merge is still bringing the write, or its outcome is being settled.
func (c *Clerk) takeDoubts(r *order.Request, results []record.Result) {
	for i, op := range r.Ops {
		if !isGuard(op) || results[i].Verdict() != record.Unknown && results[i].Verdict() != record.Soon {
			continue
		}
		notes := record.AppendNotes(nil, results[i].Old, record.Write{})
		for _, n := range notes {
			c.keep(op.Key, n)
		}
		if len(notes) == 0 {
			c.keep(op.Key, c.anywhere(r))
		}
	}
}

// watch returns a copy of r that carries its IDs' doubts, and adds to them if it ends uncertain.
func (c *Clerk) watch(r *order.Request) *order.Request {
	w := *r
	w.Ops = slices.Clone(r.Ops)
	for i, op := range w.Ops {
		if isGuard(op) {
			w.Ops[i].Match, w.Ops[i].Met = c.AppendDoubts(nil, op.Key), c.Met()
		}
	}
	w.Done = func(o order.Outcome) {
		r.Ops[0].Turn = w.Ops[0].Turn // it may have been lifted
		if o.Fate == order.Saved {
			c.takeDoubts(r, o.Results)
		}
		if o.Fate != order.Uncertain {
			r.Done(o)
			return
		}
		sentTo := order.EpochIn(o.ID)
		for _, op := range r.Ops {
			if isGuard(op) && sentTo != 0 {
				c.Doubt(op.Key, sentTo)
			} else if isGuard(op) {
				c.add(op.Key, c.anywhere(r))
			}
		}
		c.held = append(c.held, heldAnswer{len(c.queue), r.Deadline, func() { r.Done(o) }})
	}
	return &w
}

func (c *Clerk) stepDoubts(canTell bool) (next time.Duration) {
	for len(c.queue) > 0 && !c.telling && len(c.held) == 0 && c.now-c.queue[0].at > record.Window+time.Minute {
		key := c.queue[0].key
		if c.byKey[key] = c.byKey[key][1:]; len(c.byKey[key]) == 0 {
			delete(c.byKey, key)
		}
		c.queue, c.told, c.retold = c.queue[1:], max(0, c.told-1), max(0, c.retold-1)
	}
	switch {
	case !canTell || c.telling || c.now < c.tellAt:
	case c.told < len(c.queue):
		c.tell(c.told)
	case c.retold < c.told:
		c.tell(c.retold)
	}
	next = math.MaxInt64
	held := c.held
	c.held = nil
	for _, a := range held {
		if a.doubts <= c.told || c.now >= a.deadline {
			a.give()
		} else {
			c.held, next = append(c.held, a), min(next, a.deadline)
		}
	}
	return next
}

func (c *Clerk) tell(from int) {
	end := min(len(c.queue), from+doubtsPerRequest)
	r := &order.Request{Deadline: c.now + tellTime, Done: func(o order.Outcome) {
		if c.telling = false; o.Fate != order.Saved {
			c.tellAt = c.now + tellPause
			return
		}
		if c.told = max(c.told, end); c.retold == from {
			c.retold = end
		}
	}}
	for _, d := range c.queue[from:end] {
		key := []byte(d.key)
		r.Ops = append(r.Ops, record.Op{Kind: record.Guard, Key: key, Match: c.AppendDoubts(nil, key)})
	}
	c.telling = true
	c.Write(c.now, r)
}
