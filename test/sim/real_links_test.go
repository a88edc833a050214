package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

func twoOfTwo(medium string) string {
	return twoSitesWith(2, 2, "  - {name: modem, between: [a, b], kind: radio, "+medium+"}\n")
}

// An outage is the longest time for which a node served no read, and the longest that one of its writes took.
type outage struct{ reads, writes time.Duration }

// trickle has each of two sites write once a second for d, and gives their outages.
func (b bench) trickle(d time.Duration) (near, far outage) {
	end := b.now + d
	for node, o := range []*outage{&near, &far} {
		m, freshAt := b.Machine([]string{"a-1", "b-1"}[node]), b.now
		var write func(due time.Duration)
		write = func(due time.Duration) {
			m.Write(&order.Request{Ops: []record.Op{{Key: []byte(m.ID), Value: fmt.Append(nil, due)}}, Done: func(out order.Outcome) {
				if o.writes = max(o.writes, b.now-due); out.Fate != order.Saved && b.now < end {
					b.After(retryAfter, func() { write(due) })
				}
			}})
		}
		for at := time.Duration(0); at < d; at += 50 * time.Millisecond {
			b.After(at, func() {
				if m.Fresh() {
					freshAt = b.now
				}
				if o.reads = max(o.reads, b.now-freshAt); at%time.Second == 0 {
					write(b.now)
				}
			})
		}
	}
	b.network.model.ResetUsage()
	b.Run(d)
	b.t.Logf("outages of reads and writes: near %v, far %v; %.0f kbit/s each way", []any{near.reads, near.writes}, []any{far.reads, far.writes}, b.kbitEachWay(d))
	return near, far
}

func (b bench) kbitEachWay(d time.Duration) float64 {
	return float64(b.network.model.LinkUsage(0).Bytes) * 8 / 2 / 1000 / d.Seconds()
}

// expectTrickle also wants one epoch throughout, and the host's site to notice little.
func (b bench) expectTrickle(d time.Duration, limit outage) {
	b.t.Helper()
	epoch := b.Machine("b-1").Node.Status().Epoch
	near, far := b.trickle(d)
	if near.reads > 0 || near.writes > time.Second || far.reads > limit.reads || far.writes > limit.writes {
		b.t.Error("that is too long")
	}
	if now := b.Machine("b-1").Node.Status().Epoch; now != epoch || now != b.Machine("a-1").Node.Status().Epoch {
		b.t.Errorf("the far site's epoch went from %s to %s", epoch, now)
	}
}

func TestALargeValueCostsAThinLinkOnlyItsOwnTime(t *testing.T) {
	t.Parallel()
	for _, rtt := range []string{"40ms", "300ms"} {
		t.Run(rtt, func(t *testing.T) {
			unjudged(t, twoOfTwo("rtt: "+rtt+", jitter: 10ms, loss: 0.02, mbit: 0.128, queue: 500ms"), idle(), func(b bench) {
				b.Run(10 * time.Second)
				b.writeBulk("a-0", 64e3*8/0.04/1e6, time.Millisecond) // one value of 64 kB, which is 4 s of the link
				b.expectTrickle(40*time.Second, outage{reads: 6 * time.Second, writes: 8 * time.Second})
			})
		})
	}
}

func TestTwoSitesWorkOver32Kbit(t *testing.T) {
	t.Parallel()
	for _, medium := range []string{
		"rtt: 40ms, queue: 500ms, mbit: 0.032", "rtt: 300ms, queue: 1s, mbit: 0.032",
		"rtt: 40ms, queue: 500ms, mbit: 20", "rtt: 300ms, queue: 1s, mbit: 20", "rtt: 40ms, queue: 3s, mbit: 20",
	} {
		t.Run(medium, func(t *testing.T) {
			unjudged(t, twoOfTwo(medium+", jitter: 10ms, loss: 0.02"), idle(), func(b bench) {
				b.Run(5 * time.Second)
				b.Do("{do: link, name: modem, mbit: 0.032}")
				b.trickle(time.Minute) // a sudden fall behind a deep queue takes most of that to settle
				b.expectTrickle(2*time.Minute, outage{reads: 3 * time.Second, writes: electionLimit})
			})
		})
	}
}

func TestTwoIdleSitesSendLittle(t *testing.T) {
	t.Parallel()
	for _, loss := range []string{"0", "0.02"} {
		unjudged(t, twoOfTwo("rtt: 40ms, jitter: 10ms, mbit: 20, loss: "+loss), idle(), func(b bench) {
			b.Run(70 * time.Second)
			b.network.model.ResetUsage()
			b.Run(time.Minute)
			if kbit := b.kbitEachWay(time.Minute); kbit > 10 {
				b.t.Errorf("at a loss of %s, %.1f kbit/s each way, %d packets a second", loss, kbit, b.network.model.LinkUsage(0).Packets/120)
			}
		})
	}
}

func TestASiteWorksThroughAQueueThatOtherTrafficFills(t *testing.T) {
	t.Parallel()
	for _, between := range []string{"[a, b]", "[b, a]"} {
		for _, depth := range []time.Duration{500 * time.Millisecond, time.Second} {
			t.Run(fmt.Sprint(between, depth), func(t *testing.T) {
				mesh := strings.Replace(twoOfTwo("rtt: 40ms, jitter: 10ms, loss: 0.02, mbit: 2, queue: 5s"), "[a, b]", between, 1)
				unjudged(t, mesh, idle(), func(b bench) {
					b.Run(10 * time.Second)
					b.Do(fmt.Sprintf("{do: link, name: modem, crowd: %v}", depth))
					b.expectTrickle(90*time.Second, outage{reads: 2 * time.Second, writes: electionLimit})
				})
			})
		}
	}
}

func TestTheFeedGoesRoundALinkThatLosesInBursts(t *testing.T) {
	t.Parallel()
	for _, to := range []string{"isle", "road"} {
		for _, fade := range []string{"loss: 0.3, burst: 40", "loss: 0.5, burst: 5"} {
			t.Run(to+", "+fade, func(t *testing.T) {
				underPeak(t, strings.Replace(busyChain(tunnel("hill", to)), "600\n", "2400\n", 1), func(b bench, p *Peak) {
					b.Do("{do: link, name: hill-road, " + fade + "}")
					b.expectWaits(p, 5*time.Second, 3*time.Second)
					b.expectWaits(p, 7*time.Second, time.Second)
				})
			})
		}
	}
}

func TestALinkOfAThinChainGivesWayToASatellite(t *testing.T) {
	t.Parallel()
	for _, sites := range [][2]string{{"hill", "road"}, {"road", "yard"}, {"yard", "isle"}} {
		for _, gap := range []time.Duration{0, 1400 * time.Millisecond} {
			t.Run(fmt.Sprint(sites, gap), func(t *testing.T) {
				mesh := strings.NewReplacer("mbit: 20}", "mbit: 2}", "600\n", "200\n").Replace(busyChain(spare(sites[0], sites[1], 640)))
				underPeak(t, mesh, func(b bench, p *Peak) {
					b.Do(fmt.Sprintf("{do: swap, from: %s-%s, to: spare, gap: %s}", sites[0], sites[1], gap))
					b.expectWaits(p, 8*time.Second, electionLimit+gap/2) // none can be saved in the gap
					b.expectWaits(p, 3*time.Second, 2*time.Second)
				})
			})
		}
	}
}
