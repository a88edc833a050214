package link

import (
	"testing"
	"time"
)

func TestAQueueOnTheWayBackIsNoneOnTheWayOut(t *testing.T) {
	const least = 16 * ms
	var m meter
	now := time.Minute
	rtt := newRoundTrip(now, least)
	read := func(back time.Duration) (last reading) {
		for range 20 {
			now += 5 * ms
			if r, ok := m.sample(now+least+back, &sent{at: now}, least+back, stampOf(now+least/2), &rtt); ok {
				last = r
			}
		}
		return last
	}
	read(100 * ms) // the first packets cannot tell which way it is
	read(0)
	if r := read(50 * ms); r.queue > ms {
		t.Errorf("it finds %v on the way out, and %v on the way back", r.queue, r.back)
	}
}
