package sim

import (
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

func TestAConflictHasAnIDOnceThoughItsHistoryIsOnDisk(t *testing.T) {
	t.Parallel()
	o := idle()
	o.CheckpointBytes = 8 << 10
	unjudged(t, threeSites, o, func(b bench) {
		b.Run(5 * time.Second)
		b.set("a-0", "beds", "7")
		b.save("a-0", record.ReplaceOp([]byte("beds"), []byte("40")))
		for range 8 { // a checkpoint seals that first conflict
			b.set("a-0", "filler", strings.Repeat("x", 8<<10))
		}
		b.doAndSettle("{do: split, sides: [[a], [b], [c]]}")
		if b.Machine("a-0").Node.Store().BeginInspection([]byte("beds"), store.Part{}).Short() {
			b.t.Fatal("the history is not on disk")
		}
		b.runAtEach([]record.Op{{Kind: record.Incr, Key: []byte("beds"), Delta: -5}}, "b-0", "c-0")
		b.set("a-0", "beds", "100")
		b.doAndSettle("{do: heal}")
		b.awaitValues("beds", "100", "35", "7")
	})
}
