package sim

import (
	"testing"
	"time"

	"atoll/internal/api/server"
	"atoll/internal/data/collection"
	"atoll/internal/data/record"
)

func TestAHostEndsAHoldAfterAWeek(t *testing.T) {
	onSeeds(t, twoPairs, idle(), func(b bench) {
		hold := func(key string) {
			b.runs("a-1", "RPUSH "+key+" job")
			pop, _ := server.QueuedOps("LPOP " + key)
			pop[0].Value = collection.Waiter{ID: 1, Call: 1, Epoch: b.Machine("a-1").Node.Status().Tag}.Append(pop[0].Value)
			b.save("a-1", pop...)
		}
		offFor := func(pause time.Duration) {
			b.Run(time.Second)
			b.switchOff("a")
			b.Run(pause)
			b.switchOn("a", 0)
		}
		held := func(key string) int {
			_, holds, _, _ := b.Machine("a-1").Node.Store().Indexes([]byte(key))
			return holds.Len()
		}
		b.cutOffB()
		b.switchOff("b")
		hold("old")
		offFor(2 * time.Hour)
		hold("young")
		offFor(collection.HoldKept - time.Hour)
		if b.Run(time.Minute); held("old") != 1 {
			b.t.Fatal("a hold has ended just after a start, when the clock may have leapt")
		}
		b.Run(record.KeepTime)
		if offFor(time.Second); held("old") != 0 || held("young") != 1 {
			b.t.Errorf("%d old holds are left, and %d young ones", held("old"), held("young"))
		}
	})
}
