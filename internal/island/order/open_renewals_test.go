package order

import (
	"strings"
	"testing"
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
