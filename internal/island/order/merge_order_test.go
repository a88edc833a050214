package order

import (
	"slices"
	"strings"
	"testing"
)

// Three sites meet, and tidy in between. The first two know that the third is away, or have forgotten it, or have never heard of it.
const (
	thirdAway    = "; X parts; X meets Y; X tidies; X meets Z; X rejoins; X tidies"
	thirdUnknown = "; X meets Y; X tidies; X meets Z; X tidies"
)

// inEveryOrder gives the different writes that can be shown once the sites have met in some ways.
func inEveryOrder(t *testing.T, story string, ways ...string) (all []writeSet) {
	for _, way := range ways {
		all = append(all, inOrdersOf(t, story, way)...)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

func inOrdersOf(t *testing.T, story, tidyingBetween string) (all []writeSet) {
	for _, order := range []string{"abc", "acb", "bac", "bca", "cab", "cba"} {
		meetings := strings.NewReplacer("X", order[:1], "Y", order[1:2], "Z", order[2:]).Replace(tidyingBetween)
		x, problem := tell(strings.Split(story+meetings, ";"))
		if problem != "" {
			t.Errorf("%s, after %s", problem, story+meetings)
		}
		shown, _ := x.sites[order[:1]].shown()
		all = append(all, shown)
	}
	return all
}

// Site c has saved the write that was uncertain.
func TestADeleteBeatsItsUncertainWriteThoughAThirdSiteHasMadeTheKeyAnew(t *testing.T) {
	for _, kind := range []string{"hash", "set", "zset", "stream"} {
		story := strings.ReplaceAll("a put T f; c put T g; a DEL?; a waits 9; b put T h", " T", " "+kind)
		if got := inEveryOrder(t, story, thirdAway, thirdUnknown); !slices.Equal(got, []writeSet{4}) {
			t.Errorf("the %s shows %v, want 4", kind, got)
		}
	}
}

func TestTheOrderOfMeetingsDecidesNoMembersLoss(t *testing.T) {
	for story, want := range map[string]writeSet{
		// A chore would fold the heads that a third one ranks between, or drop one that beats it.
		"a put hash f; c put stream; b put hash g":                                          4,
		"a put zset f; c put zset g; b put hash h; c DEL":                                   0,
		"a put hash g; b put hash f; c meets a; a DEL; c put hash f; b DEL":                 0,
		"c put zset h; b put set h; a put set g; c meets b; b EXPIRE 3; b waits 9; b reads": 4,
		// A head loses, and the write that has replaced it wins.
		"b put set f; a DEL?; b put set h; a meets b; b put set g; a put set g": 2 + 4 + 8,
	} {
		if got := inEveryOrder(t, story, thirdAway, thirdUnknown); !slices.Equal(got, []writeSet{want}) {
			t.Errorf("%s gives %v, want %d", story, got, want)
		}
	}
}

// A head loses, and the write that has replaced it wins. Two sites that miss no other archive its members meanwhile.
var undoneLosses = map[string]struct{ want, orElse writeSet }{
	"c put stream; b settles; b put stream; a DEL?; c put stream":    {2 + 4, 4},
	"b put stream; a put zset f; b DEL; c meets b; b put zset g":     {2 + 4, 4},
	"a put set h; b put stream; c put set g; c meets a; c put set h": {8 + 4 + 1, 8 + 4},
}

func TestMembersThatHaveLostWaitForASiteThatIsAway(t *testing.T) {
	for story, c := range undoneLosses {
		if got := inEveryOrder(t, story, thirdAway); !slices.Equal(got, []writeSet{c.want}) {
			t.Errorf("%s gives %v, want %d", story, got, c.want)
		}
	}
}

func TestOpenTheOrderOfMeetingsWithAnUnknownSiteDecidesWhichMembersLose(t *testing.T) {
	for story, c := range undoneLosses {
		if got := inEveryOrder(t, story, thirdUnknown); !slices.Equal(got, []writeSet{c.orElse, c.want}) {
			t.Errorf("%s gives %v: if that is one result, %s", story, got, ifMended)
		}
	}
}

// Two sites that meet must end a key that is overdue or has no member between them, since apps may read it. They archive a lost count from nothing too.
func TestOpenAKeyThatEndsBetweenTwoMeetingsKeepsOtherMembers(t *testing.T) {
	for story, want := range map[string][]writeSet{
		"a add zset h; b put stream; c put zset g; c meets a; c put zset f":                                                                           {12, 13},
		"b put hash g; c put hash g; a meets c; a DEL; c remove hash g":                                                                               {0, 1},
		"a put zset f; b put zset f; a meets b; b EXPIRE 15; b meets a; a add zset g; c meets b; b add zset g; a waits 20; a reads; b reads; c reads": {0, 14},
	} {
		if got := inEveryOrder(t, story, thirdAway); !slices.Equal(got, want) {
			t.Errorf("%s gives %v: if that is one result, %s", story, got, ifMended)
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

const ifMended = "this bug is mended, so take it off the known issues"

func TestARenewalBringsBackWhatHasExpiredAtEachOfTwoSites(t *testing.T) {
	const story = "a put T f; a EXPIRE 9; b meets a; c meets a; b EXPIRE 999; c put T g; a waits 9; c reads; a put T h; "
	for _, kind := range []string{"hash", "set", "zset", "stream"} {
		for _, meetings := range []string{"a meets b; a put T i; a meets c", "a meets c; a put T i; a meets b", "a meets b; b meets a; b put T i; c meets b; a meets c"} {
			x, problem := tell(strings.Split(strings.ReplaceAll(story+meetings, " T", " "+kind), ";"))
			if shown, _ := x.sites["a"].shown(); problem != "" || shown != 15 {
				t.Errorf("after %q the %s shows %d; %s", meetings, kind, shown, problem)
			}
		}
	}
}

func TestARenewedHashThatWasEmptiedBringsNothingBack(t *testing.T) {
	const story = "a put hash f; a EXPIRE 9; b meets a; c meets a; b EXPIRE 999; c put hash g; a waits 9; c reads; a put hash h; a meets b; "
	x, problem := tell(strings.Split(story+"a remove hash f; a remove hash h; a put hash i; a meets c", ";"))
	if shown, _ := x.sites["a"].shown(); problem != "" || shown != 8 {
		t.Errorf("it shows %d; %s", shown, problem)
	}
}
