package member

import (
	"slices"
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/mesh/view"
)

// lenders is the node's part in cache/lenders.go.
type lenders struct {
	unmet                   loans  // of earlier runs
	saving, saved           loans  // of this run: as in the last meta, and what the disk surely has of that
	savingLeads, savedLeads uint64 // the same for Front.FarLeads
	startedAt               time.Duration
}

// loans says whom a run's successor must meet: all the lenders, or else all the outposts, if there are any.
// Those stand in for a host's site that has lost its keepers. They have what it has confirmed, though perhaps not all that it has shown.
type loans struct{ lenders, outposts []string }

// lent is Front.Lent. A node whose disk has failed or stalled goes on serving.
func (n *Node) lent(lender string) bool {
	l := n.savedLenders()
	named := slices.Contains(l.saved.lenders, lender) && (len(l.saved.outposts) == 0 || slices.Equal(l.saved.outposts, n.awaitedOutposts()))
	return named && (n.epochSaved() || n.elector.Following().Epoch.None()) || n.cannotSave()
}

// leadsSaved is Front.LeadsSaved.
func (n *Node) leadsSaved() bool {
	return n.savedLenders().savedLeads == n.front.FarLeads() || n.cannotSave()
}

func (n *Node) cannotSave() bool { return !n.replica.Healthy() || n.health.DiskStalled() }

func (n *Node) savedLenders() *lenders {
	l := &n.lenders
	if n.replica.MetaSaved() {
		l.saved, l.savedLeads = l.saving, l.savingLeads
	}
	return l
}

// hasNewLender reports whether meta must be saved at once.
func (n *Node) hasNewLender() bool {
	saving := n.lenders.saving
	return n.front.Withholds() && !(n.lenders.savingLeads == n.front.FarLeads() && slices.Equal(n.front.Lenders(), saving.lenders) && slices.Equal(n.awaitedOutposts(), saving.outposts))
}

// appendLoans encodes them for the next meta.
func (n *Node) appendLoans(b []byte) []byte {
	l := &n.lenders
	if l.saving = (loans{lenders: n.front.Lenders()}); len(l.saving.lenders) > 0 {
		l.saving.outposts = n.awaitedOutposts()
	}
	l.saved.lenders = slices.DeleteFunc(slices.Clone(l.saved.lenders), func(id string) bool { return !slices.Contains(l.saving.lenders, id) })
	l.savingLeads = n.front.FarLeads()
	all := l.saving
	if len(all.lenders) == 0 {
		all = l.unmet
	} else if len(l.unmet.lenders) > 0 {
		all = loans{lenders: slices.Compact(slices.Sorted(slices.Values(slices.Concat(l.unmet.lenders, all.lenders))))}
	}
	appendID := func(id string, b []byte) []byte { return wire.AppendBytes(b, id) }
	return wire.AppendList(wire.AppendList(b, all.lenders, appendID), all.outposts, appendID)
}

func readLoans(r *wire.Reader) loans {
	return loans{wire.ReadList(r, (*wire.Reader).Text), wire.ReadList(r, (*wire.Reader).Text)}
}

// stepLenders drops the loans of earlier runs once the barrier names all that those nodes have.
func (n *Node) stepLenders(now time.Duration) {
	unmet := &n.lenders.unmet
	if len(unmet.lenders) > 0 {
		met := func(id string) bool {
			m := n.view.Member(id)
			return m != nil && m.Standing >= view.Owing && n.barrier.Met(id)
		}
		standIns := len(unmet.outposts) > 0
		*unmet = loans{slices.DeleteFunc(unmet.lenders, met), slices.DeleteFunc(unmet.outposts, met)}
		if n.barrier.MetLastLeaders() || len(unmet.lenders) == 0 || standIns && len(unmet.outposts) == 0 {
			*unmet = loans{}
		}
	}
	n.front.SetUnmet(now, n.lenders.startedAt, len(unmet.lenders) > 0)
	peer, err := n.front.ShowWithheld(now)
	n.closeIfUnreadable(now, peer, err)
}
