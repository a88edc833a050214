package load

import (
	"testing"
	"time"
)

// BenchmarkFullSize offers 330,000 operations a second to 400 fake nodes. They
// share this process, so cores counts the generator's own threads alone.
func BenchmarkFullSize(b *testing.B) {
	mesh, cfg := preloaded(b, 400, allOps...)
	mesh.SetHook(func(_ int, args []string, apply func() string) string {
		switch {
		case args[0] == "GET": // spare the fake's one lock
			return "$-1\r\n"
		case isWrite(args):
			time.Sleep(50 * time.Millisecond)
		}
		return apply()
	})
	cfg.Rate, cfg.Roaming = Rate{Writes: 30_000, Reads: 300_000}, 0.02
	const duration = 5 * time.Second
	for b.Loop() {
		log := runFor(b, cfg, duration)
		b.ReportMetric(float64(attempts(log))/duration.Seconds(), "commands/s")
		b.ReportMetric(log.Busy.Seconds()/duration.Seconds(), "cores")
		b.ReportMetric(float64(log.Late.Percentile(50).Microseconds()), "late-p50-µs")
		b.ReportMetric(float64(log.Late.Percentile(99).Microseconds()), "late-p99-µs")
		b.ReportMetric(float64(log.PromptReads[0].Percentile(99).Microseconds()), "read-p99-µs")
	}
}
