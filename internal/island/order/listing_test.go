package order

import (
	"math/rand/v2"
	"strings"
	"testing"

	"atoll/internal/data/glob"
	"atoll/internal/data/level"
	"atoll/internal/storage/store"
)

// tellAt runs some steps with the mesh at a feature level, and gives site a.
func (x *tale) tellAt(mesh level.Level, steps string) *teller {
	for _, s := range x.sites {
		s.Level = mesh
		s.store.ListAt(mesh)
	}
	for step := range strings.SplitSeq(steps, ";") {
		x.run(strings.Fields(step))
	}
	return x.sites["a"]
}

// What level 1 wants was read from release 0.4.0, given the same records.
func TestConflictsAreListedAsByTheLastReleaseUntilTheLevelRises(t *testing.T) {
	const expiredAtB = "b put hash f; b EXPIRE 1; b reads; a put hash f; "
	for _, c := range []struct {
		steps         string
		before, after writeSet
	}{
		{expiredAtB + "a DEL; a meets b", 1, 1},
		{expiredAtB + "a put string; a meets b", 1, 0},
		{"c put hash g; a add hash g; c meets a; c add hash g; a meets c; a DEL; b add hash g; a meets b", 0, 2},
	} {
		x, _ := tell(nil)
		before := x.tellAt(1, c.steps).conflicts()
		if after := x.tellAt(2, "a reads").conflicts(); before != c.before || after != c.after {
			t.Errorf("%s lists %d and then %d, want %d and %d", c.steps, before, after, c.before, c.after)
		}
	}
}

func TestAConflictFromBeforeTheLevelRoseOutlastsTheNextWrite(t *testing.T) {
	x, _ := tell(nil)
	x.tellAt(1, "b put hash f; b EXPIRE 1; b reads; a put hash f; a DEL; a meets b")
	x.check("a")
	if got := x.tellAt(2, "a put hash g").conflicts(); got != 1 {
		t.Errorf("it lists %d", got)
	}
}

// The members are conflicts, though none has a rival or is archived.
func TestAKeyWhoseMembersHaveLapsedIsAmongTheConflicted(t *testing.T) {
	x, _ := tell(strings.Split("a put hash f; b meets a; b put hash g; a glimpses b; "+expiresAtA+"a meets b", ";"))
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

func TestOpenALostCountHasAnotherVersionThanInTheLastRelease(t *testing.T) {
	const in040 = "0000000000000000-0000000000000000-0000000000000000-0000000000000001-1@zset:67"
	x, _ := tell(nil)
	lost := x.tellAt(1, "b add zset g; a add hash g; b meets a; a meets b").store.Inspect(mergedKey).Conflicts
	if len(lost) != 1 || string(lost[0].Value) != "1" {
		t.Errorf("the conflicts are %+v", lost)
	} else if lost[0].Version == in040 {
		t.Error(ifMended)
	}
}
