package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// The incumbent hosts the merged island until the best node has caught up, and then hands over its log.
func TestAHostThatHandsOverHasALogForTheNextSplit(t *testing.T) {
	t.Parallel()
	unjudged(t, pairAndThree, idle(), func(b bench) {
		var origins []int
		for drop := range 3 {
			b.cutOffA()
			for i := range 60 {
				b.set("b-1", fmt.Sprint("map:", i), strings.Repeat(fmt.Sprint(drop, b.rand.Uint64()), 2000))
			}
			b.Do("{do: heal}")
			b.Run(10 * time.Second)
			b.awaitHost(mergeLimit, "a-0")
			origins = append(origins, len(b.Machine("b-1").Node.Held()))
		}
		if origins[2] > origins[0] {
			b.t.Errorf("the mesh has %v origins after each drop", origins)
		}
	})
}
