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

// Each wants the increments that site a shows and lists at the end, as sums of their bits.
func TestARenewedCountIsWholeBesideOneThatHasBegunSince(t *testing.T) {
	const ends, parted = "a EXPIRE 3; a waits 9; a reads; ", "a parts; b parts; c parts; "
	const idle = "a put T; a EXPIRE 99; a waits 9; a settles; " + parted
	const renewed = "b meets a; c meets a; b EXPIRE 999; "
	for _, c := range []struct {
		name, types, steps string
		shown, listed      writeSet
	}{
		{"the split is unnoticed", "string hash zset", "a put T; " + renewed + "a add T; " + ends + "a add T; a meets b", 1 + 2 + 4, 0},
		{"it was only renewed", "string hash zset", parted + "a put T; " + renewed + ends + "a add T; a meets b", 1 + 2, 0},
		{"both had counted", "string hash zset", parted + "a add T; " + renewed + "a add T; b add T; " + ends + "a add T; a meets b", 15, 0},
		{"the renewer merges", "string hash zset", parted + "a add T; " + renewed + "a add T; b add T; " + ends + "a add T; b meets a; b add T; a meets b", 31, 0},
		{"it had expired before the split", "string hash zset", "a add T; " + ends + "a add T; " + parted + renewed + "a add T; " + ends + "a add T; a meets b", 2 + 4 + 8, 0},
		{"later counts have expired", "string hash zset", parted + "a put T; " + renewed + "a add T; " + strings.Repeat(ends+"a add T; ", 3) + "a meets b", 1 + 2 + 16, 0},
		{"the new count has expired too", "string", parted + "a put T; " + renewed + "a add T; " + ends + "a add T; " + ends + "a meets b", 1 + 2, 0},
		{"a third site has let it expire", "string", parted + "a put T; a EXPIRE 9; " + renewed + "c add T; a waits 9; c reads; a add T; a meets c; a add T; a meets b", 15, 0},
		{"and comes last", "string", parted + "a put T; a EXPIRE 9; " + renewed + "c add T; a waits 9; c reads; a add T; a meets b; a add T; a meets c", 15, 0},
		{"a third site has a new count too", "string hash zset", parted + "a put T; a EXPIRE 15; " + renewed + "c add T; a add T; a waits 15; c add T; a add T; a meets b; a add T; a meets c", 63, 0},
		{"it was idle while the floor rose", "string hash zset", idle + "b EXPIRE 999; b add T; a waits 99; a add T; a meets b", 1 + 2 + 4, 0},
		{"and nobody has renewed that", "string hash zset", idle + "a waits 99; a add T; b add T; c rejoins; c add T; a meets b; a add T; a meets c", 2 + 4 + 8 + 16, 0},
		{"nobody has renewed it", "string hash zset", parted + "a put T; a EXPIRE 9; b meets a; a add T; a waits 9; a add T; b add T; a meets b", 4 + 8, 0},
		{"the other side only counts on", "string hash zset", parted + "a add T; b meets a; " + ends + "a add T; b add T; a meets b", 2, 1 + 4},
		{"it only writes another member", "hash", parted + "a add T; b meets a; " + ends + "a add T; b put hash g; a meets b", 2, 1 + 4},
		{"it counts on under an older, longer deadline", "string hash zset", parted + "a add T; a EXPIRE 999; b meets a; " + ends + "a add T; b add T; a meets b", 2, 1 + 4},
		{"which it had set itself", "string hash zset", parted + "b add T; b EXPIRE 999; a meets b; " + ends + "a add T; b add T; a meets b", 2, 1 + 4},
		{"it renews that deadline", "string hash zset", parted + "b add T; b EXPIRE 999; a meets b; b EXPIRE 999; " + ends + "a add T; b add T; a meets b", 7, 0},
		{"it only sets the member", "hash zset", parted + "a add T; b meets a; " + ends + "a add T; b put T; a meets b", 2, 4},
		{"a renewal follows an edit", "hash", parted + "a add T; " + renewed + ends + "a add T; c put hash g; a meets c; a put hash h; a meets b", 15, 0},
		{"later counts have expired among partings", "hash zset", parted + "a put T; " + renewed + "a add T; " + strings.Repeat(ends+"a add T; a parts; ", 3) + "a meets b; a add T", 1 + 2 + 16 + 32, 0},
		{"it is renewed in two splits, and not written between them", "hash zset",
			parted + "a put T; " + renewed + "a add T; " + ends + "a add T; a meets b; " + parted + renewed + ends + "a add T; a meets b", 15, 0},
		{"the sum of both sides' counts expires", "string hash zset", parted + "a add T; " + renewed + "b add T; " + ends + "a add T; a meets b; " + ends + "a reads", 0, 0},
		{"a conflict outlasts the new count", "hash zset", parted + "a add T; b meets a; " + ends + "a add T; b add T; a meets b; " + ends + "a reads", 0, 1 + 4},
		{"the sum expires", "string hash zset", parted + "a put T; " + renewed + "a add T; " + ends + "a add T; a meets b; " + ends + "a add T; b meets a; a meets b", 8, 0},
		{"the sum loses", "hash", parted + "a put T; b meets a; b EXPIRE 999; " + ends + "a add T; a meets b; a tidies; c put string; a meets c", 4, 1 + 2},
		{"the field is set anew", "hash zset", parted + "a put T; " + renewed + ends + "a add T; a put T; a meets b", 4, 1},
	} {
		for kind := range strings.FieldsSeq(c.types) {
			steps := strings.Split(strings.ReplaceAll(c.steps, " T", " "+kind+" f"), ";")
			for _, then := range []string{"a tidies", "a settles", "a tidies"} {
				steps = append(steps, then)
				x, problem := tell(steps)
				if shown, _ := x.sites["a"].shown(); problem != "" || shown != c.shown || x.sites["a"].listed != c.listed {
					t.Errorf("%s, in a %s: after %q it shows %d and lists %d, want %d and %d; %s", c.name, kind, then, shown, x.sites["a"].listed, c.shown, c.listed, problem)
					break
				}
			}
		}
	}
}

