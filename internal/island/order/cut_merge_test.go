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

// Each wants the writes that site a shows and lists in the end.
func TestADelInACutMergeErasesNothingUnseen(t *testing.T) {
	const tended = "a put stream; b meets a; b put stream; a glimpses b; a put stream; b glimpses a; b tends; "
	for story, want := range map[string][2]writeSet{
		tended + "a DEL": {2, 0},
		tended + "b tends; c meets b; c tends; a put string; a DEL; a put stream; a DEL":            {0, 2},
		"a writes-off; a put hash g; b add hash h; a DEL; c put hash f; a glimpses b; a glimpses b": {2 + 4, 0},
		"a put zset f; b glimpses a; b DEL; a glimpses b; a add zset f":                             {1 + 2, 0},
		"a put zset f; b glimpses a; b put string; b DEL; a glimpses b; a add zset f":               {4, 1},
	} {
		x, problem := tellToTheHeal(strings.Split(story, ";"))
		if shown, _ := x.sites["a"].shown(); problem != "" || want != [2]writeSet{shown, x.sites["a"].listed} {
			t.Errorf("%s shows %d and lists %d, want %d; %s", story, shown, x.sites["a"].listed, want, problem)
		}
	}
}

func TestAStreamWhoseRowsWereAllWrittenOffIsBackWithThem(t *testing.T) {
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

// The first member has come ahead of its record, and the second has not come.
func TestADelInACutMergeTakesJustTheMembersThatItShowed(t *testing.T) {
	for _, last := range []string{"b reads", "b EXPIRE 999", "b put T h; b remove T h"} {
		for _, kind := range []record.Type{record.TypeSet, record.TypeSortedSet} {
			for _, byParcel := range []bool{false, true} {
				typed := func(story string) string { return strings.ReplaceAll(story, " T", " "+kind.String()) }
				x, _ := tell(strings.Split(typed("a parts; b parts; b put T 1; b put T 2; a put T 4; a glimpses b"), ";"))
				a, row := x.sites["a"], record.AppendRowKey(nil, kind, mergedKey, "1")
				if ahead := x.sites["b"].store.State(row).Clone(); byParcel {
					a.store.Join([]record.Entry{{Key: row, State: ahead}})
				} else {
					a.doSteps([]step{{op: record.Op{Kind: record.Read, Key: row}, carries: true, carried: ahead}})
				}
				before, _ := a.shown()
				x.goOn(typed("a put T 8; b glimpses a; " + last + "; a DEL"))
				deleted, _ := a.shown()
				x.goOn("a meets b; a reads; a tidies")
				if after, _ := a.shown(); before != 1+4 || deleted != 0 || after&15 != 2 || a.conflicts() != 0 {
					t.Errorf("with %s, the %v shows %b, then %b, and after the merge %b, with the conflicts %b", last, kind, before, deleted, after, a.conflicts())
				}
			}
		}
	}
}

func TestAnExpiryInACutMergeMakesNoConflictOfTheMembersToCome(t *testing.T) {
	const cut = "a put T f; a EXPIRE 99; b meets a; b put T g; a glimpses b; "
	for _, kind := range []string{" hash", " set", " zset", " stream"} {
		for story, want := range map[string]writeSet{"b EXPIRE 999; a waits 99; a reads": 1 + 2, "a waits 99; a reads": 0} {
			x, problem := tellToTheHeal(strings.Split(strings.ReplaceAll(cut+story, " T", kind), ";"))
			if shown, _ := x.sites["a"].shown(); problem != "" || shown != want || x.sites["a"].listed != 0 {
				t.Errorf("after %s the%s shows %d and lists %d; %s", story, kind, shown, x.sites["a"].listed, problem)
			}
		}
	}
}

// Site a has the head that follows the removal, and not its tomb.
func TestACountInACutMergeOutlastsARemovalThatItsHeadKnew(t *testing.T) {
	for _, kind := range []string{" hash", " zset"} {
		for _, end := range []string{"b remove T g", "b DEL"} {
			story := strings.ReplaceAll("b put T f; b put T g; a meets b; b remove T f; "+end+"; a glimpses b; a add T f", " T", kind)
			x, problem := tellToTheHeal(strings.Split(story, ";"))
			if shown, _ := x.sites["a"].shown(); problem != "" || shown != 4 || x.sites["a"].listed != 0 {
				t.Errorf("%s shows %d and lists %d; %s", story, shown, x.sites["a"].listed, problem)
			}
		}
	}
}

func TestARemovalInACutMergeKeepsWhatHadLostToATombThatCameAhead(t *testing.T) {
	last := record.Op{Kind: record.Del, Key: record.AppendRowKey(nil, record.TypeHash, mergedKey, "g")}
	for end, ops := range map[string][]record.Op{"DEL": {{Kind: record.Del, Key: mergedKey}}, "SET": {{Key: mergedKey}}, "HDEL": {record.OpenOp(record.TypeHash, mergedKey, 1), last}} {
		x, _ := tell(strings.Split("a add hash f; b meets a; a put hash g; a add hash f; b remove hash f", ";"))
		a, b, row := x.sites["a"], x.sites["b"], record.AppendRowKey(nil, record.TypeHash, mergedKey, "f")
		a.store.Join([]record.Entry{{Key: row, State: b.store.State(row)}, {Key: mergedKey, State: b.store.State(mergedKey)}})
		a.do(ops...)
		if x.goOn("a tidies; a meets b; a tidies"); a.conflicts() != 1+4 {
			t.Errorf("after %s it lists %b", end, a.conflicts())
		}
	}
}
