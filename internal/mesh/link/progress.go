package link

import (
	"sort"
	"time"
)

// Progress describes a queue of bytes.
type Progress struct {
	Sent   uint64 // in all
	Acked  uint64 // of those, so many of the first are known to have arrived
	Unsent int
	Waited time.Duration // by the oldest of those
	// OnPath is how long packets have lately waited in queues on their way out.
	OnPath time.Duration
}

// Progress describes the queue of a class. A byte counts as sent once it has gone for the first time.
func (e *Endpoint) Progress(now time.Duration, peer string, class Class) Progress {
	l := e.linkTo(peer)
	if l == nil {
		return Progress{}
	}
	s := &l.out[class]
	p := Progress{Sent: s.sent, Acked: s.floor, Unsent: s.unsent(), OnPath: l.control.last.queue}
	if i := sort.Search(s.messages.len(), func(i int) bool { return s.messages.at(i).end() > s.sent }); i < s.messages.len() {
		p.Waited = max(now-s.messages.at(i).at, 0)
	}
	return p
}
