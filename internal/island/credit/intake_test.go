package credit

import (
	"testing"
	"time"
)

const life = 2400 * time.Millisecond

// endFor has 1,000 writes of 100 bytes end each second, of which some run out of time.
func endFor(in *Intake, now *time.Duration, d time.Duration, timedOut int, epoch string) {
	for end := *now + d; *now < end; {
		*now += 100 * time.Millisecond
		in.Note(*now, Endings{Writes: 100, TimedOut: timedOut, SavedBytes: 100 * (100 - timedOut)}, epoch)
	}
}

func TestOnlyWritesThatGoOnFailingUnderOneHostAreAnOverload(t *testing.T) {
	in, now := &Intake{Life: life}, time.Minute
	for _, step := range []struct {
		lasts    time.Duration
		timedOut int
		epoch    string
		want     bool
	}{
		{5 * time.Second, 10, "1", false},
		{time.Second, 100, "1", false},
		{5 * time.Second, 100, "", false},
		{DrainLives * life, 50, "2", false}, // the split's backlog
		{life + life/5, 50, "2", true},
		{2 * life, 0, "2", false},
		{time.Second, 0, "", false},
		{1500 * time.Millisecond, 50, "3", false}, // that of an election in which no write ran out of time
		{time.Second, 0, "3", false},
		{life + life/5, 50, "3", true},
		{2 * life, 0, "3", false},
	} {
		if endFor(in, &now, step.lasts, step.timedOut, step.epoch); in.Overloaded(now, false) != step.want {
			t.Fatalf("wrong after %+v", step)
		}
	}
}

func TestTheWindowIsWhatIsSavedInTwoThirdsOfALife(t *testing.T) {
	in, now := &Intake{Life: life}, time.Minute
	endFor(in, &now, 10*time.Second, 50, "1")
	if window := in.Window(1 << 20); window < 78_000 || window > 84_000 || in.Window(5000) != 5000 {
		t.Errorf("it is %d bytes at 50,000 a second, and %d of an allowance of 5,000", window, in.Window(5000))
	}
}

func TestRefusalsWaitLongerOnlyWhenTheyFarOutnumberTheAdmitted(t *testing.T) {
	for each, want := range map[int][2]time.Duration{1: {LeastPause, LeastPause}, 4: {life / 4, life / 2}, 50: {life * 2 / 3, life * 2 / 3}} {
		in, pause := &Intake{Life: life}, time.Duration(0)
		for now := time.Duration(0); now < 5*time.Second; now += time.Millisecond {
			in.Count(now, false)
			for range each {
				pause = in.Count(now, true)
			}
		}
		if pause < want[0] || pause > want[1] {
			t.Errorf("with %d refusals for each admitted write, they wait %v", each, pause)
		}
	}
}

func TestABacklogThatAKeeperHoldsInOrderIsNoOverloadUntilItHasLasted(t *testing.T) {
	in, now := &Intake{Life: life}, time.Minute
	endFor(in, &now, life, 0, "1")
	for began := now; !in.Overloaded(now, false); {
		var e Endings
		e.Add(100, true, false, life/2, life)
		e.Add(100, false, true, life, life)
		now += 100 * time.Millisecond
		if in.Note(now, e, "1"); in.Overloaded(now, false) && now-began < (DrainLives-1)*life || now-began > (DrainLives+1)*life {
			t.Fatalf("overloaded after %v: %v", now-began, in.Overloaded(now, false))
		}
	}
}
