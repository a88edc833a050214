package order

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"atoll/internal/data/record"
)

// runAs runs ops under an ID that stands for one command, as a script's does whatever it chooses to write.
func (in island) runAs(id string, ops ...record.Op) []record.Result {
	request := once(id, ops...)
	request[0].Value = []byte("command")
	return in.do(request...)[1:]
}

func (in island) number(key string) int64 {
	value, _ := in.store.Get(nil, []byte(key))
	n, _ := record.ParseInt(value)
	return n
}

// Each island moves its own amount to a tank of its choice.
func TestOneRunOfAnIDCountsWholeAndAnswersItsRepeats(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		islands := []island{newIsland(t, 1), newIsland(t, 2), newIsland(t, 3), newIsland(t, 4)}
		move := func(in island, amount int64) []record.Result {
			return in.runAs("id", incr("depot", -amount), incr(rapid.SampledFrom([]string{"a", "b", "c"}).Draw(r, "tank"), amount))
		}
		for i, in := range islands {
			move(in, 1<<(4*i))
		}
		for range rapid.IntRange(0, 6).Draw(r, "merges") {
			in := rapid.SampledFrom(islands).Draw(r, "island")
			in.learn(rapid.SampledFrom(islands).Draw(r, "from"))
			in.uncount()
		}
		in := islands[0]
		in.learn(islands[1:]...)
		in.uncount()
		tanks := []int64{in.number("a"), in.number("b"), in.number("c")}
		slices.Sort(tanks)
		if moved := move(in, 0)[1].Number; in.number("depot") != -moved || !slices.Equal(tanks, []int64{0, 0, moved}) {
			r.Fatalf("a repeat says that %d moved, but the depot has %d and the tanks %v", moved, in.number("depot"), tanks)
		}
	})
}

func TestTheRunOnTheLaterSetIsTheOneThatCounts(t *testing.T) {
	for later := range 2 {
		islands := []island{newIsland(t, 1), newIsland(t, 2)}
		islands[later].do(set("depot", "110"))
		islands[later].runAs("id", incr("depot", -110), incr("tank", 110))
		islands[1-later].runAs("id", incr("depot", -100), incr("tank", 100))
		in := islands[0]
		in.learn(islands[1])
		in.uncount()
		if again := in.runAs("id", incr("depot", 0), incr("tank", 0)); in.number("depot") != 0 || in.number("tank") != 110 || again[1].Number != 110 {
			t.Errorf("the depot has %d and the tank %d, and a repeat gets %+v", in.number("depot"), in.number("tank"), again)
		}
	}
}

func TestNoRunIsTakenBackForOneOfWhichOnlyTheNoteHasCome(t *testing.T) {
	best, in := newIsland(t, 1), newIsland(t, 2)
	best.runAs("id", incr("depot", -5), incr("a", 5))
	in.runAs("id", incr("depot", -5), incr("b", 5))
	if err := best.store.ExportNotes(nil, in.store.Import); err != nil {
		t.Fatal(err)
	}
	if in.uncount(); in.number("depot") != -5 || in.number("b") != 5 {
		t.Errorf("the depot has %d, and the tank %d", in.number("depot"), in.number("b"))
	}
}

func TestAConflictHasEachIDOnce(t *testing.T) {
	for name, then := range map[string]func(a, b, c island){
		"beside its winner": func(a, b, c island) { a.learn(b, c) },
		"in the history":    func(a, b, c island) { a.learn(b, c); a.do(incr("beds", 1)) },
		"in both":           func(a, b, c island) { a.learn(b); a.do(incr("beds", 1)); a.learn(c) },
		"corrected before":  func(a, b, c island) { b.learn(c); b.uncount(); a.learn(b) },
		"with one run replaced": func(a, b, c island) {
			b.do(set("beds", "100"))
			a.learn(b)
			a.do(set("beds", "100"))
			a.learn(c)
		},
	} {
		a, b, c := newIsland(t, 1), newIsland(t, 2), newIsland(t, 3)
		b.do(set("beds", "39"))
		b.do(incr("beds", 1))
		a.learn(b)
		c.learn(b)
		b.runAs("admit", incr("beds", -5))
		c.runAs("admit", incr("beds", -5))
		a.do(set("beds", "100"))
		then(a, b, c)
		a.uncount()
		listed := slices.DeleteFunc(a.store.Inspect([]byte("beds")).Conflicts, func(c record.Conflict) bool { return string(c.Value) == "100" })
		if len(listed) != 1 || string(listed[0].Value) != "35" {
			t.Errorf("%s: the conflicts are %+v", name, listed)
		}
		if ops, _ := a.store.BeginRecount().Next(nil); len(ops) > 0 {
			t.Errorf("%s: it is corrected again", name)
		}
	}
}

func TestManyCorrectionsLeaveACounterSmall(t *testing.T) {
	if size := correctedAndForked(t, 1, 2000).store.State([]byte("0")).Size(); size > 1000 {
		t.Errorf("it has %d bytes", size)
	}
}

func TestAnIDMayCountAsManyLongKeysAsATransactionMay(t *testing.T) {
	in, other := newIsland(t, 1), newIsland(t, 2)
	var ops []record.Op
	for i := range 800 {
		ops = append(ops, incr(fmt.Sprintf("%0220d", i), 1))
	}
	if len(in.runAs("id", ops...)) != len(ops) || len(other.runAs("id", ops...)) != len(ops) {
		t.Fatal("it was refused")
	}
	in.learn(other)
	if in.uncount(); in.number(string(ops[799].Key)) != 1 {
		t.Error("it counts twice")
	}
}

func TestALongBusySplitKeepsTheIDsOfItsStartAndItsEnd(t *testing.T) {
	if total := afterALongBusySplit(t, 0, 39); total != 2 {
		t.Errorf("the total is %d", total)
	}
}

// This is an expected failure; see docs/known-issues.md.
func TestOpenAnIDFromTheMiddleOfAnOverfullSplitCountsTwice(t *testing.T) {
	if total := afterALongBusySplit(t, 8); total == 2 {
		t.Log("expected failure: it counts twice")
	} else if total != 1 {
		t.Errorf("the total is %d", total)
	}
}

// afterALongBusySplit has both sides count one ID in each of some minutes, and gives the total.
func afterALongBusySplit(t *testing.T, resends ...int) int64 {
	const minutes, room = 40, 32 << 20 // each minute has 1 MB of notes
	in, other := newIsland(t, 1), newIsland(t, 2)
	swap := set("large", string(make([]byte, 60<<10)))
	swap.WantOld = true
	dropped := 0
	for minute := range minutes + 12 {
		now := time.Duration(minute) * time.Minute
		run := func(in island, ops []record.Op) { in.store.Apply(in.orderAt(t, now.Milliseconds(), ops)) }
		if slices.Contains(resends, minute) {
			run(in, once(fmt.Sprint(minute), incr("n", 1)))
			run(other, once(fmt.Sprint(minute), incr("n", 1)))
		}
		for i := 0; i < 16 && minute < minutes; i++ {
			run(in, once(fmt.Sprint(minute, "-", i), incr("meals", 1), swap))
		}
		dropped += in.store.HoldCounts(now, 0, room)
		in.store.ExpireNotes(now, 0)
	}
	own, _ := other.store.NoteBytes()
	other.learn(in)
	if other.uncount(); dropped == 0 {
		t.Error("no ID is said to be dropped")
	}
	if all, _ := other.store.NoteBytes(); all-own > 3<<20 {
		t.Errorf("%d bytes of old notes take the room of new IDs after the merge", all-own)
	}
	return other.number("n")
}
