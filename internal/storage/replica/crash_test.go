package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/test/sim/memfs"
)

// work gives the replica its history as batches, tail batches and parcels,
// until the power fails. With faults, the disk breaks and mends meanwhile.
func (g *rig) work(faults bool) {
	var added, held history
	for i := 0; i < len(g.history) && !g.fs.Crashed(); i++ {
		g.budget.Parts = []int{0, 3, 2, 0, 2}[i/10%5] // the shape of its checkpoints changes, both ways
		b := g.history[i]
		choice := g.random.IntN(10)
		if choice < 4 {
			g.hold(b)
			held = append(held, b)
			g.jiggle()
		}
		switch {
		case choice == 0: // it stays in the tail
		case choice < 8:
			if g.Add(g.now, b, g.random.IntN(2) == 0) {
				added = append(added, b)
			}
		case choice == 8:
			p := g.history.parcel(i, min(i+3, len(g.history)))
			p.Requires = g.Accepted()
			g.AddParcel(g.now, p)
		default:
			g.SaveMeta(fmt.Append(nil, "meta", i))
			g.checkBuild(g.random.IntN(len(g.history)))
		}
		if faults && g.random.IntN(4) == 0 {
			g.breakDisk(g.random.IntN(6))
		}
		g.jiggle()
	}
	wantBatches(g.t, "applied", g.applied, added[:len(g.applied)])
	wantBatches(g.t, "confirmed", g.confirmed, held[:len(g.confirmed)])
}

// breakDisk mends the disk, and then for 0, 1 or 2 breaks it in one way.
func (g *rig) breakDisk(how int) {
	g.fs.FailWrites(how == 0)
	g.fs.FailSyncs(how == 1)
	g.fs.SetCapacity(0)
	if how == 2 {
		g.fs.SetCapacity(g.fs.Used() + 1 + g.random.Int64N(6000))
	}
}

// checkBuild asks for the parcel for a holder of the first n batches.
func (g *rig) checkBuild(n int) { g.checkBuildFor(g.history[:n].records()) }

func (g *rig) checkBuildFor(have frontier.Frontier) {
	before := g.Held()
	g.BuildParcel(have, func(_ time.Duration, p Parcel) {
		if !have.Covers(p.Requires) || !have.Union(p.Gives).Covers(before) {
			g.t.Fatalf("for %v from %v: requires %v, gives %v", have, before, p.Requires, p.Gives)
		}
		s := g.history.join(p.Requires)
		for _, chunk := range p.Chunks {
			if err := s.Import(chunk); err != nil {
				g.t.Fatal(err)
			}
		}
		g.wantStore(s, p.Requires.Union(p.Gives))
	})
}

// wantKept checks a new boot against all that an earlier one showed or confirmed.
func (g *rig) wantKept(earlier *rig) {
	g.t.Helper()
	if g.Damaged() || !g.Held().Covers(earlier.Seen()) {
		g.t.Fatalf("damaged %v, holds %v, but %v was shown", g.Damaged(), g.Held(), earlier.Seen())
	}
	g.wantHeld(g.Held())
	tail := history(g.Tail())
	if lost := earlier.confirmed.records().Minus(g.Held()).Minus(tail.records()); len(lost) > 0 {
		g.t.Fatalf("confirmed %v is neither held nor in the tail", lost)
	}
	if slices.ContainsFunc(tail, func(b record.Batch) bool { return g.Held().HasRange(b.Range) }) {
		g.t.Fatal("the tail has a batch that is held")
	}
}

const crashBatches = 50

func TestCrashAtEveryOperation(t *testing.T) {
	exhaustive(t)
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(seed, crashBatches)
			for op := 1; crashAt(t, h, seed, op); op++ {
			}
		})
	}
}

// crashAt reports whether the work lasted until that operation.
func crashAt(t *testing.T, h history, seed uint64, op int) bool {
	defer func() {
		if t.Failed() {
			t.Log("crashed at operation", op)
		}
	}()
	fs := memfs.New(seed<<32 + uint64(op))
	fs.CrashAt(op)
	g, err := tryRig(t, fs, h, seed, smallLimit)
	if err != nil {
		newRig(t, fs.Crash(), h, smallLimit).wantHeld(nil)
		return true
	}
	g.work(seed%2 == 1)
	crashed := fs.Crashed()
	for range 2 {
		newRig(t, fs.Crash(), h, smallLimit).wantKept(g)
	}
	// Had only the process died, the next would show writes that were never synced.
	next := newRig(t, fs.Kill(), h, smallLimit)
	next.wantKept(g)
	newRig(t, next.fs.Crash(), h, smallLimit).wantKept(next)
	return crashed
}

// A process may die and leave unsynced or half-failed writes in the cache. What
// the next one shows from them must survive a power cut.
func TestManyBootsOnOneDisk(t *testing.T) {
	exhaustive(t)
	for seed := range uint64(150) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			h, fs := newHistory(seed, 60), memfs.New(seed)
			g := newRig(t, fs, h, smallLimit)
			for boot := range 6 {
				g.random = rand.New(rand.NewPCG(seed, uint64(boot)))
				g.history = h[:10*(boot+1)]
				g.work(true)
				g.breakDisk(-1)
				for range 1 + g.random.IntN(2) {
					if g.random.IntN(2) == 0 {
						fs = fs.Crash()
					}
					next := newRig(t, fs, h, smallLimit)
					next.wantKept(g)
					next.confirmed = g.confirmed // still owed, in every later boot
					g = next
				}
				g.confirmed = nil
			}
		})
	}
}

func TestRecoversUnaidedOnceTheDiskWorks(t *testing.T) {
	exhaustive(t)
	for seed := range uint64(100) {
		h := newHistory(seed, crashBatches)
		g := newRig(t, memfs.New(seed), h, smallLimit)
		g.random = rand.New(rand.NewPCG(seed, 0))
		g.work(true)
		g.breakDisk(-1)
		g.SaveMeta([]byte("last"))
		g.wait(5 * time.Second)
		g.wantHealthy(true)
		g.wantHeld(g.Accepted())
		next := newRig(t, g.fs.Crash(), h, smallLimit)
		if next.wantKept(g); string(next.Meta()) != "last" {
			t.Fatalf("seed %d: meta is %q", seed, next.Meta())
		}
		wantBatches(t, "tail", next.Tail(), g.Tail())
	}
}
