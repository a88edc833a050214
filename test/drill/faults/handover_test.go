package faults

import (
	"slices"
	"syscall"
	"testing"
)

func TestSIGTERMFailsNoWriteOnOtherNodes(t *testing.T) {
	t.Parallel()
	for name, rank := range map[string]int{"host": 0, "standby": 1, "the cache's keeper": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startMesh(t, "auto", "auto", "auto", "cache")
			tr, stopping := m.startTraffic(), m[rank]
			stopping.signal(syscall.SIGTERM)
			if <-stopping.exited; stopping.status != nil {
				t.Errorf("a clean stop ended with %v", stopping.status)
			}
			tr.awaitWrites(outage, slices.Delete(slices.Clone(m), rank, rank+1)...)
			for _, c := range tr.clients {
				c.mu.Lock()
				if c.node != stopping && len(c.refused)+c.uncertainAdds > 0 {
					t.Errorf("%s had %d writes refused and %d uncertain", c.id, len(c.refused), c.uncertainAdds)
				}
				c.mu.Unlock()
			}
			stopping.start()
			tr.verify()
		})
	}
}
