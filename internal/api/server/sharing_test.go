package server

import (
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
)

// requestsOf sends a pipeline to a host that saves nothing, and takes the requests that have so many ops in all.
func (f *fake) requestsOf(c *client, ops int, commands ...string) (requests []*order.Request) {
	f.stall()
	c.send(commands...)
	for f.awaitOps(ops); ops > 0; ops -= len(requests[len(requests)-1].Ops) {
		requests = append(requests, f.takeWaiting())
	}
	return requests
}

func endAll(requests []*order.Request, refuses func(*order.Request) refusal.Code) {
	for _, r := range requests {
		if reason := refuses(r); reason != refusal.None {
			r.Done(order.Outcome{Fate: order.Refused, Reason: refusal.Of(reason)})
		} else {
			r.Done(order.Outcome{Results: make([]record.Result, len(r.Ops))})
		}
	}
}

func ifItNames(key string, reason refusal.Code) func(*order.Request) refusal.Code {
	return func(r *order.Request) refusal.Code {
		if slices.ContainsFunc(r.Ops, func(op record.Op) bool { return string(op.Key) == key && op.Kind == record.Del }) {
			return reason
		}
		return refusal.None
	}
}

func TestAWriteThatMeetsAStockFailsAlone(t *testing.T) {
	f := start(t, Config{Timeout: time.Minute})
	c := f.dial()
	requests := f.requestsOf(c, 5, "ATOLL.PUT beds 5", "SET a 1", "DEL old beds", "INCR b")
	endAll(requests, ifItNames("beds", refusal.OnStock))
	c.expect(":0", "+OK", "-WRONGTYPE...", ":0")
}

// The writes of a request share an outcome, and a client takes SAVED for a SET's OK.
func TestASetOfAStockSharesNoOutcome(t *testing.T) {
	f := start(t, Config{Timeout: time.Minute})
	dot := frontier.Dot{Origin: 2, Seq: 1}
	stock, _, _ := record.State{}.WithLedger(record.Ledger{{}}, &record.Op{}, record.Write{Dot: dot})
	b := record.NewBuilder(dot)
	b.Add([]byte("beds"), stock, nil)
	f.store.Apply(b.Finish())
	requests := f.requestsOf(f.dial(), 5, "SET a 1", "SET b 1", "SET beds 99", "SETEX beds 10 99", "SET c 1")
	var sizes []int
	endAll(requests, func(r *order.Request) refusal.Code {
		sizes = append(sizes, len(r.Ops))
		return refusal.None
	})
	if want := []int{2, 1, 1, 1}; !slices.Equal(sizes, want) {
		t.Errorf("the requests have %v writes, want %v", sizes, want)
	}
}

func TestWritesToAKeyThatTheirPipelineMakesLargeShareNoLargeRequest(t *testing.T) {
	for _, write := range []string{"SET k " + strings.Repeat("v", 30_000), "SETRANGE k 30000 v"} {
		f := start(t, Config{Timeout: time.Minute})
		requests := f.requestsOf(f.dial(), 101, append([]string{write}, slices.Repeat([]string{"EXPIRE k 1000"}, 100)...)...)
		endAll(requests, func(r *order.Request) refusal.Code {
			if len(r.Ops) > 10 {
				t.Errorf("after %.20s came a request of %d ops", write, len(r.Ops))
			}
			return refusal.None
		})
	}
}

func TestWritesThatWereRefusedTogetherForGoodGoAloneAtTheirNextTry(t *testing.T) {
	f, pipeline := start(t, Config{Timeout: time.Minute}), []string{"SET a 1", "DEL huge", "INCR b"}
	first, second := f.dial(), f.dial()
	endAll(f.requestsOf(first, 3, pipeline...), ifItNames("huge", refusal.Oversized))
	first.expect("-TRYAGAIN...", "-TRYAGAIN...", "-TRYAGAIN...")
	endAll(f.requestsOf(second, 3, pipeline...), ifItNames("huge", refusal.Oversized))
	second.expect("+OK", "-ERR too much old data...", ":0")
}

func TestARefusalIsFinalInAnyWords(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	f.requestsOf(c, 1, "SET k v")[0].Done(order.Outcome{Fate: order.Refused, Reason: refusal.Refusal{Code: refusal.StoreFull, Detail: "no room is left"}})
	c.expect("-ERR no room is left")
}

func TestTheHostLearnsWhichRequestsAreShared(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	for _, commands := range [][]string{{"SET a 1", "SET b 1"}, {"MSET a 1 b 1"}} {
		requests := f.requestsOf(c, 2, commands...)
		if shared := requests[0].Ops[0].Shared; shared != (len(commands) > 1) {
			t.Errorf("%q is shared: %v", commands, shared)
		}
		endAll(requests, func(*order.Request) refusal.Code { return refusal.None })
	}
}
