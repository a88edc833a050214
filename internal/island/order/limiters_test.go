package order

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// A window is the increments that some site has counted on together, and the deadline that the last of them has given.
type window struct {
	counts writeSet
	ends   int64
}

// slide has three sites count on two fields, and renew the key with each increment. It gives what the story shows and lists in the end,
// and what it should show. That follows from what each site had shown as it counted, and from no rule of merging.
func slide(kind string, r *rand.Rand) (story []string, shown, listed, want writeSet) {
	const length = 40
	x, _ := tell(strings.Split("a parts; b parts; c parts", ";"))
	run := func(steps ...string) {
		story = append(story, steps...)
		x.goOn(strings.Join(steps, ";"))
	}
	var windows []window
	for range 24 {
		site := string("abc"[r.IntN(3)])
		switch r.IntN(7) {
		case 0, 1:
			run(site + " meets " + string("abc"[r.IntN(3)]))
		case 2:
			run(fmt.Sprint(site, " waits ", 2*r.IntN(length/2)))
		case 3:
			run(site + " tidies")
		default:
			run(fmt.Sprint(site, " add ", kind, " ", "fg"[r.IntN(2):][:1]))
			counts, _ := x.sites[site].shown()
			if ends := x.sites[site].store.State(mergedKey).Deadline(); ends != 0 && ends <= x.now+2 { // it would end before its renewal
				return slide(kind, r)
			}
			run(fmt.Sprint(site, " EXPIRE ", length))
			next := []window{{counts, x.now + length}}
			for _, w := range windows {
				if w.counts&counts != 0 {
					next[0].counts |= w.counts
				} else {
					next = append(next, w)
				}
			}
			windows = next
		}
	}
	run("a meets b", "a meets c", "a reads")
	for _, w := range windows {
		if w.ends > x.now+2 {
			want |= w.counts
		}
	}
	shown, _ = x.sites["a"].shown()
	return story, shown, x.sites["a"].conflicts(), want
}

func TestASlidingLimiterOnAHashHasJustTheIncrementsThatWereRenewed(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"hash", "zset"} {
		for seed, found := uint64(0), 0; seed < *histories/3 && found < 3; seed++ {
			if story, shown, listed, want := slide(kind, rand.New(rand.NewPCG(seed, 7))); shown != want || listed != 0 {
				t.Errorf("it shows %b and lists %b, want %b, after %s", shown, listed, want, strings.Join(story, "; "))
				found++
			}
		}
	}
}
