package node

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// The kernel counts idle time in hundredths of a second, so a shorter period would be mostly noise.
	// A reading takes about 0.4 ms, so there are fewer while no job asks.
	idlePeriod, joblessPeriod = 250 * time.Millisecond, 2 * time.Second
	// A loop that works less of the time has no live work worth slowing a merge for.
	leastLiveShare = 0.05
)

// An idleMeter tells a keeper's Pacer how much of the machine is unused. The loop's own passes do not show that:
// they stay quick while processes of a lower priority starve, which may be its apps or its caches.
type idleMeter struct {
	at, worked time.Duration // the period's start, and the loop's time since
	idle       float64       // seconds of all its cores, at that start; 0 if that was not read
}

// step is told how long each pass took.
func (m *idleMeter) step(now, took time.Duration, p *Pacer) {
	if m.worked += took; now-m.at < idlePeriod || now-m.at < joblessPeriod && !p.asked.Load() {
		return
	}
	p.asked.Store(false)
	last, span := *m, (now - m.at).Seconds()
	cores := 1.0
	if *m = (idleMeter{at: now}); last.worked.Seconds() >= leastLiveShare*span {
		m.idle, cores = readIdle()
	}
	if m.idle == 0 || last.idle == 0 {
		p.crowdSleep.Store(0)
	} else {
		p.NoteIdle((m.idle-last.idle)/span, cores)
	}
}

// readIdle adds up the idle time of the cores that this thread may use. It gives 0 if the system does not say.
func readIdle() (seconds, cores float64) {
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, 0
	}
	stat, _ := proc.Stat()
	for core, times := range stat.CPU {
		if allowed.IsSet(int(core)) {
			seconds, cores = seconds+times.Idle+times.Iowait, cores+1
		}
	}
	return seconds, cores
}
