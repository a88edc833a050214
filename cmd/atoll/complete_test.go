package main

import (
	"strings"
	"testing"

	"atoll/test/drill/meshtest"
)

func TestTheShellIsOfferedWords(t *testing.T) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		u, prefix := user{t, addr}, meshtest.Prefix(t)
		u.run("set", prefix+"beds", "1")
		u.run("set", prefix+"b$(reboot)", "1") // a shell could run it
		for want, words := range map[string][]string{
			prefix + "beds\n:4\n": {"get", "--resp", addr, prefix + "b"},
			"csv\njsonl\n:4\n":    {"export", "--format", ""},
			"\ndistrict\n":        {"drill", ""},
		} {
			var out strings.Builder
			meshtest.Must(t, prepareAtoll(t.Context(), &out, append([]string{"__complete"}, words...)...)())
			if got := out.String(); !strings.Contains(got, want) || strings.Contains(got, "reboot") {
				t.Errorf("%q is offered %q, want %q", words, got, want)
			}
		}
	})
}
