package core

import (
	"slices"
	"time"

	"atoll/internal/epoch"
	"atoll/internal/fresh"
	"atoll/internal/frontier"
	"atoll/internal/wire"
)

// stepFreshness judges the node's own copy.
func (n *Node) stepFreshness(now time.Duration) {
	n.barrier.Step(now)
	n.hearBeyond(now)
	heard := n.links.ReachedAt()
	if n.barrier.Wary() { // apps read without the loop, so the lease must run out in a freeze
		heard = min(heard, now+frozenAfter-fresh.MaxAge)
	}
	n.lease.Heard(heard)
	// A proof from a host with a partial copy says nothing about a whole one.
	if n.keeping.inFeed && !(n.whole() && n.elector.Following().Partial != nil) {
		n.lease.Step(now, n.barrier, n.replica.Held())
	} else {
		n.lease.Void()
	}
}

// mayOrder reports whether a host has what its first write must build on. If it is far behind, it waits out a short break too.
func (n *Node) mayOrder() bool {
	held := n.replica.Held()
	return n.lease.Met() || len(n.barrier.Owed(held)) == 0 && (n.barrier.Following().Partial != nil || !n.barrier.Unwaived(held))
}

// readsWaitFor is what the node's own copy lacks, if it has a whole one.
func (n *Node) readsWaitFor() frontier.Frontier {
	if !n.whole() {
		return nil
	}
	return member{n}.Owed()
}

// prover makes a proof each time that the standby confirms the epoch which this node hosts.
func (n *Node) prover(o *epoch.Opening) func(now, asOf time.Duration, standbyHolds frontier.Frontier) {
	var serial uint64
	return func(now, asOf time.Duration, standbyHolds frontier.Frontier) {
		serial++
		holds := n.replica.Held()
		p := fresh.Proof{Epoch: o.Epoch.Tag(), Serial: serial, AsOf: asOf, Holds: holds, Beyond: n.beyondHost(),
			Mirrored: standbyHolds.Union(o.Own()).Covers(holds), MeshTime: n.clock.Read(now)}
		n.takeProof(now, n.barrier.Vouch(now, p, func() bool { return len(n.view.Members) >= len(n.mesh.Known()) }))
	}
}

func (n *Node) onProof(now time.Duration, peer string, r *wire.Reader) error {
	p, news, err := n.relay.OnProof(now, peer, r)
	if news {
		n.takeProof(now, p)
		if p.Epoch == n.elector.Following().Epoch.Tag() {
			n.followClock(now, p.MeshTime)
		}
	}
	return err
}

func (n *Node) takeProof(now time.Duration, p fresh.Proof) {
	n.relay.Spread(p)
	// The host may not have heard of this node's own tail yet.
	p.Beyond = epoch.AddHolders(slices.Clone(p.Beyond), n.beyond(p.Holds))
	n.barrier.Add(now, p)
	n.barrier.Merged(n.front.Held())
	n.tellBeyond()
	n.standing.Member = true
}

// tellBeyond offers the host what this node has and it may lack.
func (n *Node) tellBeyond() { n.relay.Hold(n.beyond(n.barrier.HostHolds())) }

func (n *Node) beyond(hostHolds frontier.Frontier) epoch.Holder {
	return epoch.Holder{Node: n.cfg.ID, Boot: n.boot, Position: n.available().Minus(hostHolds).Minus(n.barrier.Following().Own())}
}

// hearBeyond lets a host wait for its members' records before its first proof, as others learn of them from proofs.
func (n *Node) hearBeyond(now time.Duration) {
	if beyond := n.relay.Beyond(); n.barrier.Following().Epoch.Host == n.cfg.ID && !n.barrier.Proved() && (n.heardIn != n.view || !sameSlice(beyond, n.heard)) {
		n.heard, n.heardIn = beyond, n.view
		n.barrier.Hear(now, n.beyondHost())
	}
}

// beyondHost is what members have and this node, their host, lacks.
func (n *Node) beyondHost() (holders []epoch.Holder) {
	has := n.replica.Held().Union(n.barrier.Following().Own())
	for _, h := range n.relay.Beyond() {
		if m := n.view.Member(h.Node); m != nil && m.Boot == h.Boot {
			h.Position = h.Position.Minus(has)
			holders = epoch.AddHolders(holders, h)
		}
	}
	return holders
}
