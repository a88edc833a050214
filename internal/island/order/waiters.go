package order

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"atoll/internal/data/epoch"
	"atoll/internal/data/record"
)

const (
	// stateWait is how long a request may wait for its keys' states, and so hold up its lanes. A retry finds the answer there.
	stateWait = time.Second
	// An answer wakes its requests at once. Each is also looked at this often, for a parcel, a list of keys or a lost question.
	recheckEvery = 250 * time.Millisecond
	// maxWaitingSteps take about 40 MiB. Past that, a request that would have to wait is refused.
	maxWaitingSteps = 1 << 16
)

// waiters has the requests that wait at the host for a key's state, a long script's turn or a large counter's next record, and those behind them in their lanes. All others pass them.
type waiters struct {
	pressed   bool      // the one that is being run has too little time left to wait for what it can do without
	all       []*waiter // oldest first, and some that have ended
	ready     []*waiter // to be run or refused
	steps     int       // of those that have not ended
	lanes     map[Lane]laneEnd
	byKey     map[uint64][]*waiter // by the hash of a key whose state they lack
	listening int                  // how many that has
	woken     []*waiter
	sweepAt   time.Duration
	fetched   int // so many of ready
}

type waiter struct {
	ticket, seq    uint64
	steps          []step // nil once it has ended
	coming         *Coming
	until, checkAt time.Duration
	lacksState     bool
	awaited        []byte         // a key that it has found it needs, or nil
	refusal        *record.Result // once it has waited too long
	woken          bool
	waitsFor       int // its states count as one, and so does each waiter that has it among its followers
	followers      []*waiter
}

// A laneEnd is what the next request of a lane must wait for. Increments of a key add up in any order.
type laneEnd struct {
	last       *waiter
	increments []*waiter // since last
	open       int
}

// lanesOf yields the lanes of a request, and whether it only adds to that lane's key.
func lanesOf(steps []step, yield func(lane Lane, adds bool)) {
	yield(Session{steps[0].writer, steps[0].session}.Lane(), false)
	for i := range steps {
		st := &steps[i]
		yield(keyLane(st.writer, st.op.Key), st.op.Kind == record.Incr)
	}
}

// ahead yields the waiters that a new request must not pass.
func (ws *waiters) ahead(steps []step, yield func(*waiter)) {
	if ws.steps == 0 {
		return
	}
	lanesOf(steps, func(lane Lane, adds bool) {
		end := ws.lanes[lane]
		if end.last != nil && !end.last.ended() {
			yield(end.last)
		}
		for i := 0; !adds && i < len(end.increments); i++ {
			if w := end.increments[i]; !w.ended() {
				yield(w)
			}
		}
	})
}

func (w *waiter) ended() bool { return w.steps == nil }

func (ws *waiters) add(w *waiter) {
	ws.ahead(w.steps, func(first *waiter) { first.followers, w.waitsFor = append(first.followers, w), w.waitsFor+1 })
	if ws.lanes == nil {
		ws.lanes, ws.byKey = map[Lane]laneEnd{}, map[uint64][]*waiter{}
	}
	lanesOf(w.steps, func(lane Lane, adds bool) {
		end := ws.lanes[lane]
		if end.open++; !adds {
			end.last, end.increments = w, nil
		} else if end.increments = append(end.increments, w); len(end.increments) > 2*end.open {
			end.increments = slices.DeleteFunc(end.increments, (*waiter).ended)
		}
		ws.lanes[lane] = end
	})
	if ws.all, ws.steps = append(ws.all, w), ws.steps+len(w.steps); w.lacksState {
		w.waitsFor++
		ws.listen(w)
	}
}

func (ws *waiters) listen(w *waiter) {
	to := func(key []byte) {
		hash := xxh3.Hash(key)
		ws.byKey[hash], ws.listening = append(ws.byKey[hash], w), ws.listening+1
	}
	if w.lacksState && w.awaited != nil {
		to(w.awaited)
		return
	}
	for i := range w.steps {
		if st := &w.steps[i]; w.lacksState && st.completed == nil {
			to(st.op.Key)
		}
	}
}

func (ws *waiters) release(w *waiter) {
	if w.waitsFor--; w.waitsFor == 0 {
		ws.ready = append(ws.ready, w)
	}
}

// endFirst takes out the first of the ready ones, which has had its answer.
func (ws *waiters) endFirst() {
	w := ws.ready[0]
	if ws.steps -= len(w.steps); ws.steps == 0 {
		*ws = waiters{sweepAt: ws.sweepAt}
		return
	}
	lanesOf(w.steps, func(lane Lane, _ bool) {
		if end := ws.lanes[lane]; end.open == 1 {
			delete(ws.lanes, lane)
		} else {
			end.open--
			ws.lanes[lane] = end
		}
	})
	for _, next := range w.followers {
		ws.release(next)
	}
	ws.ready, ws.fetched, w.steps, w.followers = ws.ready[1:], ws.fetched-1, nil, nil
}

// Learned says that the Scout has had an answer about a key.
func (s *sequencer) Learned(key []byte) {
	ws, hash := &s.waiters, xxh3.Hash(key)
	for _, w := range ws.byKey[hash] {
		if !w.woken {
			w.woken, ws.woken = true, append(ws.woken, w)
		}
	}
	ws.listening, s.fetches.woken = ws.listening-len(ws.byKey[hash]), len(s.fetches.asking) > 0
	delete(ws.byKey, hash)
}

