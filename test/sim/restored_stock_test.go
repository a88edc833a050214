package sim

import (
	"testing"
	"time"

	"atoll/internal/data/record"
)

func TestARestoredStockCountsOnlyIfItsKeyHadNoneInAnyIsland(t *testing.T) {
	t.Parallel()
	restore, supply := record.PutOp(stockKey, 10, record.IfAbsent), record.PutOp(stockKey, 10, record.Always)
	for name, c := range map[string]struct {
		first, second record.Op
		left          int64
		total         string
	}{
		"two restores":          {restore, restore, 7, "7"},
		"the original returns":  {supply, restore, 7, "7"},
		"a later supply counts": {restore, supply, 17, "17"},
	} {
		t.Run(name, func(t *testing.T) {
			unjudged(t, pairAndThree, idle(), func(b bench) {
				b.cutOffA()
				b.save("a-1", c.first)
				b.Run(time.Second)
				b.save("b-1", c.second)
				b.expectTake("a-1", 1, record.Applied)
				b.expectTake("b-1", 2, record.Applied)
				b.doAndSettle("{do: heal}")
				b.awaitValues(string(stockKey), c.total)
				b.expectTake("b-1", c.left, record.Applied)
				b.expectTake("b-1", 1, record.NoStock)
			})
		})
	}
}

func TestARepeatedRestoreOfAStockIsLockedUntilAllNodesHaveMet(t *testing.T) {
	t.Parallel()
	unjudged(t, pairAndThree, idle(), func(b bench) {
		b.cutOffA()
		again := record.PutOp(stockKey, 10, record.IfAbsent)
		again.Again()
		b.save("b-1", again)
		b.expectTake("b-1", 1, record.NoShare)
		b.doAndSettle("{do: heal}")
		b.expectTake("b-1", 1, record.Applied)
		b.cutOffA()
		b.expectTake("b-1", 9, record.Applied)
	})
}
