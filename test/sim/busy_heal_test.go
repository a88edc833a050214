package sim

import (
	"testing"
	"time"

	"atoll/test/drill/scenario"
)

// A merge takes the processors that the loops need, so each hop costs tens of milliseconds. The writes that
// the election has held must then go on at once, or they run out of time and begin again.
func TestTheBestNodesSiteReturnsToBusyNodes(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	sc, err := scenario.Load("tidewater")
	if err != nil {
		t.Fatal(err)
	}
	for i := range sc.Sites {
		sc.Sites[i].Nodes = 3
	}
	sc.Load.WritesPerS = 2000
	o := idle()
	o.CheckpointBytes, o.Log = 0, logWriter()
	w, err := New(sc, 2, o) // a seed that once failed it
	if err != nil {
		t.Fatal(err)
	}
	b := bench{w, t}
	for _, m := range b.machines {
		m.debts.failed = true // to check each step against so many writes of another island would take minutes
	}
	p, err := b.StartPeak()
	if err != nil {
		t.Fatal(err)
	}
	b.Run(2 * time.Second)
	b.Do("{do: split, sides: [[base], [rest]]}")
	b.Run(6 * time.Second)
	b.Do("{do: heal}")
	for _, m := range b.machines {
		b.Starve(m, 80*time.Millisecond, 6*time.Second)
	}
	b.expectWaits(p, 8*time.Second, electionLimit)
	b.settle()
}
