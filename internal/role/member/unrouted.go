package member

import (
	"slices"
	"time"

	"atoll/internal/data/wire"
)

// A node can hear that a path is back a moment before the neighbour that relays for it. Its writes then reach a node that has
// no way to their host yet, and it would learn of that only after two more round trips. So they wait there for the news.
const (
	unroutedLife     = 100 * time.Millisecond
	maxUnroutedBytes = 256 << 10
)

// unrouted has the KindUp messages with requests that this node could neither take nor pass on.
type unrouted struct {
	list  []keptMessage
	bytes int
}

type keptMessage struct {
	at  time.Duration
	msg []byte
}

func (s *unrouted) keep(now time.Duration, msg []byte) {
	s.expire(now)
	if msg[2] == wire.KindRequests && s.bytes+len(msg) <= maxUnroutedBytes {
		s.list, s.bytes = append(s.list, keptMessage{now, slices.Clone(msg)}), s.bytes+len(msg)
	}
}

func (s *unrouted) expire(now time.Duration) {
	for len(s.list) > 0 && now-s.list[0].at > unroutedLife {
		s.list, s.bytes = s.list[1:], s.bytes-len(s.list[0].msg)
	}
}

// sendUnrouted passes them on, once the route has a parent.
func (n *Node) sendUnrouted(now time.Duration) {
	n.unrouted.expire(now)
	waiting := n.unrouted.list
	n.unrouted = unrouted{}
	for _, s := range waiting {
		_ = n.forwardUp(now, s.msg) // only the elected node reads one, and so can fail
	}
}
