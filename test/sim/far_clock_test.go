package sim

import (
	"strings"
	"testing"
	"time"
)

func TestOpenAFarSiteTrailsByHalfItsRoundTrip(t *testing.T) {
	onSeeds(t, strings.Replace(overASatellite, "600ms", "80ms", 1), idle(), func(b bench) {
		b.Run(5 * time.Second)
		host, _, _ := b.Machine("hq-0").Node.Times(b.Machine("hq-0").Clock())
		far, _, _ := b.Machine("far-0").Node.Times(b.Machine("far-0").Clock())
		if host-far > 50 {
			b.t.Errorf("it trails by %d ms", host-far)
		}
		b.expectFailure(host-far > 20, "it trails by %d ms", host-far)
	})
}
