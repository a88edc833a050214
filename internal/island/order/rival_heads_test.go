package order

import (
	"slices"
	"strings"
	"testing"
)

// afterTale gives site a, and the writes that it shows.
func afterTale(t *testing.T, steps string) (*teller, writeSet) {
	x, problem := tell(strings.Split(steps, ";"))
	if problem != "" {
		t.Fatal(problem)
	}
	shown, _ := x.sites["a"].shown()
	return x.sites["a"], shown
}

func TestAStringsDelBeatsOnlyEarlierAdds(t *testing.T) {
	const start = "a put T f; b put string; b DEL; "
	for _, c := range []struct {
		types, steps  string
		shown, listed writeSet
	}{
		{"set zset stream", start + "a put T g; a meets b", 4, 1},
		{"set zset", start + "a put T g; a meets b; a put T h; b add string; a meets b", 4 + 8, 1 + 16},
		{"set zset", start + "a put T g; b add string; a meets b", 4, 1 + 8},
		{"set zset stream", start + "a meets b", 0, 1},
		{"hash", start + "a put T g; a meets b", 0, 1 + 4},
	} {
		for kind := range strings.FieldsSeq(c.types) {
			for _, end := range []string{"", "; a tidies; a settles; a tidies"} {
				steps := strings.ReplaceAll(c.steps, " T", " "+kind) + end
				if a, shown := afterTale(t, steps); shown != c.shown || a.listed != c.listed {
					t.Errorf("%s: it shows %d and lists %d, want %d and %d", steps, shown, a.listed, c.shown, c.listed)
				}
			}
		}
	}
}

func TestAHeadWithNoMemberLeftGivesNoDeadline(t *testing.T) {
	for steps, timed := range map[string]bool{
		"b remove zset f": true, "b remove zset f; b remove zset g": true, "b EXPIRE 5000; b PERSIST": true,
		"b put zset i; b remove zset f": false, "c meets b; c put zset i; b meets c; b remove zset f": false,
	} {
		for _, empties := range []string{"a DEL", "a remove zset f; a remove zset g; a remove zset j"} {
			a, _ := afterTale(t, "a put zset f; a put zset g; a put zset j; b meets a; "+steps+"; "+empties+"; a put zset h; a EXPIRE 999; a meets b")
			if deadline := a.store.State(mergedKey).Deadline(); (deadline != 0) != timed {
				t.Errorf("after %s and %s, the deadline is %d", steps, empties, deadline)
			}
		}
	}
}

// One site archives the renewal before it hears of c's increment, which has ended there. That site lists it too, as soon as it has it.
func TestARenewedIncrementIsListedThoughItsRenewalHasGoneToTheHistory(t *testing.T) {
	const steps = "Y put string; Q meets Y; c meets Y; Q EXPIRE 999; Y put string; c add string; c EXPIRE 3; Y meets Q; c waits 9; c reads; Q meets c; Y add string; a meets b"
	for renewer, archiver := range map[string]string{"a": "b", "b": "a"} {
		if a, _ := afterTale(t, strings.NewReplacer("Q", renewer, "Y", archiver).Replace(steps)); a.listed != 1+4 {
			t.Errorf("if %s has renewed it, a lists %d", renewer, a.listed)
		}
	}
}

// In each, site a lists a loser, and then gets a third site's write of its key.
func TestAMemberThatHasLostStaysListed(t *testing.T) {
	for steps, listed := range map[string]writeSet{
		"a put hash f; c meets a; c put hash f; b put string; a meets b; a meets c":                          1 + 2,
		"c put hash g; a add hash g; c meets a; c add hash g; a meets c; a DEL; b add hash g; a meets b":     2,
		"a put hash f; c meets a; c DEL; b put string; a meets b; a meets c":                                 1,
		"c put hash f; a put hash f; b meets c; b meets a; c put hash f; b DEL; a meets c; a meets b":        1 + 2 + 4,
		"a put hash g; c put hash g; a meets c; c DEL; " + expiresAtA + "a meets c":                          1,
		"b put set; a put set; b DEL?; a EXPIRE 15; a meets b; c put stream; a waits 20; a reads; a meets c": 2,
	} {
		if a, _ := afterTale(t, steps); a.listed != listed {
			t.Errorf("%s lists %d, want %d", steps, a.listed, listed)
		}
	}
}

// Archiving the loser 1 must not take the increment on it for the write of a forgotten node.
func TestACountOnAListedMemberStaysItsValue(t *testing.T) {
	if _, shown := afterTale(t, "a settles; b put zset f; a put zset f; a meets b; b add zset f; a DEL; a meets b"); shown != 1+4 {
		t.Errorf("it shows %d", shown)
	}
}

func TestOnlyMembersThatWereShownTogetherAreRivalsAfterAnExpiry(t *testing.T) {
	const again = "a meets b; a tidies; " + expiresAtA + "a put T g; " + expiresAtA + "a tidies"
	for steps, listed := range map[string]writeSet{
		"a put T f; b put T f; " + expiresAtA:                                                     0,
		"b put T f; a put T f; " + expiresAtA:                                                     0,
		"a put T f; b put T f; " + expiresAtA + "a put T h; ":                                     0,
		"a put T f; b put T f; ":                                                                  1,
		"a put T f; c meets a; c EXPIRE 999; b put T f; " + expiresAtA + "a meets b; a meets c; ": 1,
	} {
		for _, kind := range []string{" hash", " zset"} {
			if a, _ := afterTale(t, strings.ReplaceAll(steps+again, " T", kind)); a.listed != listed {
				t.Errorf("%s lists %d of a%s, want %d", steps, a.listed, kind, listed)
			}
		}
	}
}

func TestALostCountersConflictKeepsItsVersionWhileANodeIsAway(t *testing.T) {
	const lost = "a parts; a put hash g; b meets a; b add hash f; a DEL; a meets b; a tidies"
	versions := func(steps string) (all []string) {
		a, _ := afterTale(t, steps)
		for _, c := range a.store.Inspect(mergedKey).Conflicts {
			all = append(all, c.Version)
		}
		return all
	}
	if before, after := versions(lost), versions(lost+"; a put hash h; a DEL"); len(before) != 1 || !slices.Equal(before, after) {
		t.Errorf("the versions %v became %v", before, after)
	}
}

func TestACountThatHadLostInItsRowKeepsItsVersionAfterItsHeadLoses(t *testing.T) {
	const lost = "c add hash f; a put hash f; a meets c"
	before, _ := afterTale(t, lost)
	after, _ := afterTale(t, lost+"; b put string; a meets b; a tidies")
	version, got := before.store.Inspect(mergedKey).Conflicts[0].Version, after.store.Inspect(mergedKey).Conflicts
	if len(got) != 2 || got[1].Version != version {
		t.Errorf("the conflicts are %+v, and want %s once", got, version)
	}
}

// Site c has begun the hash later by itself. Site a has deleted only the first, and b has both.
func TestAnEditOfAFieldGoesWithTheHashThatTheFieldWasIn(t *testing.T) {
	for edit, listed := range map[string]writeSet{"b add hash f": 1 + 8, "b put hash f": 8} {
		a, shown := afterTale(t, "a put hash f; a put hash g; b meets a; c put hash h; b meets c; a DEL; "+edit+"; a meets b")
		if shown != 4 || a.listed != listed {
			t.Errorf("after %s it shows %d and lists %d", edit, shown, a.listed)
		}
	}
}
