package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"atoll/test/drill/scenario"
)

// restingKeys makes a run long enough for deleted keys to be freed, dropped and written again.
func restingKeys(r *rand.Rand, sc *scenario.Scenario, o *Options) {
	sc.Duration = 40 * time.Second
	o.Keys, o.Shift = pick(r, 24, 60, 300), pick(r, 2*time.Second, 3*time.Second, 4*time.Second)
	o.Think = max(o.Think, time.Duration(len(sc.Nodes()))*15*time.Millisecond)
}

// letKeysBeFreed often brings all nodes together, since no round ends without them. The next fault may strike at any round.
func (s *storm) letKeysBeFreed() {
	if s.oneIn(2) {
		return
	}
	s.Run(s.around(2 * time.Second))
	s.Run(s.busyUntil - s.now)
	s.Mend()
	s.Run(s.upTo(6 * time.Second))
}

// awaitFreeing requires that a mesh which is whole and quiet drops every deleted key that has no history.
func (w *World) awaitFreeing() (err error) {
	for range 40 {
		if err = w.keptMarker(); err == nil {
			break
		}
		w.Run(time.Second)
	}
	return err
}

func (w *World) keptMarker() error {
	for _, m := range w.machines {
		for i := 0; i < w.Keys && m.Running() && m.Node.Store() != nil; i++ {
			s, key := m.Node.Store(), []byte(keyName(uint32(i)))
			// A wrong clock may have stamped it ahead.
			if state := s.State(key); !state.IsZero() && !state.Shows() && !s.MayHaveHistory(key) && state.Stamp() < m.Node.MeshTime(m.Clock()) {
				return fmt.Errorf("%s has not dropped %s, which is %v under the floor %v", m.ID, key, state, *s.Floor())
			}
		}
	}
	return nil
}

// freeingFaults favour the disks that come back without the markers.
func (s *storm) freeingFaults() []func() {
	return append(s.strains(), s.lateLostDisk, s.lateLostDisk, s.lateLostDisk, s.lateLostDisk)
}

// lateLostDisk waits until some key has been freed.
func (s *storm) lateLostDisk() {
	if m := s.victim(); !s.lostDisk && m.Node != nil && m.Node.Floor().FreesBefore() > 0 && s.now > 15*time.Second {
		s.lostDisk = true
		s.Kill(m, true)
		disk := pick(s.rand, scenario.DiskOld, scenario.DiskOld, scenario.DiskEmpty, scenario.DiskKept)
		if disk == scenario.DiskKept {
			s.Damage(m)
		}
		s.Start(m, disk)
	} else {
		s.crash()
	}
}
