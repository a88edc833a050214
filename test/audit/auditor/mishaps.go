package auditor

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// runMishaps plays faults of the machine around a node: a busy processor, a dead clock battery and deleted files.
func (s storm) runMishaps() (lacking []string) {
	mishaps := []func(){s.bootInThePast, s.deleteHostsLog}
	if s.knows("slow") {
		mishaps = append(mishaps, s.thawSlowly, s.thawSlowly)
	} else {
		lacking = []string{"slow"}
	}
	s.wait(mergeTime + time.Second)
	for _, i := range s.rand.Perm(len(mishaps)) {
		mishaps[i]()
		s.wait(mergeTime + time.Second)
	}
	return lacking
}

// thawSlowly wakes both leaders with little processor time, after the others have saved writes without them.
func (s storm) thawSlowly() {
	pair, d := s.leaders(), s.between(5200, 6500)
	s.strain("the leaders will wake on a busy machine", 4*time.Second, func() {
		s.faultAll(sameIslands, pair, "slow", "cpu: 0.1, for: "+(d+3*time.Second).String())
		s.pauseAll(pair, d, nil)
		s.wait(3 * time.Second)
	}, pair...)
}

// bootInThePast boots a cut-off site as far back as the clock event allows, and then again with the right time.
func (s storm) bootInThePast() {
	s.split(south)
	s.wait(2 * freshness)
	for _, offset := range []time.Duration{-50 * 365 * 24 * time.Hour, 0} {
		s.faultAll(func(p *phase) { p.stop(south, true) }, south, "kill", "")
		s.faultAll(func(p *phase) { p.Guessing = south }, south, "clock", "offset: "+offset.String())
		for _, n := range south {
			s.start(n, "kept")
		}
		s.wait(s.long())
	}
	s.heal()
	s.wait(mergeTime + time.Second)
	s.mark(s.now(), "the clocks agree", func(p *phase) { p.Guessing = nil })
}

// deleteHostsLog cuts off both leaders and deletes the host's log under it. The standby then loses
// its disk, so that only the host's can still have what the two went on to save.
func (s storm) deleteHostsLog() {
	pair := s.leaders()
	s.split(pair)
	s.wait(2 * freshness)
	s.strain("the host's log is deleted", 0, func() {
		logs, _ := filepath.Glob(filepath.Join(s.dir, s.nodes[pair[0]].ID, "data", "log-*"))
		if s.err == nil && len(logs) == 0 {
			s.err = fmt.Errorf("%s has no log to delete", s.nodes[pair[0]].ID)
		}
		if s.err == nil {
			s.err = os.Remove(slices.Max(logs))
		}
		s.wait(settle)
	}, pair...)
	s.faultAll(func(p *phase) { p.stop(pair, true) }, pair, "kill", "")
	s.heal()
	s.start(pair[0], "kept")
	s.start(pair[1], "empty")
	s.wait(3 * time.Second)
}
