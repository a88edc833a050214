package member

import (
	"bytes"
	"slices"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/island/fresh"
	"atoll/internal/mesh/view"
)

// A keeper may crash with writes that only other crashed nodes have, while the rest of its island goes on. Those may never have
// been confirmed. If they came back by a merge, a SET among them would beat the increments since. So the keeper offers them as
// a late tail, and until the host has that, it neither serves from its copy nor hands it on. See order/late_tail.go.
type lastWrites struct {
	batches []record.Batch // the end of its log; nil once that is dealt with
	offered bool           // some of those
	takenAt time.Duration  // when the host had them, and so its restores. It is 0 again once the copy has those
	seen    *view.View     // see hasLostCompany
	asks    []delayed      // for its copy, in order
}

// A company says whom a keeper had not split from. What it has synced since they met is no write of a split, as far as they go.
type company struct {
	keepers []string
	parted  []string          // earlier ones that are out of its view
	metAt   frontier.Frontier // what it held when the last of them came
}

func (c company) append(b []byte) []byte {
	return c.metAt.Append(wire.AppendTexts(wire.AppendTexts(b, c.keepers), c.parted))
}

func readCompany(r *wire.Reader) company { return company{r.Texts(), r.Texts(), frontier.Read(r)} }

func (c company) equal(other company) bool {
	return slices.Equal(c.keepers, other.keepers) && slices.Equal(c.parted, other.parted)
}

// hosts reports whether an island is that company, with another node as its host.
func (c company) hosts(v *view.View, host *view.Advert) bool {
	return host != nil && host != v.Self && slices.Contains(c.keepers, host.ID) && !c.meetsParted(v)
}

func (c company) meetsParted(v *view.View) bool {
	return slices.ContainsFunc(c.parted, func(id string) bool { return v.Member(id) != nil })
}

// unsharedLastWrites is for a node that hosts its first epoch since it started. It gives the batches that some keeper
// of its company lacks, if that has records of its own: it has then gone on without them, and restarted since.
func (n *Node) unsharedLastWrites(o *epoch.Opening) (batches []record.Batch) {
	c := n.meta.company
	if n.lastWrites.batches == nil || c.meetsParted(n.view) {
		return nil
	}
	var lacked frontier.Frontier
	for _, p := range o.Parents {
		for _, holder := range p.Holders {
			if slices.Contains(c.keepers, holder.Node) && len(holder.Position.Intersect(o.HostLacks)) > 0 {
				lacked = lacked.Union(n.replica.Held().Minus(holder.Position).Minus(c.metAt))
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(n.lastWrites.batches), func(b record.Batch) bool { return !lacked.HasRange(b.Range) })
}

// hasLostCompany reports whether a keeper has just left the view. Writes that are confirmed from now on may be those of a split.
func (n *Node) hasLostCompany() bool {
	if n.view == n.lastWrites.seen || n.withholdsCopy() {
		return false
	}
	n.lastWrites.seen = n.view
	return slices.ContainsFunc(n.meta.company.keepers, func(id string) bool { return n.view.Member(id) == nil })
}

// nextCompany is the one for the next meta.
func (n *Node) nextCompany() company {
	last := n.meta.company
	if n.withholdsCopy() {
		return last
	} else if !n.whole() {
		return company{}
	}
	next := company{metAt: last.metAt}
	for _, m := range n.view.Whole {
		if next.keepers = append(next.keepers, m.ID); !slices.Contains(last.keepers, m.ID) {
			next.metAt = n.replica.Held()
		}
	}
	next.parted = slices.DeleteFunc(slices.Concat(last.parted, last.keepers), func(id string) bool {
		return n.view.Member(id) != nil || !slices.Contains(n.awaited(), id)
	})
	return next
}

func (n *Node) resumeLastWrites(batches []record.Batch) {
	if len(n.meta.company.keepers) > 0 && !n.replica.Damaged() {
		n.lastWrites.batches = batches
	}
}

func (n *Node) withholdsCopy() bool {
	return n.lastWrites.batches != nil || n.lastWrites.takenAt != 0
}

// lateBatches gives those to offer.
func (n *Node) lateBatches() []record.Batch {
	if !n.lastWrites.offered {
		return nil
	}
	return n.lastWrites.batches
}

// holdsAsk keeps a message that would hand on the copy too soon.
func (w *lastWrites) holdsAsk(peer string, msg []byte) bool {
	holds := w.batches != nil && (msg[0] == wire.KindWant || msg[0] == wire.KindWhichKeys || msg[0] == wire.KindWhatStates)
	if holds {
		w.asks = append(w.asks, delayed{peer, bytes.Clone(msg)})
	}
	return holds
}

func (w *lastWrites) linkDown(peer string) {
	w.asks = slices.DeleteFunc(w.asks, func(d delayed) bool { return d.peer == peer })
}

func (n *Node) stepLastWrites(now time.Duration) {
	w := &n.lastWrites
	if !n.withholdsCopy() || !n.elector.Open() {
		return
	}
	n.reviewLastWrites(now)
	for w.batches == nil && len(w.asks) > 0 {
		d := w.asks[0]
		w.asks = w.asks[1:]
		n.closeIfUnreadable(now, d.peer, n.dispatch(now, d.peer, d.msg))
	}
}

func (n *Node) reviewLastWrites(now time.Duration) {
	w, o, held := &n.lastWrites, n.elector.Following(), n.replica.Held()
	host := n.view.Member(o.Epoch.Host)
	switch lacked := held.Minus(n.barrier.HostHolds()); {
	case !n.meta.company.hosts(n.view, host), !n.barrier.Proved() && now-n.followedAt >= fresh.Grace(n.route.radius): // that host may be waiting for this copy
		w.batches, w.takenAt = nil, 0
	case host.Standing < view.Lapsed && !w.offered: // it has restarted too, and gives no proof without these records. Only its own show that it had gone on
		if w.offered = !held.Covers(o.Inherited().Minus(o.HostLacks)) && n.areLate(held.Intersect(o.HostLacks)); !w.offered {
			w.batches, w.takenAt = nil, 0
		}
	case !n.barrier.Proved():
	case w.batches == nil:
		if n.barrier.AsOf(held) >= w.takenAt {
			w.batches, w.takenAt = nil, 0
		}
	case w.offered && !slices.ContainsFunc(w.batches, func(b record.Batch) bool { return lacked.HasRange(b.Range) }):
		w.batches, w.takenAt = nil, now
	case !w.offered:
		if w.offered = n.areLate(lacked); !w.offered {
			w.batches, w.takenAt = nil, 0
		}
	}
}

// areLate reports whether the node has some records in its last batches, and got them after its company had met.
func (n *Node) areLate(records frontier.Frontier) bool {
	var last frontier.Frontier
	for _, b := range n.lastWrites.batches {
		last = last.Add(b.Range)
	}
	return len(records) > 0 && last.Minus(n.meta.company.metAt).Covers(records)
}
