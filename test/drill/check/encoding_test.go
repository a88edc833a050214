package check

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestEncodingKeepsTheVerdict(t *testing.T) {
	for _, bug := range []bug{noBug, applyRefused, countTwice} {
		run := simulate(1, bug)
		want := Check(run)
		for _, s := range run.Sessions {
			data, _ := s.MarshalBinary()
			if len(data) > 1 && new(Session).UnmarshalBinary(data[:len(data)-1]) == nil {
				t.Error("a session that is cut short was accepted")
			}
			if err := s.UnmarshalBinary(data); err != nil {
				t.Fatal(err)
			}
		}
		got := Check(run)
		for i, tally := range want.Tallies {
			if got.Tallies[i].Broken != tally.Broken || got.Operations != want.Operations || got.Tally(OneHost) != want.Tally(OneHost) {
				t.Errorf("got %+v, want %+v", got.Tallies[i], tally)
			}
		}
	}
}

func FuzzSession(f *testing.F) {
	seed, _ := simulate(1, noBug).Sessions[0].MarshalBinary()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var s Session
		if s.UnmarshalBinary(data); s.Len() > len(data) {
			t.Errorf("%d operations from %d bytes", s.Len(), len(data))
		}
	})
}

func TestSkewedClocksRaiseNoFalseAlarm(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const skew = 80 * time.Millisecond
	skewed := func(seed uint64, bug bug) *Run {
		run, random := simulate(seed, bug), rand.New(rand.NewPCG(seed, 0))
		for _, s := range run.Sessions {
			offset := skew * time.Duration(2*random.IntN(2)-1)
			for op := range s.All() {
				if op.Start, op.End = op.Start+offset, op.End+offset; op.Due != 0 {
					op.Due += offset
				}
			}
		}
		return run
	}
	alarms, caught := 0, 0
	for seed := range *seeds / 3 {
		run, buggy := skewed(seed, noBug), skewed(seed, ignoreFreshness)
		alarms += len(Check(run).Violations)
		run.AllowSkew(skew)
		if result := Check(run); !result.OK() {
			t.Errorf("seed %d: %v", seed, result.Violations[0])
		}
		buggy.AllowSkew(skew)
		caught += int(Check(buggy).Tally(Fresh).Broken)
	}
	if alarms == 0 || caught == 0 {
		t.Errorf("%d alarms without the allowance, and %d stale reads caught with it; want some of each", alarms, caught)
	}
}
