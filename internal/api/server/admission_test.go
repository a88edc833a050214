package server

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"atoll/internal/island/order"
)

var kilobyte = strings.Repeat("v", 1000)

// waitingOps counts those of each session that the backend has not answered.
func (f *fake) waitingOps() map[uint32]int {
	f.mu.Lock()
	defer f.mu.Unlock()
	counts := map[uint32]int{}
	for _, r := range f.waiting {
		counts[r.Session] += len(r.Ops)
	}
	return counts
}

func TestALightWriterNeverWaitsBehindAHeavyOne(t *testing.T) {
	f := start(t, Config{Timeout: time.Minute})
	f.allowance.Store(&order.Allowance{Bytes: firstGuess * 20_000})
	f.stall()
	bulk, light := f.dial(), f.dial()
	bulk.send(slices.Repeat([]string{"SET photo " + kilobyte}, 60)...)
	f.awaitOps(20)
	light.send("SET team here")
	f.awaitOps(21)
	if got := f.waitingOps(); got[1] != 20 || got[2] != 1 {
		t.Errorf("the backend has %v", got)
	}
	f.resume()
	light.expect("+OK")
	if got := bulk.tally(60); got["+OK"] != 60 {
		t.Errorf("the pipeline got %v", got)
	}
}

func TestHeavyWritersShareTheAllowance(t *testing.T) {
	f := start(t, Config{Timeout: time.Minute})
	f.allowance.Store(&order.Allowance{Bytes: 40_000})
	f.stall()
	first, second := f.dial(), f.dial()
	go first.Write(bytes.Repeat(encode("SET first "+kilobyte), 200))
	f.awaitOps(40 / firstGuess)
	go second.Write(bytes.Repeat(encode("SET other "+kilobyte), 200))
	f.awaitOps(60 / firstGuess)
	for range 3 {
		f.mu.Lock()
		for _, r := range f.waiting {
			f.saveLocked(r)
		}
		f.waiting = nil
		f.mu.Unlock()
		for len(f.waitingOps()) < 2 {
			time.Sleep(10 * time.Millisecond)
		}
	}
	f.awaitOps(40)
	if got := f.waitingOps(); got[1] != 20 || got[2] != 20 {
		t.Errorf("after three round trips the backend has %v", got)
	}
	f.resume()
	first.tally(200)
	second.tally(200)
}

func TestAClientThatOutrunsItsShareIsRefusedWithoutAWait(t *testing.T) {
	f := start(t, Config{Timeout: briefTimeout * slowdown})
	f.allowance.Store(&order.Allowance{Bytes: 5000})
	f.slowly(briefTimeout / 10 * slowdown)
	c, replies := f.dial(), map[string]int{}
	c.script("CLIENT SETINFO LIB-NAME photos", "+OK")
	const n = 1500
	var sending sync.WaitGroup
	defer sending.Wait()
	sending.Go(func() {
		for range n {
			c.Write(encode("SET photo " + kilobyte))
			time.Sleep(time.Millisecond * slowdown)
		}
	})
	c.tally(n / 2)
	for range n / 2 {
		line, _ := c.r.ReadString('\n')
		replies[strings.TrimSpace(line)]++
	}
	if replies["+OK"] == 0 || replies["-"+lateRefusals[lateExcess]] < n/4 || replies["-"+lateRefusals[lateWrite]] > 0 {
		t.Errorf("the second half of the replies are %v", replies)
	}
}

func TestAnOverloadedNodeRefusesItsBusiestConnectionsItself(t *testing.T) {
	f := start(t, Config{Timeout: time.Minute})
	f.allowance.Store(&order.Allowance{Bytes: 2500, Overloaded: true})
	f.stall()
	var admitted []*client
	for i := range 20 {
		c := f.dial()
		if c.send(fmt.Sprint("SET ", i, " ", kilobyte)); i < 3 {
			admitted = append(admitted, c)
			f.awaitOps(i + 1)
		} else {
			c.expect("-TRYAGAIN...")
		}
	}
	light := f.dial()
	light.send("SET team here")
	f.awaitOps(4)
	f.resume()
	for _, c := range append(admitted, light) {
		c.expect("+OK")
	}
}
