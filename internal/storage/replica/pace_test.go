package replica

import (
	"slices"
	"testing"
	"time"

	"atoll/internal/storage/store"
	"atoll/test/sim/memfs"
)

// A duesNoter is a Pacer that notes when each piece of a merge is due.
type duesNoter struct {
	unpaced
	dues []time.Duration
}

func (n *duesNoter) GiveWay(_ Lane, due time.Duration) { n.dues = append(n.dues, due) }

func TestAParcelTakesItsShareOfTheTimeThatAMergeHas(t *testing.T) {
	h := newHistory(1, 8)
	p := h.parcel(0, 4)
	p.Chunks = slices.Concat(store.Pack(h[:2]), store.Pack(h[2:4]))
	span := 8 * time.Second
	by := span * time.Duration(h.records().Len()) / time.Duration(p.Gives.Len())
	for name, c := range map[string]struct {
		arrange func(g *rig)
		want    []time.Duration // two for the check, and two for the join
	}{
		"a keeper":                    {func(*rig) {}, []time.Duration{span / 8, span / 4, span / 2, span}},
		"reads wait for it":           {func(g *rig) { g.JoinBy(h.records(), -time.Second, false) }, []time.Duration{0, 0, 0, 0}},
		"it hurries":                  {func(g *rig) { g.JoinBy(h.records(), by, true) }, nil},
		"a build waits for the check": {func(g *rig) { g.BuildParcel(nil, func(time.Duration, Parcel) {}) }, []time.Duration{span / 2, span}},
	} {
		g, pacer := newRig(t, memfs.New(1), h, 0), new(duesNoter)
		g.cfg.Pacer = pacer
		g.JoinBy(h.records(), by, false)
		c.arrange(g)
		g.AddParcel(g.now, p)
		g.wait(0)
		g.wantHeld(p.Gives)
		if !slices.EqualFunc(pacer.dues, c.want, func(a, b time.Duration) bool { return (a - b).Abs() < time.Millisecond }) {
			t.Errorf("%s: its chunks were due at %v", name, pacer.dues)
		}
	}
}

func TestAnImportHurriesOnceItsTimeIsTakenAway(t *testing.T) {
	h := newHistory(1, 8)
	g, pacer := newRig(t, memfs.New(1), h, 0), new(duesNoter)
	g.JoinBy(h.records(), time.Minute, false)
	g.addUnjoined(h.parcel(0, 8))
	g.JoinBy(h.records(), g.now, false) // as when it becomes the host
	g.cfg.Pacer, g.stuck[BulkLane] = pacer, false
	if g.wait(0); !slices.Equal(pacer.dues, []time.Duration{0}) {
		t.Errorf("its chunks were due at %v", pacer.dues)
	}
}
