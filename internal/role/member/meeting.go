package member

import (
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/island/fresh"
)

// The feed can bring the start of another island's log before any view has that island. Until an opening
// names the rest, the host has states that the merge only passes through, and no request can fetch the later ones.
type meeting struct {
	known frontier.Frontier // the opening's records, and the others that the host has had since
	until time.Duration
}

// meets reports whether that may hold. A file is no such log, since it has each key's last state.
func (n *Node) meets() bool {
	m := &n.meeting
	if seen := n.replica.Seen(); !m.known.Covers(seen) {
		if m.known = m.known.Union(seen); !n.barrier.Carrying() {
			m.until = n.steppedAt + fresh.MaxAge
		}
	}
	return n.steppedAt < m.until || n.barrier.Meeting()
}
