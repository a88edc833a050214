package record

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
)

// adopt passes the op and its loser through their encodings, as a host does.
func adopt(t *testing.T, s State, archived []Sibling, c Conflict, w Write) (State, []Sibling, Status) {
	t.Helper()
	op, ok := AdoptOp([]byte("k"), c)
	if !ok {
		t.Fatalf("refused %+v", c)
	}
	next, hidden, result := s.Adopt(ReadOp(wire.NewReader(op.Append(nil))), archived, w)
	for i := range hidden {
		var writer Coder
		r := wire.NewReader(writer.AppendSibling(nil, &hidden[i]))
		if archived = append(archived, (&Coder{Origins: writer.Origins}).ReadSiblings(r, 1)...); r.Done() != nil {
			t.Fatalf("%+v does not decode", hidden[i])
		}
	}
	return next, archived, result.Status
}

func TestAdoptedConflictsReadAsTheOriginals(t *testing.T) {
	var seq uint64
	at := func(origin frontier.Origin) Write {
		seq++
		return Write{frontier.Dot{Origin: origin, Seq: seq}, int64(100 * seq), Writer(origin)}
	}
	after := func(s State, origin frontier.Origin, ops ...Op) State {
		for _, op := range ops {
			s, _, _ = s.Apply(op, at(origin))
		}
		return s
	}
	set, huge := Op{Kind: Set, Value: []byte("40")}, Op{Kind: Incr, Delta: math.MinInt64}
	counter := after(State{}, 1, set, Op{Kind: Incr, Delta: -3})
	merged := counter
	for _, s := range []State{after(State{}, 2, huge), after(State{}, 3, huge), after(State{}, 4, set, Op{Kind: Del}), after(State{}, 5, set), after(State{}, 6, set)} {
		merged = Join(merged, s)
	}
	want := merged.Conflicts(nil)

	var restored State
	var archived []Sibling
	for _, status := range []Status{Applied, Skipped} {
		for _, c := range want {
			var got Status
			if restored, archived, got = adopt(t, restored, archived, c, at(9)); got != status {
				t.Fatalf("%+v: status %d, want %d", c, got, status)
			}
		}
	}
	if _, exists := restored.Value(nil); exists || len(want) != 4 || !reflect.DeepEqual(restored.Conflicts(archived), want) {
		t.Fatalf("got %+v, want %+v", restored.Conflicts(archived), want)
	}
	if got := Join(after(restored, 9, set), counter).Conflicts(archived); !reflect.DeepEqual(got, want) {
		t.Fatalf("with the original counter too: %+v", got)
	}
	others := slices.DeleteFunc(slices.Clone(want), func(c Conflict) bool { return c.Version == counter.Version() })
	if both := Join(restored, counter); !both.SameVersion(counter) || len(others) != 3 || !reflect.DeepEqual(both.Conflicts(archived), others) {
		t.Fatalf("with the original counter as the only write: %s and %+v", both.Version(), both.Conflicts(archived))
	}

	for _, c := range want {
		_, dismissal, _ := restored.Dismiss(archived, c.Version, at(9))
		if _, _, status := adopt(t, restored, []Sibling{dismissal}, c, at(9)); status != Skipped {
			t.Errorf("%+v came back after its dismissal", c)
		}
	}
	if next, history, _ := adopt(t, counter, nil, want[0], at(9)); !reflect.DeepEqual(next, counter) || !reflect.DeepEqual(next.Conflicts(history), want[:1]) {
		t.Error("a loser that is later than its key's value was not listed, or changed the key")
	}
	own := counter.winner().conflict()
	if _, _, status := adopt(t, counter, nil, own, at(9)); status != Skipped {
		t.Error("a key's value became its conflict")
	}
}

