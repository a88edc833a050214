package sim

import (
	"testing"
	"time"
)

// Each write begins a life. With 60 nodes, ordinary roll calls are over half a second apart.
func TestAHashThatIsMadeAgainAllTheTimeHurriesTheRollCalls(t *testing.T) {
	onSeeds(t, oneSiteOf(60, 1000), idle(), func(b bench) {
		b.Run(5 * time.Second)
		most := 0
		for end := b.now + 1200*ms; b.now < end; b.Run(5 * ms) {
			b.send("a-2", append(commandOps("limit", "HINCRBY hits 1"), expireIn("limit", ms))...)
			most = max(most, len(new(b.Machine("a-0").Node.Store().State([]byte("limit")).Head()).Lives()))
		}
		if most > 80 {
			b.t.Errorf("the key has had %d lives", most)
		}
	})
}
