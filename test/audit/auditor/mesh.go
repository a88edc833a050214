package auditor

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

//go:embed mesh.yaml
var meshFile []byte

// A mesh is a running "atoll up", with the faults applied to it so far. A remote one has no binary and takes no faults.
type mesh struct {
	binary, dir string
	up          *exec.Cmd
	nodes       []node
	began       time.Time
	patience    time.Duration // how long the load waits for an answer
	phases      []phase
	scripted    []*op // sent by the storm itself
	stops       []stop
	err         error // the first fault that could not be applied; later ones are skipped

	doubts  doubts
	serial  atomic.Int64
	latest  atomic.Pointer[op] // a recent saved write, whose receipt names the host and standby
	lastOwn [64]atomic.Pointer[string]
}

func startMesh(binary, dir, role string, scenario []byte) (*mesh, error) {
	file := filepath.Join(dir, "mesh.yaml")
	if err := os.WriteFile(file, scenario, 0o644); err != nil {
		return nil, err
	}
	log, err := os.Create(filepath.Join(dir, "up.log"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	m := &mesh{binary: binary, dir: filepath.Join(dir, "mesh"), patience: patience}
	m.up = exec.Command(binary, "up", file, "--dir", m.dir, "--role", role)
	m.up.Stdout, m.up.Stderr = log, log
	if err := m.up.Start(); err != nil {
		return nil, err
	}
	for range 600 {
		time.Sleep(100 * time.Millisecond)
		if text, err := os.ReadFile(filepath.Join(m.dir, "nodes.json")); err == nil && json.Unmarshal(text, &m.nodes) == nil {
			m.began = time.Now()
			m.phases = []phase{firstPhase(len(m.nodes))}
			return m, nil
		}
	}
	m.stop()
	return nil, fmt.Errorf("the mesh did not start: see %s", log.Name())
}

func (m *mesh) stop() {
	m.up.Process.Signal(os.Interrupt)
	m.up.Wait()
}

func (m *mesh) now() time.Duration { return time.Since(m.began) }

func (m *mesh) wait(d time.Duration) {
	if m.err == nil {
		time.Sleep(d)
	}
}

// mark ends the last phase at the given time, and starts a changed one now.
func (m *mesh) mark(ended time.Duration, event string, change func(*phase)) {
	last := &m.phases[len(m.phases)-1]
	last.To = ended
	next := last.next(m.now(), event)
	change(&next)
	m.phases = append(m.phases, next)
}

func (m *mesh) fault(change func(*phase), format string, args ...any) {
	m.applyAll(change, "{do: "+fmt.Sprintf(format, args...)+"}")
}

// faultAll strikes several nodes at once.
func (m *mesh) faultAll(change func(*phase), nodes []int, do, fields string) {
	var events []string
	for _, n := range nodes {
		events = append(events, strings.TrimSuffix(fmt.Sprintf("{do: %s, node: %s, %s", do, m.nodes[n].ID, fields), ", ")+"}")
	}
	m.applyAll(change, events...)
}

func (m *mesh) applyAll(change func(*phase), events ...string) {
	if m.err != nil {
		return
	}
	before := m.now()
	var all errgroup.Group
	for _, event := range events {
		all.Go(func() error { return m.apply(event) })
	}
	if m.err = all.Wait(); m.err == nil {
		m.mark(before, strings.Join(events, " "), change)
	}
}

func (m *mesh) apply(event string) error {
	if out, err := exec.Command(m.binary, "fault", "--dir", m.dir, event).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", event, err, out)
	}
	return nil
}

// knows tries a harmless slow or disk event.
func (m *mesh) knows(do string) bool {
	fields := map[string]string{"slow": "cpu: 0.99", "disk": "sync: 1ms"}[do]
	return m.apply(fmt.Sprintf("{do: %s, node: %s, %s, for: 10ms}", do, m.nodes[len(m.nodes)-1].ID, fields)) == nil
}

func sameIslands(*phase) {}

func (m *mesh) kill(n int) {
	m.fault(func(p *phase) { p.Off[n] = true }, "kill, node: %s", m.nodes[n].ID)
}

// process finds node n among the children of this mesh's own "atoll up".
func (m *mesh) process(n int) (*os.Process, error) {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", m.up.Process.Pid))
	for _, thread := range threads {
		children, _ := os.ReadFile(thread)
		for child := range strings.FieldsSeq(string(children)) {
			args, _ := os.ReadFile("/proc/" + child + "/cmdline")
			if pid, err := strconv.Atoi(child); err == nil && strings.Contains(string(args), "\x00--id\x00"+m.nodes[n].ID+"\x00") {
				return os.FindProcess(pid)
			}
		}
	}
	return nil, fmt.Errorf("%s has no process", m.nodes[n].ID)
}

// bounce stops a node with SIGTERM, and starts it again.
func (m *mesh) bounce(n int) {
	if m.err != nil {
		return
	}
	p, err := m.process(n)
	if m.err = err; err != nil {
		return
	}
	s := stop{Node: n, Sent: m.now()}
	for err = p.Signal(syscall.SIGTERM); err == nil && m.now() < s.Sent+2*stopTime; err = p.Signal(syscall.Signal(0)) {
		time.Sleep(5 * time.Millisecond)
	}
	s.Gone = m.now()
	m.mark(s.Sent, m.nodes[n].ID+" has stopped on SIGTERM", func(p *phase) { p.Off[n] = true })
	m.wait(2 * time.Second)
	m.start(n, "kept")
	m.wait(mergeTime)
	s.Back = m.now()
	m.stops = append(m.stops, s)
}

func (m *mesh) start(n int, disk string) {
	m.fault(func(p *phase) {
		p.Off[n] = false
		if disk != "kept" {
			p.Disk[n]++
		}
	}, "start, node: %s, disk: %s", m.nodes[n].ID, disk)
}

func (m *mesh) pause(n int, d time.Duration) { m.pauseAll([]int{n}, d, nil) }

// pauseAll freezes nodes together. Those behind them have no other way to the rest meanwhile.
func (m *mesh) pauseAll(nodes []int, d time.Duration, behind []int) {
	freeze := func(off bool, side int) func(*phase) {
		return func(p *phase) {
			p.stop(nodes, off)
			for _, n := range behind {
				p.Side[n] = side
			}
		}
	}
	earliest := m.now() + d
	m.faultAll(freeze(true, 1), nodes, "pause", "for: "+d.String())
	m.wait(d + 100*time.Millisecond)
	m.mark(earliest, "they resume", freeze(false, 0))
}

// split cuts off each group from the others and from the rest.
func (m *mesh) split(groups ...[]int) {
	side, names := make([]int, len(m.nodes)), [][]string{}
	for i, group := range groups {
		var ids []string
		for _, n := range group {
			side[n], ids = i+1, append(ids, m.nodes[n].ID)
		}
		names = append(names, ids)
	}
	text, _ := json.Marshal(append(names, []string{"rest"}))
	m.fault(func(p *phase) { p.Side = side }, "split, sides: %s", text)
}

func (m *mesh) heal() { m.fault(func(p *phase) { clear(p.Side) }, "heal") }
