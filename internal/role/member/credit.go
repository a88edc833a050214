package member

import (
	"slices"
	"time"

	"atoll/internal/island/credit"
	"atoll/internal/island/order"
	"atoll/internal/mesh/view"
)

func (n *Node) wireCredit() {
	n.granter = credit.NewGranter(credit.Config{Links: n.links, Children: n.feed.Fed, SendUp: n.sendUp, Account: &n.requester.Credit,
		Far: func(peer string) bool {
			m := n.view.Member(peer)
			return m != nil && m.Site != n.cfg.Site
		}})
}

func (n *Node) placeGranter() {
	n.granter.SetPlace(credit.Place{Parent: n.route.parent, RoundTrip: n.route.roundTrip, Radius: n.route.radius,
		OneSite: !slices.ContainsFunc(n.view.Members, func(m *view.Advert) bool { return m.Site != n.cfg.Site })})
}

// stepCredit comes after the links have sent what they can, so that a slow pass does not look like a queue. It reports whether it has more for them.
func (n *Node) stepCredit(now time.Duration) (sent bool) {
	if !n.granter.Due(now) {
		return false
	}
	if h, hosting := n.duty.(*order.Host); hosting && !h.Sealed() {
		return n.granter.Step(now, &credit.Host{Inbox: h.Inbox(now), Feed: h.Yield() * (1 - n.feed.Saving())})
	}
	return n.granter.Step(now, nil)
}
