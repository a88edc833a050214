package sim

import (
	"slices"
	"testing"
	"time"

	"atoll/internal/data/status"
)

// A backup waits for as long as the status says that a merge runs.
func TestAMergeThatASplitCutShortIsOver(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		merging := func(m *Machine) bool { return m.Node.Describe(m.Clock(), m.wall()).Merging }
		b.splitUnder(100, addOne)
		b.Do("{do: heal}")
		b.Run(4 * time.Second)
		b.stillMerging("a-0", "b-0")
		b.await(0, "a-0 tells of the merge", func(m *Machine) bool { return m.ID != "a-0" || merging(m) })
		b.Do("{do: split, sides: [[a], [b]]}")
		b.await(8*time.Second, "no node tells of a merge", func(m *Machine) bool { return !merging(m) })
		b.Do("{do: heal}")
	})
}

func TestEveryNodeKnowsHowAMergeEndedThoughNobodyLooked(t *testing.T) {
	onSeeds(t, thinPair, idle(), func(b bench) {
		last := func(m *Machine) *status.LastMerge { return m.Node.Describe(m.Clock(), m.wall()).LastMerge }
		b.splitUnder(100, addOne)
		b.Do("{do: heal}")
		b.Run(4 * time.Second)
		b.stillMerging("a-0", "b-0")
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(8 * time.Second)
		b.await(0, "all say that it was cut short", func(m *Machine) bool { return last(m).CutShort && last(m).Percent < 100 })
		b.Do("{do: heal}")
		b.await(8*time.Second, "all say that it runs", func(m *Machine) bool { return last(m).Ended == nil && !last(m).CutShort })
		b.await(2*time.Minute, "all say that it has ended", func(m *Machine) bool {
			if last(m).Ended != nil && !slices.Equal(b.Machine("a-0").Node.Held(), b.Machine("b-0").Node.Held()) {
				b.t.Fatalf("%s says so too soon: %+v", m.ID, last(m))
			}
			return last(m).Percent == 100
		})
	})
}
