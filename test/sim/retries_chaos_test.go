package sim

import (
	"fmt"
	"sync/atomic"
	"testing"
)

func TestRetriesInStorms(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("slow")
	}
	var errands, saved, notSaved, resolved atomic.Int64
	t.Run("seed", func(t *testing.T) {
		for n := range (*seedCount + 1) / 2 {
			t.Run(fmt.Sprint(*firstSeed+n), func(t *testing.T) {
				t.Parallel()
				w, _, err := Chaos(FirstRetrySeed+*firstSeed+n, logWriter())
				if err == nil {
					err = w.CheckResolved()
				}
				if err != nil {
					t.Fatal(err)
				}
				if result, err := w.Settle(); err != nil || !result.OK() {
					t.Fatal(err, result.Violations)
				}
				errands.Add(int64(len(w.errands)))
				resolved.Add(int64(len(w.resolved)))
				for _, s := range w.record.Sequels {
					if s.Saved {
						saved.Add(1)
					} else {
						notSaved.Add(1)
					}
				}
			})
		}
	})
	t.Logf("%d uncertain writes; %d answers of saved and %d of not saved; %d conflicts resolved", errands.Load(), saved.Load(), notSaved.Load(), resolved.Load())
}
