package order

import (
	"fmt"
	"testing"

	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

// addNumbered gives a site's set so many members.
func (s *site) addNumbered(prefix string, count int) (names []string) {
	ops := []record.Op{record.OpenOp(record.TypeSet, mergedKey, count)}
	for n := range count {
		names = append(names, fmt.Sprint(prefix, n))
		ops = append(ops, record.Op{Key: record.AppendRowKey(nil, record.TypeSet, mergedKey, names[n]), Value: []byte("1")})
	}
	s.do(ops...)
	return names
}

// takeAhead brings the head of another site's set, and some of its members.
func (s *site) takeAhead(from *site, names ...string) {
	entries := []record.Entry{{Key: mergedKey, State: from.store.State(mergedKey)}}
	for _, name := range names {
		row := record.AppendRowKey(nil, record.TypeSet, mergedKey, name)
		entries = append(entries, record.Entry{Key: row, State: from.store.State(row)})
	}
	s.store.Join(entries)
}

// deletes runs a DEL as often as it has to wait its turn, and calls between each time.
func (s *site) deletes(shown *record.ShownRows, between func()) record.Status {
	for {
		if s.do(record.Op{Kind: record.Del, Key: mergedKey, Shown: shown}); s.veto != busy {
			return s.veto
		}
		between()
		s.now = s.work.restUntil
	}
}

// left names the members of the set, and then its conflicts.
func (s *site) left() string {
	index, _, _ := s.store.Members(mergedKey)
	var names []string
	for name := range index.From("") {
		names = append(names, name)
	}
	return fmt.Sprintf("%.40s | %.20s", fmt.Sprint(names), s.losers(0))
}

// One member comes ahead while the store is looking for those.
func TestADelOfALargeCollectionInACutMergeSparesJustTheMembersToCome(t *testing.T) {
	x, _ := tell(nil)
	a, b := x.sites["a"].site, x.sites["b"].site
	for _, prefix := range []string{"m", "n", "o"} {
		a.addNumbered(prefix, MaxMovedMembers)
	}
	for _, name := range []string{"ahead", "zone", "also", "away"} {
		b.onRow(record.TypeSet, record.Set, name)
	}
	a.takeAhead(b, "ahead", "zone")
	a.now = a.work.restUntil
	veto := a.deletes(nil, func() { a.takeAhead(b, "also") })
	inCut := a.left()
	if a.merge(b); veto != record.Applied || inCut != "[] | " || a.left() != "[away] | " {
		t.Errorf("the veto is %v; the set is %q in the cut, and %q after it", veto, inCut, a.left())
	}
}

func TestADelIsRefusedWhileTooManyMembersAreAheadOfACutMerge(t *testing.T) {
	x, _ := tell(nil)
	a, b := x.sites["a"].site, x.sites["b"].site
	names := b.addNumbered("m", MaxMovedMembers+1)
	b.onRow(record.TypeSet, record.Set, "away")
	a.takeAhead(b, names...)
	first := a.deletes(nil, func() {})
	a.onRow(record.TypeSet, record.Del, names[0])
	a.now = a.work.restUntil
	second := a.deletes(nil, func() {})
	a.merge(b)
	a.doAny(new(store.Tidier).Next(a.store, 100, true))
	if first != record.Unmerged || second != record.Applied || a.left() != "[away] | " {
		t.Errorf("the vetoes are %v and %v, and the set is %q", first, second, a.left())
	}
}

// The app's cache has read the set at site b, before that added the last member.
func TestADelTakesWhatItsCacheHasShownAndSparesTheRest(t *testing.T) {
	for mayHaveMore, want := range map[bool]string{false: "[later] | ", true: "[later own seen] | "} {
		x, _ := tell(nil)
		a, b := x.sites["a"].site, x.sites["b"].site
		a.onRow(record.TypeSet, record.Set, "own")
		b.onRow(record.TypeSet, record.Set, "seen")
		shown := &record.ShownRows{Records: b.held, MayHaveMore: mayHaveMore}
		b.onRow(record.TypeSet, record.Set, "later")
		a.takeAhead(b)
		refused := a.deletes(shown, func() {}) == record.Unmerged
		if a.merge(b); refused != mayHaveMore || a.left() != want {
			t.Errorf("it may have shown more: %v; refused: %v; the set is %q", mayHaveMore, refused, a.left())
		}
	}
}
