package order

import (
	"strings"
	"testing"

	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

func countField(by int64) []record.Op {
	row := record.AppendRowKey(nil, record.TypeHash, mergedKey, "a")
	return []record.Op{record.OpenOp(record.TypeHash, mergedKey, 1), {Kind: record.Incr, Key: row, Delta: by}}
}

// threeRuns has three islands add 100 to a new hash under one ID. One's hash then expires.
func threeRuns(t *testing.T, expires int) []*site {
	now := int64(1000)
	sites := []*site{newSite(1, &now), newSite(2, &now), newSite(3, &now)}
	for _, s := range sites {
		s.Roll = newIsland(t, 9).Roll
		s.do(record.Once(nil, []byte("id"), countField(100))...)
	}
	sites[(expires+2)%3].do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 999})
	sites[expires].do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 1})
	sites[expires].do(record.Op{Kind: record.End, Key: mergedKey})
	return sites
}

// totalWith merges some islands, and gives the field once the host's chores have run.
func (s *site) totalWith(t *testing.T, others ...*site) string {
	for _, other := range others {
		_ = other.store.ExportNotes(s.held, s.store.Import) // nothing is on a disk
		s.merge(other)
	}
	for range 3 {
		ops, _ := s.store.BeginRecount().Next(s.held)
		s.doAny(ops)
		s.doAny(new(store.Tidier).Next(s.store, 100, true))
	}
	return contents(t, s.store)["a"]
}

func TestAnIDCountsOnceIfOneOfItsThreeRunsHasExpired(t *testing.T) {
	for expires := range 3 {
		for _, order := range [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
			for _, stepwise := range []bool{false, true} {
				sites := threeRuns(t, expires)
				host := sites[order[0]]
				if stepwise {
					host.totalWith(t, sites[order[1]])
				}
				if got := host.totalWith(t, sites[order[1]], sites[order[2]]); got != "100" {
					t.Errorf("run %d expires, merged as %v, stepwise %v: the total is %q", expires, order, stepwise, got)
				}
			}
		}
	}
}

func TestALaterIncrementMakesNoExpiredRunSeemCounted(t *testing.T) {
	sites := threeRuns(t, 0)
	sites[0].totalWith(t, sites[2])
	sites[0].do(countField(5)...)
	if got := sites[0].totalWith(t); got != "105" {
		t.Errorf("the total is %q, not 105", got)
	}
}

func TestALaterIncrementMakesNoDeletedRunSeemCounted(t *testing.T) {
	sites := threeRuns(t, 2)
	a := sites[0]
	a.do(record.Op{Kind: record.Del, Key: mergedKey})
	a.totalWith(t, sites[1])
	a.do(countField(5)...)
	if got := a.totalWith(t); got != "105" {
		t.Errorf("the total is %q, not 105", got)
	}
}

// Both islands have deleted the hash before, so their runs have tallies of their own.
func TestAnIDCountsOnceInATallyThatHasBegunAgain(t *testing.T) {
	sites := threeRuns(t, 2)
	a, b := sites[0], sites[1]
	a.do(record.Op{Kind: record.Del, Key: mergedKey})
	a.totalWith(t, b)
	b.totalWith(t, a)
	for _, s := range sites[:2] {
		s.do(record.Once(nil, []byte("next"), countField(7))...)
	}
	if got := a.totalWith(t, b); got != "107" {
		t.Errorf("the total is %q, not 107", got)
	}
}

// Site c has counted on from the increments that a has deleted. Site a then counts on the score of b.
func TestACountThatBeginsAgainIsAddedToOneThatWentOn(t *testing.T) {
	for _, end := range []string{"a DEL; ", "a DEL; a tidies; ", expiresAtA} {
		story := "a add zset f; a add zset f; c meets a; c EXPIRE 999; " + end + "b add zset f; a meets b; a add zset f; c add zset f; a meets c"
		x, problem := tell(strings.Split(story, ";"))
		if shown, _ := x.sites["a"].shown(); shown != 31 || problem != "" {
			t.Errorf("%s: it shows %d; %s", story, shown, problem)
		}
	}
}

func (s *site) raiseFloor() {
	s.do(s.store.Floor().Next(s.held, *s.stamp).Op())
	s.store.Holds(s.held)
}

func TestAnIDCountsOnceAfterAnExpiredCountUnderALaterFloor(t *testing.T) {
	for _, floorIsAhead := range []bool{false, true} {
		a, b, _ := threeIslands(t)
		for range 3 {
			a.raiseFloor()
		}
		b.meet(a)
		if b.store.Holds(b.held); floorIsAhead {
			a.raiseFloor()
		}
		b.once(countKey(1))
		a.do(countKey(4), expireSoon)
		a.do(endKey)
		a.once(countKey(1))
		a.meet(b)
		if a.correct(); a.text(mergedKey) != "1" {
			t.Errorf("floor ahead %v: the total is %q, not 1", floorIsAhead, a.text(mergedKey))
		}
	}
}
