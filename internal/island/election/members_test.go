package election

import (
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/mesh/view"
)

func TestACallerThatLostBothLeadersWaitsForASlowKeeperButNoCache(t *testing.T) {
	for standing, waits := range map[view.Standing]bool{view.Ready: true, view.Joined: true, view.Member: false} {
		m := newMesh(t, 5)
		m.run(2 * time.Second)
		m.wantEpoch("a", "b")
		caller, slow, tail := m.node("c"), m.node("e"), frontier.Of(frontier.Range{Origin: 7777, First: 1, Last: 9})
		slow.advert.Standing, slow.holds, slow.paused = standing, tail, true
		m.split(1, 2, 0, 0, 0)
		m.run(500 * time.Millisecond)
		if opened := caller.Following().Epoch.Host == "c"; opened == waits {
			t.Errorf("with a silent member of standing %d, the epoch is open: %v", standing, opened)
		}
		slow.paused = false
		m.run(300 * time.Millisecond)
		if o := caller.Following(); o.Epoch.Host != "c" || waits && !o.Inherited().Covers(tail) {
			t.Errorf("with a slow member of standing %d, epoch %v took over %v", standing, o.Epoch, o.Inherited())
		}
	}
}

// On a long path the host and its standby may each hear a different caller first.
func TestAStandbyWaitsOutALongPathForAHostThatItStillHears(t *testing.T) {
	m := newMesh(t, 4)
	m.run(2 * time.Second)
	first, opened := m.wantEpoch("a", "b"), len(m.opened)
	m.node("a").advert.Standing, m.node("a").paused = view.Lapsed, true
	if m.run(900 * time.Millisecond); len(m.opened) > opened {
		t.Fatal("an epoch opened without the last host's report")
	}
	m.split(1, 0, 0, 0)
	if m.run(300 * time.Millisecond); !m.wantEpoch("b", "c").Seals(first.Epoch) {
		t.Error("the standby did not go on once the host had left")
	}
}
