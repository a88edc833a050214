package order

import (
	"slices"
	"time"

	"atoll/internal/data/record"
)

const (
	replaySpeed = 2
	// So few writes fill no link, and go at once.
	fewWrites = 32
	// replaySlice of arrivals goes at once. It is longer than a busy requester's sleep.
	replaySlice = 30 * time.Millisecond
)

// A replay lets held writes go as they came, only faster. Sent all at once, the
// near sites' writes would fill the feed ahead of the far sites' older ones, and
// overflow thin links. This way the whole island's oldest go first.
type replay struct {
	upTo     time.Duration // writes that came by then may go
	at       time.Duration
	holding  bool             // the last write that it was asked about had to wait
	favoured []Session        // in this Step
	overdue  map[Session]bool // whose writes have timed out since any could be sent
}

// due is when the first waiting write may go. A replay that has begun goes by the clock, however seldom
// it is asked. On a busy node it would otherwise run slower than the writes came.
func (r *replay) due(now, cameAt time.Duration) time.Duration {
	if !r.holding && now-r.at > replaySlice { // nothing could be sent, or nothing was waiting
		r.upTo = max(r.upTo, cameAt+replaySlice)
	} else {
		r.upTo += replaySpeed * (now - r.at)
	}
	r.upTo, r.at = min(r.upTo, now), now
	r.holding = cameAt > r.upTo
	return now + (cameAt-r.upTo+replaySpeed-1)/replaySpeed
}

// favour spares c's session the wait. That is for one with a new write, or with an
// uncertain one: a retry is the oldest write of all, and must not queue behind the rest.
func (r *replay) favour(c *call) { r.favoured = append(r.favoured, c.session()) }

// timedOut notes a write that has waited in vain. Its retry may come long before there is a host.
func (r *replay) timedOut(c *call) {
	if r.overdue == nil {
		r.overdue = map[Session]bool{}
	}
	if len(r.overdue) < maxSentRequests {
		r.overdue[c.session()] = true
	}
}

// resume comes before writes are sent.
func (r *replay) resume() {
	for s := range r.overdue {
		r.favoured = append(r.favoured, s)
	}
	r.overdue = nil
}

func (r *replay) endStep() { r.favoured = r.favoured[:0] }

// hurry offers take the favoured sessions' calls in order, with all that are ahead of
// them in their lanes, and returns the rest.
func (r *replay) hurry(waiting []*call, take func(*call) bool) []*call {
	if len(r.favoured) == 0 {
		return waiting
	}
	going := lanesInUse{}
	for _, s := range r.favoured {
		going[s.lane()] = true
	}
	for _, c := range slices.Backward(waiting) {
		if c.hurried = going.meets(c); c.hurried {
			going.add(c)
		}
	}
	return slices.DeleteFunc(waiting, func(c *call) bool { return c.hurried && take(c) })
}

// lanesInUse has false for a key that only has increments, which add up in any order.
type lanesInUse map[Lane]bool

func (l lanesInUse) add(c *call) {
	l[c.session().lane()] = true
	for i := range c.Ops {
		lane := keyLane(c.Writer, c.Ops[i].Key)
		l[lane] = l[lane] || c.Ops[i].Kind != record.Incr
	}
}

func (l lanesInUse) meets(c *call) bool {
	met := l[c.session().lane()]
	for i := 0; !met && i < len(c.Ops); i++ {
		strict, used := l[keyLane(c.Writer, c.Ops[i].Key)]
		met = strict || used && c.Ops[i].Kind != record.Incr
	}
	return met
}
