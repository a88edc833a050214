package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/data/status"
	"atoll/internal/island/order"
)

// statusAt is what an operator would see at a node.
func (b bench) statusAt(node string) *status.Status {
	m, answered := b.Machine(node), false
	m.inLoop(m.process, func() { m.Node.Survey(m.Clock(), func() { answered = true }) })
	b.RunUntil(3*time.Second, func() bool { return answered })
	s := m.Node.Describe(m.Clock(), wallAtZero)
	s.Warnings = status.WarningsOf(s)
	return s
}

// expectWarning fails unless a node warns with a code and a text, and with none of the wrong codes.
func (b bench) expectWarning(node, code, text string, wrong ...string) *status.Status {
	b.t.Helper()
	s := b.statusAt(node)
	if !slices.ContainsFunc(s.Warnings, func(w status.Warning) bool { return w.Code == code && strings.Contains(w.Message, text) }) ||
		slices.ContainsFunc(s.Warnings, func(w status.Warning) bool { return slices.Contains(wrong, w.Code) }) {
		b.t.Errorf("%s should warn of %s with %q, and not of %v: %+v\n%+v", node, code, text, wrong, s.Warnings, s.WriteTime)
	}
	return s
}

func TestThePartsOfAWriteAddUpToItsTime(t *testing.T) {
	o := idle()
	o.SyncTime = 30 * ms
	onSeeds(t, hqAndCamp(5, 5, 100), o, func(b bench) {
		b.runIn()
		for _, node := range []string{"hq-0", "hq-1", "hq-4", "camp-0", "camp-4"} {
			var took []time.Duration
			var said []float64
			for range 13 {
				began := b.now
				b.Machine(node).Write(&order.Request{Ops: []record.Op{addOne}, Done: func(order.Outcome) { took = append(took, b.now-began) }})
				b.Run(300 * ms)
				said = append(said, b.statusAt(node).WriteMS())
			}
			slices.Sort(took)
			slices.Sort(said)
			if s, median := b.statusAt(node), status.Milliseconds(took[6]); said[6] < 0.7*median || said[6] > 1.3*median || len(s.Warnings) > 0 {
				b.t.Errorf("a write at %s takes %.0f ms, and its status says %.0f: %+v %v", node, median, said[6], s.WriteTime, s.Warnings)
			}
		}
	})
}

func TestTheStatusNamesASlowDisk(t *testing.T) {
	onSeeds(t, hqAndCamp(2, 5, 40), idle(), func(b bench) {
		b.runIn()
		b.keepWriting(25*time.Second, "camp-4")
		b.slowSyncs(400*ms, 8*time.Second, b.Machine("hq-1"))
		b.Run(5 * time.Second)
		b.expectWarning("camp-4", "slow_disk", "the disk of the standby hq-1")
		b.slowSyncs(3000*ms, 18*time.Second, b.Machine("hq-1"))
		for range 16 {
			b.Run(time.Second)
			b.expectWarning("hq-0", "slow_nodes", "hq-1", "disk_failed")
		}
	})
}

func TestTheStatusCallsADiskFailedOnceItHasHungForLong(t *testing.T) {
	onSeeds(t, hqAndCamp(3, 2, 40), idle(), func(b bench) {
		b.runIn()
		b.keepWriting(time.Second, "camp-1")
		b.BreakDisk(b.Machine("hq-0"), DiskHangs, 35*time.Second)
		b.Run(32 * time.Second)
		b.expectWarning("camp-1", "disk_failed", "hq-0", "slow_nodes")
	})
}

func TestTheStatusNamesAHostBehindASatellite(t *testing.T) {
	onSeeds(t, hqAndCamp(2, 5, 600), idle(), func(b bench) {
		b.Run(10 * time.Second)
		b.expectWarning("camp-4", "far_host", "the link from camp-0 to hq-0", "link_full", "sites_behind")
		b.expectWarning("hq-0", "far_host", "5 of the 7 nodes", "link_full", "sites_behind")
	})
}

func TestTheStatusNamesAFullLinkAndTheSiteBehindIt(t *testing.T) {
	onSeeds(t, strings.Replace(hqAndCamp(3, 2, 600), "mbit: 8", "mbit: 1", 1), idle(), func(b bench) {
		b.Run(10 * time.Second)
		b.Burst(b.Machine("hq-0"), 3<<20)
		b.Run(4 * time.Second)
		for range 6 {
			refused := !b.Machine("camp-0").Fresh()
			s := b.expectWarning("hq-1", "link_full", "hq to camp", "lossy_link")
			if camp := s.Sites[0]; refused && !b.Machine("camp-0").Fresh() && camp.Behind == 0 {
				b.t.Errorf("the camp's copy is stale, and the status says %+v", camp)
			}
			b.Run(time.Second)
		}
		b.Do("{do: link, name: radio, mbit: 8}")
	})
}

func TestACacheWarnsOfTheHostsFullStore(t *testing.T) {
	onSeeds(t, hqAndCamp(3, 5, 40), idle(), func(b bench) {
		b.runIn()
		b.limitStores(testLimit, "hq-0")
		b.fillStore("hq-0", "photo")
		b.expectWarning("camp-4", "store_full", "hq-0")
	})
}
