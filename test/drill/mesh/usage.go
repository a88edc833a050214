package mesh

import (
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Usage is what a node has cost since MarkZero, over all its processes.
type Usage struct {
	PeakRSS     int64 // bytes
	DiskWritten int64 // bytes sent to storage; none on a file system in memory
	CPU         time.Duration
}

// noteUsageLocked reads /proc, because a child's rusage includes its parent's memory at the fork.
func (m *Mesh) noteUsageLocked(node int) {
	p, usage := m.processes[node], &m.usage[node]
	if p == nil {
		return
	}
	usage.PeakRSS = max(usage.PeakRSS, p.figure("status", "VmHWM:")<<10)
	if written := p.figure("io", "\nwrite_bytes:"); written > p.written {
		usage.DiskWritten += written - p.written
		p.written = written
	}
	if ran := cpuTime(p.Pid); ran > p.ran {
		usage.CPU, p.ran = usage.CPU+ran-p.ran, ran
	}
}

// cpuTime is what all of a process's threads have used, or 0 once it has gone.
func cpuTime(pid int) time.Duration {
	const schedulerClock = 2 // as clock_getcpuclockid(3) makes the ID
	var t unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|schedulerClock), &t)
	return time.Duration(t.Nano())
}

// resetUsageLocked starts a node's figures from now.
func (m *Mesh) resetUsageLocked(node int) {
	m.noteUsageLocked(node)
	m.usage[node] = Usage{}
	if p := m.processes[node]; p != nil {
		const resetPeakRSS = "5"
		// Where the kernel does not allow it, the peak stays that since the start.
		_ = os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", p.Pid), []byte(resetPeakRSS), 0)
	}
}

// figure is the number after a label in one of the process's files, or 0.
func (p *process) figure(file, label string) (n int64) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", p.Pid, file))
	_, rest, _ := strings.Cut(string(text), label)
	_, _ = fmt.Sscan(rest, &n)
	return n
}

// TakeLinkPeaks gives each link's Mbit/s in its busiest second since the last
// call, or nil in a direct mesh.
func (m *Mesh) TakeLinkPeaks() []float64 {
	if m.emulator == nil {
		return nil
	}
	return m.emulator.TakeLinkPeaks()
}
