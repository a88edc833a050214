package health

import (
	"log/slog"
	"testing"
	"time"

	"atoll/internal/data/wire"
	"atoll/internal/mesh/link"
	"atoll/internal/mesh/view"
)

const ms, holdDown = time.Millisecond, 8 * time.Second

// A rig is a Monitor with its disk and one neighbour, which answers at once unless it is silent.
type rig struct {
	Monitor
	now, stall  time.Duration
	hung, cache bool
	theirs      lateness
	silent      bool
	unanswered  bool
	sent        int
}

func newRig() *rig {
	g := &rig{now: time.Hour}
	g.Config = Config{Links: g, Disk: g, Log: slog.New(slog.DiscardHandler), HoldDown: func(time.Duration) time.Duration { return holdDown }}
	g.run(time.Second, 0, 0)
	return g
}

func (g *rig) Send(string, link.Class, []byte) { g.unanswered, g.sent = true, g.sent+1 }
func (g *rig) Peer(string) (link.Info, bool)   { return link.Info{}, true }
func (g *rig) Stall() time.Duration            { return g.stall }
func (g *rig) WroteAt() time.Duration          { return 0 }
func (g *rig) Probe()                          {}
func (g *rig) SetHung(hung bool)               { g.hung = hung }

// run lets d pass, with syncs of one length and a copy of one age.
func (g *rig) run(d, sync, lag time.Duration) {
	v := view.Of("me", view.Advert{ID: "me", Links: []view.Link{{Peer: "mate"}}}, view.Advert{ID: "mate", DiskOK: true})
	for ran := time.Duration(0); ran < d; ran += 10 * ms {
		if g.now, g.stall = g.now+10*ms, ran%max(sync, 1); g.unanswered && !g.silent {
			g.unanswered = false
			_ = g.Message(g.now, "mate", wire.KindLateness, wire.NewReader(g.theirs.append(nil)))
		}
		g.Step(g.now, v, Copy{Whole: !g.cache, Lag: lag, Hosted: true})
	}
}

func (g *rig) freezes(count int, freeze, run time.Duration) {
	for range count {
		g.Stalled(g.now, g.now+freeze, 100*ms)
		g.now += freeze
		g.run(run, 0, 0)
	}
}

func TestOnlyLatenessThatANeighbourDoesNotShareCounts(t *testing.T) {
	for name, c := range map[string]struct {
		fault             func(*rig)
		slow, stuck, hung bool
	}{
		"one sync of 0.9 s":   {fault: func(g *rig) { g.run(900*ms, 900*ms, 0) }},
		"one long freeze":     {fault: func(g *rig) { g.freezes(1, 2900*ms, 200*ms) }},
		"syncs of 0.4 s":      {func(g *rig) { g.run(3000*ms, 400*ms, 0) }, true, false, false},
		"freezes with runs":   {func(g *rig) { g.freezes(2, 1000*ms, 1500*ms) }, true, false, false},
		"a copy that lags":    {func(g *rig) { g.run(2000*ms, 0, 2100*ms) }, true, false, false},
		"freezes with no run": {func(g *rig) { g.freezes(4, 400*ms, 20*ms) }, true, true, false},
		"a hang":              {func(g *rig) { g.run(1100*ms, time.Hour, 0) }, true, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			g := newRig()
			if c.fault(g); g.Slow() != c.slow || g.Stuck() != c.stuck || g.hung != c.hung {
				t.Errorf("slow %v, stuck %v, hung %v", g.Slow(), g.Stuck(), g.hung)
			}
			if g.run(holdDown-time.Second, 0, 0); g.Slow() != c.slow || g.hung {
				t.Errorf("in its hold-down: slow %v, hung %v", g.Slow(), g.hung)
			}
			if g.run(3*time.Second, 0, 0); g.Health() != 0 || g.Stuck() {
				t.Errorf("after its hold-down its health is %v", g.Health())
			}
			for _, silent := range []bool{false, true} {
				g = newRig()
				g.theirs[loop], g.silent = time.Second, silent
				if c.fault(g); g.Slow() || g.Stuck() || g.hung {
					t.Errorf("beside a late neighbour (silent: %v) its health is %v", silent, g.Health())
				}
			}
		})
	}
}

func TestASharedStallLeavesNothingAgainstANode(t *testing.T) {
	g := newRig()
	g.theirs[disk] = 500 * ms
	g.run(10*time.Second, 500*ms, 0)
	g.theirs[disk] = 0
	if g.run(time.Second, 500*ms, 0); g.Slow() {
		t.Error("it is slow for being the last to recover")
	}
}

func TestAWellNodeAsksNothing(t *testing.T) {
	g := newRig()
	if g.run(time.Minute, 200*ms, time.Second); g.sent > 0 || g.Health() != 0 {
		t.Errorf("it sent %d questions, and its health is %v", g.sent, g.Health())
	}
}

// Hundreds may be short of processor time at once, and their keepers have more to do than answer them.
func TestAStarvedCacheAsksNothing(t *testing.T) {
	g := newRig()
	g.cache = true
	if g.freezes(10, 400*ms, 20*ms); g.sent > 0 || g.Slow() {
		t.Errorf("it sent %d questions, and its health is %v", g.sent, g.Health())
	}
}

func TestACopyLagsFromTooOldUntilItHasTimeToSpare(t *testing.T) {
	g := newRig()
	if g.Step(g.now, view.Of("me", view.Advert{ID: "me"}), Copy{Lag: time.Minute}); g.Lagging() {
		t.Error("it lags for want of a host")
	}
	for _, step := range []struct {
		lag  time.Duration
		lags bool
	}{{1900 * ms, false}, {2100 * ms, true}, {1900 * ms, true}, {1400 * ms, false}} {
		if g.run(10*ms, 0, step.lag); g.Lagging() != step.lags {
			t.Errorf("at %v it lags: %v", step.lag, g.Lagging())
		}
	}
}
