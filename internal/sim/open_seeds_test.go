package sim

import (
	"fmt"
	"testing"
)

// Each of these storms gives an old read or a low total; see journal/wrong-answers-of-the-last-sweep.md.
func TestOpenSeedsWithWrongAnswers(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, seed := range []uint64{411800587} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			_, err := runSeed(seed, (*storm).strains)
			bench{t: t}.expectFailure(err != nil, "%.300v", err)
		})
	}
}
