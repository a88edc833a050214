package election

import (
	"testing"
	"time"

	"atoll/internal/island/fresh"
	"atoll/internal/mesh/view"
)

// No other rule holds this side back, as when it has long been unserved.
func TestLeavesThatStrayOpenNoEpochForAWhile(t *testing.T) {
	m := newMesh(t, 4)
	strays := m.nodes[2:]
	for _, n := range strays {
		n.advert.Standing, n.advert.Leaf = view.Member, true
	}
	m.run(time.Second)
	for _, n := range strays {
		n.island, n.advert.Leaf = 1, false
	}
	m.absent = 2
	if m.run(fresh.LeafWait - stepTime); strays[0].followed.Epoch.Host == "c" {
		t.Error("they have a host while the others still take no account of them")
	}
	if m.run(time.Second); strays[0].followed.Epoch.Host != "c" {
		t.Error("they get no host")
	}
}
