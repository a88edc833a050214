package member

import (
	"math"
	"sync/atomic"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/fresh"
	"atoll/internal/island/order"
	"atoll/internal/storage/store"
)

const (
	// A host looks for overdue keys this often, and sends at most one request of them.
	expireGap   = 10 * time.Millisecond
	maxOpenEnds = 32
	// It ends one in each endGap, and one more for each key that gains a deadline. So it keeps up with the
	// load, and yet a million keys that share one deadline add only 20,000 records a second to the feed.
	endGap      = 50 * time.Microsecond
	mostAllowed = 8 * record.MaxOps
	// wallSlack is how far the wall clock must move before Unix times in commands follow it. Without any, a
	// time that an app has set would read back a millisecond or two off.
	wallSlack = 100 * time.Millisecond
	// clocksMeet is longer than islands that have merged take to choose one of their clocks.
	clocksMeet = 5 * time.Second
)

// expiry is the node's part in ending values.
type expiry struct {
	sweep           store.Sweep
	sweptAt, wallAt time.Duration
	open, allowed   int    // requests, and keys that it may yet end
	setting         uint16 // of the mesh clock, since setAt
	setAt, apartAt  time.Duration
	mergedAt        time.Duration // as host, it last expected records that it has not ordered
	shared          bool          // every known node has had that setting
	roundEnded      bool
	droppedClock    droppedClock
	reordering      reordering
	tidying         tidying
	holds           holdSweeps

	// For other goroutines: how far the deadlines' clock is ahead of the boot clock, and the wall clock of that.
	ahead, wallAhead atomic.Int64
	corrected        atomic.Int64
	setBack          atomic.Pointer[fresh.SetBack] // nil if there has been none
	running          atomic.Bool
}

// deadlineClock is the time that deadlines go by.
func (n *Node) deadlineClock(now time.Duration) record.Clock {
	r := n.clock.Read(now)
	c := record.Clock{Now: n.clock.Now(now) - r.SetBack.By - r.Corrected, Corrected: r.Corrected, SetBack: r.SetBack.By, Setting: r.Setting(), Sure: math.MaxInt64}
	x := &n.expiry
	if c.Setting != x.setting {
		x.setting, x.setAt, x.shared = c.Setting, now, false
	}
	if n.view.Absent > 0 {
		x.apartAt = now
	}
	x.shared = x.shared || now-max(x.setAt, x.apartAt) >= clocksMeet
	// Until then an absent node may have a better clock. Afterwards only a leap can have crossed a deadline: this clock's, or another island's at a merge.
	if x.shared {
		c.Sure = c.Now - (now - max(x.setAt, n.followedAt, x.mergedAt)).Milliseconds()
	}
	return c
}

// Times gives the present as a deadline has it at the host and by the wall clock, in milliseconds,
// and whether no host has yet set the first. Any goroutine may call it.
func (n *Node) Times(now time.Duration) (deadline, unix int64, guessed bool) {
	x := &n.expiry
	guessed, deadline = !x.running.Load(), now.Milliseconds()+x.ahead.Load()
	return deadline, deadline + x.wallAhead.Load(), guessed
}

// Corrected is that of record.Clock. Any goroutine may call it.
func (n *Node) Corrected() int64 { return n.expiry.corrected.Load() }

// TimeOf is that of fresh.SetBack. Any goroutine may call it.
func (n *Node) TimeOf(stamp int64) int64 {
	if s := n.expiry.setBack.Load(); s != nil {
		return s.TimeOf(stamp)
	}
	return stamp
}

func (n *Node) publishTimes(now time.Duration) {
	x, clock := &n.expiry, n.deadlineClock(now).Now+n.clock.Way()
	ahead := clock - now.Milliseconds()
	if ahead == x.ahead.Load() && n.clock.Running() == x.running.Load() && now < x.wallAt {
		return
	}
	if now >= x.wallAt || !nearby(ahead, x.ahead.Load(), 2*time.Millisecond) { // rounding alone moves it by one
		x.wallAt = now + tick
		if wallAhead := n.env.Wall().UnixMilli() - clock; nearby(wallAhead, 0, wallSlack/2) {
			x.wallAhead.Store(0)
		} else if !nearby(wallAhead, x.wallAhead.Load(), wallSlack) {
			x.wallAhead.Store(wallAhead)
		}
	}
	x.ahead.Store(ahead)
	r := n.clock.Read(now)
	if x.corrected.Store(r.Corrected); r.SetBack.By != 0 || x.setBack.Load() != nil {
		x.setBack.Store(new(r.SetBack))
	}
	x.running.Store(n.clock.Running())
}

// stepExpiry has a host end the values whose time has come. They go the way of any write, so they wait their turn.
func (n *Node) stepExpiry(now time.Duration) (next time.Duration) {
	n.publishTimes(now)
	x, own := &n.expiry, n.replica.Store()
	_, hosting := n.duty.(*order.Host)
	if hosting {
		n.meets() // so that it dates such records as they come
	}
	// A file's merge opens no epoch. Any keeper that has its records may bring their deadlines to the host.
	if hosting && (n.barrier.Carrying() || n.replica.HasParcels() || len(n.barrier.Backlog(n.replica.Held())) > 0) {
		x.mergedAt = now
	}
	if !hosting || n.duty.Sealed() || n.retiring || own.Timed() == 0 ||
		x.open >= maxOpenEnds || x.open > 0 && x.roundEnded { // the next round would find the same keys
		return math.MaxInt64
	}
	if gap := now - x.sweptAt; gap >= expireGap {
		gained := x.sweep.Gained(own)
		x.allowed = min(x.allowed+int(gap/endGap)+gained, mostAllowed)
		x.tidying.lives.gained = min(x.tidying.lives.gained+gained, own.Timed()+mostAllowed)
		var keys [][]byte
		keys, x.roundEnded = x.sweep.Next(own, n.deadlineClock(now).Now, min(x.allowed, record.MaxOps))
		if x.sweptAt, x.allowed = now, x.allowed-len(keys); len(keys) > 0 {
			x.open++
			n.front.Write(now, &order.Request{Ops: record.EndOps(keys), Deadline: now + expireEvery, Done: func(order.Outcome) { x.open-- }})
		}
	}
	return x.sweptAt + expireGap
}
