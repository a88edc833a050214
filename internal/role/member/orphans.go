package member

import (
	"slices"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/fresh"
	"atoll/internal/island/order"
	"atoll/internal/mesh/view"
)

const (
	// Archived orphans cross every link of the island, and must fill none. So a rescue starts at rescueBytes a second,
	// gains a quarter at each survey in which no ready keeper is rescueLag behind and none is fetching a parcel, and otherwise halves.
	rescueBytes, mostRescueBytes = 128 << 10, 4 << 20
	rescueLag                    = 500 * time.Millisecond
	// Nobody waits for the losers that a host sheds, so their least pace is below what a lossy link of 1 Mbit/s carries.
	shedBytes = 16 << 10
	// Most keepers have the same orphans. So one that is not the host waits this many seconds,
	// and up to as many again, for another's records to take them off its hands.
	rescueWait = 2
)

// rescue is a keeper's part in archiving the losers that a merge took out of their keys' states.
type rescue struct {
	count            int  // of orphans, at the last call
	wait             int  // calls until its own turn
	own              bool // it has had its turn, and goes on to the end
	open             int  // requests
	sendAt, surveyAt time.Duration
	extra            int           // bytes a second, on top of the least pace
	hadAt            time.Duration // when it last had orphans, or 0
	losers           bool          // see announceLosers
}

// reviewOrphans is called about once a second.
func (n *Node) reviewOrphans(now time.Duration) {
	r, store := &n.ageing.rescue, n.replica.Store()
	held := n.replica.Held()
	// A host that lacks the winners goes on replacing their losers, which are then only passing by.
	store.Review(n.replica.Seen(), n.barrier.CaughtUp(held) && n.barrier.HostHolds().Covers(held))
	count := store.OrphanCount()
	if count == 0 {
		if r.count, r.wait, r.own = 0, 0, false; !n.ageing.shedding.on {
			r.extra, r.surveyAt = 0, 0
		}
		return
	}
	if r.wait--; r.count == 0 || count < r.count {
		r.wait = rescueWait + n.rand.IntN(rescueWait+1)
	}
	r.count, r.own = count, r.own || r.wait <= 0
}

// owesRescue reports whether this copy has orphans, or may get some from the rest of a merge. No position shows them.
func (n *Node) owesRescue() bool {
	return n.replica.Store().OrphanCount() > 0 || n.whole() && n.replica.FillsGaps() && !n.barrier.CaughtUp(n.replica.Held())
}

// handOverLosers reports whether a copy that is about to go has no loser left to give its island. One that cannot take in the rest of
// a merge must give them all. Call it once the host holds all of the copy: no later write can then make a loser that the host does not see.
func (n *Node) handOverLosers() bool {
	k, done := &n.keeping, true
	if n.whole() && !n.replica.FillsGaps() && !n.barrier.CaughtUp(n.replica.Held()) {
		k.nextRow, done = n.replica.Store().OrphanAll(k.nextRow)
	}
	return done && !n.owesRescue() && n.expiry.droppedClock.save().lostTo == 0 // nor any deadline to bring forward
}

// announceLosers makes a backup on any member wait for the losers that only this keeper lists. Once
// they are archived, another's reads may still miss them for MaxAge.
func (n *Node) announceLosers(now time.Duration) {
	r, store := &n.ageing.rescue, n.replica.Store()
	if store.OrphanCount() > 0 {
		r.hadAt = now
	}
	r.losers = r.hadAt != 0 && now-r.hadAt < fresh.MaxAge || store.HasForked() && n.barrier.Merging() && n.whole() && n.replica.Healthy()
	if c := &n.expiry.reordering; c.open || c.row > 0 { // it needs them in their states, so no host may shed them
		r.losers = true
	}
	n.relay.SetLosers(n.elector.Following().Epoch.Tag(), r.losers)
}

// awaitsLosers reports whether some member has announced them.
func (n *Node) awaitsLosers() bool {
	return n.relay.Losers(n.steppedAt, n.elector.Open()) || n.standstill.Losers(n.steppedAt)
}

// rescueOrphans has a host act at once. A node that is stopping cannot keep to the pace either, and may never be back.
// With no orphan left, it carries the losers that a host sheds.
func (n *Node) rescueOrphans(now time.Duration) {
	r, store := &n.ageing.rescue, n.replica.Store()
	_, hosting := n.duty.(*order.Host)
	rescues := store.OrphanCount() > 0 && (r.own || hosting || n.retiring)
	if !rescues && !n.ageing.shedding.on || r.open > 0 || now < r.sendAt {
		return
	}
	least := rescueBytes
	if !rescues {
		least = shedBytes
	}
	rate := least + r.extra
	if n.retiring {
		rate = mostRescueBytes
	}
	var ops []record.Op
	size, most := 0, max(rate/4, least)
	if rescues {
		ops = store.Orphans(most)
		for i := range ops {
			size += ops[i].Size()
		}
	} else {
		ops, size = n.nextShed(most)
	}
	for sent := range record.InRequests(ops) {
		r.open++
		n.front.Write(now, &order.Request{Ops: sent, Deadline: now + rescueWait*time.Second, Done: func(o order.Outcome) {
			if r.open--; o.Fate == order.Saved && n.keeping.leaving && !n.replica.FillsGaps() { // the record may never come here
				store.Rescued(sent)
			}
		}})
	}
	r.sendAt = now + max(tick, time.Duration(size)*time.Second/time.Duration(rate))
	if now >= r.surveyAt && size >= least/2 {
		r.surveyAt = now + time.Second
		n.Survey(now, func() { n.paceRescue(now) })
	}
}

// paceRescue follows a survey that began at asked.
func (n *Node) paceRescue(asked time.Duration) {
	r := &n.ageing.rescue
	rate := rescueBytes + r.extra
	if slices.ContainsFunc(n.view.Members, func(m *view.Advert) bool {
		report, _ := n.surveyor.Report(asked, m.ID)
		return report.Merge.Running || m.Standing == view.Ready && !m.Cache && report.Lag > rescueLag
	}) {
		rate /= 2
	} else {
		rate += rate / 4
	}
	r.extra = min(max(rate, rescueBytes), mostRescueBytes) - rescueBytes
}
