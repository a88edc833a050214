package sim

import (
	"fmt"
	"testing"
	"time"

	"atoll/internal/island/fresh"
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

func TestADeadlineFromAnIslandsEarlierGuessKeepsItsLength(t *testing.T) {
	t.Parallel()
	for name, errors := range map[string][]time.Duration{
		"the first guess is wrong": {time.Hour, time.Hour},
		"the second is":            {0, time.Hour},
		"each adds to the error":   {time.Hour, 2 * time.Hour, 3 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			unjudged(t, twoPairs, idle(), func(b bench) {
				b.Run(5 * time.Second)
				b.cutOffB()
				var due []time.Duration
				for i, ahead := range errors {
					b.switchOff("b")
					b.switchOn("b", ahead)
					b.save("b-1", lasting(plainSet(fmt.Sprint(i), "0"), day))
					due = append(due, b.now+day)
				}
				b.Do("{do: heal}")
				b.Run(20 * time.Second)
				for i := range due {
					// A guess goes on from the last saved time, and so also makes up for what had not been saved.
					if left, want := b.lifeLeft("a-0", fmt.Sprint(i)), due[i]-b.now; left < want-time.Second || left > want+fresh.SaveEvery {
						b.t.Errorf("key %d has %v left, of %v", i, left, want)
					}
				}
			})
		})
	}
}

func (b bench) setByAClockThatIsAhead() {
	b.Run(5 * time.Second)
	b.cutOffB()
	b.switchOff("b")
	b.switchOn("b", time.Hour)
	b.save("b-1", lasting(plainSet("login", "0"), 10*time.Minute))
}
