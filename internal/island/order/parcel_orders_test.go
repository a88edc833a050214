package order

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"atoll/internal/data/record"
	"atoll/internal/storage/store"
	"atoll/test/lives"
)

// A small parcel brings a key's rows and head in any order, a large one brings the head first, and a crash can come between any two.
func TestAMergeKeepsItsConflictsInAnyOrderAndAcrossACrash(t *testing.T) {
	for _, seed := range []int{1950, 431, 671, 347, 860, 248, 1450, 181, 1021} { // each showed a way to lose one
		if fault := keepsConflicts(seed); fault != "" {
			t.Error(fault)
		}
	}
	explore(t, *explored/16, keepsConflicts)
}

func keepsConflicts(seed int) string {
	for _, headAt := range []int{0, 2, lives.Rows - 1} {
		var how string
		if fault := lives.Explore(seed, func(n int) lives.Product {
			return &orderedIslands{islands: newIslands(n).(*islands), headAt: headAt, how: &how}
		}); fault != "" {
			return fmt.Sprintf("with %d rows before the head: %s%s", headAt, how, fault)
		}
	}
	return ""
}

// orderedIslands check that no merge takes a value off the list of conflicts, unless it brings that value back.
type orderedIslands struct {
	*islands
	headAt int // so many rows come before the head
	failed bool
	how    *string
}

func (x *orderedIslands) Merge(at, from, now int) {
	s, other := x.sites[at], x.sites[from]
	var parcel []record.Entry
	for _, row := range slices.Insert([]int{1, 3, 2, 4}, x.headAt, 0) {
		if state := other.store.State(x.keyOf(row)); !state.Within(s.held) {
			parcel = append(parcel, record.Entry{Key: x.keyOf(row), State: state.Clone()})
		}
	}
	listed, results := settledConflicts(s), []*site{nil}
	importHistory(s, other)
	for i := range parcel {
		if listed != 0 {
			results = append(results, replayed(s, parcel, other))
		}
		s.store.Join(parcel[i : i+1])
	}
	x.islands.Merge(at, from, now)
	if listed == 0 {
		return
	}
	results[0] = restarted(s)
	x.do(at, now, record.Op{Kind: record.End, Key: mergedKey}) // a loser shows once its winner has ended
	for i, result := range results {
		if gone := listed &^ conflictsAt(result) &^ x.shownAt(result) &^ x.shownAt(s); gone != 0 && !x.failed {
			x.failed, *x.how = true, fmt.Sprintf("%d is no longer listed, with a crash before entry %d (0 for none); ", gone, i)
		}
	}
}

// importHistory brings what any parcel starts with. An image starts with it too, in the only chunks of its that a peer could read.
func importHistory(to, from *site) {
	_ = from.store.ExportImage(func(chunk []byte) error { // nothing is on a disk
		if news, err := store.Sift(chunk, to.held); err == nil && news != nil {
			return to.store.Import(news)
		}
		return nil
	})
}

// Read gives an answer that no model has once a check has failed, so that the explorer shortens the history.
func (x *orderedIslands) Read(at, now int) lives.Answer {
	if x.failed {
		return lives.Answer{Deadline: -1}
	}
	return x.islands.Read(at, now)
}

func conflictsAt(s *site) (amounts int64) {
	for value := range strings.FieldsSeq(s.losers(0)) {
		amounts |= amountIn(value)
	}
	return amounts
}

// shownAt has no clock, so it includes what is overdue.
func (x *orderedIslands) shownAt(s *site) (amounts int64) {
	for _, value := range x.valuesAt(s) {
		amounts |= value
	}
	return amounts
}

// settledConflicts reads a copy, since a store keeps whatever has been read.
func settledConflicts(s *site) int64 {
	for range 5 {
		s.store.Review(s.held, true)
	}
	return conflictsAt(restarted(s))
}

// restarted is s after a start from a checkpoint.
func restarted(s *site) *site {
	next := &site{held: s.held}
	next.store = store.New()
	_ = s.store.ExportNotes(nil, next.store.Reload) // nothing is on a disk
	_ = s.store.ExportUnsealed(next.store.Reload)
	for _, chunk := range s.store.AllOrphans() {
		_ = next.store.Reload(chunk)
	}
	next.store.Holds(s.held)
	return next
}

// replayed is restarted, with the file of an unfinished parcel.
func replayed(s *site, parcel []record.Entry, from *site) *site {
	next := restarted(s)
	next.store.KeepAllLosers(true)
	next.store.Join(parcel)
	next.merge(from)
	next.store.Holds(next.held)
	return next
}

// The app's writes keep the head from settling, and the last of them comes ahead of the row that it has removed.
func TestALostMemberLastsWhileItsHeadKeepsChanging(t *testing.T) {
	x := newIslands(3).(*islands)
	x.Put(0, 1, 1, 1, 0)
	x.Merge(1, 0, 2)
	x.Expire(1, 3, 50)
	x.Put(0, 1, 2, 100, 0)
	x.Merge(1, 0, 101)
	s := x.sites[1]
	for now := 102; now < 110; now++ {
		x.do(1, now, record.Op{Kind: record.End, Key: mergedKey})
		x.Put(1, 2, 4, now, 0)
		s.store.Review(s.held, true)
	}
	x.Remove(0, 1, 110)
	for _, key := range [][]byte{mergedKey, x.keyOf(1)} {
		s.store.Join([]record.Entry{{Key: key, State: x.sites[0].store.State(key).Clone()}})
	}
	if got := s.losers(0); got != "2" {
		t.Errorf("the conflicts are %q", got)
	}
}

func TestALostRemovalStaysListedOnceItsWinnerHasGone(t *testing.T) {
	for name, end := range map[string]func(x *islands){
		"expiry":               func(x *islands) { x.Expire(0, 10, 20) },
		"a third island's DEL": func(x *islands) { x.Delete(2, 10); x.Merge(0, 2, 11) },
	} {
		x := newIslands(3).(*islands)
		x.Put(0, 1, 1, 1, 0)
		x.Put(0, 2, 2, 2, 0)
		x.Merge(1, 0, 3)
		x.Remove(0, 1, 4)
		x.Put(1, 1, 4, 5, 0)
		x.Merge(2, 1, 6)
		x.Merge(0, 1, 7)
		x.Read(0, 8)
		end(x)
		if x.Read(0, 30); len(x.sites[0].store.Inspect(mergedKey).Conflicts) != 1 {
			t.Errorf("after %s the key is %+v", name, x.sites[0].store.Inspect(mergedKey))
		}
	}
}
