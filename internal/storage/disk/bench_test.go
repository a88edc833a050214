package disk_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"atoll/internal/storage/disk"
)

// BenchmarkAppend times synced appends to logs under TMPDIR.
func BenchmarkAppend(b *testing.B) {
	for _, c := range []struct{ writers, bytes int }{{1, 200}, {1, 1000}, {60, 1000}, {1, 30_000}, {1, 1 << 20}} {
		writers := c.writers
		b.Run(fmt.Sprint("writers=", writers, "/bytes=", c.bytes), func(b *testing.B) {
			waits := make([][]time.Duration, writers)
			logs := make([]*disk.LogWriter, writers)
			for i := range logs {
				fs, err := disk.OS(b.TempDir())
				must(b, err)
				defer fs.Close()
				logs[i], err = folderOn(fs).CreateLog(1)
				must(b, err)
				defer logs[i].Close()
			}
			b.ResetTimer()
			var group sync.WaitGroup
			for i, log := range logs {
				group.Go(func() { waits[i] = timeAppends(b, log, b.N/writers+1, c.bytes) })
			}
			group.Wait()
			b.StopTimer()
			all := slices.Concat(waits...)
			slices.Sort(all)
			b.ReportMetric(float64(all[len(all)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(all[len(all)*99/100].Microseconds()), "p99-µs")
		})
	}
}

func timeAppends(b *testing.B, log *disk.LogWriter, count, bytes int) (waits []time.Duration) {
	entries := []disk.Entry{entry(1, bytes)}
	for range count {
		start := time.Now()
		if err := log.Append(entries); err != nil {
			b.Error(err)
		}
		waits = append(waits, time.Since(start))
	}
	return waits
}
