package cache

import (
	"testing"

	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/island/order"
)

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

// Just after a heal, the job may be ordered by the other side's host.
func TestAnIDFollowsAllThatItsNodesEpochHasSaved(t *testing.T) {
	s, between := newSite(t, DefaultMemory), new(tray)
	s.cache.Links = between
	first := s.set("note", "of the first run")
	ops := record.Once(nil, []byte("id"), []record.Op{{Kind: record.Incr, Key: []byte("n"), Delta: 1}})
	s.cache.Write(s.now, &order.Request{Ops: ops, Deadline: s.now + patience})
	s.cache.Step(s.now, s.cache.from, false)
	var sent job
	if readJob(wire.NewReader(between.msg[1:]), &sent, s.now); !sent.follows.HasRange(first.Range) {
		t.Errorf("it follows only %v", sent.follows)
	}
}
