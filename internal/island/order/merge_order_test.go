package order

import (
	"slices"
	"strings"
	"testing"
)

// inEveryOrder gives the different writes that can be shown once three sites have met, each tidying in between.
func inEveryOrder(t *testing.T, story string) (all []writeSet) {
	for _, order := range []string{"abc", "acb", "bac", "bca", "cab", "cba"} {
		meetings := strings.NewReplacer("X", order[:1], "Y", order[1:2], "Z", order[2:]).Replace("; X meets Y; X tidies; X meets Z; X tidies")
		x, problem := tell(strings.Split(story+meetings, ";"))
		if problem != "" {
			t.Errorf("%s, after %s", problem, story+meetings)
		}
		shown, _ := x.sites[order[:1]].shown()
		all = append(all, shown)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// Site c has saved the write that was uncertain.
func TestADeleteBeatsItsUncertainWriteThoughAThirdSiteHasMadeTheKeyAnew(t *testing.T) {
	for _, kind := range []string{"hash", "set", "zset", "stream"} {
		story := strings.ReplaceAll("a put T f; c put T g; a DEL?; a waits 9; b put T h", " T", " "+kind)
		if got := inEveryOrder(t, story); !slices.Equal(got, []writeSet{4}) {
			t.Errorf("the %s shows %v, want 4", kind, got)
		}
	}
}

// Tidying makes a head's loss final, though the third site's would have undone it.
func TestOpenTheOrderOfMeetingsDecidesWhichMembersLose(t *testing.T) {
	for story, want := range map[string][]writeSet{
		"a put hash f; c put stream; b put hash g":                    {4, 1 + 4},
		"a put zset f; c put zset g; b put hash h; c DEL":             {0, 1},
		"c put stream; b settles; b put stream; a DEL?; c put stream": {4, 2 + 4},
	} {
		if got := inEveryOrder(t, story); !slices.Equal(got, want) {
			t.Errorf("%s gives %v: if that is one result, this bug is mended, so take it off the known issues", story, got)
		}
	}
}

func TestAMemberThatHadExpiredIsNoRivalOfOneThatIsDeleted(t *testing.T) {
	const expires = "a put hash f; a EXPIRE 1; a reads; "
	for _, story := range []string{"b put hash f; " + expires, expires + "b put hash f; ", "a put zset f; b put zset f; " + expiresAtA} {
		if x, problem := tell(strings.Split(story+"a meets b; a tidies; a DEL; a tidies", ";")); problem != "" || x.sites["a"].listed != 0 {
			t.Errorf("%s lists %d; %s", story, x.sites["a"].listed, problem)
		}
	}
}
