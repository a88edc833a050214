package server

import (
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// A race runs admission in virtual time. Each connection offers a write every millisecond, and the mesh saves one after answerTime.
type race struct {
	conns []*conn
	open  map[*conn][]*call
	now   time.Duration

	saved           map[*conn]int
	prompt, delayed int // refusals, by whether they wait for an admitted write
}

const raceCost, answerTime = 100, 200 * time.Millisecond

func newRace(t *testing.T, conns, perSecond int) *race {
	f := start(t, Config{})
	f.allowance.Store(&order.Allowance{Bytes: raceCost * int(float64(perSecond)*answerTime.Seconds())})
	r := &race{open: map[*conn][]*call{}, saved: map[*conn]int{}}
	for id := range int64(conns) {
		r.conns = append(r.conns, &conn{server: f.server, id: id + 1})
	}
	return r
}

func (r *race) step(c *conn) {
	for c.now = r.now; len(r.open[c]) > 0 && r.now-r.open[c][0].arrived >= answerTime; r.open[c] = r.open[c][1:] {
		c.settleWrite(r.open[c][0])
		r.saved[c]++
	}
	c.findShare()
	k := &call{arrived: r.now, cost: raceCost}
	switch refused, _ := c.excess(k); {
	case !refused:
		c.portion.open, r.open[c] = c.portion.open+k.cost, append(r.open[c], k)
	case len(r.open[c]) == 0:
		r.prompt++
	default:
		r.delayed++
	}
	c.tellOpen()
}

func TestOutrunningConnectionsWorkInShifts(t *testing.T) {
	const seconds = 20
	for _, tc := range []struct{ conns, capacity int }{{1, 200}, {2, 400}, {10, 2000}, {10, 5000}, {40, 8000}} {
		r := newRace(t, tc.conns, tc.capacity)
		for _, c := range r.conns {
			c.runner.until = c.server.hold
		}
		for ; r.now < seconds*time.Second; r.now += time.Millisecond {
			for _, c := range r.conns {
				r.step(c)
			}
		}
		all := 0
		for _, c := range r.conns {
			c.portion.open = 0
			c.tellOpen()
			if all += r.saved[c]; r.saved[c] < seconds*tc.capacity/tc.conns/2 {
				t.Errorf("%+v: a connection saved only %d writes", tc, r.saved[c])
			}
		}
		if rate := all / seconds; rate < tc.capacity*9/10 || rate > tc.capacity*11/10 || tc.conns > 1 && r.prompt < r.delayed*3/4 {
			t.Errorf("%+v: %d were saved a second; %d refusals were prompt, and %d waited", tc, rate, r.prompt, r.delayed)
		}
	}
}

func TestTheBacklogOfAStallIsNoOutrunning(t *testing.T) {
	// The client keeps sending. Its writes are saved from a time on, at so many times its own rate.
	outruns := func(from time.Duration, speed float64) bool {
		c := newRace(t, 1, 0).conns[0]
		c.pieces = []piece{{}}
		for c.now = from; c.now < from+5*time.Second && !c.outruns(); c.now += time.Millisecond {
			c.heard = c.now
			c.noteFate(&call{arrived: min(time.Duration(speed*float64(c.now-from)), c.now)}, &order.Outcome{Fate: order.Saved})
		}
		return c.outruns()
	}
	if outruns(2300*time.Millisecond, 1.2) {
		t.Error("a backlog that was shrinking counted as an overload")
	}
	if !outruns(0, 0.5) || !outruns(2*time.Second, 0.5) {
		t.Error("a backlog that kept growing did not")
	}
}

func TestOnlyWritersThatCanWaitYield(t *testing.T) {
	for name, tc := range map[string]struct {
		set  func(*conn)
		want record.Pace
	}{
		"a short pipeline": {func(*conn) {}, record.Yielding},
		"a long one":       {func(c *conn) { c.received = 2 * shortPipeline }, record.Steady},
		"a stream":         {func(c *conn) { c.received, c.heard, c.streams = 2*shortPipeline, time.Second, true }, record.Yielding},
		"a steady sender":  {func(c *conn) { c.heard = time.Second }, record.Steady},
		"one that outruns": {func(c *conn) { c.runner.until = time.Second }, record.Pressing},
		"a light one":      {func(c *conn) { c.portion.open = raceCost }, record.BySize},
	} {
		c := newRace(t, 1, 0).conns[0]
		c.portion.open = 2 * order.BulkBytes
		if tc.set(c); c.pace() != tc.want {
			t.Errorf("%s has the pace %d", name, c.pace())
		}
	}
}
