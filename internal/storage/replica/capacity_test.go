package replica

import (
	"errors"
	"testing"

	"atoll/test/sim/memfs"
)

func TestAFolderThatIsTooLargeIsRefusedAndLeftWhole(t *testing.T) {
	if testing.Short() {
		t.Skip("slow, and runs in one goroutine")
	}
	h := newHistory(3, 4000)
	for name, fill := range map[string]func(*rig){
		"logs":       func(g *rig) { g.addAll(h[:2000]); g.addAll(h[2000:]) },
		"checkpoint": func(g *rig) { g.AddParcel(0, h.parcel(0, len(h))); g.wait(markEvery); g.checkpointNow() },
		"parcel":     func(g *rig) { g.AddParcel(0, h.parcel(0, len(h))); g.wait(markEvery) },
	} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t, memfs.New(1), h, 0)
			fill(g)
			fs := g.fs.Crash()
			if _, err := Open(Config{FS: fs, Mesh: "mesh", Node: "node", KeepsOrphans: true, MaxBytes: 1}); !errors.Is(err, ErrTooLarge) {
				t.Fatalf("got %v", err)
			}
			if next := newRig(t, fs, h, 0); next.Damaged() || !next.Held().Covers(h.records()) {
				t.Errorf("damaged %v, holds %v", next.Damaged(), next.Held())
			}
		})
	}
}
