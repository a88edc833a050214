package recordtest

import (
	"bytes"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// A keyClass is one kind of key in a large deployment.
type keyClass struct {
	prefix            string
	keys              int
	writeShare, zipf  float64
	shortest, longest int // of a value; 0 for a counter
	deletes           bool
}

// These are the classes of scenarios/tidewater.yaml, for benchmarks at full size.
var keyClasses = []keyClass{
	{"team:", 400_000, 0.5, 0.8, 28, 56, false},
	{"stock:", 1_100_000, 0.3, 0.5, 0, 0, false},
	{"beds:", 20_000, 0.04, 0.99, 8, 16, false},
	{"note:", 480_000, 0.16, 0.5, 48, 160, true},
}

const sites, writers, writesPerMilli = 12, 400, 30

func (c keyClass) set(random *rand.Rand, n int) record.Op {
	op := record.Op{Key: strconv.AppendInt([]byte(c.prefix), int64(n), 10), Value: make([]byte, c.shortest+random.IntN(c.longest-c.shortest+1))}
	for i := range op.Value {
		op.Value[i] = byte(random.Uint32())
	}
	if c.longest == 0 {
		op.Value = strconv.AppendInt(nil, 10_000_000+random.Int64N(40_000_000), 10)
	}
	return op
}

// Preload sets 2 million keys, n at a time.
func Preload(random *rand.Rand, n int) iter.Seq[[]record.Op] {
	return func(yield func([]record.Op) bool) {
		for _, c := range keyClasses {
			for first := 0; first < c.keys; first += n {
				var ops []record.Op
				for i := first; i < min(first+n, c.keys); i++ {
					ops = append(ops, c.set(random, i))
				}
				if !yield(ops) {
					return
				}
			}
		}
	}
}

// Writes draws n writes to the keys of Preload.
func Writes(random *rand.Rand, n int) (ops []record.Op) {
	for range n {
		ops = append(ops, drawWrite(random))
	}
	return ops
}

func drawWrite(random *rand.Rand) record.Op {
	share, c := random.Float64(), keyClasses[0]
	for _, c = range keyClasses {
		if share -= c.writeShare; share < 0 {
			break
		}
	}
	slice, power := c.keys/sites, 1-c.zipf
	rank := math.Pow(1+random.Float64()*(math.Pow(float64(slice), power)-1), 1/power) - 1
	op := c.set(random, random.IntN(sites)*slice+int(rank))
	switch {
	case c.longest == 0:
		op.Kind, op.Value, op.Delta = record.Incr, nil, 1+random.Int64N(1000)
	case c.deletes && random.IntN(2) == 0:
		op.Kind, op.Value = record.Del, nil
	}
	return op
}

// Order makes the batch that a host would, after earlier writes in all. It leaves
// out an op whose key is in the batch already, so ops should be few.
func Order(state func(key []byte) record.State, first frontier.Dot, earlier uint64, ops []record.Op) record.Batch {
	builder := record.NewBuilder(first)
	for i, op := range ops {
		if slices.ContainsFunc(ops[:i], func(o record.Op) bool { return bytes.Equal(o.Key, op.Key) }) {
			continue
		}
		w := record.Write{Dot: builder.Next(), Stamp: 1_800_000_000_000 + int64(earlier/writesPerMilli)}
		w.Writer = record.Writer(record.Digest(w.Dot.Seq).With(1) % writers * 0x9e3779b1)
		next, hidden, _ := state(op.Key).Apply(op, w)
		builder.Add(op.Key, next, hidden)
	}
	return builder.Finish()
}
