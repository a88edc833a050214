package view

import (
	"testing"
	"time"
)

func TestAVerdictWaitsForALongLinkButNotForASlowNodesStall(t *testing.T) {
	const cost = 400 * time.Millisecond
	for health, want := range map[Health]time.Duration{0: cost + time.Millisecond, Slow: replyTime} {
		v := Of("hub", Advert{ID: "host"}, Advert{ID: "hub"}, Advert{ID: "other", Health: health})
		host := v.Member("host")
		host.Links[1].Cost = cost
		if _, roundTrip := v.hearing(host); roundTrip != want {
			t.Errorf("a neighbour of health %v gets %v, not %v", health, roundTrip, want)
		}
	}
}
