package server

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// Thousands of listeners that were woken at once would all stand ahead of the node's loop in Go's queue.
// So a few couriers give them their turns, one after another, and the broker holds messages back while those are behind.

const (
	// roundBytes is the weight of messages that may gather for the couriers' next round.
	roundBytes = 16 << 20
	// A connection with more bytes of subscriptions could keep a courier for long.
	courierBytes = 16 << 10
)

type couriers struct {
	mu      sync.Mutex
	due     []*socket // in the next round
	running bool
	weight  atomic.Int64 // of the messages for it
}

// Busy is the broker's.
func (s *Server) Busy() bool { return s.couriers.weight.Load() > roundBytes }

// call is wake for a listener. Any goroutine may call it.
func (cs *couriers) call(s *socket) {
	if s.called.Load() || s.called.Swap(true) {
		return
	}
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.due = append(cs.due, s); !cs.running {
		cs.running = true
		go cs.run()
	}
}

// weigh follows the calls for a message.
func (cs *couriers) weigh(weight int) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.running { // or nothing would take the weight off
		cs.weight.Add(int64(weight))
	}
}

func (cs *couriers) run() {
	for due := cs.nextRound(); len(due) > 0; due = cs.nextRound() {
		var next atomic.Int64
		var others sync.WaitGroup
		visit := func() {
			for i := next.Add(1) - 1; int(i) < len(due); i = next.Add(1) - 1 {
				due[i].visit()
			}
		}
		for range min(len(due)-1, runtime.GOMAXPROCS(0)-2) { // one thread is left for the loop
			others.Go(visit)
		}
		visit()
		others.Wait()
	}
}

func (cs *couriers) nextRound() (due []*socket) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	due, cs.due, cs.running = cs.due, nil, len(cs.due) > 0
	cs.weight.Store(0)
	return due
}

// visit is wake, but gives the turn on the caller's goroutine.
func (s *socket) visit() {
	if s.called.Store(false); s.woken.CompareAndSwap(false, true) && s.claim() {
		s.visited = true
		s.resume(true)
	}
}

func (c *conn) callCourier() { c.server.couriers.call(c.sock) }

// mayKeepCourier reports whether a listener may send its updates where it runs now.
func (c *conn) mayKeepCourier() bool {
	return c.sock.visited && (c.subscriptions == nil || c.subscriptions.bytes <= courierBytes)
}
