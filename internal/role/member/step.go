package member

import (
	"time"

	"atoll/internal/island/election"
	"atoll/internal/island/fresh"
	"atoll/internal/island/health"
	"atoll/internal/island/order"
	"atoll/internal/mesh/view"
)

const (
	// tick is the longest that a node sleeps, unless it is a leaf, so parts with slow timers name no deadline.
	tick = 50 * time.Millisecond
	// hopelessAfter is how long a lone node holds commands, in case it is only a blip.
	hopelessAfter = 700 * time.Millisecond
	tailEvery     = 200 * time.Millisecond
)

// Step does all that is due. Call it after each burst of other calls and
// completions, and again by the time that it returns.
func (n *Node) Step(now time.Duration) (next time.Duration) {
	n.noticeFreeze(now)
	if next, ok := n.stepAsLeaf(now); ok {
		return next
	}
	if next, ok := n.stepAsFollower(now); ok {
		return next
	}
	n.stepContacts(now)
	n.stepNewcomers(now)
	dueAt := n.stepElection(now)
	n.stepLevel(now)
	n.stepMend(now)
	n.stepRoom()
	n.measureWriteTrip()
	n.spaceSyncs(now)
	n.stepRole(now)
	n.stepStandstill(now)
	n.stepLastWrites(now)
	n.stepFreshness(now)
	n.stepReturns(now)
	n.stepLenders(now)
	n.stepCarries(now)
	n.stepOffsite(now)
	n.stepSpare(now)
	n.sentTo = n.sourceAt(now)
	next = n.front.Step(now, n.sentTo, n.hopeless.Load())
	n.front.Foresee(n.whole() && n.health.Slow() && n.health.LoopGap() > 0) // a save takes a starved keeper several turns
	next = min(next, n.stepWishes(now))
	dueAt = min(dueAt, n.stepExpiry(now), n.stepTidying(now), n.stepLives(now), n.sweepHolds(now), n.stepTending(now), n.stepDroppedClock(now), n.stepReordering(now))
	next = min(next, n.stepReclaim(now), n.stepWrites(now))
	next = min(next, n.stepStock(now), n.stepRetries(now))
	next = min(next, n.desk.Flush(now))
	n.stepFeed(now)
	n.stepScout(now)
	n.announceLosers(now)
	n.relay.Step(now, n.route.parent)
	n.relay.Expect(now, n.feed.Awaited())

	n.saveMeta(now)
	n.stepUsers(now)
	n.publishStatus()
	dueAt, diskAt := min(dueAt, n.metaCheckAt), n.replica.Step(now)
	n.settleRole(now, dueAt, diskAt)
	return n.endPass(now, min(next, dueAt, diskAt))
}

// endPass is stepLinks for a node that may have to give credit.
func (n *Node) endPass(now, next time.Duration) time.Duration {
	if next = n.stepLinks(now, next); n.stepCredit(now) {
		return min(next, n.links.Step(now))
	}
	return next
}

// stepLinks ends a pass, and returns when the next is due.
func (n *Node) stepLinks(now, next time.Duration) time.Duration {
	n.sleep = n.longestSleep()
	next = min(next, n.stepBroker(now))
	if next = min(next, now+n.sleep, n.links.Step(now)); n.route.linksChanged {
		return now // the view must hear of it at once
	}
	return next
}

func (n *Node) stepFeed(now time.Duration) {
	n.replica.Store().Await(n.barrier.Accounted(), n.barrier.Unfinished(n.replica.Held()), n.barrier.Following().Start.Origin)
	n.feed.SetParent(now, n.feedParent())
	n.feed.Pause(now, n.sentTo.Thin)
	fetching := n.whole() || n.keeping.policy.Fetching(now) || n.elector.Following().Partial != nil
	for _, gap := range n.feed.Step(now, n.merger.Incoming(), n.barrier.Exempt()) {
		if fetching {
			n.merger.Fetch(now, gap.Peer, gap.Lacks)
		}
	}
	n.merger.Step(now)
	n.links.Expect(now, n.feed.Rate())
	n.links.Packs(n.feed.Saving())
}

func (n *Node) noticeFreeze(now time.Duration) {
	stalled := now-n.steppedAt > n.sleep+tick
	if stalled && !n.ranLong() {
		n.health.Stalled(n.steppedAt, now, election.UsefulRun(now-n.steppedAt, fresh.Grace(n.route.radius)))
	}
	if now-n.steppedAt > health.Late {
		n.wokeAt = now
		n.role.Stir()
		n.lease.Interrupt(now)
		n.noteThaw(n.steppedAt, now)
		n.mesh.Woke(n.steppedAt, now)
		n.elector.Woke(n.steppedAt, now)
		n.barrier.Woke(n.steppedAt, now)
	} else if stalled {
		n.barrier.Stalled(n.steppedAt, now)
	}
	n.steppedAt = now
}

// stepElection lets the view and the election act on each other: a new notice
// or standing changes the view, and so perhaps who is elected.
func (n *Node) stepElection(now time.Duration) (next time.Duration) {
	if n.route.linksChanged {
		n.giveAccount(now)
	}
	n.elector.Proved(now, n.relay.Latest(), n.route.roundTrip)
	for range 2 {
		n.announce(now)
		next = n.mesh.Step(now)
		n.takeView(now)
		n.noticeAlone(now)
		notice := n.elector.Notice()
		next = min(next, n.elector.Step(now))
		if sameSlice(notice, n.elector.Notice()) {
			return next
		}
	}
	return now
}

