package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"atoll/test/drill/check"
)

// Each grid moves a fault past the moment at which a side would give the others up.

// expectTheCampToWait lets a join end, and mends the radio. One that is late may take writes past the 5 s, since a second host is worse.
func (b bench) expectTheCampToWait(late bool) {
	b.t.Helper()
	limit := electionLimit
	if late {
		limit += 2 * time.Second
		b.record.Hindered = append(b.record.Hindered, check.Span{From: b.now, To: b.now + electionLimit})
	}
	p := b.probe(b.Machine("camp-1"))
	b.expectNoEpochOf(9*time.Second, "camp-0", "camp-1", "camp-2")
	_, writes := p.stop()
	if b.t.Logf("camp-1 went %v with no write", writes); writes > limit {
		b.t.Error("that is over", limit)
	}
	b.Do("{do: link, name: radio, up: true}")
}

// dish is a spare path between one node of each site.
func dish(rtt int, hq, camp string) string {
	return strings.Replace(spare("hq", "camp", rtt), "kind", fmt.Sprintf("ends: [%s, %s], kind", hq, camp), 1)
}

func TestABreakThatEndsOnASatelliteAtTheLastMomentMakesNoSecondHost(t *testing.T) {
	t.Parallel()
	for _, rtt := range []int{300, 600, 800} {
		for name, path := range map[string]string{"shared": spare("hq", "camp", rtt), "dish": dish(rtt, "hq-0", "camp-0")} {
			for _, gap := range []int{1900, 1990} {
				t.Run(fmt.Sprintf("%s,rtt=%d,gap=%d", name, rtt, gap), func(t *testing.T) {
					onSeeds(t, hqAndCamp(3, 3, 40)+path, light(), func(b bench) {
						b.runIn()
						b.Do(fmt.Sprintf("{do: swap, from: radio, to: spare, gap: %dms}", gap))
						b.expectTheCampToWait(rtt >= 600)
					})
				})
			}
		}
	}
}

// The crash ends the proofs, so they do not date the break.
func TestAShortBreakAfterTheHostsCrashMakesNoSecondHost(t *testing.T) {
	t.Parallel()
	for _, rtt := range []int{40, 600} {
		for after := 0; after <= 750; after += 125 {
			t.Run(fmt.Sprintf("rtt=%d,after=%d", rtt, after), func(t *testing.T) {
				onSeeds(t, hqAndCamp(3, 3, 40)+spare("hq", "camp", rtt), light(), func(b bench) {
					b.runIn()
					b.Kill(b.Machine("hq-0"), true)
					b.Run(time.Duration(after) * ms)
					b.Do("{do: swap, from: radio, to: spare, gap: 1950ms}")
					b.expectTheCampToWait(rtt >= 600)
				})
			})
		}
	}
}

// breakBesideTheDish waits for the links that the dish brings up to close again.
func (b bench) breakBesideTheDish() {
	b.Do("{do: link, name: spare, up: true}")
	b.Run(4 * time.Second)
	b.runIn()
	b.Do("{do: link, name: radio, up: false}")
}

// Node 3 is the lowest of its site.
func TestABreakThatASatelliteBridgesAtALeafMakesNoSecondHost(t *testing.T) {
	t.Parallel()
	sizes, rtts := []int{6}, []int{300, 600, 800}
	if *wholeGrid {
		sizes, rtts = []int{6, 16}, []int{100, 200, 300, 450, 600, 800}
	}
	for _, size := range sizes {
		for _, rtt := range rtts {
			for _, ends := range [][2]string{{"hq-3", "camp-3"}, {"hq-0", "camp-3"}, {"hq-3", "camp-0"}} {
				t.Run(fmt.Sprintf("size=%d,rtt=%d,%s,%s", size, rtt, ends[0], ends[1]), func(t *testing.T) {
					onSeeds(t, hqAndCamp(size, size, 40)+dish(rtt, ends[0], ends[1]), light(), func(b bench) {
						b.breakBesideTheDish()
						b.expectTheCampToWait(rtt >= 600)
					})
				})
			}
		}
	}
}

// With so many absent nodes, the answer to the camp's own sweep can come too late.
func TestAProbeFromTheFarEndOfABridgeHoldsTheElection(t *testing.T) {
	onSeeds(t, hqAndCamp(16, 16, 40)+dish(800, "hq-3", "camp-3"), idle(), func(b bench) {
		b.breakBesideTheDish()
		b.expectTheCampToWait(true)
	}, 6, 7)
}
