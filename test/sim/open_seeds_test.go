package sim

import (
	"fmt"
	"testing"
)

// Each of these storms gives a wrong answer; see journal/bugs/sweeps-of-0.4.md.
func TestOpenSeedsWithWrongAnswers(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for _, seed := range []uint64{530002039, 530006535} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			_, err := runSeed(seed, (*storm).strains)
			bench{t: t}.expectFailure(err != nil, "%.300v", err)
		})
	}
}
