package cache

import "testing"

func TestAKeeperThatWritesThroughAnotherCarriesWhatOnlyItHas(t *testing.T) {
	s := newSite(t, DefaultMemory)
	s.set("own", "unshared", s.first)
	s.first.from = Source{Node: "second", Whole: true, Keeps: true}
	s.run(stepTime)
	carried := s.first.carry(&job{keys: [][]byte{[]byte("own"), []byte("k")}}, s.second.Replica.Held())
	if len(carried) != 2 || !carried[1].IsZero() {
		t.Fatalf("carries %+v", carried)
	}
	if value, _ := carried[0].Value(nil); string(value) != "unshared" {
		t.Errorf("carries %q", value)
	}
}
