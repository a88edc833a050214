package order

import (
	"math/rand/v2"
	"strings"
	"testing"
)

// Each wants the increments that site a shows and lists at the end, as sums of their bits.
func TestCountsThatBeganAfterDifferentDeadlinesAddUp(t *testing.T) {
	short := func(s string) string {
		return strings.ReplaceAll("S add string; S EXPIRE 3; S waits 9; S reads; ", "S ", s+" ")
	}
	long := func(s string) string { return s + " add string; " + s + " EXPIRE 999; " }
	for _, c := range []struct {
		name, steps   string
		shown, listed writeSet
	}{
		{"both run", short("a") + short("b") + long("a") + long("b"), 4 + 8, 0},
		{"the later count has ended", short("a") + short("b") + long("a") + short("b"), 4, 0},
		{"the earlier count has ended", short("a") + short("b") + long("b") + short("a"), 4, 0},
		{"one is in its first window", long("a") + short("b") + long("b"), 1 + 4, 0},
		{"a third site counts on", short("a") + short("b") + long("a") + long("b") + "c meets a; a meets b; a add string; c add string; a meets c; ", 4 + 8 + 16 + 32, 0},
		{"the sum ends", short("a") + short("b") + long("a") + long("b") + "b meets a; " + short("b") + long("b"), 32, 0},
		{"one has ended what the other has renewed", short("a") + "a add string; b meets a; b EXPIRE 999; " + short("a") + long("a"), 2 + 4 + 8, 0},
		{"or has made lasting", "a put string; a EXPIRE 9; b meets a; b PERSIST; b add string; a waits 9; " + long("a"), 1 + 2 + 4, 0},
		{"and its new count has ended too", "a put string; a EXPIRE 9; b meets a; b PERSIST; a waits 9; " + short("a") + short("a"), 1, 0},
		{"the renewer had set the deadline that ended", "b add string; b EXPIRE 9; a meets b; b PERSIST; a waits 9; a add string; ", 1 + 2, 0},
		{"a third site counts on the renewed value", "a put string; a EXPIRE 9; b meets a; b PERSIST; c meets b; a waits 9; a add string; a meets b; a add string; c add string; a meets c; ", 1 + 2 + 4 + 8, 0},
	} {
		for _, end := range []string{"a meets b", "b meets a; b EXPIRE 999; a meets b"} {
			x, problem := tell(strings.Split(c.steps+end, ";"))
			if shown, _ := x.sites["a"].shown(); problem != "" || shown != c.shown || x.sites["a"].listed != c.listed {
				t.Errorf("%s: after %q it shows %d and lists %d, want %d and %d; %s", c.name, end, shown, x.sites["a"].listed, c.shown, c.listed, problem)
			}
		}
	}
}

func TestOnlyARenewalThatNoEndHasSeenKeepsACounter(t *testing.T) {
	const persisted = "a put string; a EXPIRE 9; b meets a; b PERSIST; "
	const renewedBriefly = "a put string; a EXPIRE 9; a EXPIRE 9; b meets a; b EXPIRE 99; a waits 9; a add string; a EXPIRE 999"
	for _, c := range []struct {
		name, steps   string
		shown, listed writeSet
		timed         bool
	}{
		{"PERSIST beats the new count's deadline", persisted + "a waits 9; a add string; a EXPIRE 999", 1 + 2, 0, false},
		{"each keeps its own deadline", renewedBriefly, 2, 0, true},
		{"until a write fuses them", renewedBriefly + "; a meets b; a add string", 1 + 2 + 4, 0, true},
		{"a deadline has replaced the PERSIST", persisted + "a meets b; b add string; a EXPIRE 1; a add string", 4, 0, false},
		{"and the other side has counted past that", persisted + "a meets b; a EXPIRE 1; b add string; a add string", 4, 1 + 2, false},
		{"a third site's renewal has run out there", "a add string; b meets a; c meets a; b add string; a EXPIRE 3; c EXPIRE 15; a waits 9; a add string; c waits 20; c reads; b meets c", 4, 0, false},
		{"the sum has ended", persisted + "a waits 9; a add string; a meets b; b add string; a EXPIRE 1; a add string", 8, 0, false},
	} {
		x, problem := tell(strings.Split(c.steps+"; a meets b; a waits 200; a reads", ";"))
		a := x.sites["a"]
		shown, _ := a.shown()
		if deadline := a.store.State(mergedKey).Deadline(); problem != "" || shown != c.shown || a.listed != c.listed || (deadline != 0) != c.timed {
			t.Errorf("%s: it shows %d until %d and lists %d, want %d and %d; %s", c.name, shown, deadline, a.listed, c.shown, c.listed, problem)
		}
	}
}

// An increment that counted twice would clear its bit, and so be lost.
func TestEveryIncrementOfALimiterIsAccountedFor(t *testing.T) {
	t.Parallel()
	choices := strings.Split("add string,add string,add string,add string,EXPIRE 3,EXPIRE 3,EXPIRE 15,EXPIRE 999,reads,reads,meets a,meets b,meets c", ",")
	for seed := range *histories / 5 {
		r, steps := rand.New(rand.NewPCG(seed, 4)), make([]string, 45)
		for i := range steps {
			steps[i] = string(rune('a'+r.IntN(3))) + " " + choices[r.IntN(len(choices)-3*(i%2))]
		}
		tales := [][]string{steps}
		if seed%4 == 0 { // also from a number that was set, and that one site has made lasting
			tales = append(tales, append(strings.Split("a put string; a EXPIRE 9; b meets a; c meets a; b PERSIST", ";"), steps...))
		}
		for _, steps := range tales {
			if steps, problem := shortest(append(steps, "a meets b", "a meets c", "a reads"), tell); problem != "" {
				t.Fatalf("%s, after %s", problem, strings.Join(steps, "; "))
			}
		}
	}
}

func TestACountThatHasExpiredAddsNothingToTheOtherSidesNext(t *testing.T) {
	for _, before := range []string{"", "a add string; a EXPIRE 3; b meets a; a waits 9; "} {
		for _, logged := range []string{"", "b reads; "} {
			story := before + "b add string; b EXPIRE 3; b waits 9; " + logged + "a add string; a EXPIRE 999; a meets b; a reads"
			x, problem := tell(strings.Split(story, ";"))
			if shown, _ := x.sites["a"].shown(); problem != "" || shown != 1<<(len(x.writes)-1) || x.sites["a"].listed != 0 {
				t.Errorf("after %s, it shows %d and lists %d; %s", story, shown, x.sites["a"].listed, problem)
			}
		}
	}
}
