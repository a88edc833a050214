package replica

import (
	"fmt"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

func TestOnASmallDiskTheLogWaitsForTheCheckpoint(t *testing.T) {
	g, h := start(t, 30)
	g.addAll(h[:10])
	g.stuck[CheckpointLane] = true
	g.SetBudget(Budget{Soon: 1, Most: 2})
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

func TestASmallDiskGetsCompressedCheckpoints(t *testing.T) {
	g, _ := start(t, 0)
	for n := range uint64(20) {
		b := record.NewBuilder(frontier.Dot{Origin: 1, Seq: 100*n + 1})
		for range 100 {
			op := record.Op{Key: fmt.Append(nil, "key", b.Next().Seq)}
			for range 10 {
				op.Value = fmt.Appendf(op.Value, "%016x", g.random.Uint64())
			}
			state, _, _ := record.State{}.Apply(op, record.Write{Dot: b.Next(), Stamp: 1})
			b.Add(op.Key, state, nil)
		}
		g.history = append(g.history, b.Finish())
	}
	g.addAll(g.history)
	sizes := map[bool]int64{}
	for _, small := range []bool{false, true} {
		g.budget.Compress = small
		g.checkpointNow()
		sizes[small] = g.fs.Used()
		newRig(t, g.fs.Synced(), g.history, 0).wantKept(g)
	}
	if 3*sizes[true] > 2*sizes[false] {
		t.Errorf("the folder takes %v", sizes)
	}
}
