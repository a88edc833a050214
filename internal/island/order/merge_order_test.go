package order

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"atoll/internal/data/record"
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
		"a put zset f; c put zset g; b put hash h; c DEL":                                   4,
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

// The first two to meet find that a member has lost, or that the key is overdue or has no member. The third then brings a write that bears on that.
func TestWhatTwoSitesFindBetweenThemDecidesNothing(t *testing.T) {
	for story, want := range map[string]writeSet{
		"c put stream; b settles; b put stream; a DEL?; c put stream":                                                                                 4,
		"b put stream; a put zset f; b DEL; c meets b; b put zset g":                                                                                  2 + 4,
		"a put set h; b put stream; c put set g; c meets a; c put set h":                                                                              8 + 4,
		"a add zset h; b put stream; c put zset g; c meets a; c put zset f":                                                                           8 + 4,
		"b put hash g; c put hash g; a meets c; a DEL; c remove hash g":                                                                               0,
		"a put zset f; b put zset f; a meets b; b EXPIRE 15; b meets a; a add zset g; c meets b; b add zset g; a waits 20; a reads; b reads; c reads": 2 + 4 + 8,
	} {
		if got := inEveryOrder(t, story, thirdAway, thirdUnknown); !slices.Equal(got, []writeSet{want}) {
			t.Errorf("%s gives %v, want %d", story, got, want)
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

func TestTheOrderOfMeetingsDecidesNoMemberAndNoDeadline(t *testing.T) {
	t.Parallel()
	for seed, found := uint64(0), 0; seed < *histories/10 && found < 5; seed++ {
		steps := slices.DeleteFunc(randomTale(seed)[:20], func(step string) bool { return strings.HasSuffix(step, "settles") || strings.HasSuffix(step, "frees") })
		story, ends := strings.Join(steps, "; "), map[string]bool{}
		for _, order := range []string{"abc", "acb", "bac", "bca", "cab", "cba"} {
			meetings := strings.NewReplacer("X", order[:1], "Y", order[1:2], "Z", order[2:]).Replace(thirdUnknown + "; X reads; X tidies")
			x, _ := tell(strings.Split(story+meetings, ";"))
			if s := x.sites[order[:1]]; s.store.State(mergedKey).Type() != record.TypeString {
				shown, _ := s.shown()
				ends[fmt.Sprint(shown, " until ", s.store.State(mergedKey).Deadline())] = true
			} else {
				ends["no collection"] = true
			}
		}
		if len(ends) > 1 {
			t.Errorf("%s ends as %v", story, ends)
			found++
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

func TestARenewedHashThatWasEmptiedBringsBackOnlyWhatNobodyHasRemoved(t *testing.T) {
	const story = "a put hash f; a EXPIRE 9; b meets a; c meets a; b EXPIRE 999; c put hash g; a waits 9; c reads; a put hash h; a meets b; "
	x, problem := tell(strings.Split(story+"a remove hash f; a remove hash h; a put hash i; a meets c", ";"))
	if shown, _ := x.sites["a"].shown(); problem != "" || shown != 2+8 {
		t.Errorf("it shows %d; %s", shown, problem)
	}
}
