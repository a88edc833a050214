package replica

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/storage/store"
	"atoll/test/sim/memfs"
)

// A history is the batches of three hosts that write the same few keys and
// sometimes hear of each other, so that there are conflicts and losers.
type history []record.Batch

func newHistory(seed uint64, batches int) (h history) {
	random := rand.New(rand.NewPCG(seed, 1))
	hosts := []*store.Store{store.New(), store.New(), store.New()}
	last := make([]uint64, len(hosts))
	for range batches {
		i := random.IntN(len(hosts))
		builder := record.NewBuilder(frontier.Dot{Origin: frontier.Origin(i + 1), Seq: last[i] + 1})
		for _, k := range random.Perm(20)[:1+random.IntN(3)] {
			key := fmt.Append(nil, "key", k)
			op := record.Op{Kind: []record.Kind{record.Set, record.Del, record.Incr}[random.IntN(3)], Key: key, Value: fmt.Append(nil, random.Uint32()), Delta: 1}
			state, hidden, _ := hosts[i].State(key).Apply(op, record.Write{Dot: builder.Next(), Stamp: int64(len(h) + 1)})
			builder.Add(key, state, hidden)
		}
		b := builder.Finish()
		h, last[i] = append(h, b), b.Range.Last
		hosts[i].Apply(b)
		if random.IntN(4) == 0 {
			for _, earlier := range h {
				hosts[i].Apply(earlier)
			}
		}
	}
	return h
}

func (h history) records() (f frontier.Frontier) {
	for _, b := range h {
		f = f.Add(b.Range)
	}
	return f
}

// join is the store that a holder of f must have.
func (h history) join(f frontier.Frontier) *store.Store {
	s := store.New()
	for _, b := range h {
		if f.HasRange(b.Range) {
			s.Apply(b)
		}
	}
	return s
}

// parcel gives h[from:to] to a holder of the batches before them.
func (h history) parcel(from, to int) Parcel {
	return Parcel{Requires: h[:from].records(), Gives: h[from:to].records(), Chunks: store.Pack(h[from:to])}
}

type task struct {
	job  func() // nil once it has run
	done func(time.Duration)
}

// A rig drives a replica by hand, and notes what the replica has promised.
type rig struct {
	*Replica
	t       *testing.T
	history history
	fs      *memfs.FS
	random  *rand.Rand
	now     time.Duration
	tasks   [Lanes][]task
	stuck   [Lanes]bool

	applied, confirmed history
}

func (g *rig) Run(lane Lane, job func(), done func(time.Duration)) {
	g.tasks[lane] = append(g.tasks[lane], task{job, done})
}

// smallLimit makes a checkpoint due every dozen batches or so.
const smallLimit = 600

func tryRig(t *testing.T, fs *memfs.FS, h history, seed uint64, checkpointBytes int64) (g *rig, err error) {
	g = &rig{t: t, history: h, fs: fs, random: rand.New(rand.NewPCG(seed, 2))}
	g.Replica, err = Open(Config{FS: fs, Mesh: "mesh", Node: "node", Runner: g, CheckpointBytes: checkpointBytes,
		Applied: func(_ time.Duration, b record.Batch) {
			if !g.Held().HasRange(b.Range) {
				t.Fatalf("%v was applied but is not held", b.Range)
			}
			g.applied = append(g.applied, b)
		}})
	return g, err
}

func newRig(t *testing.T, fs *memfs.FS, h history, checkpointBytes int64) *rig {
	t.Helper()
	g, err := tryRig(t, fs, h, 0, checkpointBytes)
	if err != nil {
		t.Fatal(err)
	}
	return g
}

// advance runs a lane's job, or else reports it done.
func (g *rig) advance(lane Lane) bool {
	if len(g.tasks[lane]) == 0 || g.stuck[lane] {
		return false
	}
	if first := g.tasks[lane][0]; first.job != nil {
		g.tasks[lane][0].job = nil
		first.job()
	} else {
		g.tasks[lane] = g.tasks[lane][1:]
		first.done(g.now)
	}
	return true
}

// jiggle lets a little time pass, and some lanes move a little.
func (g *rig) jiggle() {
	for range g.random.IntN(12) {
		g.now += time.Duration(g.random.IntN(20)) * time.Millisecond
		g.Step(g.now)
		g.advance(Lane(g.random.IntN(Lanes)))
	}
}

// wait runs all work for d, and steps only when the replica asks.
func (g *rig) wait(d time.Duration) {
	for end := g.now + d; ; {
		next := g.Step(g.now)
		switch {
		case g.advance(LogLane) || g.advance(FileLane) || g.advance(BulkLane) || g.advance(CheckpointLane):
		case next <= g.now:
			g.t.Fatalf("Step at %v asks for %v", g.now, next)
		case next > end:
			g.now = end
			return
		default:
			g.now = next
		}
	}
}

func (g *rig) hold(b record.Batch) {
	g.Hold(g.now, b, func(time.Duration) { g.confirmed = append(g.confirmed, b) })
}

func (g *rig) build(have frontier.Frontier) (built Parcel) {
	g.BuildParcel(have, func(_ time.Duration, p Parcel) { built = p })
	g.wait(0)
	return built
}

func (g *rig) checkpointNow() {
	g.checkpoint.phase = wanted
	g.wait(0)
}

// addAll gives each batch a sync of its own.
func (g *rig) addAll(h history) {
	for _, b := range h {
		g.Add(g.now, b, true)
		g.wait(0)
	}
}

func (g *rig) wantHeld(want frontier.Frontier) {
	g.t.Helper()
	if !slices.Equal(g.Held(), want) || !slices.Equal(g.Seen(), want) || !slices.Equal(g.Accepted(), want) {
		g.t.Fatalf("held %v, seen %v, accepted %v; want %v", g.Held(), g.Seen(), g.Accepted(), want)
	}
	g.wantStore(g.Store(), want)
}

func (g *rig) wantStore(s *store.Store, f frontier.Frontier) {
	g.t.Helper()
	want := g.history.join(f)
	if s.WholeFingerprint() != want.WholeFingerprint() {
		g.t.Fatalf("the store is not the join of %v", f)
	}
	for k := range 2 { // the fingerprint does not read the history file
		key := fmt.Append(nil, "key", (k+int(f.Len()))%20)
		if got := s.Inspect(key); !reflect.DeepEqual(got, want.Inspect(key)) {
			g.t.Fatalf("%s is %v, want %v", key, got, want.Inspect(key))
		}
	}
}

func (g *rig) wantHealthy(want bool) {
	g.t.Helper()
	if g.Healthy() != want {
		g.t.Fatalf("Healthy is %v at %v", !want, g.now)
	}
}

func wantBatches(t *testing.T, what string, got, want history) {
	t.Helper()
	if !slices.EqualFunc(got, want, func(a, b record.Batch) bool { return a.Range == b.Range }) {
		t.Fatalf("%s: %d batches of %v, want %d of %v in order", what, len(got), got.records(), len(want), want.records())
	}
}

// exhaustive marks a long test on a rig. A rig has one goroutine, so a short
// run, as under the race detector, has no use for it.
func exhaustive(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
}

// addUnjoined has a parcel checked and written, and leaves the bulk lane stuck.
func (g *rig) addUnjoined(p Parcel) {
	g.stuck[FileLane] = true
	g.AddParcel(g.now, p)
	g.wait(0)
	g.stuck[FileLane], g.stuck[BulkLane] = false, true
	g.wait(0)
}
