package cache

import (
	"testing"
	"time"

	"atoll/internal/island/fresh"
)

func TestANewConnectionWaitsForWhatWasSavedBeforeIt(t *testing.T) {
	s := newSite(t, DefaultMemory)
	for _, n := range []*node{s.first, s.cache} {
		b, done := s.set("k", n.ID), false
		n.CatchUp(s.now, func() { done = true })
		if s.run(500 * time.Millisecond); done {
			t.Fatalf("%s lets it read without the write", n.ID)
		}
		s.feed(b, s.first)
		if s.run(5 * stepTime); !done {
			t.Fatalf("%s has the write, and still holds it", n.ID)
		}
		n.want("k", n.ID)
	}
}

func TestANewConnectionWithNoProofWaitsOutTheLease(t *testing.T) {
	s := newSite(t, DefaultMemory)
	s.cache.unproved, s.first.unproved = true, true
	s.run(stepTime)
	done := false
	s.cache.CatchUp(s.now, func() { done = true })
	for end := s.now + fresh.MaxAge; !done && s.now <= end; {
		s.run(stepTime)
	}
	if a := s.cache.begin(get("k"))(); !done || !a.Refusal.Given() {
		t.Errorf("the wait has ended: %v, and the read gets %+v", done, a)
	}
}

func TestAKeeperWhoseStandInIsSilentPeeksAtItsOwnCopy(t *testing.T) {
	s := newSite(t, DefaultMemory)
	s.first.from = Source{Node: "second", Whole: true, Keeps: true}
	s.set("k", "new", s.second)
	s.second.diedAt = s.now
	peek := get("k")
	peek.Peek = true
	asked := s.now
	if a := s.first.begin(peek)(); valueOf(a) != "old" || a.Age < s.now-asked || s.now-asked > patience {
		t.Errorf("after %v it gives %+v", s.now-asked, a)
	}
}

func TestAPeekCountsTheAgeOfTheAnswerThatItRemembers(t *testing.T) {
	s := newSite(t, DefaultMemory)
	s.cache.unproved, s.first.unproved = true, true
	s.run(time.Second)
	peek := get("k")
	peek.Peek = true
	for _, from := range []string{"its keeper", "its memory"} {
		if a := s.cache.begin(peek)(); valueOf(a) != "old" || a.Age < time.Second || a.Age > fresh.MaxAge {
			t.Errorf("a second after the last proof, from %s: %+v", from, a)
		}
	}
}
