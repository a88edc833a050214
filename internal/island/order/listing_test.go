package order

import (
	"math/rand/v2"
	"strings"
	"testing"

	"atoll/internal/data/glob"
	"atoll/internal/storage/store"
)

// Earlier releases differed over these.
func TestWhatIsListedOfAHashThatOneSideHasEnded(t *testing.T) {
	const expiredAtB = "b put hash f; b EXPIRE 1; b reads; a put hash f; "
	for story, want := range map[string][2]writeSet{
		expiredAtB + "a DEL; a meets b":               {0, 0},
		expiredAtB + "a DEL; a meets b; a put hash g": {4, 0},
		expiredAtB + "a put string; a meets b":        {4, 0},
		"c put hash g; a add hash g; c meets a; c add hash g; a meets c; a DEL; b add hash g; a meets b": {8, 2},
		"b add zset g; a add hash g; b meets a; a meets b":                                               {2, 1},
	} {
		x, problem := tell(strings.Split(story, ";"))
		if shown, _ := x.sites["a"].shown(); problem != "" || want != [2]writeSet{shown, x.sites["a"].conflicts()} {
			t.Errorf("%s shows %d and lists %d, want %d; %s", story, shown, x.sites["a"].conflicts(), want, problem)
		}
	}
}

// The members are conflicts, though none has a rival or is archived.
func TestAKeyWhoseMembersHaveLapsedIsAmongTheConflicted(t *testing.T) {
	x, _ := tell(strings.Split("a put hash f; b meets a; "+expiresAtA+"b put hash g; a meets b", ";"))
	for name, s := range map[string]*store.Store{"the host": x.sites["a"].store, "a new keeper": store.New()} {
		_ = x.sites["a"].store.Export(nil, s.Import)
		if !isAmongTheConflicted(s) || len(s.Inspect(mergedKey).Conflicts) == 0 {
			t.Errorf("%s does not list it, or has no conflicts: %v", name, s.Inspect(mergedKey).Conflicts)
		}
	}
}

func isAmongTheConflicted(s *store.Store) bool {
	for !s.Sort() {
	}
	page, err := s.Query(store.Query{Listing: store.Conflicted, Match: glob.NewSet("*"), Limit: 10})
	return err == nil && len(page.Entries) == 1
}

// A keeper that catches up by merges skips the states that its host has passed through.
func TestAKeeperListsAKeyWithConflictsHoweverManyStepsItSkips(t *testing.T) {
	t.Parallel()
	for seed := range *histories / 20 {
		r := rand.New(rand.NewPCG(seed, 2))
		x, _ := tell(nil)
		keepers := map[string]*store.Store{"a": store.New(), "b": store.New(), "c": store.New()}
		steps := randomTale(seed)
		for i := range steps {
			if r.IntN(3) == 0 { // the merge is cut short
				steps[i] = strings.Replace(steps[i], "meets", "glimpses", 1)
			}
			x.run(strings.Fields(steps[i]))
			host, keeper := x.sites[steps[i][:1]].store, keepers[steps[i][:1]]
			if r.IntN(4) == 0 {
				_ = host.Export(nil, keeper.Import)
			}
			for _, s := range []*store.Store{host, keeper} {
				if has := len(s.Inspect(mergedKey).Conflicts) > 0; has != isAmongTheConflicted(s) {
					t.Fatalf("seed %d: it has conflicts: %v, but the list differs (host: %v) after %s", seed, has, s == host, strings.Join(steps[:i+1], "; "))
				}
			}
		}
	}
}
