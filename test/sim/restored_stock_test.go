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

func TestAStockThatTwoIslandsRestoreUnderOneIDCountsOnce(t *testing.T) {
	t.Parallel()
	unjudged(t, pairAndThree, idle(), func(b bench) {
		b.cutOffA()
		for _, key := range []string{"a-1b-1", "b-1a-1"} {
			for _, node := range []string{key[:3], key[3:]} {
				b.save(node, record.Once(nil, []byte(key), []record.Op{record.PutOp([]byte(key), 10, record.IfAbsent)})...)
			}
		}
		b.doAndSettle("{do: heal}")
		b.Run(5 * time.Second)
		b.awaitValues("a-1b-1", "10")
		b.awaitValues("b-1a-1", "10")
	})
}

func TestWhatWasTakenFromAVoidedStockCannotBeTakenInTheNextSplit(t *testing.T) {
	t.Parallel()
	unjudged(t, threeSites, idle(), func(b bench) {
		b.doAndSettle("{do: split, sides: [[c], [rest]]}")
		b.save("a-1", record.SupplyOp(stockKey, record.Delivery{Site: "a", Units: 5}, record.Delivery{Site: "b", Units: 5}))
		b.Run(time.Second) // more than the two clocks differ
		b.save("c-1", record.PutOp(stockKey, 10, record.IfAbsent))
		b.expectTake("c-1", 4, record.Applied)
		b.doAndSettle("{do: heal}")
		b.doAndSettle(splitOffB)
		b.expectTake("b-1", 5, record.Applied)
		b.expectTake("a-1", 2, record.NoShare)
		b.expectTake("a-1", 1, record.Applied)
	})
}