// lacksWhatWasRenewed has site b renew a count, while the others count on and let it expire. It fails unless the
// merge shows every increment from before the first expiry, and lists none.
func lacksWhatWasRenewed(kind string, three bool, r *rand.Rand) (story, problem string) {
	add := " add " + kind + " f"
	steps := []string{"a" + add, "a EXPIRE 99", "b meets a", "c meets a", "a parts", "b parts", "c parts", "b EXPIRE 9999"}
	site := func(of string) string {
		if !three {
			of = strings.TrimSuffix(of, "c")
		}
		return string(of[r.IntN(len(of))])
	}
	first := 1 + r.IntN(5)
	for range first {
		steps = append(steps, site("abc")+add)
	}
	steps = append(steps, "a waits 99", "a reads", "c reads")
	for range r.IntN(12) {
		steps = append(steps, site("ac")+[]string{add, add, add, " EXPIRE 1", " meets " + site("ac"), " tidies"}[r.IntN(6)])
	}
	steps = append(steps, "a waits 9", "a reads", "c reads")
	for range r.IntN(4) {
		steps = append(steps, site("abc")+[]string{add, " meets " + site("abc"), " meets " + site("abc")}[r.IntN(3)])
	}
	steps = append(steps, "a meets b", "a meets c", "a tidies", "a settles", "a tidies")
	x, problem := tell(steps)
	want := writeSet(1)<<(1+first) - 1
	shown, _ := x.sites["a"].shown()
	whole := shown&want == want && x.sites["a"].listed&want == 0
	if kind != "string" && three { // the rest may be a conflict, or have ended with a later deadline of the key
		whole = (shown|x.sites["a"].listed)&want == want || shown == 0 && x.sites["a"].listed&1 != 0
	}
	if problem == "" && !whole {
		problem = fmt.Sprintf("it shows %b and lists %b, want %b", shown, x.sites["a"].listed, want)
	}
	return strings.Join(steps, "; "), problem
}

func TestARenewedCountIsWholeInEveryOrderOfMeetings(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"string", "hash", "zset"} {
		for seed, found := uint64(0), 0; seed < *histories/50 && found < 3; seed++ {
			if story, problem := lacksWhatWasRenewed(kind, seed%2 == 0, rand.New(rand.NewPCG(seed, 5))); problem != "" {
				t.Errorf("%s, after %s", problem, story)
				found++
			}
		}
	}
}

// countInWindows has a limiter count 1 in each of some windows.
func countInWindows(windows int, before string) string {
	return strings.Repeat(before+"a EXPIRE 1; a add string; ", windows)
}

