package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/test/sim/memfs"
)

func TestDropWaitsForWorkUnderWay(t *testing.T) {
	h := newHistory(1, 10)
	for name, start := range map[string]func(*rig){
		"batch":  func(g *rig) { g.Add(g.now, h[5], false) },
		"tail":   func(g *rig) { g.hold(h[5]) },
		"parcel": func(g *rig) { g.AddParcel(g.now, h.parcel(5, 10)) },
		"order":  func(g *rig) { g.BuildParcel(nil, func(time.Duration, Parcel) {}) },
	} {
		g := newRig(t, memfs.New(1), h, 0)
		g.addAll(h[:5])
		if start(g); g.Drop(g.now, []byte("new")) || g.Meta() != nil {
			t.Errorf("dropped with a %s under way", name)
		}
	}
}

func TestDropTakesTheTail(t *testing.T) {
	g, h := start(t, 1)
	g.hold(h[0])
	if g.wait(0); !g.Drop(g.now, nil) {
		t.Fatal("not dropped")
	}
	g.wait(0)
	wantBatches(t, "tail", slices.Concat(g.Tail(), newRig(t, g.fs.Crash(), h, 0).Tail()), nil)
}

func TestDropFreesTheDiskAndLeavesTheOldStore(t *testing.T) {
	h := newHistory(1, 80)
	g := newRig(t, fullFolder(t, h), h, 0)
	g.wait(0)
	old := g.Store()
	if !g.Drop(g.now, []byte("new")) || string(g.Meta()) != "new" {
		t.Fatal("not dropped")
	}
	g.wantHeld(nil)
	g.wait(time.Second)
	g.wantStore(old, h.records())
	if names, _ := g.fs.List(); !slices.Equal(names, []string{"log-0000000005", "meta", "meta.spare"}) {
		t.Fatalf("files are %v", names)
	}
}

func TestCrashAtEveryOperationOfADrop(t *testing.T) {
	exhaustive(t)
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(seed, 50)
			for op := 1; crashInDrop(t, h, seed, op); op++ {
			}
		})
	}
}

// crashInDrop drops h[:30], and then works on the rest.
func crashInDrop(t *testing.T, h history, seed uint64, op int) (crashed bool) {
	fs := memfs.New(seed<<32 + uint64(op))
	g, _ := tryRig(t, fs, h, seed, smallLimit)
	g.SaveMeta([]byte("old"))
	g.addAll(h[:25])
	g.AddParcel(g.now, h.parcel(25, 30))
	if seed%2 == 0 {
		g.checkpoint.phase = wanted
	}
	g.wait(time.Second)
	fs.CrashAt(op)
	if !g.Drop(g.now, []byte("new")) {
		t.Fatal("not dropped")
	}
	g.history, g.applied = h[30:], nil
	g.stuck[FileLane] = seed%3 == 0
	g.work(seed%4 == 1)
	g.stuck[FileLane] = false
	g.wait(time.Second)
	crashed = fs.Crashed()
	for _, after := range []*memfs.FS{fs.Crash(), fs.Crash(), fs.Kill()} {
		next := newRig(t, after, h, smallLimit)
		next.wantKept(g)
		want := h[:30].records()
		if string(next.Meta()) != "old" {
			want = nil
		}
		if kept := next.Held().Intersect(h[:30].records()); !slices.Equal(kept, want) {
			t.Fatalf("operation %d: meta %q with %v of the old copy", op, next.Meta(), kept)
		}
	}
	return crashed
}
