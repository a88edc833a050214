package main

import (
	"os"
	"runtime/debug"
	"strings"
	"testing"

	"atoll/test/drill/meshtest"
)

func TestTheVersionNamesTheReleaseAndTheCommit(t *testing.T) {
	changelog, err := os.ReadFile("../../CHANGELOG.md")
	meshtest.Must(t, err)
	if _, latest, _ := strings.Cut(string(changelog), "\n## "); !strings.HasPrefix(latest, release+"\n") {
		t.Errorf("the changelog starts with %.20q, and the program is %s", latest, release)
	}
	built := []debug.BuildSetting{{Key: "vcs.revision", Value: "0123456789abcdef"}, {Key: "vcs.modified", Value: "true"}}
	for settings, want := range []string{release, release + "+0123456", release + "+0123456.modified"} {
		if got := versionOf(built[:settings]); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
