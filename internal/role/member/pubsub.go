package member

import (
	"time"

	"atoll/internal/island/pubsub"
)

// Broker carries published messages. Use it only between Steps.
func (n *Node) Broker() *pubsub.Broker { return &n.broker }

func (n *Node) stepBroker(now time.Duration) (next time.Duration) {
	followed := n.elector.Following().Epoch
	return n.broker.Step(now, pubsub.Route{Open: n.route.usable && n.elector.Open(), Parent: n.route.parent, RoundTrip: n.route.roundTrip,
		Epoch: followed.Number, Host: followed.Boot})
}
