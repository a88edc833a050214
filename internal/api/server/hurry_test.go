package server

import (
	"reflect"
	"testing"
	"time"

	"atoll/internal/data/refusal"
	"atoll/internal/island/order"
)

func TestAReadBehindAHeldWriteHurriesIt(t *testing.T) {
	t.Parallel()
	f := start(t, Config{Timeout: 6 * time.Second})
	f.stall()
	c := f.dial()
	c.script("PING", "+PONG")
	f.dial().send("SET team here", "GET early", "SET team there")
	f.awaitOps(2)
	time.Sleep(2 * time.Second)
	f.takeWaiting().Done(order.Outcome{Fate: order.Refused, Reason: refusal.Of(refusal.NoHost)})
	c.send("SET young write", "ATOLL.RECEIPT")
	f.awaitOps(1)
	c.send("GET beds")
	f.awaitOps(2)
	f.mu.Lock()
	defer f.mu.Unlock()
	if got, want := f.waiting[len(f.waiting)-1], order.Hurry([]byte("beds"), 1); got.Session != want.Session || !reflect.DeepEqual(got.Ops, want.Ops) {
		t.Errorf("the backend got %+v", got)
	}
}
