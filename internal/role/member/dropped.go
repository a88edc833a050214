package member

import (
	"slices"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/island/order"
)

// Dropped is the followed epoch's list, with what this node has dropped as its sealed host.
func (n member) Dropped() []epoch.Dropped {
	list := n.elector.Dropped()
	if h, ok := n.duty.(*order.Host); ok {
		return append(slices.Clip(list), epoch.Dropped{Epoch: h.Opening.Epoch, Standby: h.Opening.Standby, Records: h.Dropped()})
	}
	return list
}

// discards is a former standby's part in that.
type discards struct {
	// The logs keep discarded records until the next checkpoint, so meta names them, and each start discards them again.
	discarded frontier.Frontier
	unsaved   bool
	callers   []string // to which it has reported since it last followed an epoch
	// stoodBy is the last epoch for which the node may have been standby, until its disk names the next.
	stoodBy epoch.Epoch
}

// Reporting comes before each report to a call, which lists what its island has gone on without.
// Nothing can count on a report to this node's own call before it follows that epoch.
func (n member) Reporting(caller string, dropped []epoch.Dropped) {
	if n.discardDropped(caller, dropped); caller != n.cfg.ID && !slices.Contains(n.callers, caller) {
		n.callers = append(n.callers, caller)
	}
}

// discardDropped takes out of the tail what its host dropped, and the island of a host or caller went on without.
// A node that has followed a later epoch, or reported to another caller, keeps it: that island may count on it.
func (n *Node) discardDropped(host string, dropped []epoch.Dropped) {
	if slices.ContainsFunc(n.callers, func(caller string) bool { return caller != host }) {
		return
	}
	// Another node's tail has those numbers only for later records, which were saved; see Opening.ForgetReused.
	own := slices.DeleteFunc(slices.Clone(dropped), func(d epoch.Dropped) bool { return d.Standby != n.cfg.ID })
	if records := n.replica.Discard(epoch.DroppedSince(own, n.meta.followed)); len(records) > 0 {
		n.env.Log.Info("discarding writes that their host never saved", "records", records.Len())
		n.discarded, n.unsaved = n.discarded.Union(records), true
	}
}

// discardsLast reports that no restart can bring back what the node has discarded. Until then it may not say that it lacks it.
func (n *Node) discardsLast() bool {
	n.unsaved = n.unsaved && (!slices.Equal(n.meta.discarded, n.discarded) || !n.replica.MetaSaved())
	return !n.unsaved
}

// epochSaved reports whether the node's disk names the followed epoch.
func (n *Node) epochSaved() bool {
	if n.replica.MetaSaved() {
		n.savedEpoch = n.meta.followed
	}
	return !n.savedEpoch.None() && n.savedEpoch == n.elector.Following().Epoch
}

// leavesOldTail reports whether no restart could make this node discard, for an earlier epoch, what it confirms from now on.
// The next host may have taken that tail over, or used its numbers again.
func (n *Node) leavesOldTail() bool {
	o := n.elector.Following()
	if n.epochSaved() {
		n.stoodBy = epoch.Epoch{}
	}
	left := n.stoodBy.None() || n.stoodBy == o.Epoch || n.stoodBy == o.Continues
	if left && o.Standby == n.cfg.ID {
		n.stoodBy = o.Epoch
	}
	return left
}
