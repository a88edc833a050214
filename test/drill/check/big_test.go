package check

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"
)

var (
	bigOps  = flag.Int("ops", 70_000_000, "operations in BenchmarkBigRun")
	bigKeys = flag.Int("keys", 2_000_000, "keys in BenchmarkBigRun")
	keepers = flag.Int("keepers", 0, "in BenchmarkBigRun, one node in this many is a keeper; 0 for all")
	flatten = flag.Float64("flatten", 40, "Zipf offset: 40 gives the hottest key 0.25% of a big run, and 1 gives it 7%")
)

// bigMesh makes a long right history quickly: each island is one copy, and
// commands and merges take no time. Half the mesh splits off three times.
type bigMesh struct {
	run     Run
	islands []int
	sides   [2][]bigState
	history map[uint32][]Value
	epoch   string
}

type bigState struct {
	value, added Value         // added: to a counter, since the split
	at           time.Duration // of the last write since the split
}

func makeBigRun(ops, keys, nodes int) *Run {
	const length = 210 * time.Second
	rng := rand.New(rand.NewPCG(1, 2))
	zipf := rand.NewZipf(rng, 1.01, *flatten, uint64(keys-1))
	m := &bigMesh{islands: make([]int, nodes), history: map[uint32][]Value{}, epoch: "0"}
	for key := range uint32(keys) {
		m.run.Keys = append(m.run.Keys, Key{Counter: key%4 == 1, Preloaded: true})
		state := bigState{value: Preload}
		if key%4 == 1 {
			state.value = CounterStart(key)
		}
		m.sides[0], m.sides[1] = append(m.sides[0], state), append(m.sides[1], state)
	}
	for n := range nodes {
		m.run.Nodes = append(m.run.Nodes, fmt.Sprint("n", n))
		m.run.Sessions = append(m.run.Sessions, new(Session), new(Session), new(Session), new(Session))
	}
	m.run.Changes = []Change{{At: 0, Islands: m.islands}}
	for i := range ops {
		now := time.Duration(float64(length)*float64(i)/float64(ops)) + 1
		if phase := len(m.run.Changes); now > time.Duration(phase)*length/7 {
			m.change(now, phase)
		}
		session := rng.IntN(len(m.run.Sessions))
		op := Op{Start: now, End: now + time.Duration(1+rng.IntN(40))*time.Millisecond, Key: uint32(zipf.Uint64()), Node: uint16(session / 4)}
		m.answer(&op, Value(i)+FirstID, rng)
		m.run.Sessions[session].Add(op)
		if op.Kind != Get {
			side := m.islands[op.Node]
			m.run.Sessions[session].AddReceipt(m.epoch+"ab"[side:side+1], m.run.Nodes[side*(nodes-1)], m.run.Nodes[1+side*(nodes-3)])
		}
	}
	for n := range nodes {
		m.run.Dumps = append(m.run.Dumps, Dump{Node: n, At: length + time.Second, Fingerprint: "same"})
	}
	for key, state := range m.sides[0] {
		d := &m.run.Dumps[key%nodes]
		d.Entries = append(d.Entries, Entry{Key: uint32(key), Value: state.value, History: m.history[uint32(key)]})
	}
	return &m.run
}

func (m *bigMesh) answer(op *Op, id Value, rng *rand.Rand) {
	state := &m.sides[m.islands[op.Node]][op.Key]
	switch {
	case rng.IntN(11) > 0:
		op.Value = state.value
		return
	case op.Key%4 == 1:
		op.Kind, op.Arg = Incr, Delta(uint64(id))
		op.Value, state.added = state.value+op.Arg, state.added+op.Arg
	case op.Key%4 == 2:
		op.Kind, op.Arg, op.Value = SetIf, state.value, id
	case op.Key%4 == 3 && state.value != Absent:
		op.Kind = Del
	default:
		op.Kind, op.Value = Set, id
	}
	state.value, state.at = op.Value, op.Start
}

func (m *bigMesh) change(now time.Duration, phase int) {
	m.epoch, m.islands = fmt.Sprint(phase), make([]int, len(m.islands))
	for n := len(m.islands) * phase / 7; phase%2 == 1 && n < len(m.islands); n++ {
		m.islands[n] = 1
	}
	m.run.Changes = append(m.run.Changes, Change{At: now, Islands: m.islands})
	for key, a := range m.sides[0] {
		switch b := m.sides[1][key]; {
		case phase%2 == 1:
		case key%4 == 1:
			a.value += b.added
		default:
			if b.at > a.at {
				a, b = b, a
			}
			if b.at != 0 {
				m.history[uint32(key)] = append(m.history[uint32(key)], b.value)
			}
		}
		m.sides[0][key], m.sides[1][key] = bigState{value: a.value}, bigState{value: a.value}
	}
}

// keepEvery makes all nodes caches but each nth.
func (r *Run) keepEvery(nth int) {
	for n := 0; nth > 0 && n < len(r.Nodes); n++ {
		if r.Keepers = append(r.Keepers, nil); n%nth == 0 {
			r.Keepers[n] = []Span{{0, never}}
		}
	}
}

func TestOneStaleReadInABigRun(t *testing.T) {
	t.Parallel()
	run := makeBigRun(bigRun+50_000, 5000, 28)
	if result := Check(run); !result.OK() {
		t.Fatal(result.Violations)
	}
	late := new(Session)
	late.Add(Op{Start: 20 * time.Second, End: 21 * time.Second, Value: Preload})
	run.Sessions = append(run.Sessions, late)
	if result := Check(run); len(result.Violations) != 1 || result.Violations[0].Promise != Fresh {
		t.Fatal(result.Violations)
	}
}

func BenchmarkBigRun(b *testing.B) {
	run := makeBigRun(*bigOps, *bigKeys, 400)
	run.keepEvery(*keepers)
	runtime.GC()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for b.Loop() {
		if result := Check(run); !result.OK() {
			b.Fatal(result.Violations)
		}
	}
	runtime.ReadMemStats(&after)
	b.ReportMetric(float64(before.HeapAlloc)/1e9, "record-GB")
	b.ReportMetric(float64(after.Sys)/1e9, "peak-GB")
}
