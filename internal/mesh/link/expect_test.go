package link

import (
	"testing"
	"time"
)

func TestOnlyAFeedThatLastedStaysBacklogsFloor(t *testing.T) {
	const high, low = 1e6, 1e5
	for lasts, want := range map[time.Duration]float64{4 * time.Second: low, 11 * time.Second: high} {
		var e Endpoint
		now := time.Hour
		offer := func(feed float64, d time.Duration) {
			for end := now + d; now < end; now += 50 * ms {
				e.Expect(now, feed)
			}
		}
		if offer(high, lasts); e.feed.steady != high {
			t.Errorf("during %v of a high feed, the floor is %v", lasts, e.feed.steady)
		}
		if offer(low, 30*time.Second); e.feed.steady != want || e.feed.peak.rate != high {
			t.Errorf("after %v of a high feed: %+v", lasts, e.feed)
		}
	}
}

func TestANewLinkDoesNotStartAtThePaceOfAPastBurst(t *testing.T) {
	const burst, feed = 2e6, 2e5
	w := newWorld(t, 1, thin())
	a, b := w.add("a"), w.add("b")
	a.Expect(w.now, burst)
	a.Expect(w.now, feed)
	w.connect(a, b)
	if rate := a.linkTo("b").control.live.rate; rate > 2*feed {
		t.Errorf("it starts at %.0f bytes a second", rate)
	}
}
