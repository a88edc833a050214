package member

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/island/fresh"
	"atoll/internal/mesh/view"
	"atoll/internal/role/cache"
)

// lenders is the node's part in cache/lenders.go.
type lenders struct {
	unmet                   []loans           // of earlier runs
	saving, saved           loans             // of this run: as in the last meta, and what the disk surely has of that
	savingLeads, savedLeads uint64            // the same for Front.FarLeads
	bequeathed              frontier.Frontier // by the last meta that is known to be saved
	startedAt               time.Duration
	// unsaved keeps a bad disk in the node's advert, until it has saved all that was shown meanwhile.
	unsaved bool
	// unheardAt is when a node was last absent, or this one did not advertise a bad disk.
	unheardAt time.Duration
}

// loans says whom a run's successor must meet: its epoch's host or standby, all the lenders, or all the outposts.
// Those stand in for a host's site that has lost its keepers. A node names them only while they have all that it shows.
type loans struct{ lenders, outposts, leaders []string }

// lent is Front.Lent.
func (n *Node) lent(lender string, offsite bool) bool {
	l := n.savedLenders()
	holds := func(outposts []string) bool {
		return len(outposts) == 0 || offsite && slices.Equal(outposts, n.offsite.awaited)
	}
	named := slices.Contains(l.saved.lenders, lender) && holds(l.saved.outposts) && holds(l.saving.outposts)
	return named && (n.epochSaved() || n.elector.Following().Epoch.None()) || n.witnessed() || n.fallsBackOn(lender)
}

// leadsSaved is Front.LeadsSaved.
func (n *Node) leadsSaved() bool {
	return n.savedLenders().savedLeads == n.front.FarLeads() || n.witnessed()
}

// witnessed reports whether the node may show what it cannot save. Every keeper has then heard of
// its disk, and would remind its next run of this epoch; see fresh/reminders.go.
func (n *Node) witnessed() bool {
	return n.cannotSave() && n.view.Absent == 0 && n.steppedAt-n.lenders.unheardAt >= fresh.MaxAge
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
	l := &n.lenders
	return (n.front.Withholds() || n.front.Foresees() || l.unsaved) &&
		!(l.savingLeads == n.front.FarLeads() && slices.Equal(n.front.Lenders(), l.saving.lenders) && slices.Equal(n.standIns(), l.saving.outposts))
}

// standIns are the outposts that the disk should name.
func (n *Node) standIns() []string {
	if n.front.ShowsUnsent() {
		return nil
	}
	return n.offsite.awaited
}

func (n *Node) isMate(peer string) bool {
	m := n.view.Member(peer)
	return m != nil && m.Site == n.cfg.Site
}

// appendLoans encodes them for the next meta.
func (n *Node) appendLoans(b []byte) []byte {
	l := &n.lenders
	all := l.unmet
	if l.saving = (loans{lenders: n.front.Lenders()}); len(l.saving.lenders) > 0 {
		o := n.elector.Following()
		l.saving.outposts, l.saving.leaders = n.standIns(), []string{o.Epoch.Host, o.Standby}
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
	return slices.ContainsFunc(l.leaders, n.barrier.Met) || n.allKeep(l.lenders) || n.allKeep(l.outposts)
}

func (n *Node) allKeep(ids []string) bool {
	return len(ids) > 0 && !slices.ContainsFunc(ids, func(id string) bool {
		m := n.view.Member(id)
		return m == nil || m.Standing < view.Owing || !n.barrier.Met(id)
	})
}

// repay reports whether the node has met those of a loan. If it has met them in a merge, a read may be excused from
// their records. So it inherits those, but for the ones that its lenders have yet to get.
func (n *Node) repay(now time.Duration, l loans) bool {
	if !n.hasMet(l) {
		return false
	}
	var shown frontier.Frontier
	for _, id := range l.lenders {
		records := n.barrier.Unearned()
		if n.allKeep(l.lenders) {
			records = records.Minus(fresh.Awaited(n.view.Member(id)))
		}
		shown = shown.Union(records)
	}
	n.front.Inherit(now, cache.Bequest{Records: shown, Time: n.lastRunEnded(now)})
	return true
}

// lastRunEnded is when this run started, on the mesh clock.
func (n *Node) lastRunEnded(now time.Duration) int64 {
	return n.clock.Now(now) - (now - n.lenders.startedAt).Milliseconds()
}

// hasForgotten reports whether none of those whom the node must meet is expected back.
func (n *Node) hasForgotten(l loans) bool {
	known := n.mesh.Known()
	if len(l.leaders) == 0 { // it needs each lender that is left
		left := slices.DeleteFunc(slices.Clone(l.lenders), func(id string) bool { return !slices.Contains(known, id) })
		return n.view.Absent == 0 || len(left) == 0 || n.allKeep(left)
	}
	return n.view.Absent == 0 || !slices.ContainsFunc(l.leaders, func(id string) bool { return id == "" || slices.Contains(known, id) })
}

// findLeaders takes a loan that needs all its lenders, since their epoch is unknown. If they lead the open one,
// that has named all that they hold. Either will then do, as if the last run had saved it.
func (n *Node) findLeaders(l *loans) {
	if len(l.leaders) > 0 || len(l.lenders) == 0 || !n.elector.Open() {
		return
	}
	o := n.elector.Following()
	leaders := []string{o.Epoch.Host, o.Standby}
	if o.Partial == nil && !slices.ContainsFunc(l.lenders, func(id string) bool {
		m := n.view.Member(id)
		return m == nil || m.Standing < view.Owing || !slices.Contains(leaders, id)
	}) {
		l.leaders = leaders
	}
}

func (n *Node) stepLenders(now time.Duration) {
	l := &n.lenders
	for _, leaders := range n.barrier.TakeReminded() {
		l.unmet = withLoans(l.unmet, loans{leaders: leaders})
		if lenders := n.fallbacks.inherited; len(lenders) > 0 { // once, since their copies only grow
			l.unmet, n.fallbacks.inherited = withLoans(l.unmet, loans{lenders: lenders}), nil
		}
	}
	for i := range l.unmet {
		n.findLeaders(&l.unmet[i])
	}
	l.unmet = slices.DeleteFunc(l.unmet, func(old loans) bool { return n.repay(now, old) })
	if len(l.unmet) > 0 && n.settledAt(now) {
		l.unmet = slices.DeleteFunc(l.unmet, n.hasForgotten)
	}
	n.front.SetUnmet(now, l.startedAt, len(l.unmet) > 0)
	n.noteUnsaved(now)
	n.noteHearers(now)
	peer, err := n.front.ShowWithheld(now)
	n.closeIfUnreadable(now, peer, err)
}

// settledAt reports whether the node knows all that the members of its island hold.
func (n *Node) settledAt(now time.Duration) bool {
	return n.elector.Open() && now-n.followedAt >= steadyEpoch && n.barrier.Passable(now) && n.elector.Following().Partial == nil
}

func (n *Node) noteUnsaved(now time.Duration) {
	l := &n.lenders
	if n.cannotSave() {
		l.unsaved = l.unsaved || n.view.Self.MayNotSave() && len(n.front.Lenders()) > 0
	} else if n.replica.MetaSaved() && !n.hasNewLender() {
		l.unsaved = false
	}
	if n.view.Absent > 0 || !n.view.Self.MayNotSave() {
		l.unheardAt = now
	}
}
