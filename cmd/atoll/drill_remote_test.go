package main

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"atoll/internal/data/secret"
	"atoll/test/drill/meshtest"
	"atoll/test/drill/report"
	"atoll/test/drill/scenario"
)

// An operator follows the recipe for real machines, with loopback as the only one.
type operator struct {
	*testing.T
	dir    string
	layout []string
	faults strings.Builder
}

func (o *operator) atoll(args ...string) (string, error) {
	cmd := exec.Command("./atoll", args...)
	cmd.Dir = o.dir
	output, err := cmd.CombinedOutput()
	return string(output), err
}

func (o *operator) must(args ...string) string {
	output, err := o.atoll(args...)
	if err != nil {
		o.Fatalf("%v: %v\n%s", args, err, output)
	}
	return output
}

func (o *operator) write(name, text string) {
	if err := os.WriteFile(filepath.Join(o.dir, name), []byte(text), 0o600); err != nil {
		o.Fatal(err)
	}
}

// start runs the lines that layout prints, and keeps hold of the nodes.
func (o *operator) start(flags ...string) (nodes []*exec.Cmd) {
	for line := range strings.Lines(o.must(append(flags, o.layout...)...)) {
		line, background := strings.CutSuffix(strings.TrimSpace(line), "&")
		cmd := exec.Command("sh", "-c", "exec "+line)
		cmd.Dir = o.dir
		run := cmd.Run
		if background {
			run, nodes = cmd.Start, append(nodes, cmd)
		}
		if err := run(); err != nil {
			o.Fatalf("%s: %v", line, err)
		}
		o.Cleanup(func() { killNode(cmd) })
	}
	return nodes
}

func killNode(cmd *exec.Cmd) {
	cmd.Process.Kill()
	cmd.Wait()
}

// fault applies an event at a time, and notes when it took hold.
func (o *operator) fault(at time.Time, event string, apply func()) {
	time.Sleep(time.Until(at))
	began := time.Now()
	apply()
	fmt.Fprintf(&o.faults, "%s..%s %s\n", unixTime(began), unixTime(time.Now()), event)
}

func unixTime(t time.Time) string { return fmt.Sprintf("%.6f", float64(t.UnixMicro())/1e6) }

// freePorts finds a run of ports below those that the kernel and local meshes hand out.
func freePorts(count int) int {
	for first := 7400 + os.Getpid()%50*count; ; first += count {
		free := 0
		for ; free < count; free++ {
			listener, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(first+free))
			if err != nil {
				break
			}
			listener.Close()
		}
		if free == count {
			return first
		}
	}
}

func TestADrillOfNodesThatOthersRun(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes 20 s")
	}
	t.Parallel()
	o := &operator{T: t, dir: t.TempDir()}
	binary, err := meshtest.Binary()
	meshtest.Must(t, err)
	meshtest.Must(t, os.Symlink(binary, filepath.Join(o.dir, "atoll")))
	sc, err := scenario.Builtin("demo")
	if err != nil {
		t.Fatal(err)
	}
	sc.Duration, sc.Events = 11*time.Second, nil
	o.write("demo.yaml", string(sc.YAML()))
	o.write("mesh.secret", string(secret.First()))
	o.write("app.password", "sesame")
	o.layout = []string{"demo.yaml", "--hosts=127.0.0.1", "--bind=127.0.0.1", "--port=" + strconv.Itoa(freePorts(27))}
	o.write("nodes.json", o.must(append([]string{"layout"}, o.layout...)...))
	base := o.start("layout", "--start=base", "--found")
	o.start("layout", "--start=camp,pier", "--found")

	if output, err := o.atoll("preload", "demo.yaml"); err == nil || !strings.Contains(output, "password") {
		t.Fatalf("with no password: %v: %s", err, output)
	}
	o.must("preload", "demo.yaml", "--password-file=app.password")
	zero := time.Now().Add(time.Second)
	var loads sync.WaitGroup
	defer loads.Wait()
	for out, sites := range map[string]string{"one.record": "base,pier", "two.record": "camp"} {
		loads.Go(func() {
			if output, err := o.atoll("load", "demo.yaml", "--password-file=app.password", "--site", sites, "--start-at", unixTime(zero), "--out", out); err != nil {
				t.Errorf("%v: %s", err, output)
			}
		})
	}
	// A loss of power closes no connection, so the nodes freeze until their restart.
	o.fault(zero.Add(2*time.Second), "{do: kill, node: base}", func() {
		for _, node := range base {
			node.Process.Signal(syscall.SIGSTOP)
		}
	})
	o.fault(zero.Add(7*time.Second), "{do: start, node: base}", func() {
		for _, node := range base {
			killNode(node)
		}
		o.start("layout", "--start=base")
	})
	loads.Wait()
	o.write("faults.txt", o.faults.String())

	text := o.must("check", "one.record", "two.record", "--faults=faults.txt", "--report=report.json")
	t.Log(text)
	var r report.Report
	data, _ := os.ReadFile(filepath.Join(o.dir, "report.json"))
	if err := json.Unmarshal(data, &r); err != nil || r.Writes.Offered < 10_900 || r.Writes.Offered > 11_200 ||
		r.Writes.Saved < 7000 || r.Writes.LeftOut < 1000 || len(r.Events) != 6 || len(r.HostChanges) == 0 {
		t.Errorf("%v: %s", err, text)
	}
	if output, err := o.atoll("check", "one.record", "two.record"); err == nil || !strings.Contains(output, "FAIL") {
		t.Errorf("faults that are not declared must break a promise: %s", output)
	}
	if output, err := o.atoll("check", "one.record"); err == nil || !strings.Contains(output, "camp-0") {
		t.Errorf("a missing record must be named: %s", output)
	}
}
