package order

import (
	"slices"
	"strconv"
	"testing"

	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

// lostHash has lost so many fields to a string, and a string to that too. Its first field has lost twice.
func lostHash(fields int) *store.Store {
	s := play("a SET early")
	far, other, last := newSite(4, s.stamp), newSite(5, s.stamp), newSite(6, s.stamp)
	other.do(record.OpenOp(record.TypeHash, mergedKey, 1), record.Op{Key: record.AppendRowKey(nil, record.TypeHash, mergedKey, "0"), Value: []byte("twice")})
	for first := 0; first < fields; first += 1000 {
		ops := []record.Op{record.OpenOp(record.TypeHash, mergedKey, 1000)}
		for n := range 1000 {
			ops = append(ops, record.Op{Key: record.AppendRowKey(nil, record.TypeHash, mergedKey, strconv.Itoa(first+n)), Value: []byte("v")})
		}
		far.do(ops...)
	}
	last.do(record.Op{Key: mergedKey, Value: []byte("wins")})
	for _, from := range []*site{far, other, last} {
		s.merge(from)
	}
	return s.store
}

func inspected(s *store.Store, part store.Part) *store.Inspection {
	i := s.BeginInspection(mergedKey, part)
	for !i.Turn() {
	}
	return i
}

func TestPagesOfMembersConflictsHaveEachOnce(t *testing.T) {
	s := lostHash(1000)
	versions := func(conflicts []record.Conflict) (all []string) {
		for _, c := range conflicts {
			all = append(all, c.Version)
		}
		return all
	}
	want := slices.Sorted(slices.Values(versions(s.Inspect(mergedKey).Conflicts)))
	for _, room := range []int{1, 300, 20_000} {
		var got []string
		for part, more := (store.Part{Paged: true, Room: room}), true; more; {
			page := inspected(s, part)
			if got, more = append(got, versions(page.Conflicts)...), page.More; more {
				part.After = page.Conflicts[0].Version
			}
		}
		if slices.Sort(got); len(want) != 1002 || !slices.Equal(got, want) {
			t.Errorf("pages of %d bytes have %d conflicts of %d", room, len(got), len(want))
		}
	}
}

func TestNoReadOfConflictsLooksAtEveryMemberOfALargeLoser(t *testing.T) {
	const fields = 60_000
	s := lostHash(fields)
	first := inspected(s, store.Part{Paged: true, Room: 20_000})
	second := inspected(s, store.Part{Paged: true, Room: 20_000, After: first.Conflicts[0].Version})
	if count := inspected(s, store.Part{Count: true}); max(first.Work(), second.Work()) > fields/10 || count.Err != store.ErrTooLong {
		t.Errorf("two pages took %d and %d steps, and a count gave %d, %v", first.Work(), second.Work(), count.Count, count.Err)
	}
}
