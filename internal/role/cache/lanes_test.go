package cache

import (
	"slices"
	"testing"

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
