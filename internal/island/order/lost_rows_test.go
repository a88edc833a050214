package order

import (
	"slices"
	"strings"
	"testing"

	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

// play runs steps such as "b HSET f 1", "a meets b" and "a tidies" on three sites, and gives site a.
func play(story string) *site {
	stamp := int64(1000)
	sites := map[string]*site{"a": newSite(1, &stamp), "b": newSite(2, &stamp), "c": newSite(3, &stamp)}
	for step := range strings.SplitSeq(story, ";") {
		words := strings.Fields(step)
		switch s, last := sites[words[0]], words[len(words)-1]; words[1] {
		case "meets":
			s.merge(sites[last])
		case "tidies":
			s.tidyRows()
		case "HSET":
			s.do(record.OpenOp(record.TypeHash, mergedKey, 1), record.Op{Key: record.AppendRowKey(nil, record.TypeHash, mergedKey, words[2]), Value: []byte(last)})
		case "SET":
			s.do(record.Op{Key: mergedKey, Value: []byte(last)})
		case "INCR":
			s.do(record.Op{Kind: record.Incr, Key: mergedKey, Delta: 1})
		case "DEL":
			s.do(record.Op{Kind: record.Del, Key: mergedKey})
		}
	}
	return sites["a"]
}

func (s *site) tidyRows() { s.doAny(s.chores(new(record.Holders))) }

func (s *site) losers(snapshot uint64) string {
	i := s.store.BeginInspection(mergedKey, store.Part{Snapshot: snapshot})
	for !i.Turn() {
	}
	var values []string
	for _, c := range i.Conflicts {
		values = append(values, string(c.Value))
	}
	slices.Sort(values)
	return strings.Join(values, " ")
}

func TestALostCollectionIsListedBeforeItIsArchived(t *testing.T) {
	for _, story := range []string{
		"a HSET f 1; a HSET g 2; b SET text; a meets b",
		"a HSET f 1; a HSET g 2; b SET text; a meets b; a SET later",
		"a HSET e 0; b meets a; a DEL; b HSET f 1; b HSET g 2; a meets b",
	} {
		s := play(story)
		before, backup := s.losers(0), s.store.BeginInspection(mergedKey, store.Part{Take: true}).Snapshot
		if s.tidyRows(); before != "1 2" || s.losers(backup) != before || s.losers(0) != before {
			t.Errorf("%s: the conflicts are %q, in a backup %q, and once archived %q", story, before, s.losers(backup), s.losers(0))
		}
	}
}

func TestArchivingBetweenThePiecesOfAMergeChangesNoConflict(t *testing.T) {
	for story, want := range map[string]string{
		"a HSET f 1; b SET 2; a meets b; a tidies; b SET 3; a meets b":                                     "1",
		"a HSET f 1; b SET 2; b INCR; a meets b; a tidies; c meets b; c DEL; a meets c":                    "1",
		"a HSET f 1; b SET 2; b INCR; a meets b; a tidies; c SET 9; a meets c":                             "1 3",
		"a HSET f 0; b meets a; a HSET f 1; b DEL; b HSET f 2; a meets b; a tidies; b HSET f 3; a meets b": "1",
		"a HSET f 0; b meets a; a HSET f 1; b DEL; b HSET f 2; a meets b; a tidies; b DEL; a meets b":      "1",
		"a HSET f 0; b meets a; a HSET f 1; b DEL; b HSET f 2; a meets b; a tidies; c HSET f 9; a meets c": "1 2",
	} {
		if got := play(story).losers(0); got != want {
			t.Errorf("%s: the conflicts are %q, want %q", story, got, want)
		}
	}
}

// Site b has replaced the 2 that it got from a. Before a hears of that, it archives what c has lost to the 2.
func TestAReplacedValueIsNotListedAfterItsOwnIslandHasArchivedARival(t *testing.T) {
	if got := play("c HSET f 1; a SET 2; b meets a; b SET 3; a meets c; a tidies; a meets b").losers(0); got != "1" {
		t.Errorf("the conflicts are %q", got)
	}
}

// Site b has replaced the string that beat a's field. The field has lost all the same, whether or not c's chore has come.
func TestAMemberThatHasLostToAStringStaysLostOnceThatIsReplaced(t *testing.T) {
	const story = "a HSET a 1; c SET 2; b HSET b 3; b meets c; b HSET b 4; c meets a; c tidies; a meets b"
	for _, s := range []*site{play(story), play(story + "; a meets c")} {
		if got := contents(t, s.store); len(got) != 1 || got["b"] != "4" || s.losers(0) != "1 2" {
			t.Errorf("it has %v, and the conflicts %q", got, s.losers(0))
		}
	}
}

// A DEL after an uncertain write has beaten the other site's add. In the control the host archives that add before the set expires.
func TestAnExpiryKeepsABeatenAddThatIsNotYetArchived(t *testing.T) {
	afterExpiry := func(archived bool) (conflicts int) {
		stamp := int64(1000)
		left, joined := newSite(1, &stamp), newSite(2, &stamp)
		add := func(s *site, name string) {
			s.do(record.OpenOp(record.TypeSet, mergedKey, 1), record.Op{Key: record.AppendRowKey(nil, record.TypeSet, mergedKey, name)})
		}
		add(left, "beaten")
		joined.do(delAfterDoubt(stamp + 100))
		add(joined, "new")
		for _, s := range []*site{left, joined} {
			s.do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 500})
		}
		joined.merge(left)
		for range 4 { // the merge has ended
			joined.store.Review(joined.held, true)
		}
		if archived {
			joined.tidyRows()
		}
		if info := joined.store.Inspect(mergedKey); !info.Exists || len(info.Conflicts) != 1 {
			t.Fatalf("before its deadline the set is %+v", info)
		}
		stamp += 1000
		joined.do(record.Op{Kind: record.End, Key: mergedKey})
		if ops := new(store.Tidier).Next(joined.store, 100, true); len(ops) > 0 {
			joined.do(ops...)
		}
		info := joined.store.Inspect(mergedKey)
		if info.Exists {
			t.Fatalf("after its deadline the set is %+v", info)
		}
		return len(info.Conflicts)
	}
	if got := afterExpiry(true); got != 1 {
		t.Errorf("the control has %d conflicts, want 1", got)
	}
	if got := afterExpiry(false); got != 1 {
		t.Errorf("there are %d conflicts, want 1", got)
	}
}