func sameSlice[T any](a, b []T) bool { return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0]) }

func (n *Node) announce(now time.Duration) {
	standing := n.stepHealth(now)
	if n.missedFreeing(now) || n.standsDown() || n.room.outdone {
		standing = min(standing, view.Lapsed)
	}
	leaving := n.retiring && !n.draining(now)
	if n.room.outgrown { // below every node that can catch up
		leaving, standing = true, min(standing, view.Owing)
	} else if leaving {
		standing = min(standing, view.Joined)
	} else if (standing == view.Joined || standing == view.Lapsed) && n.owes(now) {
		standing = view.Owing // when no node is ready, the host must still be one that can order writes
	}
	n.mesh.AnnounceBid(n.bid(now))
	n.mesh.AnnounceState(n.folderState())
	n.noteService(now)
	n.mesh.AnnounceCache(!n.keeping.inFeed || n.keeping.conduit || n.keeping.leaving || leaving)
	n.mesh.Announce(standing, n.replica.Healthy(), n.elector.Notice())
}

func (n *Node) noteService(now time.Duration) {
	n.mesh.SetService(view.Service{Host: n.elector.OpenHost(), At: n.servedAt(now), StalledUntil: n.wokeAt})
}

// servedAt is when this node last had both writes and reads. A sound keeper's lease shows whether the feed keeps up.
func (n *Node) servedAt(now time.Duration) time.Duration {
	at := n.elector.ServedAt()
	if asOf, ok := n.lease.LastPassed(); ok && n.whole() && n.replica.Healthy() {
		at = min(at, asOf+fresh.MaxAge/2)
	}
	return at
}

func (n *Node) takeView(now time.Duration) {
	if v := n.mesh.View(); v != n.view {
		n.noteReturns(now, v)
		n.view = v
		n.noteVisitors()
		n.elector.SetView(now, v)
		awaited := n.barrier.AwaitsAccounts()
		if n.barrier.SetView(now, v, n.elector.Rivals()); awaited && !n.barrier.AwaitsAccounts() && !n.barrier.Passable(now) {
			n.mesh.HurryNews(now) // the leaves' reads are waiting for the same accounts
		}
		n.keeping.policy.SetView(now, v)
		n.room.gauge.SetView(v)
		n.findRoute()
	} else if n.route.linksChanged {
		n.findRoute()
	}
}

func (n *Node) noticeAlone(now time.Duration) {
	if len(n.view.Members) > 1 {
		n.aloneSince, n.inCompanyAt = now, now
	} else if n.hostsSolo() {
		n.aloneSince = now
	} else {
		n.lastAlone = now
		n.lease.Interrupt(now)
	}
	if now-n.aloneSince > fresh.MaxAge {
		n.barrier.Alone()
	}
	// A peer that sends jobs has this node in its view, so this one's is about to grow.
	n.hopeless.Store(now-max(n.aloneSince, n.askedAt) > hopelessAfter && !n.elector.MayGoSolo())
}

func (n *Node) stepWrites(now time.Duration) (next time.Duration) {
	next = n.requester.Step(now, order.Route{
		Confirmed: (n.barrier.Proved() || n.handover.orderly) && n.elector.Open() && n.route.usable,
		Proof:     n.relay.Latest().Serial,
		Begun:     n.barrier.Proved(),
		Skipped:   n.barrier.Skipped(),
		CaughtUp:  n.lease.Met(),
		Hopeless:  n.hopeless.Load(),
		NotBefore: n.soloFrom(),
		Moved:     n.route.moved,
		RoundTrip: n.route.roundTrip,
		HostHolds: n.barrier.HostHolds(),
		Coming:    n.coming(),
		Unmerged:  n.barrier.Unmerged(n.replica.Held()),
		Offsite:   len(n.offsite.awaited) > 0,
	})
	if n.route.moved {
		n.route.moved, n.tailOffer = false, order.TailOffer{}
	}
	n.offerTail(now)
	n.retrySynced(now)
	mayConfirm := n.leavesOldTail()
	switch d := n.duty.(type) {
	case *order.Host:
		d.Forgetful = !n.epochSaved()
		caughtUp := n.mayOrder()
		if !caughtUp && len(n.barrier.Owed(n.replica.Held())) == 0 {
			d.ExpectNoMore() // before it waits out the break, or the next epoch would wait again
		}
		if d.Owing = !caughtUp && n.allOwe(now); d.Owing {
			caughtUp = true // enough for plain sets
		}
		caughtUp = caughtUp && !n.handsOver(now) && !(d.Opening.Solo() && d.Forgetful)
		next = min(next, d.Step(now, caughtUp))
	case *order.Standby:
		if mayConfirm && n.partnerReached() {
			d.Step(now)
		}
	}
	return next
}

// offerTail gives the host the batches that this node synced as the standby of
// an earlier epoch, in this boot or another.
func (n *Node) offerTail(now time.Duration) {
	if now < n.tailAt || !n.elector.Open() {
		return
	}
	if n.tailAt = now + tailEvery; n.requester.Credit.Queued() {
		n.tailOffer.Postpone(now)
	}
	n.tailOffer.Step(now, n.elector.Following().Epoch.Tag(), append(n.replica.Tail(), n.lateBatches()...), n.barrier.HostHolds(), n.feed.Upstream(),
		func(msg []byte) { n.sendUp(now, msg) })
}
