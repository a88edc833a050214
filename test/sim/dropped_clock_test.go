package sim

import (
	"testing"
	"time"
)

// Site b sets deadlines by a clock that is an hour ahead, and which the merge drops.
func TestADeadlineKeepsItsLengthWhenItsClockIsDropped(t *testing.T) {
	unjudged(t, twoPairs, idle(), func(b bench) {
		b.save("a-1", lasting(plainSet("older", "v"), 3*time.Hour))
		b.awaitValues("older", "v")
		b.cutOffB()
		b.switchOff("b")
		b.switchOn("b", time.Hour)
		for _, key := range []string{"login", "limit", "renewed"} {
			b.save("b-1", lasting(plainSet(key, "0"), 30*time.Second))
		}
		due := b.now + 30*time.Second
		b.Do("{do: heal}")
		b.awaitHost(10*time.Second, "a-0")
		b.awaitValues("renewed", "0")
		b.save("a-1", expireIn("renewed", 2*time.Hour))
		for b.now < due-time.Second {
			b.add("a-0", "limit", 0)
		}
		b.wantOn([]string{"a-0", "b-1"}, "login", "0")
		b.Run(2 * time.Second)
		b.wantOn([]string{"a-0", "b-1"}, "login", "-")
		b.wantOn([]string{"a-0", "b-1"}, "limit", "-")
		for key, life := range map[string]time.Duration{"older": 3 * time.Hour, "renewed": 2 * time.Hour} {
			if left := b.lifeLeft("a-0", key); left > life || left < life-time.Minute {
				b.t.Errorf("%s has %v left, of %v", key, left, life)
			}
		}
	})
}
