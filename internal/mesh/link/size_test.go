package link

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"
)

func TestAPathThatDropsLargePacketsCarriesSmallOnes(t *testing.T) {
	for _, mtu := range []int{576, 1100, 1240} {
		for seed := range uint64(10) {
			t.Run(fmt.Sprint(mtu, "/", seed), func(t *testing.T) {
				m := radio()
				w, a, b := warmPair(t, seed, m)
				down, up := feed(a, b, 4), writes(b, a)
				w.run(2 * time.Second)
				m.mtu = mtu
				w.run(8 * time.Second)
				atMost(t, "the longest wait", max(down.quantile(1), up.quantile(1)), time.Second)
				atMost(t, "messages on their way", down.unseen.len(), 30)
				m.mtu = 0
				w.within(10*time.Second, "large packets again", func() bool { return !a.links[0].sizing.small })
				down.finish(time.Second)
				expectEvents(t, 1, 0, a, b)
			})
		}
	}
}

func TestLossAndDropOutsLeavePacketsLarge(t *testing.T) {
	for seed := range uint64(10) {
		m := radio().losing(0.1, 3)
		w, a, b := warmPair(t, seed, m)
		feed(a, b, 4)
		writes(b, a)
		for range 10 {
			w.run(time.Second)
			m.cut(true)
			w.run(100 * ms)
			m.cut(false)
		}
		if strings.Contains(a.log.String(), "small packets") {
			t.Errorf("seed %d: %s", seed, &a.log)
		}
	}
}

func TestTheFullPacketsOfAFastLinkHaveOneSize(t *testing.T) {
	for name, m := range map[string]*medium{"lan": lan(), "radio": radio(), "clean radio": radio().losing(0, 0)} {
		w, a, b := warmPair(t, 1, m)
		f := feed(a, b, 17)
		w.run(time.Second)
		full, even := 0, 0
		w.tap = func(_ *node, _ netip.AddrPort, packet []byte) {
			if len(packet) > evenSize-mostPadding {
				full++
			}
			if len(packet) == evenSize {
				even++
			}
		}
		w.run(2 * time.Second)
		if f.finish(time.Second); full < 1000 || even < full*9/10 {
			t.Errorf("%s: %d of %d full packets have the even size", name, even, full)
		}
	}
}
