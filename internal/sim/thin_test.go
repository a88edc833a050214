package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/view"
)

// A link that is half alive must cost no more than a dead one.

// busyChain has a feed of about 2 Mbit/s.
func busyChain(moreLinks ...string) string {
	return chainOf(3, moreLinks...) + `load:
  writes_per_s: 600
  classes:
    - {prefix: team, keys: 8000, op: set, value_bytes: [300, 600], write_share: 0.8, read_share: 1, local: 0.85}
    - {prefix: stock, keys: 2000, op: incr, value_bytes: [8, 8], write_share: 0.15, zipf: 1.0, local: 0.5}
    - {prefix: beds, keys: 2000, op: cas, value_bytes: [16, 40], write_share: 0.05, zipf: 0.99, local: 0.4}
`
}

func tunnel(a, b string) string {
	return fmt.Sprintf("  - {name: tunnel, between: [%s, %s], kind: tunnel, rtt: 70ms, jitter: 10ms, loss: 0.02, burst: 2, mbit: 20}\n", a, b)
}

func (b bench) expectWaits(p *Peak, d, limit time.Duration) {
	b.t.Helper()
	if wait := b.longestWait(p, d); wait > limit {
		b.t.Errorf("a write waited %v, over %v", wait, limit)
	}
}

func (b bench) anyThin() bool {
	return slices.ContainsFunc(b.machines, func(m *Machine) bool {
		return slices.ContainsFunc(m.Node.Sees(m.ID).Links, view.Link.HasThinPath)
	})
}

func TestAnOnlyRadioThatDropsLargePacketsCarriesTheFeed(t *testing.T) {
	underPeak(t, busyChain(), func(b bench, p *Peak) {
		b.Do("{do: link, name: hill-road, mtu: 1100}")
		b.expectWaits(p, 12*time.Second, electionLimit)
	})
}

func TestTheFeedGoesRoundAThinRadioUntilItHasMended(t *testing.T) {
	for _, to := range []string{"isle", "road"} {
		t.Run("by a tunnel to "+to, func(t *testing.T) {
			underPeak(t, busyChain(tunnel("hill", to)), func(b bench, p *Peak) {
				b.Run(7 * time.Second)
				epoch := b.Machine("hill-0").Node.Status().Epoch
				b.Do("{do: link, name: hill-road, mbit: 1}")
				b.expectWaits(p, 8*time.Second, electionLimit)
				b.expectWaits(p, 15*time.Second, time.Second) // so no trial sends it back
				b.Do("{do: link, name: hill-road, mbit: 20}")
				b.expectWaits(p, 12*time.Second, time.Second)
				if b.anyThin() {
					b.t.Error("the radio still counts as thin")
				}
				if now := b.Machine("hill-0").Node.Status().Epoch; now != epoch {
					b.t.Errorf("the epoch went from %s to %s", epoch, now)
				}
			})
		})
	}
}

func TestEveryStatusNamesADeadSparePath(t *testing.T) {
	for _, to := range []string{"isle", "road"} { // its own links, or a second path of the radio's
		t.Run("a tunnel to "+to, func(t *testing.T) {
			onSeeds(t, chainOf(3, tunnel("hill", to)), light(), func(b bench) {
				names := func(want ...string) func(*Machine) bool {
					return func(m *Machine) bool { return slices.Equal(m.Node.Describe(m.Clock(), time.Time{}).DeadPaths, want) }
				}
				b.Run(15 * time.Second)
				b.await(0, "no dead path", names())
				b.Do("{do: link, name: tunnel, up: false}")
				b.Run(20 * time.Second)
				b.await(0, "the tunnel is dead", names("hill to "+to))
				b.Do("{do: link, name: tunnel, up: true}")
				b.Run(10 * time.Second)
				b.await(0, "the tunnel is back", names())
			})
		})
	}
}

// expectRestServed lets d pass. The host must have left the site behind the thin link, and the others' writes must be saved.
func (b bench) expectRestServed(p *Peak, d time.Duration, behind, host string) {
	b.t.Helper()
	b.NoteBadLinkWaits = true // an expected failure: that site's own writes are not answered
	p.Waits = nil
	b.Run(d)
	late, inTime := 0, 0
	for _, w := range p.Waits {
		switch {
		case strings.HasPrefix(w.Node, behind):
		case w.Saved-w.Due > electionLimit:
			late++
		default:
			inTime++
		}
	}
	if offered := p.Rate * d.Seconds() * 3 / 4; float64(inTime) < offered*0.85 {
		b.t.Errorf("%d of the other sites' %.0f writes were saved in time", inTime, offered)
	} else if late > 0 {
		b.t.Logf("expected failure: %d of them waited over 5 s for what that site had saved", late)
	}
	if got := b.Machine("road-0").Node.Status().Host; got != host {
		b.t.Errorf("the host is %q, not %s", got, host)
	}
}

func TestTheHostLeavesASiteWhoseOnlyLinkIsThin(t *testing.T) {
	underPeak(t, busyChain(), func(b bench, p *Peak) {
		b.Run(7 * time.Second)
		b.Do("{do: link, name: hill-road, mbit: 1}")
		b.expectRestServed(p, 15*time.Second, "hill", "isle-0")
		b.Do("{do: link, name: hill-road, mbit: 20}")
		b.awaitHost(30*time.Second, "hill-0")
	})
}

func TestTheBestNodeTakesNoIslandOverAThinLink(t *testing.T) {
	underPeak(t, busyChain(), func(b bench, p *Peak) {
		b.Do("{do: link, name: hill-road, up: false, mbit: 1}")
		b.Run(8 * time.Second)
		b.Do("{do: link, name: hill-road, up: true}")
		if changes := b.hostChanges("road-0", time.Second); changes > 0 {
			b.t.Error("the host has changed at the merge")
		}
		b.expectRestServed(p, 12*time.Second, "hill", "isle-0")
		b.Do("{do: link, name: hill-road, mbit: 20}")
		b.awaitHost(30*time.Second, "hill-0")
	})
}
