package member

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/mesh/view"
)

// lenders is the node's part in cache/lenders.go.
type lenders struct {
	unmet                   []loans           // of earlier runs
	saving, saved           loans             // of this run: as in the last meta, and what the disk surely has of that
	savingLeads, savedLeads uint64            // the same for Front.FarLeads
	bequeathed              frontier.Frontier // by the last meta that is known to be saved
	startedAt               time.Duration
}

// loans says whom a run's successor must meet: its epoch's host or standby, all the lenders, or all the outposts.
// Those stand in for a host's site that has lost its keepers. They have what it has confirmed, though perhaps not all that it has shown.
type loans struct{ lenders, outposts, leaders []string }

// lent is Front.Lent. A node whose disk has failed or stalled goes on serving.
func (n *Node) lent(lender string) bool {
	l := n.savedLenders()
	named := slices.Contains(l.saved.lenders, lender) && (len(l.saved.outposts) == 0 || slices.Equal(l.saved.outposts, n.offsite.awaited))
	return named && (n.epochSaved() || n.elector.Following().Epoch.None()) || n.cannotSave()
}

// leadsSaved is Front.LeadsSaved.
func (n *Node) leadsSaved() bool {
	return n.savedLenders().savedLeads == n.front.FarLeads() || n.cannotSave()
}

// bequeathed is Front.Bequeathed. A crash leaves either the last meta or one that is being saved.
func (n *Node) bequeathed() frontier.Frontier {
	return n.savedLenders().bequeathed.Intersect(n.meta.bequest.Records)
}

func (n *Node) cannotSave() bool { return !n.replica.Healthy() || n.health.DiskStalled() }

func (n *Node) savedLenders() *lenders {
	l := &n.lenders
	if n.replica.MetaSaved() {
		l.saved, l.savedLeads, l.bequeathed = l.saving, l.savingLeads, n.meta.bequest.Records
	}
	return l
}

// hasNewLender reports whether meta must be saved at once.
func (n *Node) hasNewLender() bool {
	saving := n.lenders.saving
	return n.front.Withholds() && !(n.lenders.savingLeads == n.front.FarLeads() && slices.Equal(n.front.Lenders(), saving.lenders) && slices.Equal(n.offsite.awaited, saving.outposts))
}

// appendLoans encodes them for the next meta.
func (n *Node) appendLoans(b []byte) []byte {
	l := &n.lenders
	all := l.unmet
	if l.saving = (loans{lenders: n.front.Lenders()}); len(l.saving.lenders) > 0 {
		o := n.elector.Following()
		l.saving.outposts, l.saving.leaders = n.offsite.awaited, []string{o.Epoch.Host, o.Standby}
		all = withLoans(all, l.saving)
	}
	l.saved.lenders = slices.DeleteFunc(slices.Clone(l.saved.lenders), func(id string) bool { return !slices.Contains(l.saving.lenders, id) })
	l.savingLeads = n.front.FarLeads()
	return wire.AppendList(b, all, loans.append)
}

func withLoans(all []loans, l loans) []loans {
	if slices.ContainsFunc(all, func(old loans) bool { return slices.Equal(old.append(nil), l.append(nil)) }) {
		return all
	}
	return append(slices.Clip(all), l)
}

func (l loans) append(b []byte) []byte {
	for _, ids := range [][]string{l.lenders, l.outposts, l.leaders} {
		b = wire.AppendList(b, ids, func(id string, b []byte) []byte { return wire.AppendBytes(b, id) })
	}
	return b
}

func readLoans(r *wire.Reader) loans {
	ids := func() []string { return wire.ReadList(r, (*wire.Reader).Text) }
	return loans{ids(), ids(), ids()}
}

// hasMet reports whether the barrier names all that an earlier run can have shown.
func (n *Node) hasMet(l loans) bool {
	allKeep := func(ids []string) bool {
		return len(ids) > 0 && !slices.ContainsFunc(ids, func(id string) bool {
			m := n.view.Member(id)
			return m == nil || m.Standing < view.Owing || !n.barrier.Met(id)
		})
	}
	return slices.ContainsFunc(l.leaders, n.barrier.Met) || allKeep(l.lenders) || allKeep(l.outposts)
}

func (n *Node) stepLenders(now time.Duration) {
	l := &n.lenders
	l.unmet = slices.DeleteFunc(l.unmet, n.hasMet)
	n.front.SetUnmet(now, l.startedAt, len(l.unmet) > 0)
	peer, err := n.front.ShowWithheld(now)
	n.closeIfUnreadable(now, peer, err)
}
