package sim

import (
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// moveAcross takes a cache of site a over to b's side of a split.
func (b bench) moveAcross(cache string) {
	b.Do("{do: split, sides: [[b, " + cache + "], [rest]]}")
	b.awaitEpochOf("b-0", cache)
	b.Run(3 * time.Second)
}

func (b bench) expectOnceAfterTheMerge(node string) {
	b.Mend()
	b.Run(5 * time.Second)
	b.expectOnce(node, "x", record.Repeated, 1)
	b.awaitValues("n", "1")
}

func TestANodeRemembersAnUncertainAnswerThatItsAppPortGave(t *testing.T) {
	onSeeds(t, largeSites, idle(), func(b bench) {
		b.Do("{do: split, sides: [[b], [rest]]}")
		b.Run(6 * time.Second)
		cache := b.Machine("a-5")
		r := &order.Request{Ops: record.Once(nil, []byte("x"), []record.Op{addOne}), Done: func(order.Outcome) {}}
		cache.Write(r)
		b.Run(time.Second)
		cache.Node.GiveUp(cache.Clock(), r)
		b.moveAcross("a-5")
		b.expectOnce("a-5", "x", record.Unknown, 0)
		b.expectOnceAfterTheMerge("a-5")
	})
}

func TestACacheTellsItsDoubtsToAHostThatLacksWhatItHasShown(t *testing.T) {
	onSeeds(t, largeSites, idle(), func(b bench) {
		b.Do("{do: split, sides: [[b], [rest]]}")
		b.Run(6 * time.Second)
		b.answerTo(b.send("a-1", record.Once(nil, []byte("y"), []record.Op{setOp("k", "v")})...))
		b.Run(300 * time.Millisecond)
		b.expectOutcome("a-5", "y", record.Saved)
		first := b.sendOnce("a-5", "x")
		b.Run(500 * time.Microsecond) // it is on its way to the keeper
		b.moveAcross("a-5")
		b.expectUncertain(first)
		b.expectOnce("b-1", "x", record.Unknown, 0)
		b.Mend()
	})
}

func TestANodeRemembersThatItsHostDoubtedAnID(t *testing.T) {
	onSeeds(t, largeSites, idle(), func(b bench) {
		b.Do("{do: split, sides: [[a-0, a-1, a-6], [b], [rest]]}")
		b.Run(8 * time.Second)
		first := b.sendOnce("a-6", "x")
		b.Run(500 * time.Microsecond) // it is on its way to the keeper
		b.Do("{do: split, sides: [[a-0, a-1], [b, a-6], [rest]]}")
		b.expectUncertain(first)
		b.Run(8 * time.Second)
		b.expectOnce("b-5", "x", record.Unknown, 0)
		b.Do("{do: split, sides: [[a-0, a-1], [a-2, a-3, a-4, a-5, a-7, b-5], [rest]]}")
		b.awaitEpochOf("a-2", "b-5")
		b.Run(3 * time.Second)
		b.expectOnce("b-5", "x", record.Unknown, 0)
		b.Mend()
	})
}

// One marker above the write in doubt is enough. Any later delete of the missing key beats nothing, as usual.
func TestADeleteOfAMissingKeyIsNoWriteOnceTheDoubtIsOutranked(t *testing.T) {
	onSeeds(t, calmSites, idle(), func(b bench) {
		b.Run(6 * time.Second)
		a, free := b.plainApp(), record.Op{Kind: record.Del, Key: []byte("lock")}
		first := a.write("b-2", setOp("lock", "mine"))
		b.awaitTail("a-1")
		b.Do("{do: split, sides: [[b], [rest]]}")
		b.expectUncertain(first)
		b.Run(6 * time.Second)
		a.mustSave("b-2", free)
		b.set("a-2", "lock", "theirs")
		b.Run(time.Second)
		a.mustSave("b-2", free)
		b.Mend()
		b.awaitValues("lock", "theirs", "-")
	})
}
