package order

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"atoll/internal/data/frontier"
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

// No life is dropped here either. The other site adds to one whose deadline the busy site then changes.
func TestAKeyThatIsAlwaysMadeAgainForgetsNoChangeOfDeadline(t *testing.T) {
	expire := func(at int64) record.Op {
		return record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.At, Delta: at}
	}
	del := record.Op{Kind: record.Del, Key: mergedKey}
	for _, c := range []struct {
		seen, unseen record.Op
		deadline     int64
	}{
		{expire(2e6), record.Op{Kind: record.Expire, Key: mergedKey}, 0},
		{expire(2e6), expire(3e6), 3e6},
		{record.Op{Kind: record.Read, Key: mergedKey}, expire(1e6), 1e6},
	} {
		for _, byDel := range []bool{false, true} {
			for _, rounds := range []int{2, 20, 300} {
				now := int64(1000)
				busy, other := newSite(1, &now), newSite(2, &now)
				for n := range 2 * rounds {
					if busy.onRow(record.TypeSortedSet, record.Set, "a"); n == rounds {
						busy.do(c.seen)
						other.merge(busy)
						other.onRow(record.TypeSortedSet, record.Set, "b")
						busy.do(c.unseen)
					} else {
						busy.do(expire(now + 5e6))
					}
					if byDel {
						busy.do(del)
					} else {
						busy.onRow(record.TypeSortedSet, record.Del, "a")
					}
				}
				size := busy.store.State(mergedKey).Size()
				other.merge(busy)
				busy.merge(other)
				for _, s := range []*site{busy, other} {
					s.do(record.Op{Kind: record.End, Key: mergedKey})
					if got, deadline := fmt.Sprint(contents(t, s.store)), s.store.State(mergedKey).Deadline(); got != "map[b:1]" || deadline != c.deadline {
						t.Errorf("after %d rounds, by DEL %v, it has %s until %d, not %d", rounds, byDel, got, deadline, c.deadline)
					}
				}
				if size > 600+16*rounds {
					t.Errorf("after %d rounds its head has %d bytes", 2*rounds, size)
				}
			}
		}
	}
}

// Expired lives fill the head, and the other site has one from before those.
func TestADelOfAFullHeadForgetsNoChangeOfDeadline(t *testing.T) {
	now := int64(1000)
	busy, other := newSite(1, &now), newSite(2, &now)
	busy.onRow(record.TypeSortedSet, record.Set, "a")
	busy.do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 1e7})
	other.merge(busy)
	busy.do(record.Op{Kind: record.Expire, Key: mergedKey})
	busy.do(record.Op{Kind: record.Del, Key: mergedKey})
	for n := 0; !busy.store.State(mergedKey).Worn(); n++ {
		now += 10
		end, open := record.Op{Kind: record.End, Key: mergedKey}, record.OpenOp(record.TypeSortedSet, mergedKey, 1)
		add := record.Op{Key: record.AppendRowKey(nil, record.TypeSortedSet, mergedKey, strconv.Itoa(n)), Value: []byte("1")}
		busy.do(end, open, add, record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 5})
	}
	if _, exists := busy.store.State(mergedKey).Value(nil); !exists {
		t.Fatal("the last add was refused")
	}
	busy.do(record.Op{Kind: record.Del, Key: mergedKey})
	other.onRow(record.TypeSortedSet, record.Set, "b")
	busy.merge(other)
	busy.do(record.Op{Kind: record.End, Key: mergedKey})
	if got, deadline := fmt.Sprint(contents(t, busy.store)), busy.store.State(mergedKey).Deadline(); got != "map[b:1]" || deadline != 0 {
		t.Errorf("it has %s until %d", got, deadline)
	}
}

// Thousands of logs have written one life, which so fills the head by itself.
func TestADelThatStartsAHeadAfreshForgetsNoChangeOfDeadline(t *testing.T) {
	now := int64(1000)
	busy, other := newSite(1, &now), newSite(2, &now)
	busy.onRow(record.TypeSortedSet, record.Set, "a")
	busy.do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.At, Delta: 1e7})
	other.merge(busy)
	busy.do(record.Op{Kind: record.Expire, Key: mergedKey})
	for origin := frontier.Origin(3); !busy.store.State(mergedKey).Worn(); origin++ {
		next := newSite(origin, &now)
		next.store, next.held = busy.store, busy.held
		busy = next
		busy.onRow(record.TypeSortedSet, record.Set, "a")
	}
	busy.do(record.Op{Kind: record.Del, Key: mergedKey})
	if busy.store.State(mergedKey).Worn() {
		t.Error("the head is still full")
	}
	other.onRow(record.TypeSortedSet, record.Set, "b")
	busy.merge(other)
	busy.do(record.Op{Kind: record.End, Key: mergedKey})
	if got, deadline := fmt.Sprint(contents(t, busy.store)), busy.store.State(mergedKey).Deadline(); got != "map[b:1]" || deadline != 0 {
		t.Errorf("it has %s until %d", got, deadline)
	}
}
