package sim

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// The reads of a large site take more of its link than the feed does, so it gains nothing by leaving the feed in a dip.

// manyReaders has a feed of about 2 Mbit/s on radios of 7. The reads of the yard and the isle would take twice that.
func manyReaders() string {
	mesh := strings.NewReplacer("mbit: 20}", "mbit: 7}", "op: cas", "op: set", "read_share: 1, local: 0.85", "local: 0.85", "write_share: 0.15,", "write_share: 0.15, read_share: 1,")
	return mesh.Replace(strings.Replace(busyChain(), "keys: 2000, op: incr", "keys: 50000, op: incr", 1)) + "  reads_per_s: 24000\n"
}

func withLargeSites(t *testing.T, script func(b bench, p *Peak)) {
	t.Parallel()
	o := idle()
	o.CheckpointBytes, o.Unjudged = 0, true
	unjudged(t, manyReaders(), o, func(b bench) {
		b.Run(time.Second)
		b.Charge(Processors{Cores: 2, Factor: Slower(1)})
		p, err := b.StartPeak()
		if err != nil {
			t.Fatal(err)
		}
		p.StartReads()
		b.Run(6 * time.Second)
		script(b, p)
	})
}

func (b bench) dip(d time.Duration) {
	b.Do("{do: link, name: road-yard, mbit: 0.8}")
	b.After(d, func() { b.Do("{do: link, name: road-yard, mbit: 7}") })
}

func (b bench) anyLeftTheFeed() bool { return slices.ContainsFunc(b.machines, leftTheFeed) }

// expectNoHarm follows a dip.
func (b bench) expectNoHarm(p *Peak, d, longestWait time.Duration) {
	b.t.Helper()
	p.ReadsRefused = 0
	left := false
	for range d / (100 * ms) {
		b.expectWaits(p, 100*ms, longestWait)
		left = left || b.anyLeftTheFeed()
	}
	if left || p.ReadsRefused > 0 {
		b.t.Errorf("%d reads were refused; that a keeper left the feed is %v", p.ReadsRefused, left)
	}
}

// The gateway has time for the feed, but not for the reads of the sites behind it.
func TestADipSendsNoLargeSitesCommandsThroughItsGateway(t *testing.T) {
	withLargeSites(t, func(b bench, p *Peak) {
		for _, node := range []string{"yard-0", "yard-1", "yard-2"} {
			b.Machine(node).slowness = 15
		}
		b.Run(time.Second)
		b.dip(time.Second)
		b.expectNoHarm(p, 5*time.Second, 2*time.Second)
	})
}

func TestADipInAMergeFillsNoLinkWithReads(t *testing.T) {
	withLargeSites(t, func(b bench, p *Peak) {
		b.Do("{do: split, sides: [[hill, road], [yard, isle]]}")
		b.Run(7 * time.Second)
		b.Do("{do: heal}")
		b.Run(time.Second)
		b.dip(time.Second)
		b.expectNoHarm(p, 6*time.Second, electionLimit)
	})
}

func TestLargeSitesLeaveTheFeedWhileTheirLinkStaysThin(t *testing.T) {
	withLargeSites(t, func(b bench, p *Peak) {
		b.Do("{do: link, name: road-yard, mbit: 1.6}")
		b.expectWaits(p, 7*time.Second, electionLimit)
		b.expectWaits(p, 2*time.Second, 2*time.Second)
		b.expectOwnCopy("yard-0", false)
		b.Do("{do: link, name: road-yard, mbit: 7}")
		if !b.RunUntil(10*time.Second, func() bool { return !b.anyLeftTheFeed() }) {
			b.t.Error("they have not come back")
		}
	})
}
