package store

import (
	"math"
	"math/rand/v2"
	"runtime"
	"strconv"
	"sync"
	"testing"

	"atoll/internal/frontier"
	"atoll/internal/record"
)

// A keyClass is one kind of key in a large deployment.
type keyClass struct {
	prefix            string
	keys              int
	writeShare, zipf  float64
	shortest, longest int // of a value; 0 for a counter
	deletes           bool
}

// These are the classes of scenarios/tidewater.yaml.
var keyClasses = []keyClass{
	{"team:", 400_000, 0.5, 0.8, 28, 56, false},
	{"stock:", 1_100_000, 0.3, 0.5, 0, 0, false},
	{"beds:", 20_000, 0.04, 0.99, 8, 16, false},
	{"note:", 480_000, 0.16, 0.5, 48, 160, true},
}

func (c keyClass) set(random *rand.Rand, n int) record.Op {
	op := record.Op{Key: strconv.AppendInt([]byte(c.prefix), int64(n), 10)}
	if op.Value = randomBytes(random, c.shortest+random.IntN(c.longest-c.shortest+1)); c.longest == 0 {
		op.Value = strconv.AppendInt(nil, 10_000_000+random.Int64N(40_000_000), 10)
	}
	return op
}

// drawWrite picks a key in one of 12 sites' slices of a class.
func drawWrite(random *rand.Rand) record.Op {
	share, c := random.Float64(), keyClasses[0]
	for _, c = range keyClasses {
		if share -= c.writeShare; share < 0 {
			break
		}
	}
	slice, power := float64(c.keys/12), 1-c.zipf
	rank := math.Pow(1+random.Float64()*(math.Pow(slice, power)-1), 1/power) - 1
	op := c.set(random, random.IntN(12)*int(slice)+int(rank))
	switch {
	case c.longest == 0:
		op.Kind, op.Value, op.Delta = record.Incr, nil, 1+random.Int64N(1000)
	case c.deletes && random.IntN(2) == 0:
		op.Kind, op.Value = record.Del, nil
	}
	return op
}

// order is write for 400 writers, and for ops that may share a key.
func (h *host) order(ops []record.Op) record.Batch {
	builder := record.NewBuilder(h.next)
	for i, op := range ops {
		if repeats(ops[:i], op.Key) {
			continue
		}
		dot := builder.Next()
		w := record.Write{Dot: dot, Stamp: 1_800_000_000_000 + int64(h.held.Len()/30), Writer: record.Writer(record.Digest(dot.Seq).With(1) % 400 * 0x9e3779b1)}
		state, hidden, _ := h.State(op.Key).Apply(op, w)
		builder.Add(op.Key, state, hidden)
	}
	b := builder.Finish()
	h.Apply(b)
	h.next, h.held = builder.Next(), h.held.Add(b.Range)
	return b
}

func repeats(ops []record.Op, key []byte) bool {
	for i := range ops {
		if string(ops[i].Key) == string(key) {
			return true
		}
	}
	return false
}

func drawWrites(random *rand.Rand, n int) (ops []record.Op) {
	for range n {
		ops = append(ops, drawWrite(random))
	}
	return ops
}

// A deployment is 2 million keys, a million writes on them, and then 700,000
// by another host, which change about 400,000 keys.
type deployment struct {
	*host
	beforeSplit frontier.Frontier
}

var deployed = sync.OnceValue(func() deployment {
	h, random := newHost(0x9e3779b97f4a7c15), rand.New(rand.NewPCG(1, 1))
	for _, c := range keyClasses {
		for first := 0; first < c.keys; first += 20 {
			var ops []record.Op
			for n := range 20 {
				ops = append(ops, c.set(random, first+n))
			}
			h.order(ops)
		}
	}
	for range 1_000_000 / 25 {
		h.order(drawWrites(random, 25))
	}
	d := deployment{h, h.held}
	h.Mark(h.held)
	h.next = frontier.Dot{Origin: 0xd6e8feb86659fd93, Seq: 1}
	for range 700_000 / 25 {
		h.order(drawWrites(random, 25))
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
func BenchmarkDeployedWrite(b *testing.B) {
	h, random := deployed().host, rand.New(rand.NewPCG(2, 2))
	ops, size := drawWrites(random, b.N), 0
	b.ReportAllocs()
	b.ResetTimer()
	for ; len(ops) > 0; ops = ops[min(25, len(ops)):] {
		size += len(h.order(ops[:min(25, len(ops))]).Data)
	}
	b.ReportMetric(float64(size)/float64(b.N), "log-B/op")
}
