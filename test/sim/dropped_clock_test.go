package sim

import (
	"testing"
	"time"

	"atoll/internal/role/cache"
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

func TestADeadlineKeepsItsLengthThoughNoKeeperOfItsClockRunsThroughTheMerge(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		role       cache.Role
		afterwards func(bench)
	}{
		"they crash":      {cache.RoleAuto, func(b bench) { b.restartNow("b-0"); b.restartNow("b-1") }},
		"they are caches": {cache.RoleCache, func(bench) {}},
	} {
		t.Run(name, func(t *testing.T) {
			o := idle()
			o.Roles = []cache.Role{cache.RoleAuto, cache.RoleAuto, c.role, c.role}
			unjudged(t, twoPairs, o, func(b bench) {
				b.setByAClockThatIsAhead()
				b.Do("{do: heal}")
				b.awaitHost(10*time.Second, "a-0")
				b.Run(2 * time.Second)
				c.afterwards(b)
				b.Run(20 * time.Second)
				if left := b.lifeLeft("a-0", "login"); left > 10*time.Minute || left < 9*time.Minute {
					b.t.Errorf("%v are left, of 10 minutes", left)
				}
			})
		})
	}
}

// Site b is off for five minutes, and its wall clocks are put right. So nothing says how much of the difference was its clock's error.
func TestOpenADeadlineFromAClockThatIsAheadGainsItsIslandsTimeOff(t *testing.T) {
	unjudged(t, twoPairs, idle(), func(b bench) {
		b.setByAClockThatIsAhead()
		b.switchOff("b")
		b.Run(5 * time.Minute)
		b.Do("{do: heal}")
		b.switchOn("b", 0)
		b.Run(20 * time.Second)
		left := b.lifeLeft("a-0", "login")
		b.expectFailure(left > 5*time.Minute, "%v are left, of 5 minutes", left)
	})
}

func TestOpenADeadlineFromAnIslandsEarlierGuessKeepsItsError(t *testing.T) {
	unjudged(t, twoPairs, idle(), func(b bench) {
		b.setByAClockThatIsAhead()
		b.switchOff("b")
		b.switchOn("b", time.Hour)
		b.Do("{do: heal}")
		b.Run(20 * time.Second)
		left := b.lifeLeft("a-0", "login")
		b.expectFailure(left > 10*time.Minute, "%v are left, of 10 minutes", left)
	})
}

func (b bench) setByAClockThatIsAhead() {
	b.Run(5 * time.Second)
	b.cutOffB()
	b.switchOff("b")
	b.switchOn("b", time.Hour)
	b.save("b-1", lasting(plainSet("login", "0"), 10*time.Minute))
}
