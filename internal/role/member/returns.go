package member

import (
	"maps"
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/island/fresh"
	"atoll/internal/mesh/link"
	"atoll/internal/mesh/view"
	"atoll/internal/role/cache"
)

// returns keeps a node that restarts from showing less than it did. A cache saves what it has shown.
// A keeper's disk may be an old copy, which looks like a crash, so its site remembers for it.
type returns struct {
	left    map[string]departure
	savedAt time.Duration

	// These are for inheritDamage.
	damaged, startedWith frontier.Frontier
	copied               bool
}

// A departure has all that a keeper of this site can have shown when it left the view.
type departure struct {
	cache.Bequest
	boot uint64
	told bool // its next run has been sent this
}

// noteReturns takes the next view, before the barrier does.
func (n *Node) noteReturns(now time.Duration, next *view.View) {
	if n.view == nil {
		n.resumeReturns()
		return
	}
	for was := range n.view.NotIn(next) {
		if was.Site != n.cfg.Site {
			continue
		}
		m := next.Member(was.ID)
		if stays := m != nil && m.Boot == was.Boot; !stays && was.Standing == view.Ready && !was.Cache {
			// What is due here need not have been due there: a node that starts in a merge owes the other side's records too.
			shown := n.barrier.Owed(nil).Minus(fresh.Awaited(was))
			n.returns.left[was.ID] = departure{cache.Bequest{Records: shown, Time: n.clock.Now(now)}, was.Boot, false}
		}
	}
	for m := range next.Mates() {
		switch d, away := n.returns.left[m.ID]; {
		case !away:
		case m.Boot == d.boot || d.told && (m.Standing == view.Ready || m.Cache && next.Absent == 0) && n.view.Member(m.ID) != nil:
			delete(n.returns.left, m.ID)
		case slices.Contains(n.mesh.Neighbours(), m.ID):
			d.told = true
			n.returns.left[m.ID] = d
			// Records that never fell due here may have been cut off with it. It must not wait out a split for those.
			d.Records = d.Records.Intersect(n.barrier.Due())
			n.links.Send(m.ID, link.Write, d.Append([]byte{wire.KindBequest}))
		}
	}
}

// encodeReturns gives what the next run needs beside its debt: whom that is shared with, how old its parts are, the departures, the stamps that are ahead, the lenders, the gaps and the rows.
func (n *Node) encodeReturns() []byte {
	b := wire.AppendList(wire.AppendBytes(nil, n.barrier.Company()), n.front.Debt(), cache.Bequest.Append)
	b = wire.AppendList(b, slices.Sorted(maps.Keys(n.returns.left)), func(id string, b []byte) []byte {
		d := n.returns.left[id]
		return d.Append(wire.AppendFixed(wire.AppendBytes(b, id), d.boot))
	})
	return n.front.AppendRows(n.lease.OpenGaps(n.replica.Held()).Append(n.appendLoans(n.front.AppendLeads(b))))
}

// resumeReturns is the reverse. A folder of an earlier release has none of it.
func (n *Node) resumeReturns() {
	n.returns.left = map[string]departure{}
	r := wire.NewReader(n.meta.returns)
	n.barrier.ResumeCompany(r.Bytes())
	n.barrier.ResumeLost(n.meta.lost)
	n.front.ResumeDebt(wire.ReadList(r, cache.ReadBequest), cache.Bequest{Records: n.meta.debt, Time: n.meta.clock.Time})
	wire.ReadList(r, func(r *wire.Reader) string {
		id, boot := r.Text(), r.Fixed()
		n.returns.left[id] = departure{Bequest: cache.ReadBequest(r), boot: boot}
		return id
	})
	n.front.ReadLeads(r)
	n.lenders.unmet = wire.ReadList(r, readLoans)
	n.resumeFallback()
	n.lease.ResumeGaps(n.barrier, n.replica.Held(), frontier.Read(r))
	n.front.ResumeRows(r)
	n.inheritDamage()
}

// onBequest takes a neighbour's word of this node's last run. It may have served without that word, but must not go on.
func (n *Node) onBequest(now time.Duration, r *wire.Reader) error {
	b := cache.ReadBequest(r)
	if r.Done() == nil && b.Records.Covers(n.keeping.recoveries) { // one from before a recovery is void
		n.front.Inherit(now, b)
	}
	return r.Err()
}

// stepReturns gives the island what only this node has shown, and lets go of inherited records once no node that could bring them is absent.
func (n *Node) stepReturns(now time.Duration) {
	n.dateDamage(now)
	steady := n.elector.Open() && now-n.followedAt >= steadyEpoch
	if (steady || n.elector.Open() && n.front.OwesRows()) && !n.retiring {
		n.front.Give(now)
	}
	if inherited := n.front.Inherited().Records; len(inherited) > 0 { // its site may have counted a tail that no host saved
		n.front.Disclaim(inherited.Minus(n.barrier.Void()))
	}
	if len(n.front.Inherited().Records) > 0 && n.view.Absent == 0 && n.settledAt(now) {
		n.front.Disclaim(n.inReach())
	}
}

// inReach is all the records that this node knows its island to have.
func (n *Node) inReach() frontier.Frontier {
	return n.barrier.HostHolds().Union(n.barrier.Exempt()).Union(n.barrier.Owed(nil)).Union(n.replica.Seen())
}

// bequest is what to save for the next run. Under load that always grows, so it may be MaxAge old. The lenders cover the rest.
// They also cover what an island with no keeper writes, which is later than the bequest.
func (n *Node) bequest(now time.Duration) cache.Bequest {
	next, partial := cache.Bequest{Records: n.front.Shown(), Time: n.clock.Now(now)}, n.elector.Partial()
	if partial != nil {
		next = cache.Bequest{Records: next.Records.Minus(partial.Written), Time: max(n.meta.bequest.Time, min(next.Time, partial.Since-1))}
	}
	switch {
	case slices.Equal(next.Records, n.meta.bequest.Records):
		next = n.meta.bequest
	case now-n.returns.savedAt < fresh.MaxAge-saveGap/2:
		return n.meta.bequest
	default:
		n.returns.savedAt = now
	}
	if partial == nil {
		n.front.ForgetLenders(now)
	}
	return next
}