func TestAnAgedConflictStaysGoneWhenItsHashExpires(t *testing.T) {
	s := play("a HSET f 1; b HSET f 2; a meets b")
	s.do(record.PruneOp(s.held))
	s.do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 1})
	if s.do(record.Op{Kind: record.End, Key: mergedKey}); s.store.Inspect(mergedKey).Exists || s.losers(0) != "" {
		t.Errorf("after its deadline the hash is %+v", s.store.Inspect(mergedKey))
	}
}

func TestAnOpThatWritesNothingLeavesAnExpiredRow(t *testing.T) {
	for _, op := range []record.Op{{Kind: record.AddFloat, Value: []byte("inf")}, {Kind: record.Uncount}, {Kind: record.Tidy}, {Kind: record.Require, Cond: record.IfAbsent}} {
		x, _ := tell(strings.Split("a put hash c; b meets a; b EXPIRE 999; a EXPIRE 1; a reads", ";"))
		a := x.sites["a"]
		op.Key = record.AppendRowKey(nil, record.TypeHash, mergedKey, "c")
		a.do(record.OpenOp(record.TypeHash, mergedKey, 1), op)
		if a.merge(x.sites["b"].site); contents(t, a.store)["c"] != "1" {
			t.Errorf("after an op of kind %d, the renewed hash has %v", op.Kind, contents(t, a.store))
		}
	}
}
