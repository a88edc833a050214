package feed

import (
	"testing"
	"time"

	"atoll/internal/data/wire"
)

func TestAFeedOnALongPathGoesOnWhereItStopped(t *testing.T) {
	w, nodes := newChain(t, 2)
	host, camp := nodes[0], nodes[1]
	before := host.save(1, 5, 1000)
	w.run(100 * time.Millisecond)
	w.cut(host, camp)
	missed := host.save(1, 100, 1000)

	camp.roundTrip = 600 * time.Millisecond
	if parent := camp.Resume(w.now, func(string) bool { return false }); parent != host.id {
		t.Fatalf("the parent is %q", parent)
	}
	own := camp.save(2, 5, 10)
	if w.run(100 * time.Millisecond); len(camp.Replica.Held().Intersect(missed)) > 0 || len(host.Replica.Held().Intersect(own)) > 0 {
		t.Fatalf("records have passed between strangers: they hold %v and %v", host.Replica.Held(), camp.Replica.Held())
	}

	camp.Resume(w.now, func(string) bool { return true })
	if !camp.Recent().Covers(before.Union(missed)) || camp.sent[wire.KindResend] > 0 {
		t.Errorf("the camp has %v, and has asked for %d bytes", camp.Recent(), camp.sent[wire.KindResend])
	}
	w.run(2 * time.Second)
	if w.wantHeld(before.Union(missed).Union(own), nodes...); camp.Resume(w.now, func(string) bool { return true }) != "" {
		t.Error("the tree never gets its say again")
	}
}

func TestAFewOldRecordsNeedNoSettledTree(t *testing.T) {
	w, nodes := newChain(t, 2)
	host, camp := nodes[0], nodes[1]
	w.cut(host, camp)
	records := camp.save(2, 3, 10)
	w.run(recentAge + time.Second)
	camp.SetParent(w.now, host.id)
	if w.run(settleTime / 2); !host.gaps.Covers(records) {
		t.Errorf("the host has asked for %v of %v", host.gaps, records)
	}
}
