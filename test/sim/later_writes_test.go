package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/role/cache"
)

// An app is not sure that it has a lock, and frees it in an island that never had the key.
func TestASetInDoubtDoesNotOutliveTheAppsDelete(t *testing.T) {
	t.Parallel()
	lock, free := record.Op{Key: []byte("lock"), Value: []byte("mine"), Cond: record.IfAbsent}, record.Op{Kind: record.Del, Key: []byte("lock")}
	for name, c := range map[string]struct {
		first, second string
		wait          time.Duration
	}{
		"at once":         {"b-2", "b-2", 0},
		"later":           {"b-2", "b-2", 5 * time.Second},
		"through a cache": {"b-4", "b-4", 5 * time.Second},
		"on another node": {"b-2", "b-3", 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, calmSites, idle(), func(b bench) {
				b.Run(6 * time.Second)
				a := b.roamingApp()
				first := a.write(c.first, lock)
				b.awaitTail("a-1")
				b.Do("{do: split, sides: [[b], [rest]]}")
				b.expectUncertain(first)
				b.awaitEpochOf("b-0", c.first)
				if b.Run(c.wait); c.wait > 0 {
					a.token = a.token.Aged(math.MaxInt64)
				}
				if s := b.answerTo(a.write(c.second, free)); len(s.Results) != 1 || s.Results[0].Existed {
					b.t.Fatalf("the delete is %+v", s.Outcome)
				}
				b.Mend()
				b.awaitValues("lock", "-", "mine")
			})
		})
	}
}

// As in TestARetryWaitsForTheStandbyOfALaterEpoch, but the host dies before its disk names that epoch.
func TestARetryCountsOnceIfItsHostWasSlowToSaveItsEpoch(t *testing.T) {
	o := idle()
	o.Roles = []cache.Role{cache.RoleAuto, cache.RoleAuto, cache.RoleAuto, cache.RoleCache}
	onSeeds(t, fmt.Sprintf(oneSite, 4, "64, 32, 16, 4"), o, func(b bench) {
		b.Run(6 * time.Second)
		b.Machine("a-0").filesLag = 200 * time.Millisecond
		b.loseOnceInTheNextEpoch()
		b.Machine("a-0").filesLag = 0
		b.Do("{do: start, node: a-0, disk: kept}")
		b.Run(8 * time.Second)
		b.once("a-3", "x")
		b.Mend()
		b.Run(5 * time.Second)
		b.once("a-3", "x")
		b.awaitValues("n", "1")
	})
}

// As in TestAPlainSetOutranksAValueOfItsSessionThatIsStampedAhead, but the cache restarts as it loses its keepers.
func TestAPlainSetOutranksAValueStampedAheadThatItsCacheSavedBeforeARestart(t *testing.T) {
	t.Parallel()
	for _, sides := range []string{"[[b-3, b-4], [rest]]", "[[a, b-4], [rest]]"} {
		t.Run(sides, func(t *testing.T) {
			unjudged(t, calmSites, idle(), func(b bench) {
				b.stampAhead()
				b.set("b-4", "k", "first")
				b.Run(2 * time.Second)
				b.Do("{do: split, sides: " + sides + "}")
				for range 2 {
					b.restartNow("b-4")
					b.Run(8 * time.Second)
				}
				b.set("b-4", "k", "second")
				b.set("b-4", "unlifted", "earlier")
				b.Run(time.Second)
				b.set("b-2", "unlifted", "later")
				b.Mend()
				b.awaitValues("k", "second", "first")
				b.awaitValues("unlifted", "later", "earlier")
			})
		})
	}
}

// The cache crashes as soon as it has confirmed the first.
func TestAPlainSetOutranksAValueStampedAheadThatItsCacheConfirmedAsItCrashed(t *testing.T) {
	t.Parallel()
	unjudged(t, calmSites, idle(), func(b bench) {
		b.Run(6 * time.Second)
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(5 * time.Second)
		b.set("b-4", "other", "so that its disk names its keeper")
		keeper, other := b.Machine("b-2"), b.roamingApp()
		other.token.Floor = keeper.Node.MeshTime(keeper.Clock()) + time.Hour.Milliseconds()
		other.mustSave("b-2", setOp("k", "another app's"))
		b.set("b-4", "k", "first")
		b.Do("{do: split, sides: [[a, b-4], [rest]]}")
		b.restartNow("b-4")
		b.Run(8 * time.Second)
		b.set("b-4", "k", "second")
		b.Mend()
		b.awaitValues("k", "second", "first")
	})
}
