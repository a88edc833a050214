package cache

import (
	"fmt"
	"testing"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

func TestACacheHoldsWritesBackFromAKeeperThatAcksNothing(t *testing.T) {
	for dies, want := range map[bool]int{false: 50, true: int(quietAfter / stepTime)} {
		s, uncertain := newSite(t, DefaultMemory), 0
		if dies {
			s.first.diedAt = s.now
		}
		for i := range uint32(50) {
			s.cache.Write(s.now, &order.Request{Ops: []record.Op{{Key: fmt.Append(nil, i)}}, Session: i, Deadline: s.now + patience, Done: func(o order.Outcome) {
				if o.Fate == order.Uncertain {
					uncertain++
				}
			}})
			s.run(stepTime)
		}
		s.cache.LinkDown(s.now, "first")
		s.cache.from.Node = "second"
		if s.run(5 * stepTime); uncertain != want || s.second.Requester.Idle() == dies {
			t.Errorf("the keeper died: %v; %d writes were sent to it, want %d; the next got none: %v", dies, uncertain, want, s.second.Requester.Idle())
		}
	}
}
