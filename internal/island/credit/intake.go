package credit

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Writes are judged in spans of this part of their life.
	spansInLife = 5
	// A span has failed if more than this share of its writes ran out of time. So many in a row are an overload, if that wasted their work.
	failingShare, failingSpans = 0.125, 4
	// DrainLives is for how many of a write's lives a keeper's backlog may last, before it counts as an overload.
	// It goes oldest first, whereas an overload's refusals fall on any write, and so on some again and again.
	DrainLives = 3
	// leastWindow spares a node that writes little, and lets one that has saved nothing try again.
	leastWindow = 1536
	// LeastPause holds back a refusal, so that several share a send.
	LeastPause = 50 * time.Millisecond
	// fewWrites have too little effect on a node to lengthen that.
	fewWrites = 16
)

// An Intake decides whether an app's node is overloaded, and which writes it then refuses itself. Any goroutine may use it.
//
// It goes by what becomes of the node's own writes, so it sees a shortage anywhere on their way, even of this node's processor.
// Once they run out of time, it takes only as many as are being saved in two thirds of their life. No work is then done for them in vain.
// See journal/decisions/an-overload-ends.md.
type Intake struct {
	// Life is how long a write may wait.
	Life time.Duration

	until  atomic.Int64 // the end of the overload, unless more are refused
	window atomic.Int64 // or 0 while no writes have failed in this overload

	mu           sync.Mutex
	from         time.Duration // the span's start
	span         Endings
	rate         float64 // of saved bytes
	epoch        string
	failingSince time.Duration // or 0
	wastingSince time.Duration // likewise
	drainedBy    time.Duration // see DrainLives

	admitted, refused float64 // writes, halved each second
	countedAt         time.Duration
}

// Endings counts admitted writes that have ended.
type Endings struct {
	Writes, SavedBytes int
	TimedOut           int // on their way, or before they could start
	HeldOut            int // in a keeper's backlog, which then lets their retries go first
}

// Add counts a write of a size, which has taken so much of its life. refused says that it has started, and surely had no effect.
func (e *Endings) Add(size int, saved, refused bool, took, life time.Duration) {
	switch e.Writes++; {
	case saved:
		e.SavedBytes += size
	case took <= life/2:
	case refused:
		e.HeldOut++
	default:
		e.TimedOut++
	}
}

// Note takes some endings. epoch is the one that the node follows, or "" with no host.
func (in *Intake) Note(now time.Duration, e Endings, epoch string) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.span = Endings{in.span.Writes + e.Writes, in.span.SavedBytes + e.SavedBytes, in.span.TimedOut + e.TimedOut, in.span.HeldOut + e.HeldOut}
	if e.TimedOut+e.HeldOut > 0 && epoch == "" {
		in.drainedBy = now + DrainLives*in.Life
	}
	elapsed, length := now-in.from, in.Life/spansInLife
	if elapsed < length {
		return
	}
	in.rate += (float64(in.span.SavedBytes)/elapsed.Seconds() - in.rate) * min(elapsed.Seconds()/(2*length).Seconds(), 1)
	// The backlog of an election ends by itself, and does best to wait in order.
	steady := epoch != "" && epoch == in.epoch && now >= in.drainedBy
	fail := func(writes int) bool { return float64(writes) > failingShare*float64(in.span.Writes) }
	lasts := func(since *time.Duration, fails bool) time.Duration {
		if *since = cmp.Or(*since, now-length); !fails || !steady {
			*since = 0
			return 0
		}
		return now - *since
	}
	failing := fail(in.span.TimedOut + in.span.HeldOut)
	if failed, wasted := lasts(&in.failingSince, failing), lasts(&in.wastingSince, fail(in.span.TimedOut)); failed >= DrainLives*in.Life || wasted >= failingSpans*length {
		in.prolong(now, in.Life)
	}
	if !in.Overloaded(now, false) {
		in.window.Store(0)
	} else if failing || in.window.Load() > 0 {
		in.window.Store(int64(in.rate*(in.Life*2/3).Seconds()) + leastWindow)
	}
	in.from, in.span, in.epoch = now, Endings{}, epoch
}

func (in *Intake) prolong(now, by time.Duration) { in.until.Store(max(in.until.Load(), int64(now+by))) }

// Overloaded is told whether the node's keeper is refusing what it has no credit for.
func (in *Intake) Overloaded(now time.Duration, keeperRefuses bool) bool {
	return keeperRefuses || int64(now) < in.until.Load()
}

// Window is how many bytes of writes the node may have open in an overload, of those that its keeper allows.
func (in *Intake) Window(allowed int) int {
	return min(allowed, cmp.Or(int(in.window.Load()), allowed))
}

// Count takes each write that comes in an overload, and gives how long a refusal must wait.
//
// Apps that retry come back as fast as they are refused, and would take all the processor. So the pause grows with the square of the refusals for each admitted write.
func (in *Intake) Count(now time.Duration, refused bool) (pause time.Duration) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if now > in.countedAt {
		fade := math.Exp2((in.countedAt - now).Seconds())
		in.admitted, in.refused, in.countedAt = in.admitted*fade, in.refused*fade, now
	}
	if !refused {
		in.admitted++
		return 0
	}
	in.refused++
	if in.prolong(now, in.Life/4); in.window.Load() > 0 { // a starved node can stand still for seconds
		in.prolong(now, 2*in.Life)
	}
	ratio := in.refused / (in.admitted + fewWrites)
	return min(time.Duration(max(ratio*ratio, 1)*float64(LeastPause)), in.Life*2/3)
}
