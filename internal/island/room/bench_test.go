package room

import (
	"testing"

	"atoll/internal/storage/disk"
	"atoll/internal/storage/replica"
)

// A node does this at each full step.
func BenchmarkBudget(b *testing.B) {
	var g Gauge
	g.Measured(Machine{Memory: 1 << 32, Disk: disk.Space{Total: 1 << 40, Free: 1 << 39}})
	for b.Loop() {
		g.Wrote(replica.Files{Checkpoint: 120 * mib, Logs: 60 * mib}, 160*mib)
		g.Budget(160 * mib)
	}
}
