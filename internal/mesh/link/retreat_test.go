package link

import (
	"testing"
	"time"
)

func TestBacklogDoesNotTakeAnotherLinksQueueForPartOfASlowPath(t *testing.T) {
	const least, target = 20 * time.Millisecond, 40 * time.Millisecond
	for _, c := range []struct {
		carried float64
		queue   time.Duration
		rebases bool
	}{{30e3, 60 * time.Millisecond, false}, {1e3, 90 * time.Millisecond, true}, {1e6, 60 * time.Millisecond, true}} {
		rtt := newRoundTrip(0, least)
		control := newCongestion(0, 0, &rtt)
		control.meter.way, control.last.queue = c.queue, c.queue
		control.backlog.retreat = retreat{target: target, all: c.carried}
		if control.endRetreat(time.Second, least+c.queue, &control.backlog, &rtt); rtt.least() > least != c.rebases {
			t.Errorf("at %.0f bytes a second, a queue of %v leaves a least round trip of %v", c.carried, c.queue, rtt.least())
		}
	}
}

func TestALinkThatTookAFullQueueForPartOfItsPathFindsItAgain(t *testing.T) {
	for seed := range uint64(8) {
		m := radio()
		m.mbit = 1
		w, a, b := farPair(t, seed, 2, m)
		way := &m.ways[0]
		flood(a, b, Write)
		l := a.links[0]
		w.within(10*time.Second, "the queue taken for part of the path", func() bool {
			way.freeAt = max(way.freeAt, w.now+95*ms) // other traffic keeps it nearly full
			if r := &l.control.live.retreat; r.at != 0 && r.emptiedAt == 0 {
				r.empties = true // as when giving way has been in vain
			}
			return l.rtt.least() > 80*ms
		})
		w.run(2 * time.Second)
		way.packets, way.overflows = 0, 0
		w.run(3 * time.Second)
		atMost(t, "share of packets that overflow", float64(way.overflows)/float64(way.packets), 0.1)
	}
}
