package member

import (
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/island/order"
	"atoll/internal/mesh/link"
)

// A transaction is ordered in one turn of the loop, and shown in one. The largest take about as long as a neighbour
// waits before it drops a link. So a node warns its neighbours of such a turn. See journal/decisions/work-of-a-request.md.

const (
	// longBatch is so many records. They take a keeper about 25 ms.
	longBatch = 8192
	// warningLasts is also the most by which a warning can delay the news of a crash.
	warningLasts = 1200 * time.Millisecond
)

func (n *Node) warnOfLongTurn() {
	for peer := range n.links.Peers {
		n.links.Send(peer, link.Control, []byte{wire.KindLongTurn})
	}
}

// accepted comes before b is synced, so a warning leaves before b is shown.
func (n *Node) accepted(b record.Batch) {
	n.requester.Fed()
	if b.Range.Len() >= longBatch {
		n.warnOfLongTurn()
	}
}

// ranLong reports whether the last pass was the host's work on a long request.
func (n *Node) ranLong() bool {
	h, hosting := n.duty.(*order.Host)
	return hosting && !h.Sealed() && h.RanLong()
}
