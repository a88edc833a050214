package server

import (
	"iter"
	"sync/atomic"
	"time"
)

// A task runs a connection as a coroutine. Where the connection would wait, it gives its turn back to the
// goroutine that resumed it. That may be the poller's or the node's loop, which all connections share. So before
// anything that blocks in another way, or takes long, a connection must call leave.
type task struct {
	poller *Poller
	state  atomic.Int32
	woken  atomic.Bool
	called atomic.Bool // a courier will come

	resumeApart, ringFn func() // kept to avoid allocation

	// These belong to whoever has claimed the task.
	next    func() (moving, alive bool)
	yield   func(moving bool) bool
	shared  bool // the goroutine that runs it has other work
	visited bool // that is a courier's
	timer   *time.Timer
}

const (
	claimed = iota // it runs, or is about to
	rung           // and must have another turn after that
	waiting
)

// start runs the connection's code.
func (s *socket) start(serve func()) {
	s.resumeApart, s.ringFn = func() { s.resume(false) }, s.ring
	s.next, _ = iter.Pull(func(yield func(bool) bool) {
		s.yield = yield
		serve()
	})
	s.poller.schedule(s)
}

// claim reports whether the caller must see to the task's next turn.
func (t *task) claim() bool {
	for {
		switch state := t.state.Load(); {
		case state == waiting && t.state.CompareAndSwap(waiting, claimed):
			return true
		case state == rung || t.state.CompareAndSwap(claimed, rung):
			return false
		}
	}
}

// resume gives a claimed task its turn.
func (s *socket) resume(shared bool) {
	s.shared = shared
	moving, alive := s.next()
	switch s.visited = false; {
	case moving:
		go s.resumeApart()
	case alive && !s.state.CompareAndSwap(claimed, waiting):
		s.poller.schedule(s)
	}
}

// moveApart goes on with this turn on a goroutine of its own.
func (t *task) moveApart() {
	if t.shared {
		t.yield(true)
	}
}

// leave is moveApart, and lets other connections' writes go ahead meanwhile.
func (s *socket) leave() {
	if !s.ended.Load() {
		s.absent.Store(true)
		s.leaveLine(s.inputs.Load())
	}
	s.moveApart()
}

// wake ends the current or next read or sleep. Any goroutine may call it.
func (s *socket) wake() {
	if s.woken.CompareAndSwap(false, true) {
		s.ring()
	}
}

// ring ends the current or next pause.
func (s *socket) ring() {
	if s.claim() {
		s.poller.schedule(s)
	}
}

// pause ends the turn. The next comes with new input, a ring, or a timeout that is not zero.
func (s *socket) pause(timeout time.Duration) {
	if timeout > 0 {
		if s.timer == nil {
			s.timer = time.AfterFunc(timeout, s.ringFn)
		} else {
			s.timer.Reset(timeout)
		}
		defer s.timer.Stop()
	}
	s.absent.Store(false)
	s.yield(false)
	s.state.Store(claimed)
}

// standAside is a pause in the middle of a command, which keeps its place in the line. It may end early.
func (s *socket) standAside(timeout time.Duration) {
	apart := !s.shared
	if s.pause(max(timeout, 1)); apart {
		s.moveApart()
	}
}

// sleep waits for a wake, or for timeout unless that is zero. It may end early.
func (s *socket) sleep(timeout time.Duration) {
	if !s.woken.Load() {
		s.pause(timeout)
	}
	s.forgetWake()
}

// forgetWake comes before the connection looks for all its work, so no ring so far needs another turn.
func (t *task) forgetWake() {
	t.state.Store(claimed)
	t.woken.Store(false)
}
