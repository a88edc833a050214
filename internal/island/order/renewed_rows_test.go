package order

import (
	"fmt"
	"strings"
	"testing"

	"atoll/internal/data/frontier"
)

// Each wants the increments that site a shows and lists at the end, as sums of their bits.
func TestARenewalBringsBackOnlyTheCountThatItSaw(t *testing.T) {
	const parted = "a parts; b parts; c parts; "
	const renewed = "a add T; a EXPIRE 99; b meets a; c meets a; " + parted + "b EXPIRE 9999; a waits 99; a add T; "
	const again = "; b meets a; " + parted + "b EXPIRE 9999; " + expiresAtA + "a add T; a meets b"
	for name, c := range map[string]struct {
		steps         string
		shown, listed writeSet
	}{
		"an edit follows two changes of deadline": {parted + "b add T; b EXPIRE 99; a meets b; a EXPIRE 999; a EXPIRE 3; a waits 9; a add T; b add T; a meets b", 2, 1 + 4},
		"an earlier split has left a conflict":    {"a add T; b meets a; " + parted + expiresAtA + "a add T; b add T; a meets b" + again, 2 + 8, 1 + 4},
		"it had expired twice in that split":      {"a add T; b meets a; " + parted + "b EXPIRE 999; " + expiresAtA + "a add T; a parts; " + expiresAtA + "a add T; a meets b" + again, 1 + 4 + 8, 0},
		"it had expired once":                     {"a add T; b meets a; " + parted + "b EXPIRE 999; " + expiresAtA + "a add T; a meets b" + again, 1 + 2 + 4, 0},
		"a count has expired between partings":    {renewed + "a parts; a EXPIRE 3; a waits 9; a reads; a add T; a meets b; a add T", 1 + 4 + 8, 0},
		"a third site has counted on that one":    {renewed + "c meets a; c add T; a EXPIRE 3; a waits 9; a add T; a meets b; a meets c", 1 + 8, 0},
		"and has done so past its deadline":       {renewed + "c meets a; a EXPIRE 3; a waits 9; c add T; a add T; a meets b; a meets c", 1 + 8, 2 + 4},
	} {
		for _, kind := range []string{" hash f", " zset f"} {
			x, problem := tell(strings.Split(strings.ReplaceAll(c.steps+"; a tidies; a settles; a tidies", " T", kind), ";"))
			if shown, _ := x.sites["a"].shown(); problem != "" || shown != c.shown || x.sites["a"].listed != c.listed {
				t.Errorf("%s, in a%s: it shows %d and lists %d, want %d and %d; %s", name, kind, shown, x.sites["a"].listed, c.shown, c.listed, problem)
			}
		}
	}
}

// Each other site adds a field, which expires there.
func TestARenewedHashHasTheFieldsOfAnyNumberOfIslands(t *testing.T) {
	for _, others := range []int{3, 20, 50} {
		x, _ := tell(strings.Split("b parts; c parts", ";"))
		x.sites["a"].site = newSite(99, &x.now)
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
		if _, members := x.sites["a"].shown(); len(members) != others+4 || x.sites["a"].conflicts() != 0 {
			t.Errorf("with %d others it has %v, and lists %d", others, members, x.sites["a"].conflicts())
		}
	}
}

func TestARemovalOfAMemberOutlastsTheCountThatFollowsIt(t *testing.T) {
	const removed = "b put T; a meets b; b add T; a remove T; a add T; a add T; "
	for _, kind := range []string{" hash f", " zset f"} {
		for _, then := range []string{expiresAtA, expiresAtA + "a tidies; ", "a DEL; a tidies; "} {
			steps := strings.ReplaceAll(removed+then+"a add T; a meets b; a tidies; a settles; a tidies", " T", kind)
			if a, shown := afterTale(t, steps); shown != 16 || a.listed != 1+2 {
				t.Errorf("%s shows %d and lists %d", steps, shown, a.listed)
			}
		}
	}
}

// Site b's write is past a deadline that it then moves. Site a has archived it in between.
func TestAnArchivedMemberOfALifeThatWasOverrunStaysListed(t *testing.T) {
	const story = "b add zset f; a meets b; " + expiresAtA + "b put zset f; a meets b; a tidies; b EXPIRE 3; b waits 9; b reads; a meets b; b meets a; b add zset f"
	if x, problem := tell(strings.Split(story, ";")); problem != "" || x.sites["b"].listed != 2 {
		t.Errorf("it lists %d; %s", x.sites["b"].listed, problem)
	}
}

// The winner has expired at site b, which therefore shows the loser. Site a has deleted both before that.
func TestAConflictFromBeforeADelIsListedWhereItsWinnerHadExpired(t *testing.T) {
	for _, end := range []string{"a DEL", "a put string"} {
		x, _ := tell(nil)
		x.goOn("b put hash f; a put hash f; a EXPIRE 30; b meets a; a meets b; " + end + "; b waits 40; b reads; b meets a")
		if listed := x.sites["b"].conflicts(); listed != 1 {
			t.Errorf("after %s it lists %d", end, listed)
		}
	}
}
