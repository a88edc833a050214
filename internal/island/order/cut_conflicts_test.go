package order

import (
	"strings"
	"testing"

	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

const scoreRow, otherScoreRow = 3, 4

// The SET cannot take the member, which is still on its way. It gave that member's life a deadline first.
func TestAMemberThatExpiredBehindACutIsNoConflict(t *testing.T) {
	const a, b = 0, 1
	x := newIslands(2)
	x.Put(a, scoreRow, 1, 10, 0)
	x.Cut(b, a, otherScoreRow, 11)
	x.Expire(b, 13, 50)
	x.Put(b, 0, 2, 14, 0)
	x.RunChores(b, 16)
	x.RunChores(b, 100)
	if x.Merge(a, b, 101); x.Read(a, 103).Conflicts != 0 {
		t.Errorf("the key is %+v", x.Read(a, 103))
	}
}

// Site c has both values when it deletes the set. The first is a conflict unless c had replaced it.
func TestAnOldRowUnderANewDelIsJudgedOnlyOnceTheDelsRecordsHaveCome(t *testing.T) {
	const a, b, c = 0, 1, 2
	for replaced, want := range map[bool]int64{true: 2, false: 1} {
		x := newIslands(3)
		x.Put(c, scoreRow, 1, 10, 0)
		if x.Merge(a, c, 11); replaced {
			x.Put(c, scoreRow, 2, 13, 0)
		}
		x.Put(b, scoreRow, 4, 14, 0)
		x.Merge(c, b, 16)
		x.Delete(c, 17)
		x.Cut(b, c, otherScoreRow, 19)
		x.Merge(b, a, 20)
		x.RunChores(b, 22)
		x.Put(b, scoreRow, 8, 23, 0)
		early := x.Read(b, 25).Conflicts
		if x.Merge(b, c, 26); early != 0 || x.Read(b, 28).Conflicts != want {
			t.Errorf("replaced %v: it lists %d in the cut, and %d after the heal", replaced, early, x.Read(b, 28).Conflicts)
		}
	}
}

// The other site's value comes ahead of its record, and that site then replaces it.
func TestAConflictThatCameAheadOfACutMergeStaysListed(t *testing.T) {
	const a, b = 0, 1
	for _, row := range []int{0, scoreRow} {
		x := newIslands(2)
		x.Put(b, row, 1, 10, 0)
		x.Put(a, row, 2, 11, 0)
		x.Read(a, 13)
		x.Cut(a, b, row, 14)
		early := x.Read(a, 16).Conflicts
		x.Put(b, row, 4, 17, 0)
		if x.Merge(a, b, 19); early != 1 || x.Read(a, 20).Conflicts != 1+2 {
			t.Errorf("row %d: it lists %d in the cut, and %d after the heal", row, early, x.Read(a, 20).Conflicts)
		}
	}
}

// The first member comes back by a renewal. The second has lost to a value that then expires, and a third site has counted on it.
func TestAWriteToAMemberThatHasComeBackLeavesItsHistoryAlone(t *testing.T) {
	const a, b, c = 0, 1, 2
	for name, story := range map[string]func(x *islands){
		"renewed": func(x *islands) {
			x.Expire(b, 13, 50)
			x.Expire(c, 14, 900)
			x.Put(a, scoreRow, 2, 70, 0)
			x.Merge(a, b, 71)
			x.RunChores(a, 73)
		},
		"counted on": func(x *islands) {
			x.Delete(b, 13)
			x.Add(c, scoreRow, 2, 14, 0)
			x.Put(b, scoreRow, 4, 16, 0)
			x.Merge(b, c, 17)
			x.Put(b, scoreRow, 8, 19, 50)
			x.Delete(b, 20)
			x.Add(c, scoreRow, 16, 22, 0)
			x.Merge(a, b, 23)
		},
	} {
		x := newIslands(3).(*islands)
		x.Put(a, scoreRow, 1, 10, 0)
		x.Merge(b, a, 11)
		x.Merge(c, a, 11)
		story(x)
		listed := x.Read(a, 74).Conflicts
		x.Merge(a, c, 76)
		back := x.Read(a, 77)
		score := record.AppendScore(nil, float64(back.Values[scoreRow]))
		x.writeRow(a, scoreRow, 79, 0, record.ReplaceOp(nil, score))
		if after := x.Read(a, 80); listed == 0 || back.Values[scoreRow] == 0 || after.Values != back.Values || after.Conflicts != back.Conflicts {
			t.Errorf("%s: it listed %d; it had %v and listed %d once back, and %v and %d after the restore", name, listed, back.Values, back.Conflicts, after.Values, after.Conflicts)
		}
	}
}

func TestAMemberWrittenPastItsDeadlineStaysListedOnceItsLifeIsDropped(t *testing.T) {
	x, _ := tell(strings.Split("b put zset f; a meets b; "+expiresAtA+"b put zset f; a meets b; a tidies; a settles", ";"))
	a, tidier := x.sites["a"], new(store.Tidier)
	for range 8 {
		tidier.Retry()
		a.doAny(tidier.Next(a.store, 100, true))
		a.doAny(tidier.NextLives(a.store, 100, &record.Holders{Here: a.held}, a.held))
	}
	if a.conflicts() != 2 || a.store.State(mergedKey).HasLives() || a.store.OrphanCount() > 0 {
		t.Errorf("it lists %d, has lives: %v, and %d orphans", a.conflicts(), a.store.State(mergedKey).HasLives(), a.store.OrphanCount())
	}
}

// The count had seen the later of two removals of its member, which came ahead of its record. So it was the value.
func TestACountThatFollowedATombFromACutMergeIsNoConflictOnceDeleted(t *testing.T) {
	const a, b, c = 0, 1, 2
	x := newIslands(3)
	for i, at := range []int{b, a} {
		x.Add(at, scoreRow, 1<<i, 10+3*i, 0)
		x.Remove(at, scoreRow, 11+3*i)
	}
	x.Cut(b, a, scoreRow, 16)
	x.Cut(c, a, otherScoreRow, 17)
	x.Add(c, scoreRow, 4, 19, 0)
	x.Merge(c, b, 20)
	before := x.Read(c, 22)
	if x.Delete(c, 23); before.Values[scoreRow] != 4 || x.Read(c, 25).Conflicts != before.Conflicts {
		t.Errorf("it had %v and listed %d, and lists %d", before.Values, before.Conflicts, x.Read(c, 25).Conflicts)
	}
}

// Absent sites hold the first lives. Site b has the last from before it got its deadline.
func TestADeadlineOfADeletedLifeHoldsForAnotherSitesMember(t *testing.T) {
	const a, b = 0, 1
	x := newIslands(2)
	for n := range 5 {
		x.Put(a, scoreRow, 1, 10+100*n, 50+100*n)
	}
	x.Put(a, scoreRow, 2, 1000, 0)
	x.Merge(b, a, 1001)
	x.Expire(a, 1003, 2000)
	x.Delete(a, 1004)
	x.Put(a, scoreRow, 4, 1006, 1500)
	x.Put(b, otherScoreRow, 8, 1007, 0)
	if x.Merge(a, b, 1009); x.Read(a, 1010).Deadline != 2000 {
		t.Errorf("the deadline is %d", x.Read(a, 1010).Deadline)
	}
}
