package console

import (
	"strings"
	"testing"

	"atoll/internal/data/status"
)

func TestAKeeperThatIsNotReadyIsExplained(t *testing.T) {
	for standing, want := range map[string]string{"ready": "", "joined": "b is catching up.", "lapsed": "on trial for up to a minute"} {
		s := &status.Status{Nodes: []status.Node{{ID: "b", Reachable: true, Role: "keeper", Standing: standing}}}
		if got := Unsettled(s, true); !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("%s: got %q, want %q", standing, got, want)
		}
	}
}

// No node need be fetching anything yet.
func TestAnIslandIsUnsettledFromTheStartOfAMerge(t *testing.T) {
	if Unsettled(&status.Status{Merging: true}, true) == "" {
		t.Error("it is settled")
	}
}
