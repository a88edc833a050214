package retry

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/data/wire"
	"atoll/internal/island/order"
)

const (
	// A question that the host can soon answer is put again, for up to askFor.
	askEvery = 50 * time.Millisecond
	askFor   = time.Second
)

// Config is fixed for the life of a Clerk.
type Config struct {
	Rand *rand.Rand
	// Write sends a request on its way to the host.
	Write func(now time.Duration, r *order.Request)
	// Vouch reports whether the node can show records, and binds it to them if so.
	Vouch    func(now time.Duration, records frontier.Frontier) bool
	MeshTime func(now time.Duration) int64
	// Met stands for the set of nodes that this one knows of.
	Met func() uint64
	// Hopeless reports that waiting for a host is no use.
	Hopeless func() bool
}

// A Clerk sees all of a node's own requests. Only Name and TimeAt may be called from any goroutine.
type Clerk struct {
	Config
	now time.Duration // of the last call

	mu   sync.Mutex // guards last
	last record.Name
	hour uint64

	timer  timer
	offset atomic.Int64 // the mesh clock less the boot clock, in milliseconds; 0 while that is only a guess
	// untimed waits for the mesh clock. A turn from this node's guess could lift its session far ahead.
	untimed []arrival
	doubts
	again []question // in the order in which they are due
}

type arrival struct {
	*order.Request
	at        time.Duration
	following epoch.Tag
}

type question struct {
	due time.Duration
	ask func()
}

// NewClerk returns a Clerk whose names bear no hour until its first Step.
func NewClerk(cfg Config) *Clerk {
	return &Clerk{Config: cfg, last: record.Name{Sender: record.NewSender(0, cfg.Rand.Uint64())}}
}

// TimeAt reads the mesh clock as it was set at the last Step. It is 0 until a host has set it.
func (c *Clerk) TimeAt(now time.Duration) int64 {
	if offset := c.offset.Load(); offset != 0 {
		return now.Milliseconds() + offset
	}
	return 0
}

// Name gives r a name, unless it has one.
func (c *Clerk) Name(r *order.Request) {
	if name := &r.Ops[0].Name; name.None() {
		c.mu.Lock()
		c.last.Number++
		*name = c.last
		c.mu.Unlock()
	}
}

// Submit takes an app's request. following is the node's epoch.
func (c *Clerk) Submit(now time.Duration, r *order.Request, following epoch.Tag) {
	c.now = now
	c.timer.tick(now)
	c.Name(r)
	switch {
	case r.Ops[0].Kind == record.Ask:
		c.ask(r, min(now+askFor, r.Deadline-askFor/2))
	case c.timer.mayBeStale(r.Ops[0].Turn):
		refuse(r, refusal.HeldUp)
	case c.offset.Load() == 0:
		c.untimed = append(c.untimed, arrival{r, now, following})
	default:
		c.send(arrival{r, now, following})
	}
}

func (c *Clerk) send(a arrival) {
	r := a.Request
	open := c.timer.give(&r.Ops[0].Turn, r.Deadline-a.at, c.MeshTime(a.at))
	switch r.Ops[0].Turn.Epoch = uint64(a.following); {
	case !open:
		refuse(r, refusal.HeldUp)
	case !slices.ContainsFunc(r.Ops, isGuard):
		c.Write(c.now, r)
	case len(c.queue) >= maxDoubts:
		refuse(r, refusal.TooManyIDs)
	default:
		c.Write(c.now, c.watch(r))
	}
}

func refuse(r *order.Request, reason refusal.Code) {
	r.Done(order.Outcome{Fate: order.Refused, Reason: refusal.Of(reason)})
}

// release ends the wait of a request for the mesh clock, if it is over.
func (c *Clerk) release(a arrival) bool {
	switch {
	case c.Hopeless():
		refuse(a.Request, refusal.Alone)
	case c.now >= a.Deadline:
		refuse(a.Request, refusal.NoHost)
	case c.offset.Load() != 0:
		c.send(a)
	default:
		return false
	}
	return true
}

// ask turns Soon into a last answer, and shows Saved only once this node can show the write.
func (c *Clerk) ask(r *order.Request, until time.Duration) {
	q := *r
	q.Done = func(o order.Outcome) {
		if o.Fate != order.Saved {
			r.Done(o)
			return
		}
		res := o.Results[0]
		if res.Verdict() == record.Soon || res.Verdict() == record.Saved && !c.Vouch(c.now, frontier.Read(wire.NewReader(res.Old))) {
			if c.now < until {
				c.again = append(c.again, question{c.now + askEvery, func() { c.ask(r, until) }})
				return
			}
			o.Results = []record.Result{{Number: int64(record.Unknown)}}
		}
		r.Done(o)
	}
	c.Write(c.now, &q)
}

// Step does what is due. timed says that the mesh clock is more than a guess, and
// canTell that the node has a host with a whole copy.
func (c *Clerk) Step(now time.Duration, timed, canTell bool) (next time.Duration) {
	c.now = now
	c.timer.tick(now)
	if timed {
		c.offset.Store(c.MeshTime(now) - now.Milliseconds())
	}
	if hour := record.HourOf(c.MeshTime(now)); timed && hour != c.hour {
		c.mu.Lock()
		c.hour, c.last = hour, record.Name{Sender: record.NewSender(hour, c.Rand.Uint64())}
		c.mu.Unlock()
	}
	for len(c.again) > 0 && c.again[0].due <= now {
		q := c.again[0]
		c.again[0], c.again = question{}, c.again[1:]
		q.ask()
	}
	if next = math.MaxInt64; len(c.again) > 0 {
		next = c.again[0].due
	}
	waited := len(c.untimed)
	if c.untimed = slices.DeleteFunc(c.untimed, c.release); len(c.untimed) < waited {
		next = now // for the node to send them
	}
	for _, a := range c.untimed {
		next = min(next, a.Deadline)
	}
	return min(next, c.stepDoubts(canTell))
}
