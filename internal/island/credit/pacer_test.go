package credit

import "testing"

func TestAPacerKeepsItsRateInAQueueThatItDidNotMake(t *testing.T) {
	p := pacer{rate: 300e3, rounds: 2}
	queued := func(rate float64) { p.room(&gauge{served: rate, lately: rate}, 0, 2*largeQueue, tick, 5*tick) }
	for range 20 { // an earlier link drains
		queued(330e3)
	}
	if p.rate < 300e3 {
		t.Errorf("the rate is %.0f while the link carries more", p.rate)
	}
	if queued(200e3); p.rate < 280e3 || p.rate >= 300e3 {
		t.Errorf("the rate is %.0f after a gap in the supply", p.rate)
	}
}
