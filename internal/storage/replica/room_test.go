package replica

import (
	"testing"
	"time"
)

func TestOnASmallDiskTheLogWaitsForTheCheckpoint(t *testing.T) {
	g, h := start(t, 30)
	g.addAll(h[:10])
	g.stuck[CheckpointLane] = true
	g.LimitLogs(1, 2)
	g.wait(100 * time.Millisecond)
	for _, b := range h[10:] {
		g.Add(g.now, b, true)
	}
	g.wait(500 * time.Millisecond)
	if !h[:10].records().Covers(g.Held()) {
		t.Fatal("the log went on")
	}
	g.wantHealthy(true)
	g.stuck[CheckpointLane] = false
	g.wait(time.Second)
	g.wantHeld(h.records())
}
