package order

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

func threeIslands(t *testing.T) (a, b, c *site) {
	now := int64(1000)
	a, b, c = newSite(1, &now), newSite(2, &now), newSite(3, &now)
	for _, s := range []*site{a, b, c} {
		s.Roll = newIsland(t, 9).Roll
	}
	return a, b, c
}

func (s *site) once(ops ...record.Op) { s.do(record.Once(nil, []byte("id"), ops)...) }

func (s *site) meet(others ...*site) {
	for _, other := range others {
		_ = other.store.ExportNotes(s.held, s.store.Import) // nothing is on a disk
		s.merge(other)
	}
}

// correct runs a host's passes, with those that read conflicts.
func (s *site) correct() {
	for range 2 {
		for pass := s.store.BeginRecount(); !pass.Done(); {
			ops, turn := pass.Next(s.held)
			for s.doAny(ops); turn != nil && !turn(); {
			}
		}
	}
}

func (s *site) text(key []byte) string {
	value, _ := s.store.Get(nil, key)
	return string(value)
}

func countKey(by int64) record.Op { return record.Op{Kind: record.Incr, Key: mergedKey, Delta: by} }

var (
	expireSoon = record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 1}
	endKey     = record.Op{Kind: record.End, Key: mergedKey}
	delKey     = record.Op{Kind: record.Del, Key: mergedKey}
)

// Site c's count has ended. Its row reaches the host ahead of its head, before or after the host has found a correction due.
func TestACorrectionTakesInNoWriteThatIsAheadOfItsHead(t *testing.T) {
	row, other := countField(0)[1].Key, []byte("other")
	for _, carried := range []bool{false, true} {
		for _, end := range [][]record.Op{{expireSoon, endKey}, {delKey}} {
			a, b, c := threeIslands(t)
			c.do(countField(100)...)
			for _, op := range end {
				c.do(op)
			}
			for _, s := range []*site{a, b} {
				s.once(append(countField(5), record.Op{Kind: record.Incr, Key: other, Delta: 1})...)
			}
			a.meet(b)
			ops, _ := a.store.BeginRecount().Next(a.held)
			var steps []step
			for _, op := range ops {
				steps = append(steps, step{op: op, carries: true, carried: c.store.State(op.Key)})
			}
			if !carried {
				a.begin(*a.stamp)
				a.add(row, c.store.State(row), nil)
				batch, _ := a.finish()
				a.store.Apply(batch)
				a.Applied(batch)
				if ops, _ := a.store.BeginRecount().Next(a.held); len(ops) > 0 {
					t.Errorf("%d corrections are due on a row that is ahead of its head", len(ops))
				}
			}
			a.doSteps(steps)
			if got, _ := a.store.Get(nil, other); string(got) != "2" {
				t.Errorf("half of the ID is corrected: its other key has %s", got)
			}
			got := a.totalWith(t, c)
			if count, _ := a.store.Get(nil, other); got != "5" || string(count) != "1" {
				t.Errorf("the totals are %s and %s, not 5 and 1", got, count)
			}
		}
	}
}

// A scoutOf answers for the records of one site.
type scoutOf struct {
	blindScout
	far *site
}

func (s scoutOf) State(_ time.Duration, key []byte, _ frontier.Frontier) (record.State, bool) {
	return s.far.store.State(key), true
}

func (scoutOf) MayChange(_ []byte, records frontier.Frontier) bool { return len(records) > 0 }

