package member

import (
	"time"

	"atoll/internal/island/pubsub"
)

// Broker carries published messages. Use it only between Steps.
func (n *Node) Broker() *pubsub.Broker { return &n.broker }

func (n *Node) stepBroker(now time.Duration) (next time.Duration) {
	route := pubsub.Route{Open: n.route.usable && n.elector.Open(), Parent: n.route.parent, RoundTrip: n.route.roundTrip, Radius: n.route.radius,
		Epoch: n.elector.Following().Epoch.Number}
	if n.route.usable {
		route.Host = n.route.rootBoot
	}
	return n.broker.Step(now, route)
}

func (n *Node) memberBoots(yield func(uint64) bool) {
	for _, m := range n.view.Members {
		if !yield(m.Boot) {
			return
		}
	}
}
