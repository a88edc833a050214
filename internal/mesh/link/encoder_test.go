package link

import (
	"testing"
	"time"
)

func TestRepairsShortenOnlyOnABusyNode(t *testing.T) {
	w, hub, first := warmPair(t, 1, &medium{rtt: 24 * ms, jitter: ms, loss: 0.02, burst: 1, mbit: 1000})
	flows := []*flow{feed(hub, first, 40)}
	if w.run(2 * time.Second); hub.work.window() != repairWindow {
		t.Fatalf("with one feed, the window is %d", hub.work.window())
	}
	for _, id := range []string{"a", "b", "c", "d", "e"} {
		peer := w.add(id)
		w.connect(hub, peer)
		flows = append(flows, feed(hub, peer, 40))
	}
	if w.run(5 * time.Second); hub.work.window() > repairWindow/3 {
		t.Fatalf("with six feeds, the window is %d", hub.work.window())
	}
	for _, f := range flows {
		f.finish(time.Minute)
	}
	// A resend would take a round trip more.
	if wait := flows[0].quantile(0.95); wait > 24*ms {
		t.Errorf("p95 is %v", wait)
	}
	feed(hub, first, 1)
	if w.run(time.Second); hub.work.window() != repairWindow {
		t.Errorf("after the load, the window is %d", hub.work.window())
	}
}
