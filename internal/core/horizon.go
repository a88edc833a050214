package core

import (
	"time"

	"atoll/internal/order"
	"atoll/internal/record"
)

// Each move of the horizon makes every keeper rewrite its history, so it moves by this share of the age.
const horizonSteps = 8

// moveHorizon has a host remove the history that is past Config.HistoryAge.
func (n *Node) moveHorizon(now time.Duration) {
	age := n.cfg.HistoryAge.Milliseconds()
	if _, hosting := n.duty.(*order.Host); age <= 0 || !hosting || !n.whole() || n.duty.Sealed() {
		return
	}
	if horizon := n.clock.Now(now) - age; horizon-n.replica.Store().Horizon() >= age/horizonSteps {
		// If it fails, the horizon is still behind at the next call.
		n.front.Write(now, &order.Request{Ops: []record.Op{{Kind: record.Expire, Key: record.OfHorizon.Key(), Delta: horizon}},
			Deadline: now + expireEvery, Done: func(order.Outcome) {}})
	}
}
