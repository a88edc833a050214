package store

import (
	"math/rand/v2"
	"sync"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

const benchKeys = 2_000_000

// large holds benchKeys keys of 24 bytes with random values of 64.
var large = sync.OnceValue(func() *host {
	h := newHost(1)
	h.fill(benchKeys, 64)
	return h
})

// overwrites is a batch that sets 30 random keys of the large store.
func overwrites(h *host, random *rand.Rand, shortest int) record.Batch {
	builder := record.NewBuilder(h.next)
	for range 30 {
		op := record.Op{Key: keyOf(random.IntN(benchKeys)), Value: randomBytes(random, shortest+random.IntN(65-shortest))}
		state, _, _ := record.State{}.Apply(op, record.Write{Dot: builder.Next(), Stamp: 1_800_000_100_000})
		builder.Add(op.Key, state, nil)
	}
	b := builder.Finish()
	h.next, h.held = builder.Next(), h.held.Add(b.Range)
	return b
}

func reportPer(b *testing.B, items int, unit string) {
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*items), unit)
}

func BenchmarkMemory(b *testing.B) {
	before := heapBytes()
	var h *host
	for b.Loop() {
		h = newHost(1)
		h.fill(benchKeys, 64)
	}
	b.ReportMetric((heapBytes()-before)/(1<<20), "heap-MiB")
	b.ReportMetric(float64(h.Stats().Bytes)/(1<<20), "stats-MiB")
}

func BenchmarkGet(b *testing.B) {
	h := large()
	var keys []byte
	for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(benchKeys) {
		keys = append(keys, keyOf(i)...)
	}
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		buf := make([]byte, 0, 128)
		for i := rand.IntN(benchKeys); pb.Next(); i = (i + 1) % benchKeys {
			if _, ok := h.Get(buf, keys[24*i:24*i+24]); !ok {
				b.Error("a key is missing")
			}
		}
	})
}

func benchmarkExport(b *testing.B, s *Store, have frontier.Frontier) {
	var chunks [][]byte
	for b.Loop() {
		chunks = exportOf(b, s, have)
	}
	copied, size := New(), 0
	importAll(b, copied, chunks)
	for _, chunk := range chunks {
		size += len(chunk)
	}
	keys := float64(copied.Stats().Keys + copied.Stats().Tombstones)
	b.ReportMetric(keys, "keys")
	b.ReportMetric(float64(size)/keys, "B/key")
}

func BenchmarkExportAll(b *testing.B) { benchmarkExport(b, large().Store, nil) }

func BenchmarkExportTenth(b *testing.B) {
	h, random := large(), rand.New(rand.NewPCG(5, 6))
	have := h.held
	h.Mark(have)
	for range 7025 { // with repeats, about 200,000 keys
		h.Apply(overwrites(h, random, 64))
	}
	benchmarkExport(b, h.Store, have)
}

func BenchmarkImportAll(b *testing.B) {
	chunks := exportOf(b, large().Store, nil)
	for b.Loop() {
		importAll(b, New(), chunks)
	}
}

func benchmarkApply(b *testing.B, shortest int) {
	h := large()
	random := rand.New(rand.NewPCG(7, h.next.Seq))
	batches := make([]record.Batch, b.N)
	for i := range batches {
		batches[i] = overwrites(h, random, shortest)
	}
	b.ReportAllocs()
	b.ResetTimer()
	for _, batch := range batches {
		h.Apply(batch)
	}
	reportPer(b, 30, "ns/write")
}

func BenchmarkApply(b *testing.B)             { benchmarkApply(b, 64) }
func BenchmarkApplyVaryingSizes(b *testing.B) { benchmarkApply(b, 1) }

func BenchmarkNew(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		New()
	}
}
