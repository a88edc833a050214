package link

import (
	"testing"
	"time"
)

func TestALinkThatExpectsLittleTakesASuddenFeed(t *testing.T) {
	for seed := range uint64(8) {
		w := newWorld(t, seed, radio())
		a, b := w.pair()
		for _, l := range a.links { // as if it had come up while the mesh was idle
			l.control = newCongestion(w.now, leastFeed, &l.rtt)
		}
		w.run(5 * time.Second)
		f := feed(a, b, 13)
		w.run(time.Second)
		if p99 := f.finish(time.Second).quantile(0.99); p99 > 80*ms {
			t.Errorf("seed %d: the first second's p99 is %v", seed, p99)
		}
	}
}

// A link that has just come up or moved often has a stall's worth of messages waiting.
func TestANewLinkPacesItsFirstPackets(t *testing.T) {
	w := newWorld(t, 1, radio())
	a, b := w.pair()
	for _, l := range a.links {
		l.control = newCongestion(w.now, leastFeed, &l.rtt)
	}
	a.Send(b.id, Feed, make([]byte, 1<<20))
	a.step()
	atMost(t, "bytes sent at once", 1<<20-a.Queued(b.id, Feed), 8*MaxPacket)
}
