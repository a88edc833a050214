package sim

import (
	"slices"
	"testing"
	"time"
)

const twoEnds = `
sites:
  - {name: a, nodes: 4, ram_gib: [32, 16, 4], lan: {rtt: 3ms, mbit: 200}}
  - {name: b, nodes: 3, ram_gib: [8], lan: {rtt: 4ms, mbit: 100}}
links:
  - {name: ab, between: [a, b], ends: [a-3, b-2], kind: radio, rtt: 20ms, mbit: 20}
`

func TestASiteStandsForItsNodesAndALinkHasEnds(t *testing.T) {
	onSeeds(t, twoEnds, Defaults(), func(b bench) {
		for _, step := range []struct {
			event   string
			islands []int
		}{
			{"{do: kill, node: b}", []int{0, 0, 0, 0, -1, -1, -1}},
			{"{do: start, node: last}", []int{0, 0, 0, 0, 0, 0, 0}},
			{"{do: kill, node: a-3}", []int{0, 0, 0, -1, 1, 1, 1}},
			{"{do: start, node: a}", []int{0, 0, 0, 0, 0, 0, 0}},
		} {
			if b.Do(step.event); !slices.Equal(b.network.islands(), step.islands) {
				b.t.Errorf("%s left the islands %v", step.event, b.network.islands())
			}
			b.Run(6 * time.Second)
		}
	})
}
