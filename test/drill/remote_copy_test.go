package drill

import (
	"testing"

	"atoll/test/drill/check"
)

func TestOnlyTheHostsGeneratorRecordsEveryKey(t *testing.T) {
	// Each island has its first keeper, and then a keeper and a cache that differ from it in one key.
	r := reading{islands: [][]int{{0, 1, 2}, {3, 4, 5}}}
	for range r.islands {
		r.dumps = append(r.dumps, check.Dump{Fingerprint: "a", Entries: make([]check.Entry, 9)},
			check.Dump{Fingerprint: "b", Entries: make([]check.Entry, 1)}, check.Dump{Entries: make([]check.Entry, 1)})
	}
	r.keepOneCopy(func(node int) bool { return node == 1 })
	for node, want := range []int{9, 1, 1, 0, 1, 1} {
		if got := len(r.dumps[node].Entries); got != want {
			t.Errorf("node %d has %d entries; want %d", node, got, want)
		}
	}
	if r.dumps[3].Fingerprint != "a" {
		t.Error("the keeper without entries has lost the hash that it is compared by")
	}
}
