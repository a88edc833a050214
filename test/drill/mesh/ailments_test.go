package mesh

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/test/drill/scenario"
)

// save has a fake node write and sync a file. It gives how long that took, and the node's error.
func (r rig) save(node int) (time.Duration, string) {
	began := time.Now()
	conn := must(net.Dial("tcp", r.nodes[node].RESP))
	defer conn.Close()
	fmt.Fprint(conn, "save")
	answer := must(bufio.NewReader(conn).ReadString('\n'))
	return time.Since(began), strings.TrimSpace(answer)
}

func TestASiteStandsForItsNodes(t *testing.T) {
	r := up(t, Options{Dir: t.TempDir()})
	r.do("{do: kill, node: c-1}")
	r.expect("{do: kill, node: c}", "{do: kill, node: c-0}\n{do: kill, node: c-2}")
	r.expect("{do: kill, node: c}", "error: cannot kill c-2: it is down")
	r.expect("{do: start, node: last}", "node: c-1")
	r.expectIslands("[0 0 0 0 0 0]")
	before := len(r.Changes())
	r.do("{do: pause, node: c, for: 50ms}")
	eventually(t, "the pause's end", func() bool { return !slices.Contains(r.Topology().Islands(), -1) })
	if changes := r.Changes()[before:]; len(changes) != 2 || fmt.Sprint(changes[0].Islands) != "[0 0 0 -1 -1 -1]" {
		t.Errorf("a site must stop as one and wake as one: %+v", changes)
	}
}

func TestASlowedNodeRunsForItsShare(t *testing.T) {
	r := up(t, Options{Dir: t.TempDir()})
	stat := fmt.Sprintf("/proc/%d/stat", r.processes[0].Pid)
	stoppedShare := func(samples int) float64 {
		stopped := 0
		for range samples {
			time.Sleep(2 * time.Millisecond)
			stopped += strings.Count(string(must(os.ReadFile(stat))), ") T ")
		}
		return float64(stopped) / float64(samples)
	}
	r.do("{do: slow, node: a-0, cpu: 0.25, for: 1h}")
	if share := stoppedShare(300); share < 0.5 || share > 0.95 {
		t.Errorf("it was stopped for %v of the time", share)
	}
	r.expectIslands("[0 0 0 0 0 0]")
	r.do("{do: pause, node: a-0, for: 2s}")
	if share := stoppedShare(100); share < 1 {
		t.Errorf("being slowed woke it from a pause, for %v of the time", 1-share)
	}
	r.do("{do: slow, node: a-0, cpu: 0.25, for: 10ms}")
	eventually(t, "the end of both", func() bool { return stoppedShare(60) == 0 })
	r.do("{do: kill, node: a-0}")
	r.expect("{do: slow, node: a-0, cpu: 0.5, for: 1s}", "error: cannot slow a-0: it is down")
}

func TestADiskIsSlowOrFullForAWhile(t *testing.T) {
	r := up(t, Options{Dir: t.TempDir()})
	r.do("{do: disk, node: a-0, full: true, for: 1h}")
	if _, answer := r.save(0); !strings.Contains(answer, "too large") {
		t.Errorf("a write to a full disk gave %q", answer)
	}
	r.do("{do: disk, node: a-0, full: true, for: 10ms}")
	eventually(t, "room on the disk", func() bool { _, answer := r.save(0); return answer == "<nil>" })

	if r.syncs == nil {
		t.Skip(r.noSyncs)
	}
	r.do("{do: disk, node: a-0, sync: 200ms, for: 1h}")
	r.do("{do: disk, node: a-1, sync: 1h, for: 1s}")
	if took, answer := r.save(0); took < 200*time.Millisecond || answer != "<nil>" {
		t.Errorf("a slow sync took %v, and gave %q", took, answer)
	}
	if _, answer := r.save(1); answer != "<nil>" {
		t.Errorf("a hung sync ended with %q", answer)
	}
	r.do("{do: disk, node: a-1, sync: 1h, for: 1h}")
	r.save(2) // another node's is not held
}

func TestOnlyItsEndsHaveALink(t *testing.T) {
	sc := must(scenario.Parse([]byte(strings.Replace(chain, "[b, c],", "[b, c], ends: [b-0, c-2],", 1))))
	r := rig{t, must(Start(t.Context(), sc, Options{Dir: t.TempDir(), Faults: true}))}
	defer r.Close()
	if r.emulator.LinkAddress(4, 1).IsValid() {
		t.Error("c-1 has an address on the link")
	}
	r.do("{do: kill, node: c-2}")
	r.expectIslands("[0 0 0 1 1 -1]")
}

func TestProcessorTimeOutlivesAProcess(t *testing.T) {
	r := up(t, Options{Dir: t.TempDir()})
	r.save(5)
	r.do("{do: kill, node: c-2}")
	if stats := r.Stats(); stats.BenchCPU <= 0 || stats.Usage[5].CPU <= 0 {
		t.Errorf("no processor time was counted: %+v", stats)
	}
}
