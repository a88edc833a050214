package feed

import (
	"math"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
)

var epochsOwn = frontier.Of(frontier.Range{Origin: 1, First: 1, Last: math.MaxInt64})

// host has a save so many batches between proofs for d, while its link to b carries so many messages. Proofs pass them.
func host(a, b *node, d time.Duration, saved, carried int) {
	w := a.tree
	a.stalled = true
	for end := w.now + d; w.now < end; {
		for range saved {
			a.Replica.Add(w.now, w.batch(1, 100), true)
		}
		w.run(5 * stepTime)
		all := a.queue
		slices.SortStableFunc(all, func(a, b message) int { return int(a.class) - int(b.class) })
		a.queue = all[:min(carried, len(all))]
		a.transmit()
		a.queue = all[min(carried, len(all)):]
		w.run(5 * stepTime)
		b.Proved(w.now, a.Replica.Held(), epochsOwn, Route{})
		b.Pause(w.now, b.OutOfReach())
	}
}

func steadyPair(t *testing.T) (a, b *node) {
	_, nodes := newChain(t, 2)
	host(nodes[0], nodes[1], 5*time.Second, 10, 100)
	return nodes[0], nodes[1]
}

func TestAFeedThatALinkCannotCarryPausesUntilTheNodeHasCaughtUp(t *testing.T) {
	a, b := steadyPair(t)
	if host(a, b, time.Second, 10, 4); !b.OutOfReach() {
		t.Fatal("the feed counts as in reach")
	}
	if host(a, b, 2*time.Second, 10, 4); !b.OutOfReach() || a.Queued("b", link.Feed) > 1000 {
		t.Errorf("%d bytes of the live feed wait for the link", a.Queued("b", link.Feed))
	}
	if !a.linkPaused {
		t.Error("the link is not told that its backlog is the feed")
	}
	host(a, b, 3*time.Second, 10, 1000)
	late := a.sent[wire.KindLateBatch]
	if host(a, b, time.Second, 10, 100); b.OutOfReach() || a.sent[wire.KindLateBatch] > late {
		t.Error("the live feed did not start again")
	}
}

func TestANodeThatIsBehindGetsTheLiveFeedAgainUnlessItsLinkIsThin(t *testing.T) {
	for _, c := range []struct {
		thin, tight bool
		after       time.Duration
		live        bool
	}{{false, false, shortestStop, true}, {false, true, shortestStop, false}, {false, true, longestStop, true}, {true, false, longestStop, false}} {
		a, b := steadyPair(t)
		a.tight = c.tight
		host(a, b, time.Second, 10, 4)
		a.stalled = false
		a.transmit()
		lacked := frontier.Of(frontier.Range{Origin: 2, First: 1, Last: 1}) // so it does not catch up
		live := 0
		for end := a.tree.now + c.after + time.Second; a.tree.now < end; {
			live = a.sent[wire.KindBatch]
			a.save(1, 10, 100)
			b.Proved(b.tree.now, a.Replica.Held().Union(lacked), epochsOwn, Route{Thin: c.thin})
			b.Pause(b.tree.now, b.OutOfReach())
		}
		if gets := a.sent[wire.KindBatch] > live; !b.OutOfReach() || gets != c.live {
			t.Errorf("%+v: out of reach: %v; gets live batches: %v", c, b.OutOfReach(), gets)
		}
	}
}

func TestAFeedThatABusyNodeHoldsUpStaysInReach(t *testing.T) {
	a, b := steadyPair(t)
	a.starved = true
	host(a, b, time.Second, 10, 100)
	if host(a, b, 3*time.Second, 10, 4); b.OutOfReach() {
		t.Fatal("the feed counts as out of reach")
	}
}

func TestANewEpochBeginsOutOfReachBehindALinkThatIsKnownToBeFull(t *testing.T) {
	a, b := steadyPair(t)
	b.Follow()
	if host(a, b, 10*stepTime, 10, 4); !b.OutOfReach() {
		t.Fatal("the feed counts as in reach")
	}
}

func TestABurstThatALinkWorksOffLeavesTheFeedInReach(t *testing.T) {
	a, b := steadyPair(t)
	host(a, b, 2*time.Second, 0, 30)
	host(a, b, 10*stepTime, 200, 30)
	for range 20 {
		if host(a, b, 10*stepTime, 10, 30); b.OutOfReach() {
			t.Fatal("the feed counts as out of reach")
		}
	}
}

func TestProofsThatHaveWaitedOutAStallLeaveTheFeedInReach(t *testing.T) {
	a, b := steadyPair(t)
	var held []frontier.Frontier
	for range 30 {
		a.save(1, 10, 100)
		held = append(held, a.Replica.Held())
	}
	for _, holds := range held {
		if b.Proved(b.tree.now, holds, epochsOwn, Route{}); b.OutOfReach() {
			t.Fatal("the feed counts as out of reach")
		}
	}
}

