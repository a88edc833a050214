package store

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/glob"
	"atoll/internal/data/record"
	"atoll/internal/data/record/recordtest"
)

// longHistories seals all but the last third of each key's conflicts.
func longHistories(count, size int, keys ...string) (*Store, *recordtest.HistoryFile) {
	s, file, b := New(), new(recordtest.HistoryFile), recordtest.Conflicts(frontier.Dot{Origin: 1, Seq: 1}, count, size, keys...)
	s.Apply(b)
	must(s.Seal(frontier.Of(frontier.Range{Origin: 1, First: 1, Last: b.Range.Last * 2 / 3}), file))
	return s, file
}

func finish(t *testing.T, file *recordtest.HistoryFile, turn func() bool) {
	for done := false; !done; {
		before := file.Reads.Load()
		if done = turn(); file.Reads.Load()-before > 3*turnBlocks {
			t.Fatalf("one turn read %d blocks", file.Reads.Load()-before)
		}
	}
}

func TestPagesGiveEveryConflictOnceInShortTurns(t *testing.T) {
	for _, size := range []int{8, 40, 7000} {
		s, file := longHistories(600, size, "k", "other")
		n := 0
		for part := (Part{Paged: true, Room: 20_000}); ; {
			i := s.BeginInspection([]byte("k"), part)
			if finish(t, file, i.Turn); i.Err != nil || i.Size() > part.Room {
				t.Fatalf("a page of %d bytes: %v", i.Size(), i.Err)
			}
			for _, c := range slices.Backward(i.Conflicts) {
				if n++; !bytes.Equal(c.Value, recordtest.PastValue(n-1, size)) {
					t.Fatalf("conflict %d is %.50q", n, c.Value)
				}
			}
			if part.After = i.Conflicts[0].Version; !i.More {
				break
			}
		}
		whole := s.BeginInspection([]byte("k"), Part{Room: 20_000})
		if finish(t, file, whole.Turn); n != 600 || whole.Err != ErrTooLong {
			t.Errorf("the pages had %d conflicts, and the whole list gave %v", n, whole.Err)
		}
	}
}

func TestAReadThatIsGivenUpLeavesLessForTheNext(t *testing.T) {
	s, file := longHistories(600, 7000, "k")
	for tries := 1; ; tries++ {
		i := s.BeginInspection([]byte("k"), Part{Count: true})
		if i.Turn() {
			if i.Count != 600 || file.Reads.Load() > 400 {
				t.Errorf("a count of %d took %d reads", i.Count, file.Reads.Load())
			}
			return
		} else if tries > 600 {
			t.Fatal("no try got to the end")
		}
	}
}

func TestAnInspectionIsOfTheMomentThatItBegan(t *testing.T) {
	s, file := longHistories(600, 7000, "k")
	early := s.BeginInspection([]byte("k"), Part{Count: true})
	early.Turn()
	must(s.Seal(frontier.Of(frontier.Range{Origin: 1, First: 1, Last: 601}), file))
	if late := s.Inspect([]byte("k")); len(late.Conflicts) != 600 {
		t.Errorf("%d conflicts after a seal", len(late.Conflicts))
	}
	if finish(t, file, early.Turn); early.Count != 600 {
		t.Errorf("%d conflicts across a seal", early.Count)
	}
}

func TestAPageOfConflictedEndsOnceItHasReadEnough(t *testing.T) {
	var keys []string
	for i := range 64 {
		keys = append(keys, fmt.Sprintf("k%02d", i))
	}
	s, file := longHistories(300, 100, keys...)
	for !s.Sort() {
	}
	var got []string
	for q := (Query{Listing: Conflicted, Match: glob.NewSet("*"), Limit: 100}); ; {
		search := s.BeginSearch(q)
		file.Reads.Store(0)
		if finish(t, file, search.Turn); file.Reads.Load() > searchWork/blockWork+200 {
			t.Errorf("a page read %d blocks", file.Reads.Load())
		}
		for _, e := range search.Page.Entries {
			got = append(got, string(e.Key))
		}
		if q.From = search.Page.Next; !search.Page.More {
			break
		}
	}
	if !slices.Equal(got, keys) {
		t.Errorf("the pages list %v", got)
	}
}

func TestARecallFollowsTheHistoryUntilASeal(t *testing.T) {
	s, file := longHistories(600, 7000, "k")
	key, sealed, later := []byte("k"), frontier.Dot{Origin: 1, Seq: 100}, frontier.Dot{Origin: 2, Seq: 1}
	r := s.BeginRecall(key, map[frontier.Dot]bool{sealed: true, later: true})
	if _, _, err := r.Losers(sealed); err != ErrNotRecalled {
		t.Fatalf("before any turn: %v", err)
	}
	finish(t, file, r.Turn)
	s.Apply(recordtest.Conflicts(later, 1, 50, "k"))
	for base, want := range map[frontier.Dot][]byte{sealed: recordtest.PastValue(99, 7000), later: recordtest.PastValue(0, 50)} {
		losers, _, err := r.Losers(base)
		if err != nil || !slices.EqualFunc(losers, [][]byte{want}, func(s record.Sibling, v []byte) bool { return bytes.Equal(s.Held(), v) }) {
			t.Errorf("%v has %d entries: %v", base, len(losers), err)
		}
	}
	if must(s.Seal(frontier.Of(frontier.Range{Origin: 2, First: 1, Last: 2}), file)); !r.Outdated() {
		t.Error("it has missed a seal")
	}
}

func TestNoTurnJudgesAllOfALongHistory(t *testing.T) {
	const count = 10 * turnEntries
	s, _ := longHistories(count, 8, "k")
	i := s.BeginInspection([]byte("k"), Part{Count: true})
	for done := false; !done; {
		before := i.Count
		if done = i.Turn(); i.Count-before > 2*turnEntries {
			t.Fatalf("one turn judged %d entries", i.Count-before)
		}
	}
	whole, n := s.Inspect([]byte("k")).Conflicts, count
	for part := (Part{Paged: true, Room: 300_000}); n > 0; {
		page := s.BeginInspection([]byte("k"), part)
		for !page.Turn() {
		}
		if n -= len(page.Conflicts); page.More != (n > 0) || !reflect.DeepEqual(page.Conflicts, whole[n:n+len(page.Conflicts)]) {
			t.Fatalf("a wrong page, with %d left", n)
		}
		part.After = page.Conflicts[0].Version
	}
	if r := s.BeginRecall([]byte("k"), map[frontier.Dot]bool{{Origin: 1, Seq: count}: true}); i.Count != count || r.work > 1 {
		t.Errorf("a count of %d, and a recall of one base decoded %d entries", i.Count, r.work)
	}
}
