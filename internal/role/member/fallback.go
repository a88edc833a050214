package member

import (
	"slices"
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/island/fresh"
)

// A node whose disk has failed cannot name a lender, and its next run cannot tell that the disk had failed. So while the disk
// works, it saves a fallback. The next run meets a witness, and if that reminds it of the bad disk, all the lenders too.
// See journal/bugs/failed-disk-refused-its-apps.md.
type fallback struct {
	lenders []string // the keepers of the site that serves it
	// witnesses has the island's keepers, if a node was absent. Otherwise it is empty, and any keeper will do.
	witnesses []string
}

func (f fallback) append(b []byte) []byte {
	return wire.AppendTexts(wire.AppendTexts(b, f.lenders), f.witnesses)
}

func readFallback(r *wire.Reader) fallback { return fallback{r.Texts(), r.Texts()} }

func (f fallback) equal(other fallback) bool {
	return slices.Equal(f.lenders, other.lenders) && slices.Equal(f.witnesses, other.witnesses)
}

// fallbacks is one run's part in that. A crash leaves either saved, or that of the last meta.
type fallbacks struct {
	saved     fallback
	inherited []string // the lenders of the last run, until a reminder makes a loan of them
	reminded  bool     // it has had any reminder of that run by now
	stopped   bool

	// hearing has since when each member has been in view of the node's advert of a bad disk. Those in told have had time to get it.
	hearing map[string]time.Duration
	told    map[string]bool
}

func (n *Node) resumeFallback() {
	f := n.meta.fallback
	n.fallbacks = fallbacks{saved: f, inherited: f.lenders, hearing: map[string]time.Duration{}, told: map[string]bool{}}
	if len(f.witnesses) > 0 {
		n.lenders.unmet = withLoans(n.lenders.unmet, loans{leaders: f.witnesses})
	}
}

// nextFallback is the one for the next meta.
func (n *Node) nextFallback(now time.Duration) fallback {
	f, next := &n.fallbacks, fallback{}
	f.reminded = f.reminded || n.settledAt(now)
	switch {
	case !f.reminded || len(n.lenders.unmet) > 0:
		return n.meta.fallback
	case f.stopped: // it has saved all that it has shown
		return fallback{lenders: n.meta.fallback.lenders}
	case !n.replica.MetaSaved() || n.cannotSave() || n.lenders.unsaved:
		return n.meta.fallback
	}
	f.saved = n.meta.fallback
	site := n.cfg.Site
	if source := n.view.Member(n.sentTo.Node); source != nil {
		site = source.Site
	}
	for _, m := range n.view.Whole {
		if m.Site == site && m.ID != n.cfg.ID {
			next.lenders = append(next.lenders, m.ID)
		}
		if n.view.Absent > 0 && !n.whole() { // a keeper must be able to serve with no other
			next.witnesses = append(next.witnesses, m.ID)
		}
	}
	return next
}

// noteHearers counts the nodes that know of a bad disk.
func (n *Node) noteHearers(now time.Duration) {
	f := &n.fallbacks
	if !n.view.Self.MayNotSave() {
		clear(f.hearing)
		clear(f.told)
		return
	}
	for id, since := range f.hearing {
		if n.view.Member(id) == nil {
			delete(f.hearing, id)
		} else if now-since >= 2*fresh.MaxAge { // it may have been out of reach for half of that
			f.told[id] = true
		}
	}
	for _, m := range n.view.Members {
		if _, hears := f.hearing[m.ID]; !hears {
			f.hearing[m.ID] = now
		}
	}
}

// fallsBackOn reports whether the node may show a lender's copy with no save.
func (n *Node) fallsBackOn(lender string) bool {
	f := &n.fallbacks
	if n.replica.MetaSaved() {
		f.saved = n.meta.fallback
	}
	covers := func(b fallback) bool {
		if len(b.witnesses) == 0 {
			b.witnesses = n.awaited()
		}
		return slices.Contains(b.lenders, lender) && !slices.ContainsFunc(b.witnesses, func(id string) bool { return !f.told[id] })
	}
	return n.cannotSave() && covers(f.saved) && covers(n.meta.fallback)
}
