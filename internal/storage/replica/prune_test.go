package replica

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/storage/store"
	"atoll/test/sim/memfs"
)

// A format says how history and horizons are written. In disk format 4 a horizon is a bare time, and no loser says what it lost to.
type format int

func inBothFormats(t *testing.T, test func(*testing.T, format)) {
	for _, f := range []format{4, 5} {
		t.Run(fmt.Sprint("format ", f), func(t *testing.T) { test(t, f) })
	}
}

func (f format) history(batches int) history {
	h := newHistory(3, batches)
	for i := 0; f == 4 && i < len(h); i++ {
		b := record.NewBuilder(frontier.Dot{Origin: h[i].Range.Origin, Seq: h[i].Range.First})
		h[i].Walk(new(record.Coder), func(e record.Entry) bool {
			for j, loser := range e.Hidden {
				e.Hidden[j] = record.Holding(loser.Write, loser.Conflict().Value)
			}
			b.Add(e.Key, e.State, e.Hidden)
			return true
		})
		h[i] = b.Finish()
	}
	return h
}

// horizon is the nth batch of a host that only moves the horizon.
func (f format) horizon(n uint64, stamp int64) record.Batch {
	dot := frontier.Dot{Origin: 9, Seq: n}
	b := record.NewBuilder(dot)
	var all frontier.Frontier
	for origin := range frontier.Origin(3) {
		all = all.Add(frontier.Range{Origin: origin + 1, First: 1, Last: 1 << 20})
	}
	note := record.Holding(record.Write{Dot: dot}, record.Upgrade{Held: all, Stamp: stamp}.Op().Value)
	if f == 4 {
		note = record.Holding(record.Write{Dot: dot, Stamp: stamp}, nil)
	}
	b.Add(record.OfHorizon.Key(), record.State{}, []record.Sibling{note})
	return b.Finish()
}

// wantPruned compares with a store that had the horizons first, and so never took what they remove.
func (g *rig) wantPruned() {
	g.t.Helper()
	g.wait(5 * time.Second)
	want := store.New()
	for _, horizons := range []bool{true, false} {
		for _, b := range g.history {
			if g.Held().HasRange(b.Range) && horizons == (b.Range.Origin == 9) {
				want.Apply(b)
			}
		}
	}
	if got, want := g.Store().Stats(), want.Stats(); got.Fingerprint != want.Fingerprint || got.History != want.History {
		g.t.Fatalf("got %+v, want %+v", got, want)
	}
	for k := range 20 {
		if key := fmt.Append(nil, "key", k); !reflect.DeepEqual(g.Store().Inspect(key), want.Inspect(key)) {
			g.t.Fatalf("%s is %v, want %v", key, g.Store().Inspect(key), want.Inspect(key))
		}
	}
}

func (g *rig) historyBytes() (size int) {
	names, _ := g.fs.List()
	for _, name := range names {
		if strings.HasPrefix(name, "history") {
			size += len(g.fs.Bytes(name))
		}
	}
	return size
}

func TestAHorizonGivesTheRoomBack(t *testing.T) { inBothFormats(t, giveTheRoomBack) }

func giveTheRoomBack(t *testing.T, f format) {
	h := append(f.history(600), f.horizon(1, 400), f.horizon(2, 1000))
	g := newRig(t, memfs.New(1), h, 0)
	for part := range slices.Chunk(h[:600], 200) {
		g.addAll(part)
		g.checkpointNow()
	}
	before := g.historyBytes()
	g.addAll(h[600:601])
	if g.wantPruned(); g.historyBytes() == 0 || g.historyBytes() > before/2 {
		t.Fatalf("the history went from %d to %d bytes", before, g.historyBytes())
	}
	fresh := newRig(t, memfs.New(2), h, 0)
	fresh.AddParcel(0, g.build(nil))
	fresh.wantPruned()

	if g = newRig(t, g.fs.Crash(), h, 0); g.Store().PruneDue() {
		t.Error("a start would prune again")
	}
	g.addAll(h[601:])
	if g.wantPruned(); g.historyBytes() != 0 {
		t.Fatalf("%d bytes of history are left", g.historyBytes())
	}
}

func TestPruningSurvivesACrashOrAFaultAtEveryOperation(t *testing.T) {
	exhaustive(t)
	inBothFormats(t, pruneThroughFaults)
}

func pruneThroughFaults(t *testing.T, f format) {
	base := f.history(120)
	h := slices.Concat(base[:80], history{f.horizon(1, 30), f.horizon(2, 200)}, base[80:100], history{f.horizon(3, 201)})
	for op := 1; ; op++ {
		g := newRig(t, memfs.New(uint64(op)), h, 0)
		g.addAll(h[:80])
		g.checkpointNow()
		g.fs.CrashAt(op)
		for i, b := range h[80:] {
			g.breakDisk(map[bool]int{true: op % 6, false: 5}[i == 1])
			g.wait(3 * time.Second)
			g.Add(g.now, b, true)
		}
		if g.wait(time.Minute); !g.fs.Crashed() {
			g.wantPruned()
			return
		}
		next := newRig(t, g.fs.Crash(), h, 0)
		if next.Damaged() || !next.Held().Covers(g.Seen()) {
			t.Fatalf("after operation %d: damaged %v, holds %v of %v", op, next.Damaged(), next.Held(), g.Seen())
		}
		next.wantPruned()
	}
}

func TestACopyOfTheHistoryThatDoesNotFitIsRemoved(t *testing.T) {
	h := append(format(5).history(600), format(5).horizon(1, 30))
	g := newRig(t, memfs.New(1), h, 0)
	g.addAll(h[:600])
	g.checkpointNow()
	before := g.historyBytes()
	g.stuck[CheckpointLane] = true
	g.addAll(h[600:])
	g.wait(3 * time.Second)
	g.fs.SetCapacity(g.fs.Used() + int64(before/2))
	g.stuck[CheckpointLane] = false
	if g.wait(time.Second); g.historyBytes() != before {
		t.Errorf("the history went from %d to %d bytes", before, g.historyBytes())
	}

	g.fs.SetCapacity(0)
	left := g.folder.NewHistory(99) // as by a crash
	if _, err := left.Add([]byte("block")); err != nil || left.Sync() != nil {
		t.Fatal(err)
	}
	if g = newRig(t, g.fs.Synced(), h, 0); g.historyBytes() != before {
		t.Errorf("after a start it has %d bytes, of %d", g.historyBytes(), before)
	}
	g.wantPruned()
}
