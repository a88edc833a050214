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

// under reports whether that may hold for a copy that has seen some records. A file is no such log, since it has each key's last state.
// It holds for longer while that island is linked, but not for good: a nearly dead link brings neither a view nor the rest.
func (m *meeting) under(now time.Duration, seen frontier.Frontier, carrying, linked bool) bool {
	if !m.known.Covers(seen) {
		if m.known = m.known.Union(seen); !carrying {
			m.until = now + fresh.MaxAge
		}
	}
	return now < m.until || linked && m.until != 0 && now < m.until+2*fresh.MaxAge
}

func (n *Node) meets() bool {
	return n.meeting.under(n.steppedAt, n.replica.Seen(), n.barrier.Carrying(), n.barrier.Meeting())
}
