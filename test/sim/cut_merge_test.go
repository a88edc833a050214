package sim

import (
	"testing"
	"time"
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
