package member

import (
	"slices"
	"time"

	"atoll/internal/island/election"
	"atoll/internal/role/cache"
)

// stepMend makes a copy whole in an island with no whole host, and ends the damage of one that is whole.
func (n *Node) stepMend(now time.Duration) {
	if !n.whole() && n.elector.Following().Partial != nil && n.hasAll() {
		n.env.Log.Info("the copy is whole, though its host's is not")
		record := n.standing.Record
		record.Joined = true
		n.standing = election.NewStanding(record)
		n.lease.Forget(now) // its verdicts were on a partial copy
		member{n}.Seal()    // a partial epoch stays so, whoever leads it
	}
	if n.whole() {
		n.replica.Mended()
	}
}

// hasAll reports whether a copy has all that any member has, and with that either all that it had
// when it was last whole, or all of a whole member, which is no host only because it cannot write.
func (n *Node) hasAll() bool {
	held := n.replica.Held()
	if !n.keeping.inFeed || !n.elector.Open() || !n.lease.Met() || len(n.barrier.Owed(held)) > 0 || n.barrier.Unwaived(held) {
		return false
	}
	return n.meta.Joined && n.replica.Regained(n.view.Absent == 0) || n.barrier.CoversWhole(held)
}

// savedStanding is the standing for the next start. A damaged copy must remember that it was whole.
func (n *Node) savedStanding() election.Record {
	record := n.standing.Record
	record.Joined = record.Joined || n.meta.Joined && n.replica.Damaged()
	return record
}

// inheritDamage binds a keeper's apps to what it may have shown before its copy was damaged. The host that mends it may lack that.
// If its files cannot tell how far they went, it must meet another leader of its last epoch, as a cache does after a crash.
func (n *Node) inheritDamage() {
	if !n.meta.Joined {
		return
	}
	lacked, all := n.replica.Lacked()
	n.returns.damaged, n.returns.startedWith = lacked, n.replica.Held().Union(lacked)
	n.front.Inherit(n.steppedAt, cache.Bequest{Records: lacked, Time: n.meta.clock.Time})
	for _, leaders := range n.barrier.LastLeaders() {
		if !all && !n.returns.copied { // a copy is the concern of its site; see noteReturns
			n.lenders.unmet = withLoans(n.lenders.unmet, loans{leaders: slices.DeleteFunc(leaders, func(id string) bool { return id == n.cfg.ID })})
		}
	}
}

// dateDamage tells when the last run ended, once a host has set the clock.
func (n *Node) dateDamage(now time.Duration) {
	if r := &n.returns; len(r.damaged) > 0 && n.barrier.Proved() {
		n.front.Inherit(now, cache.Bequest{Records: r.damaged, Time: n.lastRunEnded(now)})
		r.damaged = nil
	}
}
