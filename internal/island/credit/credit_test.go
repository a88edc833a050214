package credit

import (
	"slices"
	"testing"
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
)

func TestTheHeaviestShareWhatTheLighterLeave(t *testing.T) {
	for _, c := range []struct {
		rates            []float64
		room, last, want float64
	}{
		{nil, 90e3, unlimited, 90e3},
		{[]float64{10e3, 500e3}, 90e3, unlimited, 80e3},
		{[]float64{10e3, 100e3, 500e3}, 90e3, unlimited, 40e3},
		{[]float64{19e3, 21e3}, 90e3, 20e3, 45e3},
		{[]float64{10e3, 500e3}, -5e3, 20e3, leastRate},
	} {
		if got := FairShare(c.rates, c.room, c.last); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestAQueueThatStandsStillLimitsNobody(t *testing.T) {
	var g gauge
	for waited := tick; waited < 3*time.Second; waited += tick {
		if room := g.room(link.Progress{Unsent: 1 << 20, Waited: waited}, tick, hostQueue, settling(0)); room != unlimited {
			t.Fatalf("after %v there is room for %v", waited, room)
		}
	}
}

// spend offers a request each 10 ms for a second, behind a backlog of others. It gives how many are left.
func spend(a *Account, size, backlog int) int {
	for range 100 {
		now := a.filledAt + 10*time.Millisecond
		ordinary := a.Came(now, 1, size, false)
		a.Fill(now)
		for backlog++; backlog > 0 && a.Wait(size, ordinary, false) == 0; backlog-- {
			a.Spend(size, size, ordinary, false)
		}
		a.Save()
	}
	return backlog
}

func TestAFullFeedSlowsOnlyBulkWorkAndOnlyWhileItLasts(t *testing.T) {
	a := &Account{granted: grant{bulk: leastRate}, filledAt: time.Hour}
	if left := spend(a, 200, 20); left > 0 {
		t.Errorf("%d ordinary writes are still held", left)
	}
	if left := spend(a, 2*BulkBytes, 0); left < 98 {
		t.Errorf("only %d of 100 large writes are held", left)
	}
	if a.granted.bulk = unlimited; spend(a, 2*BulkBytes, 100) > 0 {
		t.Error("large writes are still held a second after the queue has gone")
	}
}

// A child takes the grants that it is sent.
type child struct {
	Links
	*Granter
}

func (c child) Send(_ string, _ link.Class, msg []byte) {
	_ = c.OnGrant(0, "relay", wire.NewReader(msg[1:]))
}

// The link to a host that has died looks full until it drops.
func TestALimitEndsWithTheParentThatGaveIt(t *testing.T) {
	below := NewGranter(Config{Account: new(Account), Children: slices.Values([]string(nil))})
	relay := NewGranter(Config{Account: new(Account), Children: slices.Values([]string{"below"}), Links: child{Granter: below}})
	below.SetPlace(Place{Parent: "relay"})
	relay.SetPlace(Place{Parent: "old"})
	relay.above.all = leastRate
	if relay.spread(true, maxHops); below.Account.granted.all != leastRate {
		t.Fatalf("the child has the grant %+v", below.Account.granted)
	}
	relay.SetPlace(Place{Parent: "new"})
	if relay.Account.granted != noLimit || below.Account.granted != noLimit {
		t.Errorf("the relay still has %+v, and its child %+v", relay.Account.granted, below.Account.granted)
	}
}
