package order

import "testing"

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
