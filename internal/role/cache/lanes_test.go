package cache

import (
	"slices"
	"testing"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

func TestAWriteThatComesBackDoesNotWaitForItself(t *testing.T) {
	for _, app := range []string{"first", "cache"} {
		s := newSite(t, DefaultMemory)
		s.first.from.Node, s.second.from.Node = "second", "first"
		s.run(stepTime)
		fates := s.nodes[app].write(1)
		s.run(4 * stepTime)
		s.first.from.Node = "first"
		if s.run(20 * stepTime); !slices.Equal(*fates, []order.Fate{order.Refused}) {
			t.Errorf("a write on %s has ended as %v", app, *fates)
		}
	}
}

// Two keepers serve through each other for a moment, as in a merge or a handover, and one of them then stops.
func TestAnAppsWritesThatComeBackGoOnInOrder(t *testing.T) {
	const writes = 6
	for _, app := range []string{"first", "second", "cache"} {
		for circling := range 2 * writes {
			s := newSite(t, DefaultMemory)
			s.first.from.Node, s.second.from.Node = "second", "first"
			for step := range 10 * writes {
				if s.run(stepTime); step == circling {
					s.first.from.Node = "first"
				}
				if step < writes {
					op := record.Op{Kind: record.Set, Key: []byte("k"), Name: record.Name{Sender: 1, Number: uint64(1 + step)}}
					s.nodes[app].Write(s.now, &order.Request{Ops: []record.Op{op}, Session: uint32(1 + step%2), Deadline: s.now + 2*patience, Done: func(o order.Outcome) {
						t.Errorf("after %d steps in a circle, write %d on %s has ended as %+v", circling, step, app, o)
					}})
				}
			}
			var got []uint64
			s.first.Requester.Watch(func(r *order.Request) func() {
				got = append(got, r.Ops[0].Name.Number)
				return func() {}
			})
			if !slices.Equal(got, []uint64{1, 2, 3, 4, 5, 6}) {
				t.Errorf("after %d steps in a circle, the writes on %s are on their way to the host as %v", circling, app, got)
			}
		}
	}
}
