package sim

import (
	"fmt"
	"testing"
	"time"

	"atoll/internal/data/record"
)

func TestLargeValuesThatExpiredInAPowerCutAreSwept(t *testing.T) {
	t.Parallel()
	unjudged(t, twoPairs, withDefaultCheckpoints(), func(b bench) {
		b.cutOffB()
		for i := range 100 {
			b.save("a-0", lasting(photo("tile", i), time.Minute))
		}
		b.switchOff("a")
		b.switchOn("a", time.Hour)
		if b.Run(5 * time.Second); b.Machine("a-0").Node.Store().Timed() > 0 {
			b.t.Errorf("%d are left", b.Machine("a-0").Node.Store().Timed())
		}
	})
}

func TestLargeValuesKeepTheirLifeWhenTheirClockIsDropped(t *testing.T) {
	t.Parallel()
	unjudged(t, twoPairs, withDefaultCheckpoints(), func(b bench) {
		b.setByAClockThatIsAhead()
		for i := range 100 {
			b.save("b-0", lasting(photo("tile", i), 10*time.Minute))
		}
		b.Do("{do: heal}")
		b.Run(25 * time.Second)
		for i := range 100 {
			if left := b.lifeLeft("a-0", fmt.Sprint("tile", i)); left > 10*time.Minute || left < 9*time.Minute {
				b.t.Fatalf("key %d has %v left, of 10 minutes", i, left)
			}
		}
	})
}

func TestAFewLargeFieldsThatHaveExpiredLeaveAFullStore(t *testing.T) {
	t.Parallel()
	unjudged(t, fastTrio, idle(), func(b bench) {
		for i := range 40 {
			key := fmt.Sprint("upload", i)
			b.save("a-0", memberOps(record.TypeHash, key, record.Op{}, "photo", string(photo("", 0).Value))...)
			b.save("a-0", expireIn(key, time.Second))
		}
		b.limitStores(testLimit, "a-0")
		b.Run(30 * time.Second)
		b.set("a-0", "beds", "40")
	})
}