func TestAdoptOpRefusesWhatWouldNotDecode(t *testing.T) {
	const zero, one, top = "0000000000000000", "0000000000000001", "ffffffffffffffff"
	for _, c := range []Conflict{
		{Stamp: 1, Version: "junk"},
		{Stamp: 0, Version: zero + "-" + zero + "-" + zero + "-" + zero},
		{Stamp: 1, Version: one + "-" + one + "-" + top + "-" + zero},
		{Stamp: 2, Version: one + "-" + one + "-" + one + "-" + zero},
		{Stamp: -1, Version: zero + "-" + zero + "-" + zero + "-" + one, Value: []byte("1")},
		{Stamp: 1, Version: one + "-" + zero + "-" + one + "-" + one, Value: []byte("1")},
		{Stamp: 1, Version: one + "-" + one + "-" + one + "-" + top, Value: []byte("1")},
		{Stamp: 1, Version: one + "-" + one + "-" + one + "-" + one, Value: []byte("text")},
		{Stamp: lastStamp + 1, Version: one + "-" + one + "-" + one + "-" + one, Value: []byte("1")},
	} {
		if _, ok := AdoptOp(nil, c); ok {
			t.Errorf("took %+v", c)
		}
	}
}

func TestACounterFromAnOlderBackupGetsItsWholeVersion(t *testing.T) {
	const rank = "0000000000000001-0000000000000002-0000000000000003-0000000000000004"
	w := Write{Dot: frontier.Dot{Origin: 9, Seq: 1}, Stamp: 100}
	s, archived, _ := adopt(t, State{}, nil, Conflict{Version: rank, Stamp: 5, Value: []byte("-7")}, w)
	want := s.Conflicts(archived)
	if len(want) != 1 || want[0].Version != rank+"--7" || string(want[0].Value) != "-7" {
		t.Fatalf("got %+v", want)
	}
	// Another island's backup has other increments on that base. It must not push these out.
	for _, version := range []string{rank, rank[:len(rank)-1] + "5"} {
		w.Dot.Seq++
		if s, archived, _ := adopt(t, s, archived, Conflict{Version: version, Stamp: 6, Value: []byte("8")}, w); !reflect.DeepEqual(s.Conflicts(archived), want) {
			t.Errorf("%s left %+v", version, s.Conflicts(archived))
		}
	}
	if _, ok := AdoptOp(nil, Conflict{Version: rank + "-7", Stamp: 5, Value: []byte("8")}); ok {
		t.Error("took a value that is not its version's")
	}
}

// Counters that began with an increment have one base in every mesh, so this mesh's is not the backup's.
func TestACounterFromAnotherMeshIsListedBesideThisOnes(t *testing.T) {
	at := func(origin frontier.Origin, seq uint64) Write {
		return Write{frontier.Dot{Origin: origin, Seq: seq}, 100, 0}
	}
	theirs, _, _ := State{}.Apply(Op{Kind: Incr, Delta: 700}, at(1, 1))
	ours, _, _ := State{}.Apply(Op{Kind: Incr, Delta: 1}, at(2, 1))
	winner, _, _ := State{}.Apply(Op{Kind: Set, Value: []byte("50")}, at(3, 1))
	backedUp, merged := theirs.winner().conflict(), Join(winner, ours)
	want := []Conflict{backedUp, ours.winner().conflict()}
	for _, before := range []State{ours, winner, merged} {
		_, archived, _ := adopt(t, before, nil, backedUp, at(3, 2))
		if _, _, again := adopt(t, merged, archived, backedUp, at(3, 3)); again != Skipped || !reflect.DeepEqual(merged.Conflicts(archived), want) {
			t.Fatalf("got %+v, want %+v", merged.Conflicts(archived), want)
		}
		for i, c := range want {
			_, dismissal, _ := merged.Dismiss(archived, c.Version, at(3, 4))
			if got := merged.Conflicts(append(archived, dismissal)); !reflect.DeepEqual(got, want[1-i:2-i]) {
				t.Errorf("dismissing %s left %+v", c.Value, got)
			}
		}
	}
}

