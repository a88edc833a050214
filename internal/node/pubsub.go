package node

import (
	"time"

	"atoll/internal/island/pubsub"
)

// withBroker is server.Config.WithBroker.
func (l *loop) withBroker(do func(*pubsub.Broker)) {
	l.command(event{do: func(time.Duration) { do(l.node.Broker()) }})
}