// completeAll goes through all the steps, so that their keys are asked for together.
func (s *sequencer) completeAll(steps []step, coming *Coming) bool {
	all := true
	for i := 0; coming != nil && i < len(steps); i++ {
		all = steps[i].complete(s.now, s.Scout, coming, steps[0].follows) && all
	}
	return all && s.hasGrants(steps)
}

// setAside takes the next request of u if it cannot run now.
func (s *sequencer) setAside(u *bundle, steps []step) bool {
	lacksState, blocked := !s.completeAll(steps, u.coming), false
	if !lacksState {
		s.waiters.ahead(steps, func(*waiter) { blocked = true })
	}
	if lacksState || blocked {
		s.wait(u, steps, lacksState, nil)
		return true
	}
	if !s.gathers(steps) {
		return false
	}
	w := s.newWaiter(u, steps)
	w.waitsFor, s.counters.waiting = 1, append(s.counters.waiting, w)
	s.waiters.add(w)
	return true
}

func (s *sequencer) newWaiter(u *bundle, steps []step) *waiter {
	wait := stateWait
	if turn := &steps[0].op.Turn; !turn.None() { // the refusal must be back before its node gives up
		wait = min(wait, time.Duration(turn.At+turn.Span()-s.stamp)*time.Millisecond)
	}
	return &waiter{ticket: u.ticket, seq: u.first, steps: slices.Clone(steps), coming: u.coming, until: s.now + wait, checkAt: s.now + min(wait, recheckEvery)}
}

// wait makes a waiter of the next request of u. If it lacks no state and follows no other, it is a long script.
func (s *sequencer) wait(u *bundle, steps []step, lacksState bool, awaited []byte) {
	if s.waiters.steps+len(steps) > maxWaitingSteps {
		if lacksState || len(s.work.resting) == 0 {
			s.refuse(steps, u.ticket, u.first, onItsWay)
		} else {
			s.refuse(steps, u.ticket, u.first, tooBusy)
		}
		return
	}
	w := s.newWaiter(u, steps)
	w.lacksState, w.awaited = lacksState, awaited
	if !lacksState || awaited != nil {
		s.fetchAhead(w.steps)
	}
	if s.waiters.add(w); w.waitsFor == 0 {
		s.work.rest(w)
	}
}

// stepWaiters readies the requests whose states have come, or whose time is up.
func (s *sequencer) stepWaiters() {
	ws := &s.waiters
	for _, w := range ws.woken {
		w.woken = false
		s.recheck(w)
	}
	if ws.woken = ws.woken[:0]; s.now < ws.sweepAt {
		return
	}
	ws.all, ws.sweepAt = slices.DeleteFunc(ws.all, (*waiter).ended), s.now+recheckEvery/5
	for _, w := range ws.all {
		if s.now >= w.checkAt {
			w.checkAt = min(s.now+recheckEvery, w.until)
			s.recheck(w)
		}
	}
	if ws.listening > 2*ws.steps { // most have had their states some other way
		clear(ws.byKey)
		ws.listening = 0
		for _, w := range ws.all {
			ws.listen(w)
		}
	}
}

func (s *sequencer) recheck(w *waiter) {
	if !w.lacksState {
		return
	}
	if complete := s.completeAll(w.steps, w.coming); complete || s.now >= w.until {
		if w.lacksState = false; !complete {
			w.refusal = &onItsWay
		} else {
			s.fetchAhead(w.steps)
		}
		s.waiters.release(w)
	}
}

// orderReady answers the first of the ready waiters, or goes a step towards that.
func (s *sequencer) orderReady() {
	if ws := &s.waiters; ws.fetched == 0 {
		ws.fetched, s.keys = min(len(ws.ready), prefetchCount), s.keys[:0]
		for _, w := range ws.ready[:ws.fetched] {
			s.keys = append(s.keys, w.steps[0].op.Key)
		}
		s.prefetch()
	}
	w := s.waiters.ready[0]
	s.waiters.pressed = s.now >= w.until-stateWait/2
	defer func() { s.waiters.pressed = false }()
	if w.refusal != nil {
		s.refuse(w.steps, w.ticket, w.seq, *w.refusal)
	} else if !s.answer(w.steps, w.ticket, w.seq) {
		if s.postponed() {
			s.waitAgain(w)
		}
		return
	}
	s.waiters.endFirst()
}

// waitAgain takes the first of the ready waiters, which has been postponed.
func (s *sequencer) waitAgain(w *waiter) {
	ws := &s.waiters
	switch {
	case s.veto == busy:
		s.work.rest(w)
	case s.now >= w.until:
		w.refusal = &onItsWay
		return
	default:
		w.lacksState, w.awaited, w.waitsFor, w.checkAt = true, s.awaited, 1, min(s.now+recheckEvery, w.until)
		ws.listen(w)
	}
	ws.ready, ws.fetched = ws.ready[1:], ws.fetched-1
}

// marks gives the requests that have been answered.
func (s *sequencer) marks() epoch.Marks {
	marks := epoch.Marks{}
	for ticket, last := range s.taken {
		marks[ticket] = epoch.Mark{Last: last}
	}
	for _, w := range s.waiters.all {
		if m := marks[w.ticket]; !w.ended() {
			m.Gaps = append(m.Gaps, w.seq)
			marks[w.ticket] = m
		}
	}
	return marks
}
