package order

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"atoll/internal/data/record"
)

// BenchmarkMergeOfMembers times the merge of a large collection whose members one side has added, or both have rewritten.
func BenchmarkMergeOfMembers(b *testing.B) {
	const members, atOnce = 300_000, 200
	for _, kind := range []record.Type{record.TypeHash, record.TypeSortedSet} {
		write := func(s *site, seed uint64) {
			random := rand.New(rand.NewPCG(seed, 0))
			for first := 0; first < members; first += atOnce {
				ops := []record.Op{record.OpenOp(kind, mergedKey, atOnce)}
				for i := range atOnce {
					name := fmt.Sprintf("member:%08x", uint32(first+i)*2654435761)
					ops = append(ops, record.Op{Key: record.AppendRowKey(nil, kind, mergedKey, name), Value: strconv.AppendInt(nil, random.Int64N(1e9), 10)})
				}
				s.do(ops...)
			}
		}
		for _, how := range []string{"added", "rewritten"} {
			b.Run(fmt.Sprint(kind, "/", how), func(b *testing.B) {
				var build, join time.Duration
				for b.Loop() {
					stamp := int64(1000)
					north, south := newSite(1, &stamp), newSite(2, &stamp)
					if write(north, 1); how == "rewritten" {
						south.merge(north)
						write(south, 2)
						write(north, 3)
					}
					runtime.GC()
					var chunks [][]byte
					began := threadTime()
					_ = north.store.Export(south.held, func(chunk []byte) error { chunks = append(chunks, chunk); return nil })
					build, began = build+threadTime()-began, threadTime()
					joinAll(south, chunks)
					join += threadTime() - began
				}
				b.ReportMetric(float64(build)/members/float64(b.N), "build-ns/member")
				b.ReportMetric(float64(join)/members/float64(b.N), "join-ns/member")
			})
		}
	}
}

func joinAll(s *site, chunks [][]byte) {
	for _, chunk := range chunks {
		_ = s.store.Import(chunk)
	}
}

// threadTime is the processor time of the caller's thread, so that other work on the machine does not count.
func threadTime() time.Duration {
	runtime.LockOSThread()
	var ts unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &ts)
	return time.Duration(ts.Nano())
}
