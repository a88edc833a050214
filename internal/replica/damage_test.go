package replica

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/disk"
	"atoll/internal/sim/memfs"
)

// fullFolder has a meta file, a checkpoint and history of h[:60], a log of h[60:70],
// a parcel of h[70:75] and another log of h[75:]. h has 80 batches.
func fullFolder(t *testing.T, h history) *memfs.FS {
	fs := memfs.New(1)
	g := newRig(t, fs, h, 0)
	g.SaveMeta([]byte("meta"))
	g.addAll(h[:60])
	g.checkpoint.phase = wanted
	g.wait(0)
	g.addAll(h[60:70])
	g.AddParcel(g.now, h.parcel(70, 75))
	g.wait(0)
	newRig(t, fs, h, 0).addAll(h[75:])
	want := []string{"checkpoint-0000000002", "history-0000000002", "log-0000000002", "log-0000000003", "meta", "parcel-0000000001"}
	if names, _ := fs.List(); !slices.Equal(names, want) {
		t.Fatalf("files are %v", names)
	}
	return fs
}

func TestDamageIsNoticedAndRepaired(t *testing.T) {
	exhaustive(t)
	h := newHistory(1, 80)
	whole := fullFolder(t, h)
	names, _ := whole.List()
	random := rand.New(rand.NewPCG(1, 1))
	for _, name := range names {
		used := len(strings.TrimRight(string(whole.Bytes(name)), "\x00"))
		for range 40 {
			fs, at := whole.Clone(), random.IntN(used)
			harm := "flip"
			if random.IntN(3) > 0 {
				_ = fs.FlipBit(name, uint64(at*8+random.IntN(8)))
			} else {
				harm, _ = "cut", fs.Truncate(name, int64(at))
			}
			t.Run(fmt.Sprint(name, " ", harm, " ", at), func(t *testing.T) { checkRepair(t, fs, h, name) })
		}
	}
}

func checkRepair(t *testing.T, fs *memfs.FS, h history, name string) {
	g := newRig(t, fs, h, 0)
	g.wantHeld(g.Held())
	if !g.Damaged() { // it hit a log's seal
		g.wantHeld(h.records())
		if string(g.Meta()) != "meta" || !strings.HasPrefix(name, "log") {
			t.Fatal("the damage was not noticed")
		}
		return
	}
	if name != "log-0000000003" && !g.Held().Covers(h[75:].records()) {
		t.Fatalf("a good log was not kept: %v", g.Held())
	}
	g.wait(time.Second)
	kind, _, _ := strings.Cut(name, "-")
	if fs.Bytes("damaged-"+kind) == nil && fs.Bytes(name) != nil {
		t.Fatal("the file was not set aside")
	}
	if !newRig(t, fs.Clone(), h, 0).Damaged() {
		t.Fatal("a restart forgot the damage before the caller had noted it")
	}
	g.SaveMeta(g.Meta())
	g.AddParcel(g.now, h.parcel(0, len(h)))
	g.wait(time.Second)
	g.wantHeld(h.records())
	newRig(t, fs.Crash(), h, 0).wantKept(g)
}

func TestMissingFileIsDamage(t *testing.T) {
	h := newHistory(1, 80)
	for _, name := range []string{"meta", "checkpoint-0000000002", "history-0000000002", "log-0000000002", "log-0000000003", "parcel-0000000001"} {
		fs := fullFolder(t, h)
		_ = fs.Remove(name)
		g := newRig(t, fs, h, 0)
		if g.wantHeld(g.Held()); !g.Damaged() {
			t.Errorf("%s was not missed", name)
		}
	}
}

// A checkpoint shows batches that only a later log claims. If that log is lost,
// Seen must still bound what the store shows.
func TestSeenBoundsAFuzzyCheckpoint(t *testing.T) {
	h, fs := newHistory(2, 20), memfs.New(1)
	g := newRig(t, fs, h, 0)
	g.addAll(h[:10])
	g.checkpoint.phase, g.stuck[CheckpointLane] = wanted, true
	g.wait(0)
	g.addAll(h[10:])
	g.stuck[CheckpointLane] = false
	g.wait(0)
	newRig(t, fs.Clone(), h, 0).wantHeld(h.records())

	_ = fs.Truncate("log-0000000002", 0)
	g = newRig(t, fs, h, 0)
	if !g.Damaged() || !slices.Equal(g.Held(), h[:10].records()) || !slices.Equal(g.Seen(), h.records()) {
		t.Fatalf("damaged %v, held %v, seen %v", g.Damaged(), g.Held(), g.Seen())
	}
	if p := g.build(nil); len(p.Chunks) > 0 || p.Gives != nil {
		t.Fatalf("a parcel that gives %v spreads records that it does not name", p.Gives)
	}
	g.checkBuildFor(h[10:].records())
	g.wait(0)
}

func TestFolderOfAnotherIsRefused(t *testing.T) {
	fs := fullFolder(t, newHistory(1, 80))
	if err := Found(fs, "mesh", "node", nil); !errors.Is(err, ErrHoldsData) {
		t.Errorf("Found: %v", err)
	}
	for range 2 { // the second time, only the other files can tell
		before := fs.Used()
		if _, err := Open(Config{FS: fs, Mesh: "other", Node: "node"}); !errors.Is(err, disk.ErrOtherMesh) {
			t.Errorf("other mesh: %v", err)
		}
		if _, err := Open(Config{FS: fs, Mesh: "mesh", Node: "other"}); !errors.Is(err, disk.ErrOtherNode) {
			t.Errorf("other node: %v", err)
		}
		if fs.Used() != before {
			t.Error("the folder was changed")
		}
		_ = fs.FlipBit("meta", 200)
	}
}
