package sim

import (
	"slices"
	"testing"
	"time"
)

// The host's links across come up last, so the tree moves to it while another node's parcel is on its way.
func TestAParcelIsBuiltOnceThoughTheTreeMovesToTheHost(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		b.splitOver(150)
		host, far := b.Machine("a-0"), b.machines[3:]
		cut := func(near, far []*Machine, cut bool) {
			for _, m := range near {
				for _, other := range far {
					b.Cut(m, other, cut)
					b.Cut(other, m, cut)
				}
			}
		}
		cut(b.machines[:3], far[1:], true)
		cut([]*Machine{host}, far[:1], true)
		var builders []string
		b.onLog = func(m *Machine, message string) {
			if message == "building a parcel" && !slices.Contains(far, m) {
				builders = append(builders, m.ID)
			}
		}
		b.Do("{do: heal}")
		if !b.RunUntil(10*time.Second, func() bool { return len(builders) > 0 }) {
			b.t.Fatalf("no parcel was built:%s", b.Describe())
		}
		cut([]*Machine{host}, far[:1], false)
		b.Run(6 * time.Second)
		if len(builders) != 1 || builders[0] == host.ID {
			b.t.Errorf("parcels were built by %v", builders)
		}
		backlog := host.Node.Copy()
		if !b.RunUntil(time.Minute, func() bool { return far[0].Node.Copy().Covers(backlog) }) {
			b.t.Errorf("the parcel did not arrive:%s", b.Describe())
		}
		b.Mend()
	})
}
