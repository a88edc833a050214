package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/mesh/view"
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
	t.Parallel()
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
	t.Parallel()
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

func TestANewAddressIsNoDeadPath(t *testing.T) {
	onSeeds(t, chainOf(3), light(), func(b bench) {
		b.Run(15 * time.Second)
		b.Do("{do: readdress, node: road-0}")
		b.Run(20 * time.Second)
		b.await(0, "no dead path", func(m *Machine) bool { return len(m.Node.Describe(m.Clock(), time.Time{}).DeadPaths) == 0 })
	})
}

// expectAllServed lets d pass, and mends the link. The host must have left the site behind it, and
// every write must be saved within 5 s, even one that ends only after the mend.
func (b bench) expectAllServed(p *Peak, d time.Duration, host string) {
	b.t.Helper()
	p.Waits = nil
	b.Run(d)
	if got := b.Machine("road-0").Node.Status().Host; got != host {
		b.t.Errorf("the host is %q, not %s", got, host)
	}
	whileThin := len(p.Waits)
	b.Do("{do: link, name: hill-road, mbit: 20}")
	b.awaitHost(30*time.Second, "hill-0")
	b.Run(electionLimit)
	late := slices.DeleteFunc(p.Waits, func(w Wait) bool { return w.Saved-w.Due <= electionLimit })
	if offered := p.Rate * d.Seconds(); len(late) > 0 || float64(whileThin) < offered*0.95 {
		b.t.Errorf("%d of %.0f writes were saved before the mend, and %d late", whileThin, offered, len(late))
	}
}

func TestTheHostLeavesASiteWhoseOnlyLinkIsThin(t *testing.T) {
	underPeak(t, busyChain(), func(b bench, p *Peak) {
		b.Run(7 * time.Second)
		b.Do("{do: link, name: hill-road, mbit: 1}")
		b.expectAllServed(p, 15*time.Second, "isle-0")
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
		b.expectAllServed(p, 12*time.Second, "isle-0")
	})
}

func twoSitesWith(nodesA, nodesB int, links string) string {
	const site = "  - {name: %s, nodes: %d, ram_gib: %s, lan: {rtt: 2ms, jitter: 1ms, loss: 0, mbit: 200}}\n"
	return "name: two\nseed: 1\nduration: 1s\nsites:\n" + fmt.Sprintf(site, "a", nodesA, "[64, 32, 16]") + fmt.Sprintf(site, "b", nodesB, "[8, 4]") + "links:\n" + links
}

// noise is a value that does not compress.
func (w *World) noise(size int) []byte {
	value := make([]byte, size)
	for i := range value {
		value[i] = byte(w.rand.Uint32())
	}
	return value
}

// writeBulk has a node write at this rate for d, and waits for no credit or answer.
func (b bench) writeBulk(node string, mbit float64, d time.Duration) {
	const gap = 40 * time.Millisecond
	b.overdraw(bytesIn(d, mbit))
	for end := b.now + d; b.now < end; b.Run(gap) {
		op := record.Op{Key: fmt.Append(nil, "bulk", b.now), Value: b.noise(bytesIn(gap, mbit))}
		b.Machine(node).Write(&order.Request{Ops: []record.Op{op}, Done: func(order.Outcome) {}})
	}
}

func TestAMendedRadioIsUsedBesideAThinTunnel(t *testing.T) {
	t.Parallel()
	for rtt, within := range map[string]time.Duration{"100ms": 5 * time.Second, "22ms": 25 * time.Second} {
		t.Run(rtt, func(t *testing.T) {
			links := "  - {name: radio, between: [a, b], ends: [a-0, b-1], kind: radio, rtt: 20ms, jitter: 0s, loss: 0, mbit: 40}\n" +
				"  - {name: tunnel, between: [a, b], ends: [a-0, b-0], kind: tunnel, rtt: " + rtt + ", jitter: 0s, loss: 0, mbit: 1}\n"
			unjudged(t, twoSitesWith(3, 2, links), idle(), func(b bench) {
				b.Do("{do: link, name: radio, up: false}")
				b.writeBulk("a-2", 2, 15*time.Second)
				b.Do("{do: link, name: radio, up: true}")
				b.writeBulk("a-2", 2, within+10*time.Second)
				if !b.Machine("b-1").Fresh() {
					b.t.Errorf("b-1 serves no reads:%s", b.Describe())
				}
			})
		})
	}
}

func TestTheHostStaysAtTheSiteThatMakesTheWrites(t *testing.T) {
	t.Parallel()
	const link = "  - {name: radio, between: [a, b], kind: radio, rtt: 30ms, jitter: 0s, loss: 0, mbit: 3}\n"
	unjudged(t, twoSitesWith(2, 3, link), idle(), func(b bench) {
		epoch := b.Machine("a-0").Node.Status().Epoch
		b.writeBulk("a-1", 5, 10*time.Second)
		if !b.anyThin() {
			b.t.Error("the radio does not count as thin")
		}
		b.Run(20 * time.Second)
		if now := b.Machine("a-0").Node.Status().Epoch; now != epoch {
			b.t.Errorf("the epoch went from %s to %s", epoch, now)
		}
	})
}
