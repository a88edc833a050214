package order

import (
	"slices"

	"atoll/internal/data/collection"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// Served has what each connection's last blocked pop was given, by one node as its host. If that answer
// is lost, the app's node asks for those members, perhaps only after a long split, and puts them back.
type Served struct {
	last       recent[uint64, *serving]
	youngBytes int
}

const (
	// ServedKept is for how many milliseconds it remembers one, unless maxServedBytes of others come first.
	ServedKept     = 24 * 60 * 60 * 1000
	maxServedBytes = 8 << 20
)

type serving struct {
	id, call    uint64
	ticket, seq uint64       // of its request
	dot         frontier.Dot // of that request's last record
	found       collection.Found
}

func (v *serving) size() int {
	if v == nil {
		return 0
	}
	return bytesInLine + len(v.found.Next) + v.found.Size()
}

// keepServed follows a request that has run.
func (s *sequencer) keepServed() {
	l, v := s.Served, s.lines.latest
	if s.lines.latest = nil; l == nil || v.ticket != s.ticket || v.seq != s.seq {
		return
	}
	if l.last.age(s.now.Milliseconds(), ServedKept); l.youngBytes > maxServedBytes {
		l.last.turn(s.now.Milliseconds())
	}
	if l.last.young == nil {
		l.youngBytes = 0
	}
	v.dot = frontier.Dot{Origin: s.next.Origin, Seq: s.builder.Next().Seq - 1}
	l.youngBytes += v.size() - l.last.young[v.id].size()
	l.last.put(v.id, v)
}

// servedTo leaves out a pop that was never saved, and the members that another island has popped too.
func (s *sequencer) servedTo(w *collection.Waiter, t record.Type) collection.Found {
	if s.Served == nil {
		return collection.Found{}
	}
	v := s.Served.last.get(w.ID)
	if v == nil || v.call != w.Call || !s.own.Has(v.dot) && !s.Held().Has(v.dot) {
		return collection.Found{}
	}
	found := v.found
	found.Members = slices.DeleteFunc(slices.Clone(found.Members), func(m collection.Member) bool {
		return t == record.TypeList && s.Latest(record.AppendRowKey(nil, t, found.Next, m.Name)).Forked()
	})
	return found
}
