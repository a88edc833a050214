package replica

import (
	"strings"
	"testing"
	"time"

	"atoll/test/sim/memfs"
)

func TestNoRecordReachesTheDiskWithoutItsPrecedent(t *testing.T) {
	h := newHistory(1, 6)
	for name, add := range map[string]func(g *rig){
		"a batch":      func(g *rig) { g.addAll(h[2:]) },
		"a checkpoint": func(g *rig) { g.addAll(h[2:]); g.checkpointNow() },
		"a parcel": func(g *rig) {
			g.AddParcel(g.now, h.parcel(2, len(h)))
			g.stuck[FileLane] = false
			g.wait(0)
		},
	} {
		for _, saving := range []bool{false, true} {
			g := newRig(t, memfs.New(1), h, 0)
			g.addAll(h[:2])
			g.wait(time.Second)
			g.stuck[FileLane] = true
			if g.Precede([]byte("revoked")); saving {
				g.SaveMeta([]byte("meta with revoked"))
			}
			add(g)
			after := newRig(t, g.fs.Crash(), h, 0)
			has := string(after.Precedent()) == "revoked" || strings.HasSuffix(string(after.Meta()), "revoked")
			if shows := after.Held().Covers(h.records()); has != shows || !shows && (saving || name != "a parcel") {
				t.Errorf("%s, with the meta on its way: %v. The folder has the precedent: %v, and the records: %v", name, saving, has, shows)
			}
		}
	}
}
