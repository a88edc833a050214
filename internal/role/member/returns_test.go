package member

import (
	"slices"
	"testing"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/role/cache"
)

func TestARestartedNodeWaitsForNoTailThatWasNeverSaved(t *testing.T) {
	s := newLoneStandby(t)
	saved, tail := frontier.Frontier{{Origin: 7, First: 1, Last: 105}}, frontier.Frontier{{Origin: 7, First: 106, Last: 142}}
	if err := s.onBequest(s.now, wire.NewReader(cache.Bequest{Records: saved.Union(tail)}.Append(nil))); err != nil {
		t.Fatal(err)
	}
	o := &epoch.Opening{Epoch: fifthOfA, Standby: "s", Start: firstRecord,
		Dropped: []epoch.Dropped{{Epoch: epoch.Epoch{Number: 4, Host: "a", Boot: 1}, Standby: "woken", Records: tail}}}
	if err := s.elector.OnEnlist(s.now, "a", wire.NewReader(o.Append(nil))); err != nil {
		t.Fatal(err)
	}
	if s.pass(); !slices.Equal(s.front.Inherited().Records, saved) {
		t.Errorf("it waits for %v, not %v", s.front.Inherited().Records, saved)
	}
}
