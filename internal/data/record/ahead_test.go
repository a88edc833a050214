package record

import "testing"

func TestStampsThatAreAheadComeBackToTheClock(t *testing.T) {
	for _, lead := range []int64{farAhead + 1, bandSize, 86_400_000, 30 * 86_400_000} {
		const start = 1_800_000_000_000
		stamp, bound := start+lead, start+lead+2*bandSize
		for now := int64(start); now < bound; now += 5000 {
			for _, time := range []int64{now + 2000, now} { // a floor, and a write that has none
				stamp = max(stamp, StampOver(stamp, time))
			}
			if stamp > bound+2000 {
				t.Fatalf("a lead of %d ms has grown by %d ms", lead, stamp-start-lead)
			}
		}
	}
}
