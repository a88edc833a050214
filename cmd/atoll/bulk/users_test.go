package bulk

import (
	"slices"
	"strings"
	"testing"

	"atoll/internal/api/server"
)

func TestAnOldBackupPinsNoNodesOwnPassword(t *testing.T) {
	for name, c := range map[string]struct {
		inMesh, onNode, want string
		noted                bool
	}{
		"through the same node":       {"on nopass", "on #a", "on nopass #x", false},
		"through another":             {"on nopass", "on #b", "on nopass #x", true},
		"the mesh has that password":  {"on nopass #a", "on #b #a", "on #a #x", false},
		"the node has none to go for": {"on nopass", "on nopass", "on #a #x", true},
	} {
		noted := false
		got := unpinned(strings.Fields("on #a #x"), strings.Fields(c.inMesh), strings.Fields(c.onNode), func(string) { noted = true })
		if strings.Join(got, " ") != c.want || noted != c.noted {
			t.Errorf("%s: %q, with a note: %v", name, got, noted)
		}
	}
}

func TestAnOldBackupsUserGainsNoNewWrite(t *testing.T) {
	rules := []string{"on", "+@all"}
	for name, groups := range server.Catalogue() {
		if slices.Contains(groups, "@write") && !slices.Contains(groups, "@list") && !strings.Contains(name, "zpop") && name != "bzmpop" {
			rules = append(rules, "-"+name)
		}
	}
	got := withoutNewCommands("guest", rules, func(string) {})
	if !slices.Contains(got, "-rpush") || !slices.Contains(got, "-bzpopmin") {
		t.Errorf("it adds only %q", got[len(rules):])
	}
}
