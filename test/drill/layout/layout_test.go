package layout

import (
	"slices"
	"strings"
	"testing"

	"atoll/test/drill/scenario"
)

func demoOn(t *testing.T, hosts ...string) *Layout {
	sc, err := scenario.Builtin("demo")
	if err != nil {
		t.Fatal(err)
	}
	return &Layout{Scenario: sc, Hosts: hosts, Port: 7400, Binary: "atoll", Dir: "it's here", Role: "auto"}
}

func TestSitesTakeMachinesInTurn(t *testing.T) {
	for hosts, want := range map[string]string{"a b": "aaabbbaaa", "a b c": "aaabbbccc", "a b c d": "adabbbccc"} {
		var got string
		for _, n := range demoOn(t, strings.Fields(hosts)...).Nodes() {
			got += Host(n)
		}
		if got != want {
			t.Errorf("on %s: %s", hosts, got)
		}
	}
}

func TestOnlyTheFoundersMachineFounds(t *testing.T) {
	l := demoOn(t, "a", "b", "c")
	chosen, err := Select(l.Nodes(), "b", "camp-0", "pier-1")
	if err != nil || !slices.Equal(chosen, []int{3, 4, 5, 7}) {
		t.Fatal(chosen, err)
	}
	if script := l.Script(chosen, true); strings.Contains(script, " init ") || strings.Count(script, " serve ") != 4 || !strings.Contains(script, `'it'\''s here/camp-0'`) {
		t.Error(script)
	}
	if !strings.Contains(l.Script([]int{0}, true), " init ") || strings.Contains(l.Script([]int{0}, false), " init ") {
		t.Error("the mesh must be founded when asked, and only then")
	}
	if l.Port = 65530; l.Check() == nil {
		t.Error("ports past 65535 were accepted")
	}
}
