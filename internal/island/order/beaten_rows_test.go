package order

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

func renameTo(key []byte) []record.Op {
	return record.Group([]record.Op{{Kind: record.Require, Key: mergedKey, Cond: record.IfPresent}, {Kind: record.Copy, Key: key, Match: mergedKey}, {Kind: record.Del, Key: mergedKey}})
}

func TestAnAddThatADelHasBeatenOutlastsTheNextWriteOfItsSet(t *testing.T) {
	del := record.Op{Kind: record.Del, Key: mergedKey}
	rename := renameTo([]byte("to"))
	for name, c := range map[string]struct {
		ops  []record.Op
		adds int
	}{"RENAME": {rename, 2}, "RENAME after many": {rename, 3000}, "DEL": {[]record.Op{del}, 2}, "SET": {[]record.Op{{Key: mergedKey}}, 2},
		"DEL after many": {[]record.Op{del}, 1000}, "SET after many": {[]record.Op{{Key: mergedKey}}, 1000}} {
		stamp := int64(1000)
		left, joined := newSite(1, &stamp), newSite(2, &stamp)
		add := func(s *site, name string) {
			s.do(record.OpenOp(record.TypeSet, mergedKey, 1), record.Op{Key: record.AppendRowKey(nil, record.TypeSet, mergedKey, name)})
		}
		for i := range c.adds {
			add(left, strconv.Itoa(i))
		}
		joined.do(delAfterDoubt(stamp + 100))
		add(joined, "new")
		joined.merge(left)
		if joined.do(c.ops...); joined.veto != record.Applied {
			t.Errorf("%s has the veto %v", name, joined.veto)
		}
		for range c.adds/50 + 1 {
			if joined.store.Untidy() {
				joined.tidyRows()
			}
		}
		left.merge(joined)
		if moved, _, _ := left.store.Members([]byte("to")); len(c.ops) > 1 && moved.Len() != 1 {
			t.Errorf("%s has moved %d members", name, moved.Len())
		}
		for _, s := range []*site{left, joined} {
			if lost, kind := s.store.Inspect(mergedKey).Conflicts, s.store.State(mergedKey).Type(); len(lost) != c.adds || kind == record.TypeSet {
				t.Errorf("%s leaves a %v, with %d conflicts of %d adds", name, kind, len(lost), c.adds)
			}
		}
	}
}

// The SET carries the other site's head, whose row has yet to come, or has been cut off again.
func TestReplacingASetInAMergeKeepsABeatenAdd(t *testing.T) {
	for _, cut := range []bool{false, true} {
		x, _ := tell(strings.Split("b put set; a DEL?; a put set", ";"))
		a, b := x.sites["a"], x.sites["b"]
		a.store.Join([]record.Entry{{Key: mergedKey, State: b.store.State(mergedKey)}})
		a.Lacks = func(_ []byte, records frontier.Frontier) (coming, away frontier.Frontier) {
			if cut {
				return nil, records.Minus(a.held)
			}
			return records.Minus(a.held), nil
		}
		if a.do(record.Op{Key: mergedKey, Value: []byte("text")}); a.veto != record.Applied {
			t.Errorf("cut off: %v; the veto is %v", cut, a.veto)
		}
		if a.merge(b.site); a.conflicts()&1 == 0 {
			t.Errorf("cut off: %v; the conflicts are %q", cut, a.losers(0))
		}
	}
}

// Three islands add to a set and rename it, often after a doubt. Each add must end in some key, or among the conflicts.
func TestNoRenameLosesAnAdd(t *testing.T) {
	t.Parallel()
	for seed := range *histories / 3 {
		r, stamp := rand.New(rand.NewPCG(seed, 0)), int64(1000)
		sites := []*site{newSite(1, &stamp), newSite(2, &stamp), newSite(3, &stamp)}
		keys, missing := [][]byte{mergedKey}, map[string]bool{}
		for n := range 30 {
			switch s := sites[r.IntN(3)]; r.IntN(9) {
			case 0:
				if s.store.Untidy() {
					s.tidyRows()
				}
			case 1, 2, 3:
				if from := sites[r.IntN(3)]; from != s {
					s.merge(from)
				}
			case 4, 5:
				keys = append(keys, fmt.Append(nil, "to", n))
				ops := renameTo(keys[len(keys)-1])
				if r.IntN(2) == 0 {
					ops[0].Turn = delAfterDoubt(stamp + 10 - r.Int64N(30)).Turn
				}
				s.do(ops...)
			default:
				missing[strconv.Itoa(n)] = true
				s.do(record.OpenOp(record.TypeSet, mergedKey, 1), record.Op{Key: record.AppendRowKey(nil, record.TypeSet, mergedKey, strconv.Itoa(n))})
			}
		}
		all := sites[0]
		all.merge(sites[1])
		all.merge(sites[2])
		for _, key := range keys {
			index, _, _ := all.store.Members(key)
			for name := range index.From("") {
				delete(missing, name)
			}
			for _, c := range all.store.Inspect(key).Conflicts {
				_, _, name := record.SplitMemberVersion(c.Version)
				delete(missing, string(name))
			}
		}
		if len(missing) > 0 {
			t.Errorf("history %d has lost %v", seed, missing)
		}
	}
}
