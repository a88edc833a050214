package server

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// Thousands of subscribers that were woken at once would all stand ahead of the node's loop in Go's queue.
// So a few couriers give them their turns, one after another, and the broker holds messages back while those are behind.

const (
	// roundBytes is the weight of messages that may gather for the couriers' next round.
	roundBytes = 16 << 20
	// inboxesEach is enough work for another courier.
	inboxesEach = 16
	// A connection with more bytes of subscriptions could keep a courier for long.
	courierBytes = 16 << 10
)

// A round is the inboxes that have got messages since the couriers last set out. The audience's lock guards it.
type round struct {
	due     []*inbox
	weight  atomic.Int64
	running bool
}

// Busy is the broker's.
func (s *Server) Busy() bool { return s.audience.round.weight.Load() > roundBytes }

// sendCouriers follows a delivery of some weight, under the audience's lock.
func (a *audience) sendCouriers(weight int) {
	if a.round.weight.Add(int64(weight)); !a.round.running && len(a.round.due) > 0 {
		a.round.running = true
		go a.runRounds()
	}
}

func (a *audience) runRounds() {
	for due := a.nextRound(); len(due) > 0; due = a.nextRound() {
		var next atomic.Int64
		var others sync.WaitGroup
		visit := func() {
			for i := next.Add(1) - 1; int(i) < len(due); i = next.Add(1) - 1 {
				due[i].sock.visit()
			}
		}
		for range min(len(due)/inboxesEach, runtime.GOMAXPROCS(0)-2) { // one thread is left for the loop
			others.Go(visit)
		}
		visit()
		others.Wait()
	}
}

func (a *audience) nextRound() (due []*inbox) {
	a.mu.Lock()
	defer a.mu.Unlock()
	due, a.round.due, a.round.running = a.round.due, nil, len(a.round.due) > 0
	a.round.weight.Store(0)
	for _, in := range due {
		in.due = false
	}
	return due
}

// visit is wake, but gives the turn on the caller's goroutine.
func (s *socket) visit() {
	if s.woken.CompareAndSwap(false, true) && s.claim() {
		s.visited = true
		s.resume(true)
	}
}

// mayKeepCourier reports whether a listener may send its updates where it runs now.
func (c *conn) mayKeepCourier() bool {
	return c.sock.visited && c.subscriptions != nil && c.subscriptions.bytes <= courierBytes
}
