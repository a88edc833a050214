package drill

import (
	"io"
	"slices"
	"testing"
	"time"

	"atoll/test/drill/check"
	"atoll/test/drill/report"
	"atoll/test/drill/scenario"
)

func TestALossyLinkIsTurmoilOnlyIfAnIslandHangsOnIt(t *testing.T) {
	b := newFakeBench(t, "")
	spare := b.sc.Links[0]
	spare.Name, spare.Up = "spare", true
	b.sc.Links = append(b.sc.Links, spare)
	d := newDrill(b.sc, b.Nodes(), io.Discard)
	var faults []fault
	for i, text := range []string{"{do: link, name: ab, loss: 0.5}", "{do: link, name: spare, up: false}", "{do: link, name: ab, loss: 0}"} {
		e, _ := b.sc.ParseEvent(text)
		e.At = time.Duration(i+1) * time.Second
		faults = append(faults, fault{Event: e, by: e.At})
	}
	if _, err := d.replay(faults); err != nil || !slices.Equal(d.turmoil(), []check.Span{{From: 2 * time.Second, To: 3 * time.Second}}) {
		t.Errorf("%v: %v", err, d.turmoil())
	}
}

func TestAnAilmentEndsWithItsProcess(t *testing.T) {
	b := newFakeBench(t, "")
	d := newDrill(b.sc, b.Nodes(), io.Discard)
	d.zero = time.Unix(100, 0)
	faults, err := parseFaults("101 {do: slow, node: a, cpu: 0.1, for: 9s}\n103 {do: kill, node: a-1}", b.Nodes(), d.zero)
	if err == nil {
		_, err = d.replay(faults)
	}
	want := []report.Ailment{
		{Span: check.Span{From: time.Second, To: 10 * time.Second}, Node: 0, Do: scenario.DoSlow},
		{Span: check.Span{From: time.Second, To: 3 * time.Second}, Node: 1, Do: scenario.DoSlow},
	}
	if got := d.facts.Ailments(); err != nil || !slices.Equal(got, want) {
		t.Errorf("%v: %v", err, got)
	}
}
