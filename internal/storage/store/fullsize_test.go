package store

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/record/recordtest"
)

func (h *host) order(ops []record.Op) record.Batch {
	b := recordtest.Order(h.State, h.next, h.held.Len(), ops)
	h.Apply(b)
	h.next.Seq, h.held = b.Range.Last+1, h.held.Add(b.Range)
	return b
}

// A deployment is 2 million keys, a million writes on them, and then 700,000
// by another host, which change about 400,000 keys.
type deployment struct {
	*host
	beforeSplit frontier.Frontier
}

var deployed = sync.OnceValue(func() deployment {
	h, random := newHost(0x9e3779b97f4a7c15), rand.New(rand.NewPCG(1, 1))
	for ops := range recordtest.Preload(random, 20) {
		h.order(ops)
	}
	for range 1_000_000 / 25 {
		h.order(recordtest.Writes(random, 25))
	}
	d := deployment{h, h.held}
	h.Mark(h.held)
	h.next = frontier.Dot{Origin: 0xd6e8feb86659fd93, Seq: 1}
	for range 700_000 / 25 {
		h.order(recordtest.Writes(random, 25))
	}
	return d
})

func heapBytes() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // empties the pools of decoders
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

func BenchmarkDeployedExportAll(b *testing.B) {
	benchmarkExport(b, deployed().Store, nil)
	b.ReportMetric(float64(deployed().Stats().Bytes)/(1<<20), "store-MiB")
}

func BenchmarkDeployedExportMerge(b *testing.B) {
	benchmarkExport(b, deployed().Store, deployed().beforeSplit)
}

func BenchmarkDeployedImportAll(b *testing.B) {
	chunks := exportOf(b, deployed().Store, nil)
	for b.Loop() {
		importAll(b, New(), chunks)
	}
}

// BenchmarkDeployedWrite is the store's and the records' share of a host's work.
func BenchmarkDeployedWrite(b *testing.B)           { benchmarkWrite(b, false) }
func BenchmarkDeployedWritePrefetched(b *testing.B) { benchmarkWrite(b, true) }

func benchmarkWrite(b *testing.B, prefetch bool) {
	h := deployed().host
	ops, size := recordtest.Writes(rand.New(rand.NewPCG(2, h.next.Seq)), b.N), 0
	var keys [][]byte
	b.ReportAllocs()
	b.ResetTimer()
	for batch := range slices.Chunk(ops, 25) {
		if keys = keys[:0]; prefetch {
			for _, op := range batch {
				keys = append(keys, op.Key)
			}
			h.Prefetch(keys)
		}
		size += len(h.order(batch).Data)
	}
	b.ReportMetric(float64(size)/float64(b.N), "log-B/op")
}

func BenchmarkDeployedAppendState(b *testing.B) {
	h, ops := deployed().host, recordtest.Writes(rand.New(rand.NewPCG(3, 3)), b.N)
	var buf []byte
	b.ReportAllocs()
	b.ResetTimer()
	for _, op := range ops {
		buf = h.AppendState(buf[:0], op.Key)
	}
}

// BenchmarkHistory leaves 200,000 losers ten times, on the same keys.
func BenchmarkHistory(b *testing.B) {
	const keys, storms = 200_000, 10
	for b.Loop() {
		h, rival, file := newHost(1), newHost(2), new(memoryFile)
		var sealing time.Duration
		for n := range storms {
			h.storm(rival, keys)
			unsealed, start := heapBytes(), time.Now()
			index := must(h.Seal(h.held, file))
			sealing += time.Since(start)
			if b.ReportMetric(float64(len(index))/keys, "index-B/key"); n == storms-1 {
				onDisk := float64(file.size()) / (keys * storms)
				b.ReportMetric((unsealed-heapBytes())/keys+onDisk, "unsealed-B/entry")
				b.ReportMetric(onDisk, "disk-B/entry")
			}
		}
		b.ReportMetric(float64(h.history.archive.bytes()-8*keys)/(keys*storms), "sealed-B/entry")
		b.ReportMetric(sealing.Seconds()/storms, "seal-s")
		start := time.Now()
		for i := range 1000 {
			h.Inspect(keyOf(i * 199))
		}
		b.ReportMetric(time.Since(start).Seconds()*1e6/(1000*storms), "inspect-µs/entry")
		runtime.KeepAlive(rival)
	}
}

