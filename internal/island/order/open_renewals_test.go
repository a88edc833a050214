package order

import (
	"fmt"
	"strings"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// Each test here shows a bug in docs/known-issues.md, and accepts only that failure.

func (x *tale) goOn(story string) {
	for step := range strings.SplitSeq(story, ";") {
		x.run(strings.Fields(step))
	}
}

func (s *site) raiseFloor() {
	s.do(s.store.Floor().Next(s.held, *s.stamp).Op())
	s.store.Holds(s.held)
}

// See journal/bugs/id-after-an-expired-count-stays-doubled.md.
func TestOpenAnIDCountsTwiceAfterAnExpiredCountUnderALaterFloor(t *testing.T) {
	for floorIsAhead, want := range map[bool]string{false: "1", true: "2"} {
		a, b, _ := threeIslands(t)
		for range 3 {
			a.raiseFloor()
		}
		b.meet(a)
		if b.store.Holds(b.held); floorIsAhead {
			a.raiseFloor()
		}
		b.once(countKey(1))
		a.do(countKey(4), expireSoon)
		a.do(endKey)
		a.once(countKey(1))
		a.meet(b)
		if a.correct(); a.text(mergedKey) != want {
			t.Errorf("floor ahead %v: the total is %q, not %s: if it is 1, %s", floorIsAhead, a.text(mergedKey), want, ifMended)
		}
	}
}

// See journal/bugs/del-after-a-cut-merge-erases-unseen-entries.md.
func TestOpenADeletedMemberFromACutMergeComesBackWithARenewal(t *testing.T) {
	for last, want := range map[string]writeSet{"b reads": 0, "b EXPIRE 999": 1} {
		x, _ := tell(strings.Split("a parts; b parts; b put set; b put set; a put set; a glimpses b", ";"))
		a, row := x.sites["a"], record.AppendRowKey(nil, record.TypeSet, mergedKey, "1")
		a.doSteps([]step{{op: record.Op{Kind: record.Read, Key: row}, carries: true, carried: x.sites["b"].store.State(row).Clone()}})
		before, _ := a.shown()
		x.goOn("a put set; b glimpses a; " + last + "; a DEL; a meets b; a reads; a tidies")
		if after, _ := a.shown(); before&1 == 0 || after&1 != want {
			t.Errorf("with %s it shows %b before the DEL and %b after: if the first member is gone, %s", last, before, after, ifMended)
		}
	}
}

// See journal/bugs/renewed-members-count-has-needless-conflicts.md.
func TestOpenARenewedMembersCountHasNeedlessConflicts(t *testing.T) {
	const renewed = "a add T; a EXPIRE 99; b meets a; c meets a; a parts; b parts; c parts; b EXPIRE 9999; a waits 99; a add T; "
	for name, c := range map[string]struct {
		steps         string
		shown, listed writeSet
	}{
		"a third site's conflict repeats the renewed count": {"c meets a; c add T; a EXPIRE 1; a add T; a meets b; a meets c", 1 + 8, 1 + 2 + 4},
		"a count has expired between two partings":          {"a parts; a EXPIRE 3; a waits 9; a reads; a add T; a meets b; a add T", 1 + 4 + 8, 2},
	} {
		for _, kind := range []string{" hash f", " zset f"} {
			x, _ := tell(strings.Split(strings.ReplaceAll(renewed+c.steps+"; a tidies; a settles; a tidies", " T", kind), ";"))
			if shown, _ := x.sites["a"].shown(); shown != c.shown || x.sites["a"].listed != c.listed {
				t.Errorf("%s, in a%s: it shows %d and lists %d: if that conflict is gone, %s", name, kind, shown, x.sites["a"].listed, ifMended)
			}
		}
	}
}

// Each other site adds a field, which expires there. See journal/bugs/third-sites-expired-members-stayed-gone.md.
func TestOpenARenewedHashLacksAFieldAfterTwentyIslandsHaveMerged(t *testing.T) {
	for others, want := range map[int]bool{3: true, 20: false} {
		x, _ := tell(strings.Split("b parts; c parts", ";"))
		x.sites["a"].site = newSite(99, &x.now) // a head keeps the ranges of the lowest logs
		each := func(story string) {
			for i := range others {
				x.goOn(strings.ReplaceAll(story, "S", fmt.Sprint("s", i)))
			}
		}
		for i := range others {
			x.sites[fmt.Sprint("s", i)] = &teller{site: newSite(frontier.Origin(10+i), &x.now), heardOf: map[*toldDeadline]bool{}}
		}
		x.goOn("a put hash f; a EXPIRE 500; b meets a; c meets a")
		each("S meets a; S put hash S")
		x.goOn("b EXPIRE 9999; c put hash g; a waits 500; a reads; c reads")
		each("S reads; a meets S")
		x.goOn("a put hash h; a meets b; a put hash i; a meets c; a tidies")
		if _, members := x.sites["a"].shown(); members["g"] != want || !members["f"] || x.sites["a"].conflicts() != 0 {
			t.Errorf("with %d others it has %v, and lists %d: if it has g, %s", others, members, x.sites["a"].conflicts(), ifMended)
		}
	}
}
