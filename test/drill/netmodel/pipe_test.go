package netmodel

import (
	"math"
	"testing"
	"time"

	"atoll/test/drill/scenario"
)

const ms = time.Millisecond

func near(got, want, share float64) bool { return math.Abs(got-want) <= want*share }

func TestLossHasItsShareAndItsRuns(t *testing.T) {
	for _, c := range []struct{ loss, burst, run float64 }{
		{0.02, 0, 1 / 0.98}, {0.02, 1, 1}, {0.02, 3, 3}, {0.3, 10, 10}, {0.8, 2, 4},
	} {
		p := newPipe(scenario.Medium{Loss: c.loss, Burst: c.burst}, 1, 0)
		const packets = 1_000_000
		var losses, runs float64
		for previous, i := Passed, 0; i < packets; i++ {
			_, f := p.travel()
			if f == Lost {
				if losses++; previous != Lost {
					runs++
				}
			}
			previous = f
		}
		if !near(losses/packets, c.loss, 0.05) || !near(losses/runs, c.run, 0.05) {
			t.Errorf("%+v: lost %.4f in runs of %.2f", c, losses/packets, losses/runs)
		}
	}
}

func TestDelayIsHalfOfTheRoundTripAndItsJitter(t *testing.T) {
	medium := scenario.Medium{RTT: 20 * ms, Jitter: 6 * ms}
	p, twin := newPipe(medium, 1, 0), newPipe(medium, 1, 0)
	least, most := time.Hour, time.Duration(0)
	for range 10000 {
		delay, _ := p.travel()
		if again, _ := twin.travel(); again != delay {
			t.Fatal("one seed gave two delays")
		}
		least, most = min(least, delay), max(most, delay)
	}
	if least.Round(ms/10) != 10*ms || most.Round(ms/10) != 13*ms {
		t.Errorf("delays from %s to %s", least, most)
	}
}

func TestAnOverloadedPipeCarriesItsCapacityAndQueues100ms(t *testing.T) {
	p := newPipe(scenario.Medium{Mbit: 8, MTU: 1280}, 1, 0)
	const size = 1000 - headerBytes // 1 ms each
	carried, longest := 0, time.Duration(0)
	for now := time.Duration(0); now < 3*time.Second; now += ms / 4 {
		if wait, f := p.enqueue(now, size); f == Passed {
			carried, longest = carried+1, max(longest, wait)
		}
	}
	if peak := usage(p.meter).PeakMbit; carried != 3100 || longest.Truncate(ms) != queueLimit || peak != 8 {
		t.Errorf("carried %d packets, queued up to %s, peak %g Mbit/s", carried, longest, peak)
	}
	_, fits := p.enqueue(time.Minute, 1280-headerBytes)
	_, over := p.enqueue(time.Minute, 1281-headerBytes)
	if fits != Passed || over != TooBig || p.meter.second != 1280 {
		t.Errorf("at the MTU: fates %d and %d, %d bytes in the last second", fits, over, p.meter.second)
	}
}

func TestALinkPacketUsesBothLANsAndOneDirection(t *testing.T) {
	sc, err := scenario.Parse([]byte(`
sites:
  - {name: a, nodes: 2, ram_gib: [8], lan: {rtt: 2ms, mbit: 100}}
  - {name: b, nodes: 1, ram_gib: [8], lan: {rtt: 2ms, mbit: 100}}
links:
  - {name: ab, between: [a, b], kind: radio, rtt: 20ms, mbit: 10}
`))
	if err != nil {
		t.Fatal(err)
	}
	const a0, a1, b0, ab = 0, 1, 2, 0
	n := New(sc)
	const size = 1250 - headerBytes // 0.1 ms on a LAN, 1 ms on the link
	out, back, local := Route{a0, b0, ab}, Route{b0, a0, ab}, Route{a0, a1, LAN}
	if queued, delay, _ := n.Depart(0, out, size); queued != 11*ms/10 || delay != 10*ms {
		t.Errorf("queued %s, delayed %s", queued, delay)
	}
	if queued, _, _ := n.Depart(0, back, size); queued != 11*ms/10 {
		t.Errorf("the other direction queued %s", queued)
	}
	if queued, _ := n.Arrive(0, back, size); queued != 2*ms/10 {
		t.Errorf("the receiver's LAN queued %s", queued)
	}
	if queued, delay, _ := n.Depart(0, local, size); queued != 3*ms/10 || delay != ms {
		t.Errorf("inside the site: queued %s, delayed %s", queued, delay)
	}
}
