package order

import (
	"atoll/internal/epoch"
	"atoll/internal/frontier"
	"atoll/internal/record"
	"atoll/internal/wire"
)

// OfferTail sends the host those batches of a former standby's tail that it
// lacks. Any of them may have been saved and then lost with its host. The
// caller repeats the offer until the tail has come back through the feed.
func OfferTail(to epoch.Tag, tail []record.Batch, hostHolds frontier.Frontier, sendUp func(msg []byte)) {
	sent := 0
	for _, b := range tail {
		if sent < maxUnsyncedBytes && !hostHolds.HasRange(b.Range) {
			sendUp(append(to.Message(wire.KindTail), b.Data...))
			sent += len(b.Data)
		}
	}
}
