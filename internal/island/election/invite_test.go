package election

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/epoch"
)

// withATruckAway has five nodes in one island, and f and g in another.
func withATruckAway(t *testing.T) (m *mesh, large, small *epoch.Opening) {
	m = newMesh(t, 7)
	for _, n := range m.nodes {
		n.Clock = m.node("a").Clock // as proofs would set it
	}
	m.split(0, 0, 0, 0, 0, 1, 1)
	m.run(2 * time.Second)
	clear(m.reports)
	return m, m.wantEpoch("a", "b"), m.wantEpoch("f", "g")
}

func TestTheLargerIslandWritesOnUntilASmallSideHasAnswered(t *testing.T) {
	m, large, small := withATruckAway(t)
	m.node("f").paused, m.node("g").paused = true, true
	m.split(0, 0, 0, 0, 0, 0, 0)
	if m.run(inviteLimit / 2); !m.node("a").onDuty || !m.node("b").onDuty || !m.node("e").Open() {
		t.Fatal("the larger island has stopped")
	}
	m.node("f").paused, m.node("g").paused = false, false
	m.run(10 * stepTime)
	o := m.wantEpoch("a", "b")
	if !o.Seals(large.Epoch) || !o.Seals(small.Epoch) || !o.Run().Has(large.Epoch) {
		t.Errorf("%+v does not go on from both epochs, in the larger one's run", o)
	}
	if n := m.reports["c"] + m.reports["d"] + m.reports["e"]; n > 0 {
		t.Errorf("its other members sent %d reports", n)
	}
}

func TestAnInvitationThatIsNotAnsweredEndsTheEpoch(t *testing.T) {
	m, _, _ := withATruckAway(t)
	m.node("f").paused, m.node("g").paused = true, true
	m.split(0, 0, 0, 0, 0, 0, 0)
	if m.run(inviteLimit + 5*stepTime); m.node("a").onDuty || m.node("b").onDuty {
		t.Error("the island still has two open epochs")
	}
}

func TestAHostOfTheSmallerSideInvitesNobody(t *testing.T) {
	m := newMesh(t, 7)
	m.split(0, 0, 1, 1, 1, 1, 1)
	m.run(2 * time.Second)
	m.node("c").paused, m.node("d").paused = true, true
	m.split(0, 0, 0, 0, 0, 0, 0)
	if m.run(5 * stepTime); m.node("a").onDuty {
		t.Error("it has kept its epoch open")
	}
}

// An account stands for a whole run, and a node that has seen the run end takes that account for harmless.
// So no epoch may save a write in a run that some opening has ended before it.
func TestNoRunGoesOnPastAnOpeningThatEndsIt(t *testing.T) {
	continued := 0
	for seed := range uint64(400) {
		m := newMesh(t, 6)
		m.random = rand.New(rand.NewPCG(seed, 3))
		m.lag = 0.3 + 0.6*m.random.Float64()
		for range 40 {
			// The host and its standby mostly stay together, and others outrank them in some views.
			n := m.nodes[m.random.IntN(len(m.nodes))]
			if m.random.IntN(2) == 0 {
				n.advert.Standing ^= 1 // ready or lapsed
			} else if n.island = m.random.IntN(2); m.random.IntN(2) == 0 {
				m.nodes[(slices.Index(m.nodes, n) ^ 1)].island = n.island
			}
			m.run(time.Duration(m.random.IntN(12)) * stepTime)
		}
		for _, later := range m.served {
			if later.Earlier == 0 {
				continue
			}
			continued++
			for _, last := range m.opened {
				for _, o := range m.opened {
					if later.Run().Has(last.Epoch) && o.Ends(last.Run()) && !sealsFrom(o, later) {
						t.Fatalf("seed %d: %v ends the run of %v, which goes on in %v", seed, o.Epoch, last.Epoch, later.Epoch)
					}
				}
			}
		}
	}
	if continued < 100 {
		t.Errorf("only %d epochs continued a run", continued)
	}
}

// sealsFrom reports whether o has sealed an epoch, or a later one of its host.
func sealsFrom(o, later *epoch.Opening) bool {
	return slices.ContainsFunc(o.Parents, func(p epoch.Parent) bool {
		return p.Sealed && p.Epoch.Boot == later.Epoch.Boot && p.Epoch.Number >= later.Epoch.Number
	})
}

// The standby's seal ends the run for the other caller, and its host has not heard of that.
func TestAStandbyThatHasAnsweredAnotherCallerContinuesNoRun(t *testing.T) {
	for _, first := range []bool{true, false} { // before it answers its host, or between that and the enlistment
		m, large, _ := withATruckAway(t)
		a, b := m.node("a"), m.node("b")
		answerAnother := func() { b.report(m.now, epoch.Epoch{Number: 9, Host: "c"}, large.Epoch) }
		m.split(0, 0, 0, 0, 0, 0, 0)
		if m.run(2 * stepTime); first {
			answerAnother()
		}
		for a.Following() == large {
			m.run(stepTime)
		}
		if !first {
			answerAnother()
		}
		if m.run(time.Second); m.wantEpoch("a", "b").Run().Has(large.Epoch) {
			t.Errorf("the run goes on; the other was answered first: %v", first)
		}
	}
}

// i is slow to follow its side into the first merge, so it answers the second call for an epoch that is over.
func TestAnInvitationDoesNotWaitForAHostThatHasJoinedTheIsland(t *testing.T) {
	m := newMesh(t, 11)
	for _, n := range m.nodes {
		n.Clock = m.node("a").Clock
	}
	m.split(0, 0, 0, 0, 0, 0, 1, 1, 1, 2, 2)
	m.run(2 * time.Second)
	m.node("i").paused = true
	m.split(0, 0, 0, 0, 0, 0, 0, 0, 0, 2, 2)
	m.run(10 * stepTime)
	m.split(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0)
	m.run(stepTime)
	m.node("i").paused = false
	m.run(inviteLimit / 2)
	m.wantEpoch("a", "b")
}
