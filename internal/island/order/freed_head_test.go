package order

import (
	"testing"

	"atoll/internal/data/record"
)

func TestAStringsVersionDoesNotFallWhenAnotherHostFreesTheHeadUnderIt(t *testing.T) {
	for _, writes := range []string{
		"b put string s", "b add string s", "b DEL?", "b put string s;b add string s;b EXPIRE 9000", "b put string s;b EXPIRE 1;b waits 9;b add string s",
		"b put string s;b DEL;b put hash g", "b put set m", "a restore",
	} {
		x, _ := tell(nil)
		x.goOn("a put hash f;a DEL;a settles;a tidies;a settles;a frees")
		a, b := x.sites["a"], x.sites["b"]
		if a.store.State(mergedKey).Written() || !b.store.State(mergedKey).HasHead() {
			t.Fatalf("a has %v, and b has %v", a.store.State(mergedKey), b.store.State(mergedKey))
		}
		missing := b.store.Inspect(mergedKey).Version
		if writes == "a restore" {
			b.do(record.ReplaceOp(mergedKey, []byte("1")))
		} else {
			x.goOn(writes)
		}
		before := b.store.Inspect(mergedKey)
		x.goOn("b meets a")
		if after := b.store.Inspect(mergedKey); after.Version < before.Version || before.Version == missing || string(after.Value) != string(before.Value) {
			t.Errorf("after %q, the merge has taken it from %q at %s to %q at %s", writes, before.Value, before.Version, after.Value, after.Version)
		}
	}
}
