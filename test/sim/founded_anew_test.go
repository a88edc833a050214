package sim

import (
	"testing"
	"time"

	"atoll/internal/data/frontier"
)

// A mesh that is founded anew with the old secret has the old name, so only a token's records can tell that it is from before.
func TestATokenFromBeforeAMeshWasFoundedAnewIsLost(t *testing.T) {
	onSeeds(t, twoPairs, idle(), func(b bench) {
		b.set("a-1", "k", "restored")
		b.Run(5 * time.Second)
		old, node := frontier.Of(frontier.Range{Origin: 7, First: 1, Last: 40}), b.Machine("a-1").Node
		if !node.Lost(old) {
			b.t.Error("the old token would wait for ever")
		}
		if node.Lost(node.Held().Union(old)) {
			b.t.Error("a token that is only ahead of the node is called lost")
		}
		if b.cutOffB(); node.Lost(old) {
			b.t.Error("a token is called lost, though the other side may have its records")
		}
	})
}
