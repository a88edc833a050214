package report

import (
	"testing"
	"time"

	"atoll/test/drill/check"
	"atoll/test/drill/load"
	"atoll/test/drill/scenario"
)

func TestTheSlowestWritesAreToldWithTheirAttempts(t *testing.T) {
	sc, err := scenario.Load("demo")
	if err != nil {
		t.Fatal(err)
	}
	var slow slowest
	slow.add(load.Job{Due: time.Second, End: 5 * time.Second})
	for i := range 5000 {
		slow.add(load.Job{End: time.Duration(i) * time.Microsecond})
	}
	first, second := new(check.Session), new(check.Session)
	first.Add(check.Op{Kind: check.Set, Due: time.Second, Start: time.Second, End: 3 * time.Second, Outcome: check.Uncertain})
	second.Add(check.Op{Kind: check.Set, Due: time.Second, Start: 4 * time.Second, End: 5 * time.Second})
	lines := slow.tell(&Facts{Scenario: sc, Log: &load.Log{Sessions: []*check.Session{second, first}}})
	want := "1: 4.00 s from 1.00 s at " + sc.Nodes()[0].ID + "; SET 0.00-2.00 uncertain; SET 3.00-4.00 saved"
	if len(lines) != len(toldPlaces) || lines[0] != want {
		t.Errorf("got %q, want first %q", lines, want)
	}
}
