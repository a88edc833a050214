package record_test

import (
	"testing"

	"pgregory.net/rapid"

	"atoll/internal/data/record"
	"atoll/internal/data/record/recordtest"
)

func TestShortWaysGiveTheSameStatesAndValues(t *testing.T) {
	var joiner record.Joiner
	simple := 0
	rapid.Check(t, func(t *rapid.T) {
		steps := recordtest.Draw(t)
		for range 30 {
			a, b := drawState(t, steps), drawState(t, steps)
			s := joiner.Join(a, b)
			if want := record.Join(b, a); !same(s, want) {
				t.Fatalf("a Joiner gave %v, want %v", s, want)
			}
			if value, ok, shows := s.ByWinner(); show(s) != text(value, ok) || s.Shows() != shows {
				t.Fatalf("%v gave %s and %v, want %s and %v", s, show(s), s.Shows(), text(value, ok), shows)
			}
			if s.IsSimpleFork() {
				simple++
			}
		}
	})
	if t.Log(simple, "simple forks"); simple == 0 {
		t.Error("no state took the short way")
	}
}

func TestEarlierLivesThatHaveEndedNeedNoFullView(t *testing.T) {
	met := 0
	rapid.Check(t, func(t *rapid.T) {
		steps := recordtest.Draw(t)
		if rapid.Bool().Draw(t, "in time") {
			steps = recordtest.DrawInTime(t)
		}
		for _, step := range steps {
			for _, s := range []record.State{step.After, drawState(t, steps)} {
				if short, full := s.BothWays(); short != full {
					t.Fatalf("%v gives\n%s, and not\n%s", s, short, full)
				} else if short != "" {
					met++
				}
			}
		}
	})
	if met == 0 {
		t.Error("no state has taken the short way")
	}
}
