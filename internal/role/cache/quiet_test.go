package cache

import (
	"fmt"
	"testing"
	"time"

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

func TestACacheSendsNoWriteToTheNextKeeperIfThatDiedToo(t *testing.T) {
	s, uncertain := newSite(t, DefaultMemory), 0
	s.first.diedAt, s.second.diedAt = s.now, s.now
	for i := range uint32(50) {
		s.cache.Write(s.now, &order.Request{Ops: []record.Op{{Key: fmt.Append(nil, i)}}, Session: i, Deadline: s.now + patience, Done: func(order.Outcome) { uncertain++ }})
		s.run(stepTime)
	}
	s.cache.LinkDown(s.now, "first")
	s.cache.from.Node, uncertain = "second", 0
	s.run(5 * stepTime)
	if s.cache.LinkDown(s.now, "second"); uncertain > 0 {
		t.Errorf("%d more writes ended uncertain", uncertain)
	}
}

func TestTheKeeperOfAStalledWriteStaysItsHolderForTheRetry(t *testing.T) {
	s := newSite(t, DefaultMemory)
	s.cache.Write(s.now, &order.Request{Ops: []record.Op{{Key: []byte("k")}}, Deadline: s.now + 2400*time.Millisecond, Done: func(order.Outcome) {}})
	expect := func(after, roundTrip time.Duration, want string) {
		t.Helper()
		if s.run(after); s.cache.Holder(s.now, roundTrip, false) != want {
			t.Errorf("the holder is not %q", want)
		}
	}
	expect(500*time.Millisecond, 400*time.Millisecond, "") // it is only on its way
	if s.cache.Holder(s.now, 400*time.Millisecond, true) == "" {
		t.Error("there is no holder in an election")
	}
	s.cache.lanes.heldUntil = 0
	expect(0, 50*time.Millisecond, "first")
	s.cache.from.Node = "second"
	expect(time.Second, 0, "first")
	expect(time.Second, 0, "")
}
