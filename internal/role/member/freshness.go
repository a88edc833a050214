package member

import (
	"math"
	"slices"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/island/fresh"
	"atoll/internal/island/health"
	"atoll/internal/island/order"
	"atoll/internal/mesh/view"
)

// stepFreshness judges the node's own copy.
func (n *Node) stepFreshness(now time.Duration) {
	if !n.elector.Open() {
		n.hostlessAt = now
	}
	n.barrier.Step(now)
	if n.barrier.Orphaned(now) {
		n.giveAccount(now)
	}
	heard := n.links.ReachedAt()
	if n.hostsSolo() {
		heard = now
	}
	if n.barrier.Wary() { // apps read without the loop, so the lease must run out in a freeze
		heard = min(heard, now+health.Late-fresh.MaxAge)
	}
	n.lease.Heard(heard)
	// A proof from a host with a partial copy says nothing about a whole one.
	if n.keeping.inFeed && !n.withholdsCopy() && !(n.whole() && n.elector.Following().Partial != nil) {
		n.lease.Step(now, n.barrier, fresh.Copy{Held: n.replica.Held(), Whole: n.whole(), DiskOK: n.replica.Healthy(), Lists: n.scout.Lists()})
	} else {
		n.lease.Void()
	}
}

// trails reports that the node has followed one epoch for the life of a proof, and yet its proofs or its feed come too late
// for a read. No election or split explains that, so the host may be saving writes meanwhile.
func (n *Node) trails(now time.Duration) bool {
	if !n.elector.Open() || now-max(n.followedAt, n.hostlessAt) < fresh.MaxAge {
		return false
	}
	return !n.relay.Current(now) || n.front.Direct() && !n.lease.Fresh(now) && n.barrier.Passable(now)
}

// mayOrder reports whether a host has what its first write must build on. If the holders have left, it waits out a short break
// too, unless its side has parted from the others and so made the split real, or has opened early.
func (n *Node) mayOrder() bool {
	held := n.replica.Held()
	return n.lease.Met() || len(n.barrier.Owed(held)) == 0 && (n.barrier.Following().Partial != nil || n.view.Parting || n.elector.OpenedEarly() || !n.barrier.Unwaived(held))
}

// allOwe reports that no keeper has had all that a host must have, for longer than a gap takes to fill. That is a
// merge in which no node has a side of its own, as when all have just started, and it may be long.
func (n *Node) allOwe(now time.Duration) bool {
	return n.whole() && n.lease.Owing(now, 2*fresh.Grace(n.route.radius)) && !n.barrier.Unwaived(n.replica.Held()) &&
		!slices.ContainsFunc(n.view.Members, func(m *view.Advert) bool { return m.Standing > view.Owing })
}

// readsWaitFor is what the node's own copy lacks, if it has a whole one.
func (n *Node) readsWaitFor() frontier.Frontier {
	if !n.whole() {
		return nil
	}
	return member{n}.Owed()
}

// prover makes a proof each time that the standby confirms the epoch which this node hosts.
func (n *Node) prover(o *epoch.Opening) func(now, asOf time.Duration, standbyHolds frontier.Frontier, wished bool) {
	var serial, extra uint64
	return func(now, asOf time.Duration, standbyHolds frontier.Frontier, wished bool) {
		if extra++; !wished || serial == 0 {
			serial, extra = serial+1, 0
		}
		holds := n.replica.Held()
		p := fresh.Proof{Epoch: o.Epoch.Tag(), Serial: serial, Extra: extra, AsOf: asOf, Holds: holds, Silence: max(0, n.relay.Silence(now)-(now-asOf)),
			Mirrored: !o.Solo() && standbyHolds.Union(o.Own()).Covers(holds), MeshTime: n.clock.Read(now), Skipped: n.duty.Skipped(), Losers: n.relay.LosersBelow(now)}
		n.tookProof(now, n.barrier.Vouch(now, p))
	}
}

// stepWishes asks for a proof ahead of its time, if a new connection waits for one.
func (n *Node) stepWishes(now time.Duration) (next time.Duration) {
	own := n.relay.Wish(now)
	if h, hosts := n.duty.(*order.Host); own && hosts {
		h.ConfirmSoon()
		return now // a solo host has the proof by the end of this pass
	}
	return math.MaxInt64
}

func (n *Node) onProof(now time.Duration, peer string, r *wire.Reader) error {
	p, news, err := n.relay.OnProof(now, peer, r)
	// Routes often move as an epoch opens. Writes wait for its first proof, so that may come from a former parent too.
	if news || err == nil && p.Epoch != n.relay.Latest().Epoch && n.elector.Expects(p.Epoch) && n.view.Member(peer) != nil {
		proved, clock := n.barrier.Proved(), n.clock.Read(now)
		n.barrier.Add(now, p)
		n.tookProof(now, p)
		followed := p.Epoch == n.elector.Following().Epoch.Tag()
		if followed {
			n.followClock(now, p, !proved)
		}
		if _, resting := n.role.Resting(now); !proved || !followed || !clock.SameClock(n.clock.Read(now)) || n.barrier.Counting(now) {
			n.role.Stir()
		} else if resting { // a whole pass would make no more of it than this
			n.elector.Proved(now, p, n.route.roundTrip)
			n.noteService(now)
			n.relay.Step(now, n.route.parent)
			n.role.Proved(now)
		}
	}
	return err
}

func (n *Node) tookProof(now time.Duration, p fresh.Proof) {
	n.relay.Spread(now, p)
	n.trustProof(now, p)
	n.noteReach(now, p)
	n.noteMerge(now)
	n.noteShared()
	// Not by p, which may be of an epoch that the node does not follow yet.
	n.noticeRecovery(n.barrier.HostHolds())
	if n.whole() { // what another keeper has for it must not fall due here, or it would lose its standing
		n.barrier.Merged(n.replica.Held())
	} else {
		n.barrier.Merged(n.front.Held())
	}
	n.giveAccount(now)
	n.standing.Member = true
}

// giveAccount tells the island what this node has and its host may lack.
func (n *Node) giveAccount(now time.Duration) {
	if n.barrier.Hold(now, n.available(), n.keeping.inFeed || n.bridges(), n.lease.Behind()) {
		n.mesh.AnnounceAccount(n.barrier.Account().Encode())
	}
}

// bridges reports whether another part of the mesh may see this node's part through it. The other
// nodes may reach such a view by the adverts that they had before a break, so this one must name their epoch.
func (n *Node) bridges() bool {
	return n.view != nil && slices.ContainsFunc(n.mesh.Neighbours(), func(peer string) bool {
		m := n.view.Member(peer)
		return m == nil || m.Site != n.cfg.Site
	})
}
