package server

import (
	"reflect"
	"testing"
	"time"

	"atoll/internal/island/order"
)

func TestAReadBehindAHeldWriteHurriesIt(t *testing.T) {
	t.Parallel()
	f := start(t, Config{Timeout: 6 * time.Second})
	f.stall()
	c := f.dial()
	c.send("SET team here", "GET early", "SET team there")
	f.awaitOps(2)
	time.Sleep(2 * time.Second)
	c.send("GET beds")
	f.awaitOps(3)
	f.mu.Lock()
	defer f.mu.Unlock()
	if got, want := f.waiting[len(f.waiting)-1], order.Hurry([]byte("beds"), 1); got.Session != want.Session || !reflect.DeepEqual(got.Ops, want.Ops) {
		t.Errorf("the backend got %+v", got)
	}
}
