package console

import (
	"testing"

	"atoll/internal/data/status"
)

func TestALevelIsRisingOnlyOnceAllNodesAreUpgraded(t *testing.T) {
	for want, l := range map[string]status.Level{
		"1":                                   {Mesh: 1, Bound: 1, Reads: 1},
		"1 of 2; this node can still go back": {Mesh: 1, Bound: 1, Reads: 2, Older: []string{"a"}},
		"0 of 1; this node cannot go back":    {Bound: 1, Reads: 1, Older: []string{"a"}},
		"1, rising to 2; this node can no longer go back": {Mesh: 1, Bound: 2, Reads: 2, Unbound: []string{"a"}},
	} {
		if got := featureLevel(l); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
