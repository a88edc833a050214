package drill

import (
	"bytes"
	"io"
	"reflect"
	"strings"
	"testing"
	"time"

	"atoll/test/drill/check"
	"atoll/test/drill/layout"
	"atoll/test/drill/load"
	"atoll/test/drill/mesh"
	"atoll/test/drill/scenario"
)

// replayOnDemo has base and pier on the machine one, camp on two, and time 0 at 1000.
func replayOnDemo(text string) (*drill, []mesh.Change, error) {
	sc, err := scenario.Builtin("demo")
	if err != nil {
		return nil, nil, err
	}
	nodes := (&layout.Layout{Scenario: sc, Hosts: []string{"one", "two"}, Port: 7400}).Nodes()
	d := newDrill(allLinked(sc), nodes, io.Discard)
	d.zero = time.Unix(1000, 0)
	faults, err := parseFaults(text, nodes, d.zero)
	if err != nil {
		return nil, nil, err
	}
	changes, err := d.replay(faults)
	return d, changes, err
}

func TestFaultsBecomeIslands(t *testing.T) {
	d, changes, err := replayOnDemo(`
		# in any order
		1020..1020.5 {do: heal}
		1010 {do: split, sides: [[one], [rest]]}
		1030..1030.5 {do: kill, node: camp}
		1040..1043 {do: start, node: two, disk: empty}
		1050 {do: pause, node: pier-2, for: 2s}`)
	if err != nil {
		t.Fatal(err)
	}
	var islands [][]int
	for _, c := range changes[1:] {
		islands = append(islands, c.Islands)
	}
	whole := make([]int, 9)
	if want := [][]int{{0, 0, 0, 1, 1, 1, 0, 0, 0}, whole, {0, 0, 0, -1, -1, -1, 0, 0, 0}, whole, {8: -1}, whole}; !reflect.DeepEqual(islands, want) {
		t.Errorf("islands: %v", islands)
	}
	if want := []check.Span{{From: 20 * time.Second, To: 20500 * time.Millisecond}}; !reflect.DeepEqual(d.blurred, want) {
		t.Errorf("only the slow heal is turmoil: %v", d.blurred)
	}
	if f := d.facts; len(f.Steps) != 5 || len(f.Steps[1].Parts) != 2 || len(f.Starts) != 3 || !f.Starts[0].DiskLost {
		t.Errorf("%+v %+v", f.Steps, f.Starts)
	}
}

func TestBadFaultsAreRefusedByLine(t *testing.T) {
	for _, line := range []string{
		"{do: heal}", "NaN {do: heal}", "999 {do: heal}", "1005..1004 {do: heal}", "1005", "1005 {do: dance}",
		"1005 {do: kill, node: host}", "1005 {do: start, node: camp}", "1005 {do: split, sides: [[three], [rest]]}",
		"1005 {do: link, name: base-camp-radio, up: false}",
	} {
		if _, _, err := replayOnDemo("\n" + line); err == nil || !strings.Contains(err.Error(), "line 2 of the faults") {
			t.Errorf("%s: %v", line, err)
		}
	}
}

func FuzzFaults(f *testing.F) {
	f.Add("1010..1011 {do: split, sides: [[one], [rest]]}\n1020 {do: pause, node: camp, for: 1s}")
	f.Fuzz(func(_ *testing.T, text string) { replayOnDemo(text) })
}

func packedRecord(t testing.TB) []byte {
	log := &load.Log{Sessions: []*check.Session{{}}, PromptReads: make([]load.Waits, 2)}
	log.Sessions[0].Add(check.Op{Key: 7})
	log.PromptReads[1].Add(time.Millisecond)
	var packed bytes.Buffer
	if err := (&Record{Log: log}).Write(&packed); err != nil {
		t.Fatal(err)
	}
	return packed.Bytes()
}

func TestADamagedRecordIsRefused(t *testing.T) {
	data := packedRecord(t)
	if r, err := ReadRecord(bytes.NewReader(data)); err != nil || r.Log.Sessions[0].Len() != 1 || r.Log.PromptReads[1].Percentile(50) != time.Millisecond {
		t.Fatalf("%v: %+v", err, r)
	}
	for size := range data {
		if _, err := ReadRecord(bytes.NewReader(data[:size])); err == nil {
			t.Errorf("%d of %d bytes were enough", size, len(data))
		}
	}
	data[len(data)/2] ^= 1
	if _, err := ReadRecord(bytes.NewReader(data)); err == nil {
		t.Error("a changed bit went unnoticed")
	}
}

func FuzzRecord(f *testing.F) {
	f.Add(packedRecord(f))
	f.Fuzz(func(_ *testing.T, data []byte) { ReadRecord(bytes.NewReader(data)) })
}
