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
		left := b.lifeOnceBReturns()
		b.expectFailure(left > 5*time.Minute, "%v are left, of 5 minutes", left)
	})
}

// Site b is off for five minutes before it sets the key, and is then 55 minutes ahead. At the merge, all clocks read as in the test above.
func TestADeadlineLosesNoTimeThatItsIslandWasOffBeforeIt(t *testing.T) {
	unjudged(t, twoPairs, idle(), func(b bench) {
		b.Run(5 * time.Second)
		b.cutOffB()
		b.switchOff("b")
		b.Run(5 * time.Minute)
		b.switchOn("b", 55*time.Minute)
		b.save("b-1", lasting(plainSet("login", "0"), 10*time.Minute))
		b.switchOff("b")
		if left := b.lifeOnceBReturns(); left < 9*time.Minute {
			b.t.Errorf("%v are left, of 10 minutes", left)
		}
	})
}

func (b bench) lifeOnceBReturns() time.Duration {
	b.Do("{do: heal}")
	b.switchOn("b", 0)
	b.Run(20 * time.Second)
	return b.lifeLeft("a-0", "login")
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

// The mesh starts a day ahead, frees a key, and then takes the time of its mended wall clocks.
func TestAClockThatIsSetBackLowersNoVersion(t *testing.T) {
	unjudged(t, twoPairs, freeing(), func(b bench) {
		b.switchOff("a")
		b.switchOff("b")
		b.switchOn("a", day)
		b.switchOn("b", day)
		b.set("a-1", "k", "v")
		b.set("a-1", "shared", "old")
		b.save("a-1", lasting(plainSet("timed", "v"), 7*time.Hour))
		b.del("a-1", "k")
		b.awaitDropped("k", "a-0", "b-1")
		version := func() string { return b.Inspect(b.Machine("a-0"), []byte("k")).Infos[0].Version }
		before := version()
		for _, m := range b.machines {
			m.wallOffset = 0
		}
		b.Run(5 * time.Second)
		b.pauseAll(6*time.Hour, "a-0", "a-1", "b-0", "b-1") // boot clocks count a sleep
		b.Run(6*time.Hour + 15*time.Second)
		for _, restart := range []bool{false, true} {
			if restart {
				b.switchOff("a")
				b.switchOff("b")
				b.switchOn("a", 0)
				b.switchOn("b", 0)
				b.set("a-1", "k", "again")
			}
			if version() < before {
				b.t.Errorf("the version went from %q to %q", before, version())
			}
			before = version()
			m := b.Machine("b-1")
			_, wall, _ := m.Node.Times(m.Clock())
			if shown := m.Node.TimeOf(m.Node.MeshTime(m.Clock())); b.clockWarning("b-1") != "" || max(shown-wall, wall-shown) > 2000 {
				b.t.Errorf("the clock is %d ms ahead: %s", shown-wall, b.clockWarning("b-1"))
			}
			if left := b.lifeLeft("b-1", "timed"); left < 57*time.Minute || left > time.Hour {
				b.t.Errorf("a key has %v left, of nearly an hour", left)
			}
		}
		b.cutOffB()
		for range 3 {
			b.set("a-1", "shared", "earlier")
		}
		b.set("b-1", "shared", "later")
		b.Do("{do: heal}")
		b.awaitValues("shared", "later", "earlier")
	})
}

// Site b writes a minute later in one run than in the other. A merge sees the same stamp and the same clocks, so it cannot rank a write that another site made in between.
func TestAMergeCannotTellWhenASiteWithWrongClocksWrote(t *testing.T) {
	t.Parallel()
	var seen [2][2]time.Duration // the stamp of b's write, from the cut; and its clock's lead as it returns
	for run, offBefore := range []time.Duration{0, time.Minute} {
		unjudged(t, twoPairs, idle(), func(b bench) {
			b.Run(5 * time.Second)
			b.cutOffB()
			clock := func(id string) time.Duration {
				now, _, _ := b.Machine(id).Node.Times(b.Machine(id).Clock())
				return time.Duration(now) * ms
			}
			cut := clock("a-0")
			b.switchOff("b")
			b.Run(offBefore)
			b.switchOn("b", time.Hour-offBefore)
			b.set("b-1", "k", "from b")
			seen[run][0] = clock("b-0") - cut
			b.switchOff("b")
			b.Run(time.Minute - offBefore)
			b.switchOn("b", 0)
			seen[run][1] = clock("b-0") - clock("a-0")
		})
	}
	if (seen[0][0]-seen[1][0]).Abs() > 2*time.Second || (seen[0][1]-seen[1][1]).Abs() > 2*time.Second {
		t.Errorf("the runs differ, so a merge could order their writes: %v", seen)
	}
}
