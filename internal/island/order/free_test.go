package order

import (
	"cmp"
	"strings"
	"testing"

	"atoll/internal/data/record"
)

func TestAConditionOnAMissingKeyNoticesAWriteThatHasBeenFreed(t *testing.T) {
	for _, before := range []string{"a reads", "a put string; a DEL; a settles; a frees"} {
		for _, between := range []string{"a reads", "a put string; a DEL", "a add string; a EXPIRE 1; a reads", "a put hash f; a DEL; a tidies"} {
			x, _ := tell(strings.Split(before, ";"))
			a := x.sites["a"]
			seen := cmp.Or(a.store.Inspect(mergedKey).Version, record.FirstMissing)
			for step := range strings.SplitSeq(between+"; a settles; a tidies; a settles; a frees; a frees", ";") {
				x.run(strings.Fields(step))
			}
			if a.store.State(mergedKey).Written() {
				t.Fatalf("the key was not freed after %q", between)
			}
			holds := func(kind record.Kind, version string) bool {
				a.do(record.Op{Kind: kind, Key: mergedKey, Cond: record.IfVersion, Match: []byte(version)})
				return a.results[0].Status != record.Outdated
			}
			if !holds(record.Require, "") || !holds(record.Require, a.store.Inspect(mergedKey).Version) {
				t.Errorf("after %q and %q, the empty or the present version does not hold", before, between)
			}
			if want := between == "a reads"; holds(record.Require, seen) != want || holds(record.Set, seen) != want {
				t.Errorf("after %q and %q, the version from between them holds: %v", before, between, !want)
			}
		}
	}
}
