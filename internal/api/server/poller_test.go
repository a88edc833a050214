package server

import (
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"atoll/internal/api/wait"
)

// borrow drives the connections as a node's loop does. Holding stuck stops that loop.
func (f *fake) borrow() (stuck *sync.Mutex, passes *atomic.Int64) {
	loop, err := wait.NewLoop()
	if err != nil || loop.Add(f.server.poller.File()) != nil {
		f.t.Fatal("cannot make a loop", err)
	}
	stuck, passes = new(sync.Mutex), new(atomic.Int64)
	ring := loop.Ring
	go loop.Run(func() bool {
		stuck.Lock()
		defer stuck.Unlock()
		f.server.poller.Borrow(f.Now(), &ring)
		passes.Add(1)
		return true
	})
	f.t.Cleanup(func() { loop.Close(); f.server.poller.GiveBack() })
	return stuck, passes
}

func TestAppsAreServedWhileTheLoopIsStuck(t *testing.T) {
	f := start(t, Config{})
	stuck, _ := f.borrow()
	c := f.dial()
	for range 2 {
		c.script("SET k 1", "+OK")
		stuck.Lock()
		c.send("GET k")
		reply := c.reply()
		if stuck.Unlock(); reply != "1" {
			t.Fatal(reply)
		}
	}
}

func TestACommandThatBlocksLeavesTheLoop(t *testing.T) {
	f := start(t, Config{Timeout: time.Minute})
	_, passes := f.borrow()
	waits, other := f.dial(), f.dial()
	waits.script("SET k 1", "+OK")
	for range gateWidth {
		f.server.gates.scans <- struct{}{}
	}
	waits.send("SCAN 0")
	time.Sleep(briefBurst)
	before := passes.Load()
	for i := 0; i < 1000 && passes.Load() < before+3; i++ {
		other.script("PING", "+PONG")
	}
	if passes.Load() < before+3 {
		t.Error("the scan holds the loop up")
	}
	<-f.server.gates.scans
	waits.expect("[0 [k]]")
}

func TestNoReplyIsLostAsTheLoopTakesTheConnectionsAndGivesThemBack(t *testing.T) {
	f := start(t, Config{})
	f.borrow()
	var clients sync.WaitGroup
	var left atomic.Int32
	for _, size := range []int{1, 100, sharedInput, longInput, 8 * longInput} {
		c, value := f.dial(), strings.Repeat("v", size)
		left.Add(1)
		clients.Go(func() {
			defer left.Add(-1)
			for range 300 {
				c.script("INCR n", ":...", "ECHO "+value, value)
			}
		})
	}
	for left.Load() > 0 {
		f.server.poller.GiveBack()
		runtime.Gosched()
	}
	clients.Wait()
	f.dial().script("GET n", "1500")
}
