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
