package sim

import (
	"fmt"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/test/drill/check"
)

// The slow nodes run often enough to stay in the view, and need many turns to give a link up.
func TestSlowNeighboursDoNotDelayAFailover(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{150 * ms, 400 * ms} {
		t.Run(gap.String(), func(t *testing.T) {
			onSeeds(t, triangleOfSites, light(), func(b bench) {
				b.runIn()
				for _, id := range []string{"south-1", "north-2"} {
					b.Starve(b.Machine(id), gap, 10*time.Second)
				}
				b.Run(3 * time.Second)
				b.Kill(b.Machine("hq-0"), true)
				killed := b.now
				b.RunUntil(2*electionLimit, func() bool { return b.Machine("hq-1").follows.Host != "hq-0" })
				if b.t.Logf("the next epoch came after %v", b.now-killed); b.now-killed > 900*ms {
					b.t.Error("that is too late")
				}
				b.Mend()
			})
		})
	}
}

// Its own site gives it up, and hears of it only through the others.
func TestAHostThatOnlyFarNodesReachStaysTheOnlyOne(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		gap    time.Duration
		oneWay bool
	}{{0, false}, {0, true}, {150 * ms, false}, {400 * ms, true}} {
		t.Run(fmt.Sprint(c.gap, ",oneWay=", c.oneWay), func(t *testing.T) {
			onSeeds(t, triangleOfSites, light(), func(b bench) {
				b.runIn()
				host := b.Machine("hq-0")
				for _, m := range b.machines {
					if m.ID != "south-1" && m.ID != "north-2" {
						b.Cut(host, m, true)
						b.Cut(m, host, !c.oneWay)
					} else if c.gap > 0 {
						b.Starve(m, c.gap, 8*time.Second)
					}
				}
				if c.gap == 0 {
					b.expectNoEpochOf(6*time.Second, "hq-1", "north-0", "south-0")
				} else { // every write must then pass a starved node, so it may be late
					b.record.Hindered = append(b.record.Hindered, check.Span{From: b.now, To: b.now + 8*time.Second})
					b.expectNoLockTwice(6*time.Second, "hq-0", "hq-1", "south-1")
				}
				b.Mend()
			})
		})
	}
}

// expectNoLockTwice has nodes compete for a new lock ten times a second.
func (b bench) expectNoLockTwice(d time.Duration, ids ...string) {
	for end := b.now + d; b.now < end; b.Run(100 * ms) {
		lock, holder := fmt.Sprint("lock:", b.now), ""
		for _, id := range ids {
			b.Machine(id).Write(&order.Request{Ops: []record.Op{ifAbsent(lock, id)}, Done: func(o order.Outcome) {
				if o.Fate == order.Saved && o.Results[0].Status == record.Applied {
					if holder != "" {
						b.t.Errorf("%s went to %s and to %s", lock, holder, id)
					}
					holder = id
				}
			}})
		}
	}
}
