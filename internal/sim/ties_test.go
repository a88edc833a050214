package sim

import (
	"testing"
	"time"

	"atoll/internal/record"
)

// Both sites write a key in a split, and it is set again in the merge. Then a split cuts the merge.
func TestASetInAMergeKeepsTheTieOfALoser(t *testing.T) {
	for name, rival := range map[string][]record.Op{
		"set":  {setOp("right", "rival")},
		"mset": {setOp("right", "rival"), setOp("other", "rival")},
	} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, thinPair, idle(), func(b bench) {
				b.splitUnder(150, setOp("left", "new"), setOp("right", "new"))
				b.tryAll("a-1", append([]record.Op{}, rival...)...)
				b.heal("b-4")
				b.set("b-1", "right", "newer")
				b.Do("{do: split, sides: [[a], [b]]}")
				b.Run(6 * time.Second)
				b.stillMerging("a-0", "b-0")
				for _, id := range mainReaders {
					if got := b.together(id, "left", "right"); got != nil || len(b.partial(id, "right")) == 0 {
						b.t.Errorf("%s shows %q, or has it in a snapshot", id, got)
					}
				}
				b.Mend()
				b.Run(50 * time.Second)
			})
		})
	}
}
