package store

import (
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// BenchmarkPrune is the worst case: the horizon removes none of 2 million entries, so all are copied.
func BenchmarkPrune(b *testing.B) {
	h, rival, file := newHost(1), newHost(2), new(memoryFile)
	for range 10 {
		h.storm(rival, 200_000)
		must(h.Seal(h.held, file))
	}
	h.history.raiseHorizon(new(record.Holding(record.Write{Dot: frontier.Dot{Origin: 3, Seq: 1}}, record.PruneOp(frontier.Of(frontier.Range{Origin: 3, First: 1, Last: 1})).Value)))
	for b.Loop() {
		must(h.Prune(h.held, new(memoryFile), func() {}))
	}
	b.ReportMetric(float64(h.Stats().History), "entries")
}