func TestAMergeLeavesTheFeedInReach(t *testing.T) {
	w, nodes := newChain(t, 2)
	others := frontier.Of(frontier.Range{Origin: 2, First: 1, Last: 1e6})
	for range 30 {
		nodes[0].save(1, 10, 100)
		if nodes[1].Proved(w.now, nodes[0].Replica.Held().Union(others), epochsOwn, Route{}); nodes[1].OutOfReach() {
			t.Fatal("the feed counts as out of reach")
		}
	}
}

func TestBatchesWaitForAFormerChildOnlyIfTheTreeHasTurned(t *testing.T) {
	for _, parent := range []string{"", "b"} {
		a, b := steadyPair(t)
		a.save(1, 20, 1000)
		b.SetParent(b.tree.now, "")
		a.tree.run(5 * stepTime)
		a.SetParent(a.tree.now, parent)
		a.tree.run(time.Second)
		if queued := a.Queued("b", link.Feed); queued > 10_000 != (parent == "b") {
			t.Errorf("with the parent %q, %d bytes wait", parent, queued)
		}
	}
}

func TestResentBatchesWaitOnlyForAPeerThatJoinsTheTree(t *testing.T) {
	for _, parent := range []string{"", "a"} {
		w, nodes := newChain(t, 2)
		a, b := nodes[0], nodes[1]
		b.SetParent(w.now, "")
		w.run(time.Second)
		records := a.save(1, 50, 1000)
		a.stalled = true
		b.Send("a", link.Control, records.Append([]byte{wire.KindResend}))
		b.SetParent(w.now, parent)
		w.run(time.Second)
		if queued := a.Queued("b", link.Backlog); queued > 10_000 != (parent == "a") {
			t.Errorf("with the parent %q, %d bytes wait", parent, queued)
		}
	}
}

func TestAPauseDropsTheWaitingBatchesAndOutlastsAnOfferThatItPassed(t *testing.T) {
	a, b := steadyPair(t)
	b.stalled = true
	a.save(1, 20, 1000)
	a.tree.run(offerEvery)
	passed := b.queue
	b.queue, b.stalled = nil, false
	b.Pause(b.tree.now, true)
	a.tree.run(5 * stepTime)
	b.queue = passed
	a.save(1, 5, 1000)
	if queued := a.Queued("b", link.Feed); len(passed) == 0 || queued > 1000 {
		t.Errorf("after %d late messages, %d bytes of the live feed wait", len(passed), queued)
	}
}

func TestNoBatchGoesBackUpToTheHostsSide(t *testing.T) {
	_, nodes := newChain(t, 2)
	b := nodes[1]
	b.above = epochsOwn
	if b.save(1, 5, 1000); b.sent[wire.KindBatch]+b.sent[wire.KindPackedBatch] > 0 {
		t.Error("it was sent as live feed")
	}
}

// busyReaders has a chain whose last node has more commands than the feed has bytes.
func busyReaders(t *testing.T) (a, b, c *node) {
	_, nodes := newChain(t, 3)
	a, b, c = nodes[0], nodes[1], nodes[2]
	c.commands = 10_000
	host(a, b, 5*time.Second, 10, 100)
	return a, b, c
}

func TestANodeHoldsOnToALateFeedIfTheCommandsBehindItWouldTakeMore(t *testing.T) {
	a, b, c := busyReaders(t)
	c.commands = 0 // as apps that wait for their writes
	if host(a, b, time.Second, 10, 4); b.OutOfReach() || c.reach.stance != holdsOn {
		t.Fatalf("out of reach: %v; the next node holds on: %v", b.OutOfReach(), c.reach.stance == holdsOn)
	}
	for range 40 { // it takes over 3 s to work that off
		if host(a, b, 10*stepTime, 10, 13); b.OutOfReach() {
			t.Fatal("a feed that gains counts as out of reach")
		}
	}
	a.starved = true
	if host(a, b, 2*time.Second, 10, 100); c.reach.stance == holdsOn {
		t.Error("the next node still holds on")
	}
}

func TestANodeThatHoldsOnLeavesAFeedThatStaysLate(t *testing.T) {
	for carried, within := range map[int]time.Duration{3: 2500 * time.Millisecond, 9: 3500 * time.Millisecond} {
		a, b, c := busyReaders(t)
		if host(a, b, within, 10, carried); !b.OutOfReach() {
			t.Errorf("with %d of 10 batches carried, it is in reach after %v", carried, within)
		}
		if a.tree.run(5 * stepTime); c.reach.stance == holdsOn {
			t.Error("the next node still holds on")
		}
	}
}
