package order

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// glimpse is a merge that a split cuts short. A request has brought the other site's head, and none of its rows.
func (s *teller) glimpse(from *teller) {
	s.doSteps([]step{{op: record.Op{Kind: record.Read, Key: mergedKey}, carries: true, carried: from.store.State(mergedKey).Clone()}})
}

func (s *site) lacks(_ []byte, records frontier.Frontier) (coming, away frontier.Frontier) {
	return nil, records.Minus(s.held)
}

// tend is a chore that adds a row to a stream, as the joining of its runs does.
func (s *site) tend() {
	if s.store.State(mergedKey).Type() == record.TypeStream {
		s.doAny([]record.Op{{Kind: record.Tidy, Key: []byte("other")}, {Key: record.AppendRowKey(nil, record.TypeStream, mergedKey, "tail")}})
	}
}

// tellToTheHeal judges only the end, since a write may be out of sight while a merge is cut.
func tellToTheHeal(steps []string) (_ *tale, problem string) {
	const heal = "a meets b; a meets c; b meets a; c meets a; a meets b; a meets c; a reads; a tidies; a rejoins; a tidies; a tidies"
	x, _ := tell(slices.Concat([]string{"a parts", "b parts", "c parts"}, steps, strings.Split(heal, ";")))
	x.sites["b"].listed, x.sites["c"].listed = 0, 0
	return x, x.check("a")
}

func randomCutTale(seed uint64) (steps []string) {
	r := rand.New(rand.NewPCG(seed, 2))
	pick := func(choices string) string {
		all := strings.Split(choices, ",")
		return all[r.IntN(len(all))]
	}
	usual, sites := pick("hash,set,zset,stream,stream"), pick("a b,a b c")
	for _, site := range strings.Fields(sites) {
		if r.IntN(3) == 0 {
			steps = append(steps, site+" writes-off")
		}
	}
	for range 20 {
		site := func() string { return pick(strings.ReplaceAll(sites, " ", ",")) }
		step := pick("write,write,write,write,glimpses,glimpses,glimpses,meets,DEL,DEL,tends,tends,tidies,rare")
		switch step {
		case "write":
			step = pick("put,put,put,add,remove") + " " + usual + " " + pick("f,g,h")
		case "glimpses", "meets":
			step += " " + site()
		case "rare":
			step = pick("put string,put string,put hash f,put set,DEL?,EXPIRE 3,EXPIRE 999")
		}
		steps = append(steps, site()+" "+step)
	}
	return steps
}

func TestEverySavedWriteOutlastsCutMerges(t *testing.T) {
	t.Parallel()
	const parts = 4
	for part := range uint64(parts) {
		t.Run(fmt.Sprint(part), func(t *testing.T) {
			t.Parallel()
			for seed, found := part, 0; seed < *histories/20 && found < 10; seed += parts {
				if steps, problem := shortest(randomCutTale(seed), tellToTheHeal); problem != "" {
					t.Errorf("%s, after %s", problem, strings.Join(steps, "; "))
					found++
				}
			}
		})
	}
}

func TestADelInACutMergeLeavesTheUnseenAsConflicts(t *testing.T) {
	const tended = "a put stream; b meets a; b put stream; a glimpses b; a put stream; b glimpses a; b tends; "
	for story, listed := range map[string]writeSet{
		tended + "a DEL": 2,
		tended + "b tends; c meets b; c tends; a put string; a DEL; a put stream; a DEL": 2,
		// The head that site a has emptied loses.
		"a writes-off; a put hash g; b add hash h; a DEL; c put hash f; a glimpses b; a glimpses b": 2,
		// The head comes ahead of the history, which says that the member has lost.
		"a put zset f; b glimpses a; b DEL; a glimpses b; a add zset f":               1,
		"a put zset f; b glimpses a; b put string; b DEL; a glimpses b; a add zset f": 1,
	} {
		if x, problem := tellToTheHeal(strings.Split(story, ";")); problem != "" || x.sites["a"].listed&listed == 0 {
			t.Errorf("%s lists %d, want %d; %s", story, x.sites["a"].listed, listed, problem)
		}
	}
}

func TestAStreamWhoseRowsWereAllWrittenOffIsOnlyVacated(t *testing.T) {
	x, problem := tellToTheHeal(strings.Split("c writes-off; b add stream g; c glimpses b; c tidies", ";"))
	if shown, _ := x.sites["a"].shown(); shown != 1 || problem != "" {
		t.Errorf("it shows %d; %s", shown, problem)
	}
}

// Site b's last write adds no member, and stands on an add that the DEL has seen.
func TestAnUnseenMemberOutlastsADelBesideItsOwnSitesRenewal(t *testing.T) {
	for _, kind := range []string{" hash", " zset"} {
		for _, last := range []string{"b EXPIRE 999", "b remove T h", "b put T i; b remove T i"} {
			story := strings.ReplaceAll("b put T f; b put T h; a put T g; a glimpses b; a put T g; b glimpses a; "+last+"; a DEL", " T", kind)
			if _, problem := tellToTheHeal(strings.Split(story, ";")); problem != "" {
				t.Errorf("%s, after %s", problem, story)
			}
		}
	}
}