func TestACounterThatHasGrownSinceItsBackupIsNotListedAgain(t *testing.T) {
	at := func(origin frontier.Origin, seq uint64) Write {
		return Write{frontier.Dot{Origin: origin, Seq: seq}, 100 + int64(origin), Writer(origin)}
	}
	merged, _, _ := State{}.Apply(Op{Kind: Set, Value: []byte("50")}, at(1, 1))
	var backups []Conflict
	for origin := frontier.Origin(2); origin < 5; origin++ {
		counter, _, _ := State{}.Apply(Op{Kind: Incr, Delta: int64(origin)}, at(origin, 1))
		merged = Join(merged, counter)
		backups = append(backups, merged.Conflicts(nil)[0])
	}
	_, dismissal, _ := merged.Dismiss(nil, backups[2].Version, at(9, 1))
	rewritten, hidden, _ := merged.Apply(Op{Kind: Set}, at(9, 2))
	for _, c := range backups[:2] {
		for _, dismissals := range [][]Sibling{nil, {dismissal}} {
			_, _, live := adopt(t, merged, dismissals, c, at(9, 3))
			if _, _, archived := adopt(t, rewritten, append(dismissals, hidden...), c, at(9, 3)); live != Skipped || archived != Skipped {
				t.Errorf("with %d dismissals, %s is listed again", len(dismissals), c.Value)
			}
			other := c
			other.Stamp--
			if _, _, status := adopt(t, merged, dismissals, other, at(9, 3)); status != Applied {
				t.Errorf("with %d dismissals, another mesh's %s is left out", len(dismissals), c.Value)
			}
		}
	}
}

// The third site's increment has replaced the write by which the backup's counter would be known.
func TestACounterThatAThirdSiteCountedOnIsNotListedAgain(t *testing.T) {
	at := func(origin frontier.Origin) Write {
		return Write{frontier.Dot{Origin: origin, Seq: 1}, 100 + int64(origin), Writer(origin)}
	}
	set, _, _ := State{}.Apply(Op{Kind: Set, Value: []byte("50")}, at(1))
	counter, _, _ := State{}.Apply(Op{Kind: Incr, Delta: 3}, at(2))
	grown, _, _ := counter.Apply(Op{Kind: Incr, Delta: 4}, at(3))
	backup, merged := Join(set, counter).Conflicts(nil)[0], Join(set, grown)
	_, dismissal, _ := merged.Dismiss(nil, merged.Conflicts(nil)[0].Version, at(4))
	unrelated, _, _ := State{}.Apply(Op{Kind: Incr, Delta: 5}, at(2))
	for _, dismissals := range [][]Sibling{nil, {dismissal}} {
		_, _, own := adopt(t, merged, dismissals, backup, at(5))
		if _, _, other := adopt(t, merged, dismissals, Join(set, unrelated).Conflicts(nil)[0], at(5)); own != Skipped || other != Applied {
			t.Errorf("with %d dismissals, its own earlier stage is %v, and another mesh's counter %v", len(dismissals), own, other)
		}
	}
}

func TestAConflictIsAdoptedFromAMeshWhoseClockWasSetBack(t *testing.T) {
	const version = "0000000000000009-0000000000000001-0000000000000001-0000000000000000"
	op, ok := AdoptOp(nil, Conflict{Stamp: 4, Version: version, Value: []byte("v")})
	if loser, _ := op.loser(frontier.Dot{}); !ok || loser.version() != version || loser.Stamp != 9 {
		t.Errorf("it gave %v, %v", loser, ok)
	}
}

// No tally is left as the backup had it.
func TestOpenADismissedCounterThatTwoSitesCountedOnIsListedAgain(t *testing.T) {
	at := func(origin frontier.Origin, seq uint64) Write {
		return Write{frontier.Dot{Origin: origin, Seq: seq}, 100 + int64(origin), Writer(origin)}
	}
	set, _, _ := State{}.Apply(Op{Kind: Set, Value: []byte("50")}, at(1, 1))
	counter, _, _ := State{}.Apply(Op{Kind: Incr, Delta: 3}, at(2, 1))
	grown, _, _ := counter.Apply(Op{Kind: Incr, Delta: 4}, at(2, 2))
	grown, _, _ = grown.Apply(Op{Kind: Incr, Delta: 5}, at(3, 1))
	merged := Join(set, grown)
	_, dismissal, _ := merged.Dismiss(nil, merged.Conflicts(nil)[0].Version, at(4, 1))
	if _, _, status := adopt(t, merged, []Sibling{dismissal}, Join(set, counter).Conflicts(nil)[0], at(5, 1)); status != Applied {
		t.Error("it is skipped: this bug is mended, so take it off the known issues")
	}
}