// A merge replays a log. Site a has all of site c's but for the end, when a correction is found due or when it runs.
func TestACorrectionRestsOnNoStateThatAMergePassesThrough(t *testing.T) {
	for name, c := range map[string]struct {
		before func(a, b, c *site)
		total  func(a *site) string
		want   string
	}{
		"a field": {func(a, b, c *site) {
			c.do(append(countField(100), expireSoon)...)
			a.once(countField(5)...)
			b.once(countField(5)...)
		}, func(a *site) string { return contents(t, a.store)["a"] }, "5"},
		"a string": {func(a, b, c *site) {
			a.do(countKey(1))
			b.meet(a)
			c.meet(a)
			a.do(expireSoon)
			a.do(countKey(20))
			b.once(countKey(1000), expireSoon)
			c.once(countKey(1000), expireSoon)
			b.do(endKey)
		}, func(a *site) string { return a.text(mergedKey) }, "20"},
	} {
		a, b, far := threeIslands(t)
		c.before(a, b, far)
		a.meet(b, far)
		far.do(endKey)

		pass := a.store.BeginRecount()
		pass.Coming = func([]byte) bool { return true }
		if ops, _ := pass.Next(a.held); len(ops) > 0 {
			t.Errorf("%s: a correction is due in the middle of the log", name)
		}
		ops, _ := a.store.BeginRecount().Next(a.held)
		if len(ops) != 1 {
			t.Fatalf("%s: that state calls for %d corrections", name, len(ops))
		}
		steps := []step{{op: ops[0]}}
		a.Scout = scoutOf{far: far}
		a.completeAll(steps, &Coming{All: far.held.Minus(a.held)})
		a.doSteps(steps)
		a.meet(far)
		if a.correct(); c.total(a) != c.want {
			t.Errorf("%s: the total is %q, not %s", name, c.total(a), c.want)
		}
	}
}

func TestNoRunIsTakenFromACountThatNeverHadIt(t *testing.T) {
	for name, count := range map[string]func(int64) []record.Op{"field": countField, "string": func(by int64) []record.Op { return []record.Op{countKey(by)} }} {
		a, b, c := threeIslands(t)
		for range 3 { // so that a count begins on a blank base
			floor := a.store.Floor().Next(a.held, *a.stamp)
			a.do(floor.Op())
			a.store.Holds(a.held)
		}
		a.do(append(count(7), expireSoon)...)
		a.do(count(1)...)
		b.meet(a)
		c.meet(a)
		a.do(expireSoon)
		a.do(count(20)...)
		b.once(count(1000)...)
		c.once(count(1000)...)
		a.meet(b, c)
		a.correct()
		if got := cmp.Or(contents(t, a.store)["a"], a.text(mergedKey)); got != "20" || strings.TrimSpace(a.losers(0)) != "1001" {
			t.Errorf("the %s's new count is %q beside %q, not 20 beside 1001", name, got, a.losers(0))
		}
	}
}

func TestAFieldThatLosesWithItsHashHasAnIDOnce(t *testing.T) {
	for _, archived := range []bool{false, true} {
		a, b, c := threeIslands(t)
		a.do(countField(1)...)
		b.meet(a)
		c.meet(a)
		a.do(delKey)
		b.once(countField(1000)...)
		c.once(countField(1000)...)
		if a.meet(b, c); archived {
			a.tidyRows()
		}
		a.correct()
		if a.doAny(new(store.Tidier).Next(a.store, 100, true)); a.losers(0) != "1001" {
			t.Errorf("the conflicts are %q, not 1001", a.losers(0))
		}
	}
}

// The feed brings the start of site b's log before any opening names the rest.
func TestANewCountDoesNotEndWithAnOldOneThatAMeetingShowsInPassing(t *testing.T) {
	for _, op := range []record.Op{endKey, countKey(0)} {
		a, b, _ := threeIslands(t)
		a.do(countKey(1))
		b.meet(a)
		a.do(expireSoon)
		a.do(countKey(20))
		b.do(countKey(1000), expireSoon)
		a.meet(b)
		b.do(endKey)
		a.do(op)
		a.meet(b)
		if a.do(op); a.postponed() || a.text(mergedKey) != "20" {
			t.Errorf("after an op of kind %d the count is %q, not 20", op.Kind, a.text(mergedKey))
		}
	}
}

// Site a's new count has no deadline. A merge brings b's deadline without its end.
func TestANewCountDoesNotEndWithAnOldOneAfterACutMerge(t *testing.T) {
	for _, cut := range []bool{false, true} {
		a, b, _ := threeIslands(t)
		a.do(countKey(1))
		b.meet(a)
		a.do(expireSoon)
		a.do(countKey(20))
		if b.do(countKey(1000), expireSoon); cut {
			a.meet(b)
		}
		b.do(endKey)
		a.do(endKey)
		if a.meet(b); a.text(mergedKey) != "20" || a.losers(0) != "" {
			t.Errorf("cut %v: the count is %q beside %q", cut, a.text(mergedKey), a.losers(0))
		}
	}
}
