package order

import (
	"fmt"
	"strings"
	"testing"

	"atoll/internal/data/record"
)

func (s *site) onRow(t record.Type, kind record.Kind, name string) {
	s.do(record.OpenOp(t, mergedKey, 1), record.Op{Kind: kind, Key: record.AppendRowKey(nil, t, mergedKey, name), Value: []byte("1")})
}

// No life is dropped here, as between two roll calls. The other site leaves with one in the middle, and adds to it.
func TestAKeyThatIsAlwaysMadeAgainKeepsASmallHead(t *testing.T) {
	for _, kind := range []record.Type{record.TypeHash, record.TypeSortedSet} {
		for _, byDel := range []bool{false, true} {
			now := int64(1000)
			busy, other := newSite(1, &now), newSite(2, &now)
			var sizes []int
			for n := range 600 {
				if busy.onRow(kind, record.Set, "a"); n == 300 {
					other.merge(busy)
					other.onRow(kind, record.Set, "b")
				}
				if byDel {
					busy.do(record.Op{Kind: record.Del, Key: mergedKey})
				} else {
					busy.onRow(kind, record.Del, "a")
				}
				sizes = append(sizes, busy.store.State(mergedKey).Size())
			}
			busy.merge(other)
			busy.do(record.Op{Kind: record.End, Key: mergedKey})
			want := `map[b:1] ""`
			if byDel && kind == record.TypeHash {
				want = `map[] "1"`
			}
			if got := fmt.Sprintf("%v %q", contents(t, busy.store), busy.losers(0)); got != want || sizes[599] > sizes[100]+32 {
				t.Errorf("a %v, by DEL %v: it ends as %s, and its head grows from %d bytes to %d", kind, byDel, got, sizes[100], sizes[599])
			}
		}
	}
}

func TestADropMovesNoVersion(t *testing.T) {
	x, _ := tell(strings.Split("a put hash f; a DEL; a put hash g; a settles", ";"))
	before := x.sites["a"].store.State(mergedKey)
	x.goOn("a tidies")
	after := x.sites["a"].store.State(mergedKey)
	if lives := new(after.Head()).Lives(); len(lives) != 1 || after.Version() != before.Version() || after.Event() != before.Event() {
		t.Errorf("it has %d lives, and has gone from %s to %s", len(lives), before.Version(), after.Version())
	}
}

// An app may have seen the key exist while the merge ran.
func TestACollectionWhoseRowsACutKeepsAwayStillExists(t *testing.T) {
	x, _ := tell(strings.Split("b put zset f; a glimpses b; a reads; a tidies; a put hash g; a EXPIRE 999", ";"))
	if state := x.sites["a"].store.State(mergedKey); state.Type() != record.TypeSortedSet || state.Deadline() == 0 {
		t.Errorf("it is a %v until %d", state.Type(), state.Deadline())
	}
}

func TestARestoreThatNamesACollectionsVersionDropsItsMembers(t *testing.T) {
	for named, want := range map[bool]string{true: "", false: "2"} {
		x, _ := tell(strings.Split("b put string; a put hash f; a meets b; a tidies", ";"))
		a := x.sites["a"]
		info := a.store.Inspect(mergedKey)
		op := record.Op{Kind: record.Restore, Key: mergedKey, Match: []byte(info.Conflicts[0].Version)}
		if named {
			op = record.RestoreIfOp(mergedKey, []byte(info.Version), op.Match)
		}
		if (Site{a.site}).Run(x.now, 0, []record.Op{op}); string(a.store.Inspect(mergedKey).Value) != "1" || a.losers(0) != want {
			t.Errorf("named %v: the key has %q, and the conflicts %q", named, a.store.Inspect(mergedKey).Value, a.losers(0))
		}
	}
}

// No life is dropped until the head is full.
func TestAHeadThatIsFullOfExpiredLivesRefusesOnlyUntilTheyAreDropped(t *testing.T) {
	now := int64(1000)
	s := newSite(1, &now)
	for n := 0; s.veto == record.Applied; n++ {
		s.do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 1})
		if s.onRow(record.TypeHash, record.Set, fmt.Sprint(n)); s.told > MaxToldBytes || n > 2000 {
			t.Fatalf("after %d lives, the write has the results %v", n, s.results)
		}
	}
	s.do(record.Op{Kind: record.End, Key: mergedKey})
	s.tidyAll(&record.Holders{Here: s.held})
	if s.onRow(record.TypeHash, record.Set, "a"); s.veto != record.Applied || len(contents(t, s.store)) != 1 {
		t.Errorf("the veto is %v", s.veto)
	}
}
