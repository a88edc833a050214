package mesh

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"atoll/test/drill/cores"
	"atoll/test/drill/scenario"
)

// timerSlack is passed on to the nodes, as in packaging/atoll.service.
const timerSlack = 500 * time.Microsecond

// launcher starts processes from one thread, whose cores and timer slack they inherit.
// It lives as long as the mesh, since the kernel kills a child when its thread ends.
type launcher chan func()

func newLauncher() launcher {
	l := make(launcher)
	go func() {
		giveBack := cores.Borrow()
		defer giveBack()
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) // only a help
		for job := range l {
			job()
		}
	}()
	return l
}

// start runs cmd on the cores of a turn.
func (l launcher) start(cmd *exec.Cmd, turn int) error {
	// In a group of its own, a node does not get the terminal's Ctrl-C.
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	done := make(chan error)
	l <- func() {
		cores.Confine(turn)
		done <- cmd.Start()
	}
	return <-done
}

// gateSyncs passes the syncs of all later processes through a gate.
func (l launcher) gateSyncs() (g *syncGate, err error) {
	done := make(chan struct{})
	l <- func() {
		g, err = newSyncGate()
		close(done)
	}
	<-done
	return g, err
}

// retire keeps a thread that has a filter from running anything else. Ending it
// would kill the children that it once started for others.
func (l launcher) retire() { l <- func() { select {} } }

func (l launcher) close() { close(l) }

// process is one run of a node.
type process struct {
	*os.Process
	exited  chan struct{}
	written int64         // its bytes to disk that are already in its node's Usage
	ran     time.Duration // the same, for its processor time

	brakes              brakes
	slowness, diskFault ailment
}

// signal ignores failure, which means that the process has ended.
func (p *process) signal(s syscall.Signal) { _ = p.Signal(s) }

func signalAll(processes []*process, s syscall.Signal) {
	for _, p := range processes {
		p.signal(s)
	}
}

// awaitFrozen waits until SIGSTOP has reached every thread. One that is inside
// a disk write stops late, but runs none of the node's code meanwhile.
func (p *process) awaitFrozen() {
	for deadline := time.Now().Add(100 * time.Millisecond); time.Now().Before(deadline); time.Sleep(200 * time.Microsecond) {
		var info unix.Siginfo
		err := unix.Waitid(unix.P_PID, p.Pid, &info, unix.WSTOPPED|unix.WNOHANG|unix.WNOWAIT, nil)
		if err != nil || info.Signo != 0 {
			return
		}
	}
}

func (m *Mesh) launchLocked(node int) error {
	n := m.nodes[node]
	log, err := os.OpenFile(m.path(n.ID, logFile), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := m.command("serve", "--dir", n.Dir, "--id", n.ID, "--site", n.Site,
		"--ram-gib", strconv.Itoa(n.RAMGiB), "--listen", loopback(m.ports[node].Mesh).String(),
		"--advertise", joinAddresses(m.advertised(node)), "--seed", joinAddresses(m.seeds(node)),
		"--role", cmp.Or(m.opts.Role, "auto"), "--resp", n.RESP, "--http", n.HTTP)
	if m.clocksMayChange() {
		cmd.Args = append(cmd.Args, "--clock-offset-file", m.path(n.ID, clockFile))
	}
	if m.specs[node].Solo {
		cmd.Args = append(cmd.Args, "--solo")
	}
	if trip := m.scenario.LongestTrip; trip != 0 {
		cmd.Args = append(cmd.Args, "--longest-trip", trip.String())
	}
	cmd.Stdout, cmd.Stderr = log, log
	if err := m.launcher.start(cmd, m.turn(node)); err != nil {
		return fmt.Errorf("start %s: %w", n.ID, err)
	}
	m.prioritise(node, cmd.Process.Pid)
	p := &process{Process: cmd.Process, exited: make(chan struct{})}
	m.processes[node] = p
	go func() {
		_ = cmd.Wait() // the status is in ProcessState
		close(p.exited)
		m.noteExit(node, p, cmd.ProcessState.String())
	}()
	return nil
}

// clocksMayChange is false only in a crowd, to spare it a file that a node reads many times a second. Real nodes have none.
func (m *Mesh) clocksMayChange() bool {
	return len(m.nodes) <= cores.Crowd || m.opts.Faults || slices.ContainsFunc(m.scenario.Events, func(e scenario.Event) bool { return e.Do == scenario.DoClock })
}

// command runs atoll without the settings that the user may have exported for a
// real mesh, such as its secret or its seeds.
func (m *Mesh) command(args ...string) *exec.Cmd {
	cmd := exec.Command(m.opts.Binary, args...)
	cmd.Env = slices.DeleteFunc(os.Environ(), func(setting string) bool {
		return strings.HasPrefix(setting, "ATOLL_") && !strings.HasPrefix(setting, "ATOLL_PPROF=")
	})
	cmd.Env = append(cmd.Env, "GOMAXPROCS="+strconv.Itoa(threadsPerNode(runtime.GOMAXPROCS(0), len(m.nodes))))
	return cmd
}

// threadsPerNode is twice a node's share of the cores, because load is uneven.
// It is at least two, so that a checkpoint cannot hold up the node's loop.
func threadsPerNode(cores, nodes int) int { return max(2, 2*cores/nodes) }

func (m *Mesh) noteExit(node int, p *process, status string) {
	at := time.Now()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.processes[node] != p {
		return // it was asked to
	}
	m.processes[node] = nil
	id := m.nodes[node].ID
	m.crashes = append(m.crashes, Crash{Node: id, At: at, Status: status, Log: m.logEnd(node)})
	close(m.crashed)
	m.crashed = make(chan struct{})
	state, kill := m.Topology(), scenario.Event{Do: scenario.DoKill, Node: id}
	if state.Apply(kill) == nil {
		m.publishLocked(state, at, []scenario.Event{kill})
	}
}

// logEnd is the last lines of a node's log; after a panic, the panic's first lines.
func (m *Mesh) logEnd(node int) string {
	const mostBytes, mostLines = 1 << 20, 25
	log, err := os.Open(m.path(m.nodes[node].ID, logFile))
	if err != nil {
		return err.Error()
	}
	defer log.Close()
	_, _ = log.Seek(-mostBytes, io.SeekEnd) // fails on a shorter file, which is read whole
	data, _ := io.ReadAll(log)
	lines := strings.Split(strings.TrimSpace(string(data)), "\n")
	first := max(0, len(lines)-mostLines)
	for i, line := range lines {
		if strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") {
			first = min(i, max(0, len(lines)-mostLines))
		}
	}
	return "  " + strings.Join(lines[first:min(first+mostLines, len(lines))], "\n  ")
}

// releaseLocked gives a node's process to a caller that will end it.
func (m *Mesh) releaseLocked(node int) *process {
	m.noteUsageLocked(node)
	p := m.processes[node]
	m.processes[node] = nil
	return p
}

func (m *Mesh) stopNodes() {
	m.mu.Lock()
	defer m.mu.Unlock()
	var stopping []*process
	for node := range m.processes {
		if p := m.releaseLocked(node); p != nil {
			stopping = append(stopping, p)
		}
	}
	signalAll(stopping, syscall.SIGTERM)
	for _, p := range stopping {
		p.setBrake(&p.brakes.paused, false)
	}
	impatient := time.AfterFunc(3*time.Second, func() { signalAll(stopping, syscall.SIGKILL) })
	defer impatient.Stop()
	for _, p := range stopping {
		<-p.exited
	}
}
