package order

import (
	"math"
	"slices"
	"time"

	"atoll/internal/data/collection"
)

// Scripts, queries and commands on streams pay for their work from one budget. It is in steps of about 20 ns,
// not in time, so that a simulated run can be replayed. See journal/decisions/work-of-a-request.md.
const (
	// MaxScriptSteps is for all the scripts of one request.
	MaxScriptSteps = 500_000
	// maxRequestSteps is for all of it. That allows any one command within its limits.
	maxRequestSteps = 14_000_000
	// A request of up to shortSteps costs about what an MSET of a hundred keys does, and takes its turn like one.
	shortSteps = 5_000
	// Longer ones rest the host for about four times as long as they take, once they have used up restCredit.
	restPerStep, restCredit = 80 * time.Nanosecond, 20 * time.Millisecond
	// One that holds the loop for longTurn rests it by the clock, since the processor may be slow.
	longTurn, restPerTurn, longestRest = 150 * time.Millisecond, 4, stateWait * 3 / 4
	// One of over heavySteps needs a warning that has had warningTakes to reach the neighbours, and is no older than warningKeeps.
	heavySteps                 = 600_000
	warningTakes, warningKeeps = 20 * time.Millisecond, 300 * time.Millisecond
	// stepsPerByte makes work fill a batch, so that a Step stays short.
	stepsPerByte = 4
	// A command pays for each row that it reads or writes, and for each member that it looks at. A script also pays for copies of states.
	opSteps, workSteps, stateBytesPerStep = 100, 12, 8
)

// work is a sequencer's account of those steps.
type work struct {
	inScript  bool
	onlyShort bool // the request being run began while the host rested
	unwarned  bool // it has stopped for want of a warning
	warnedAt  time.Duration

	inRequest, inBatch int
	unbilled           int // the part of inRequest that does not count against MaxScriptSteps or shortSteps
	leftInScript       int // at most
	looked             int // at so many members, in one command of a script

	ranLong   bool // in the last Step
	restUntil time.Duration
	resting   []*waiter // long requests that wait for that, oldest first
}

// spareWork is how many members an op may look at now, if each takes so many steps.
func (s *sequencer) spareWork(each int) int {
	w := &s.work
	if w.onlyShort {
		return max(shortSteps-w.billed(), 0) / workSteps
	}
	return min(collection.MaxWork, max(s.stepLimit()-w.inRequest, 0)/each)
}

func (w *work) billed() int { return w.inRequest - w.unbilled }

// stepLimit goes by whether the neighbours expect a long turn. The first run of a request with old data has warned them.
func (s *sequencer) stepLimit() int {
	if at := s.work.warnedAt; s.Warn == nil || s.ahead.phase != notAhead || at != 0 && s.now >= at+warningTakes && s.now <= at+warningKeeps {
		return maxRequestSteps
	}
	return heavySteps
}

// streamSteps is what a stream's row costs to look at. An index has no values, so that takes its state.
const streamSteps = workSteps + opSteps

// payFor charges for the members that an op has looked at and written. If it cannot, the request waits its turn or is refused.
func (s *sequencer) payFor(looked, each, written int) bool {
	w, most := &s.work, s.spareWork(each)
	billed := workSteps*min(looked, most) + opSteps*max(written-1, 0)
	reading := (each - workSteps) * max(min(looked, most)-written, 0)
	fits := w.inRequest+billed+reading <= s.stepLimit() && (!w.onlyShort || w.billed()+billed <= shortSteps)
	if w.inRequest, w.unbilled, w.looked = w.inRequest+reading, w.unbilled+reading, w.looked+looked; !w.inScript { // which pays for its own commands
		w.inRequest += billed
	}
	switch {
	case fits && (looked <= most || most == collection.MaxWork):
		return true
	case !w.onlyShort && s.stepLimit() == maxRequestSteps:
		s.tooLarge()
		return false
	case !w.onlyShort:
		s.warn()
	}
	s.veto, w.unbilled = busy, w.inRequest // so this run earns no rest
	return false
}

// warn has the host rest until its neighbours expect a long turn.
func (s *sequencer) warn() {
	w := &s.work
	if w.warnedAt == 0 || s.now > w.warnedAt+warningKeeps {
		w.warnedAt = s.now
		s.Warn()
	}
	w.unwarned, w.restUntil = true, w.warnedAt+warningTakes
}

// rest takes a request that must wait its turn. One that only waits for a warning has had its turn come.
func (w *work) rest(request *waiter) {
	if w.unwarned {
		w.resting = slices.Insert(w.resting, 0, request)
	} else {
		w.resting = append(w.resting, request)
	}
	w.unwarned = false
}

// removable is how many rows of a key a command may remove if it can leave the rest to a later one.
func (s *sequencer) removable(key []byte) int {
	const rowBytes, least = 80, 64 // beside the key
	rows := min((maxEncodedBytes-s.builder.Size()+s.sizeBefore)/(len(key)+rowBytes), (maxRequestSteps-s.work.inRequest)/opSteps) * 3 / 4
	if s.work.inScript {
		rows = min(rows, s.work.leftInScript/opSteps/4)
	}
	return max(rows, least)
}

// endWork ends a run of a request.
func (s *sequencer) endWork() {
	w := &s.work
	if w.billed() > shortSteps {
		w.ranLong, w.restUntil = true, max(w.restUntil, s.now-restCredit)+time.Duration(w.inRequest)*restPerStep
	}
	w.inRequest, w.unbilled, w.inBatch = 0, 0, w.inBatch+w.inRequest
}

// beginStep takes the time of a Step.
func (s *sequencer) beginStep(now time.Duration) {
	if w, took := &s.work, now-s.now; w.ranLong && took > longTurn {
		w.restUntil = max(w.restUntil, now+min(restPerTurn*took, longestRest))
	}
	s.now, s.work.ranLong = now, false
}

// RanLong reports whether the last Step ran a long request, which would have held up any other host too.
func (s *sequencer) RanLong() bool { return s.work.ranLong }

// wakeAt is when the first resting request can run, or must be refused.
func (w *work) wakeAt() time.Duration {
	if len(w.resting) == 0 {
		return math.MaxInt64
	}
	return min(w.restUntil, w.resting[0].until)
}

// wakeResting readies that request, if its time has come.
func (s *sequencer) wakeResting() {
	if w := &s.work; len(s.waiters.ready) == 0 && s.now >= w.wakeAt() {
		first := w.resting[0]
		if w.resting, s.waiters.ready = w.resting[1:], append(s.waiters.ready, first); w.restUntil > s.now {
			first.refusal = &tooBusy
		}
	}
}