func (f *memoryFile) size() (bytes int) {
	for _, block := range f.blocks {
		bytes += len(block) + 21 // a frame's head
	}
	return bytes
}

func BenchmarkDeployedImage(b *testing.B) {
	s := deployed().Store
	for b.Loop() {
		size := 0
		must(0, s.ExportImage(func(chunk []byte) error { size += len(chunk); return nil }))
		b.ReportMetric(float64(size)/1e6, "MB")
	}
}

func BenchmarkDeployedReload(b *testing.B) {
	chunks := imageOf(deployed().Store)
	for b.Loop() {
		s := New()
		for _, chunk := range chunks {
			must(0, s.Reload(chunk))
		}
	}
}

// BenchmarkDeployedFollow is a keeper's work on the feed. Between syncs, other
// programs take the processor's caches, as they do on a shared machine.
func BenchmarkDeployedFollow(b *testing.B) {
	const batches, perBatch, perSync = 20_000, 50, 4
	h, follower, random := newHost(1), New(), rand.New(rand.NewPCG(1, 1))
	for ops := range recordtest.Preload(random, 20) {
		follower.Apply(h.order(ops))
	}
	others := make([]byte, 16<<20)
	for b.Loop() {
		var feed [][]byte
		for range batches {
			feed = append(feed, h.order(recordtest.Writes(random, perBatch)).Data)
		}
		var spent time.Duration
		for group := range slices.Chunk(feed, perSync) {
			for i := 0; i < len(others); i += 3 * 64 {
				others[i]++
			}
			spent += follow(follower, group)
		}
		b.ReportMetric(float64(spent)/(batches*perBatch), "ns/write")
	}
}

func follow(s *Store, feed [][]byte) time.Duration {
	start := time.Now()
	for _, data := range feed {
		s.Apply(must(record.ParseBatch(data)))
	}
	return time.Since(start)
}

// BenchmarkMerge times each stage of a merge in which both sides of 2 million keys have made 525,000 writes.
func BenchmarkMerge(b *testing.B) {
	var build, check, join time.Duration
	var keys, bytes int
	for b.Loop() {
		var sides [2]*host
		var common frontier.Frontier
		for i, origin := range []frontier.Origin{0x9e3779b97f4a7c15, 0xd6e8feb86659fd93} {
			h := newHost(0x9e3779b97f4a7c15)
			for ops := range recordtest.Preload(rand.New(rand.NewPCG(1, 1)), 20) {
				h.order(ops)
			}
			if sides[i], common = h, h.held; origin != h.next.Origin {
				h.next = frontier.Dot{Origin: origin, Seq: 1}
			}
			h.Mark(common)
			random := rand.New(rand.NewPCG(2, uint64(origin)))
			for range 525_000 / 25 {
				h.order(recordtest.Writes(random, 25))
			}
		}
		runtime.GC()
		began := time.Now()
		chunks := exportOf(b, sides[1].Store, common)
		build, began = build+time.Since(began), time.Now()
		for _, chunk := range chunks {
			if err := readChunk(chunk, func(entries []record.Entry) { keys, bytes = keys+len(entries), bytes+len(chunk) }); err != nil {
				b.Fatal(err)
			}
		}
		check, began = check+time.Since(began), time.Now()
		importAll(b, sides[0].Store, chunks)
		join += time.Since(began)
	}
	for stage, took := range map[string]time.Duration{"build": build, "check": check, "join": join} {
		b.ReportMetric(float64(took)/float64(keys), stage+"-ns/key")
	}
	b.ReportMetric(float64(bytes)/float64(keys), "B/key")
	b.ReportMetric(float64(keys)/float64(b.N), "keys")
}
