package member

import (
	"fmt"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/status"
	"atoll/internal/island/fresh"
	"atoll/internal/island/order"
	"atoll/internal/mesh/view"
	"atoll/internal/storage/store"
)

// Any goroutine may call the exported methods in this file.

// Store is the node's copy of the data, or nil while reads must go through Read.
// Check Fresh and Held before calling it.
func (n *Node) Store() *store.Store {
	if s := n.replica.Store(); n.front.Direct() {
		return s
	}
	return nil
}

// Fresh reports whether a read that arrived before now may be served.
func (n *Node) Fresh(now time.Duration) bool { return n.lease.Fresh(now) && !n.hopeless.Load() }

// Intact says whether several keys may be read from Store together. The read stands if a second call gives the same mark.
func (n *Node) Intact() (mark uint64, ok bool) { return n.lease.Intact() }

// Gate says which keys may not be read from Store, fresh as it is. Call it after Fresh and Intact.
func (n *Node) Gate() *fresh.Gate { return n.lease.Gate() }

// CatchUp is that of cache.Front. Only the loop may call it.
func (n *Node) CatchUp(at time.Duration, done func()) { n.front.CatchUp(at, done) }

func (n *Node) showing(records frontier.Frontier, atOnce bool) {
	n.lease.Showing(n.barrier, n.replica.Held(), records, atOnce)
	n.replica.Store().Missing(n.lease.Holes().Minus(records))
}

// Serving reports whether the node can answer reads, from its own copy or through a keeper.
func (n *Node) Serving(now time.Duration) bool {
	if n.front.Direct() {
		return n.Fresh(now)
	}
	return n.served.Load()
}

// HostReads counts the keys that this node has read for other nodes while it was host.
func (n *Node) HostReads() uint64 { return n.hostReads.Load() }

// Age is how old the values in Store may be, if that is known.
func (n *Node) Age(now time.Duration) (time.Duration, bool) { return n.lease.DataAge(now) }

// Allowance says how much the node's apps may have unanswered.
func (n *Node) Allowance() order.Allowance { return n.front.Allowance() }

// Hopeless reports that the node is alone, so holding a command is no use.
func (n *Node) Hopeless() bool { return n.hopeless.Load() }

// Held is what the node can show. A session may use the node once this covers its token.
func (n *Node) Held() frontier.Frontier { return n.front.Held() }

// Seen, taken after a read or a saved write, covers all that it showed.
func (n *Node) Seen() frontier.Frontier { return n.front.Seen() }

// Status is as of the last Step.
func (n *Node) Status() status.Summary { return *n.status.Load() }

// WriterName is the ID of the node where a write was made.
func (n *Node) WriterName(w record.Writer) string {
	for _, id := range *n.names.Load() {
		if record.WriterOf(id) == w {
			return id
		}
	}
	return fmt.Sprintf("unknown-%08x", uint32(w))
}

func (n *Node) publishStatus() {
	s := status.Summary{Node: n.cfg.ID, Site: n.cfg.Site, Role: "cache", Members: len(n.view.Members), Absent: n.view.Absent,
		Ready: n.view.Self.Standing == view.Ready, Joined: n.standing.Joined, Seeking: !n.seeking.over && n.view.Absent > 0, Unmet: !n.seeking.met,
		Expecting: n.view.Absent > 0 && n.steppedAt-n.seeking.since < fresh.MaxAge, Merging: n.barrier.Merging() || n.readsUnjoined()}
	s.Unshared, s.TurnedUp, s.Tag = n.unshared.writes, n.turnout.upTo, uint64(n.elector.Following().Epoch.Tag())
	s.Blank = s.Members > 1 && !n.seesMember()
	k := &n.keeping
	if n.front.Direct() {
		s.Role, s.Settled = "keeper", (k.policy.Wanted() || n.coversForStuck()) && n.elector.Steady() && n.replica.Store().OrphanCount() == 0
	} else if n.sentTo.Ahead && n.sentTo.Keeps || n.siteKeeper.through != "" {
		s.Role = "keeper"
	} else {
		s.Settled = (!k.inFeed || (k.conduit || n.duty != nil && n.elector.Open() && n.elector.Steady()) && n.room.outgrown || !k.conduit && !k.policy.Wanted() && !n.whole() && n.coversForStuck()) && !k.policy.Due()
	}
	if o := n.elector.Following(); n.elector.Open() && n.barrier.Proved() {
		s.Host, s.Standby, s.Epoch = o.Epoch.Host, o.Standby, n.epochText
	}
	n.served.Store(s.Host != "" && n.source().Node != "" || n.standstill.Keeper(n.steppedAt) != "")
	old := n.status.Load()
	if old != nil {
		s.Detours = old.Detours
	}
	if n.Detouring() != (s.Detours%2 == 1) {
		s.Detours++
	}
	if old == nil || *old != s {
		n.status.Store(new(s))
	}
}

func (n *Node) publishNames() { n.names.Store(new(n.mesh.Names())) }