func TestALimiterDoesNotGrowWithItsWindows(t *testing.T) {
	for name, gone := range map[string]func(x *tale) record.Gone{
		"all are here": func(x *tale) record.Gone { return x.sites["a"].Gone },
		"a node has left with its first window": func(x *tale) record.Gone {
			told := x.sites["a"].held
			return func(births []frontier.Dot, _ frontier.Dot) bool { return !slices.ContainsFunc(births, told.Has) }
		},
	} {
		size := func(windows int) int {
			x, _ := tell([]string{"a add string"})
			x.sites["a"].Gone = gone(x)
			x.goOn(countInWindows(windows, "b meets a; c meets a; a meets b; a meets c; ") + "a reads")
			return x.sites["a"].store.State(mergedKey).Size()
		}
		if few, many := size(4), size(40); many != few {
			t.Errorf("while %s, it grows from %d bytes to %d", name, few, many)
		}
	}
}

// Site b leaves between some partings of other nodes, while one node is away all the time.
func keepsAnIncrementAmongPartings(before, after int) bool {
	story := "a add string; " + countInWindows(before, "a parts; ") + "a EXPIRE 999; b meets a; a parts; b PERSIST; a add string; " + countInWindows(1+after, "a parts; ")
	x, _ := tell(strings.Split(story+"a meets b", ";"))
	shown, _ := x.sites["a"].shown()
	return shown&(1<<(before+1)) != 0
}

func TestARenewedCountOutlastsOtherPartings(t *testing.T) {
	for _, n := range [][2]int{{15, 30}, {30, 15}, {16, 16}, {25, 25}} {
		if !keepsAnIncrementAmongPartings(n[0], n[1]) {
			t.Errorf("an increment is lost between %v partings", n)
		}
	}
}

// Both sides run the ID, and one of the runs has expired until the merge.
func TestAnIDCountsOnceInARenewedCount(t *testing.T) {
	for name, count := range map[string]func(int64) []record.Op{
		"field":  countField,
		"string": func(by int64) []record.Op { return []record.Op{{Kind: record.Incr, Key: mergedKey, Delta: by}} },
	} {
		for first := range 2 {
			now := int64(1000)
			sites := []*site{newSite(1, &now), newSite(2, &now)}
			a, b := sites[0], sites[1]
			a.do(count(1)...)
			b.merge(a)
			for _, s := range []*site{sites[first], sites[1-first]} {
				s.Roll = newIsland(t, 9).Roll
				s.do(record.Once(nil, []byte("id"), count(100))...)
			}
			b.do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 999})
			a.do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 1})
			a.do(count(10)...)
			_ = b.store.ExportNotes(a.held, a.store.Import) // nothing is on a disk
			a.merge(b)
			for range 3 {
				ops, _ := a.store.BeginRecount().Next(a.held)
				a.doAny(ops)
			}
			if got, _ := (&teller{site: a}).shown(); got != 111 {
				t.Errorf("the %s is %d, not 111", name, got)
			}
		}
	}
}

// Only one island ever writes, so nothing renews what has gone. The others bring old copies back, and take turns as its host.
func TestNoCountWakesWithoutARenewal(t *testing.T) {
	t.Parallel()
	for seed := range *histories / 10 {
		r, host := rand.New(rand.NewPCG(seed, 6)), "a"
		kind := []string{"string f", "hash f", "zset f"}[seed%3]
		choices := []string{"add " + kind, "add " + kind, "add " + kind, "put " + kind, "EXPIRE 1", "EXPIRE 1", "DEL", "remove " + kind,
			"put hash g", "parts", "rejoins", "packs", "tidies", "settles", "frees", "meets b", "meets c", "moves"}
		x, _ := tell(nil)
		var story []string
		var was, gone writeSet
		for range 45 {
			steps := []string{host + " " + choices[r.IntN(len(choices))]}
			if next := string("abc"[r.IntN(3)]); strings.HasSuffix(steps[0], "moves") {
				steps[0], host = next+" meets "+host, next
			}
			for _, step := range append(steps, host+" reads") {
				story = append(story, step)
				x.run(strings.Fields(step))
			}
			shown, _ := x.sites[host].shown()
			if gone, was = gone|was&^shown, shown; shown&gone != 0 {
				t.Fatalf("%b is back, after %s", shown&gone, strings.Join(story, "; "))
			}
		}
	}
}

// Site c takes over from a between the expiry and the new count.
func TestAnIdleRenewedCounterAddsToANewHostsCount(t *testing.T) {
	const story = "a put string; a EXPIRE 99; a waits 9; a settles; b PERSIST; a waits 99; a reads; c meets a; c parts; c add string; c meets b"
	x, problem := tell(strings.Split(story, ";"))
	if shown, _ := x.sites["c"].shown(); problem != "" || shown != 1+2 || x.sites["c"].listed != 0 {
		t.Errorf("it shows %d and lists %d; %s", shown, x.sites["c"].listed, problem)
	}
}
