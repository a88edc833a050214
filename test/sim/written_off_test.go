package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/role/cache"
)

// eachWayBack runs a script in which site a returns by a link, and one in which files go both ways first.
func eachWayBack(t *testing.T, script func(b bench, comeBack func())) {
	t.Parallel()
	for _, way := range []string{"link", "file"} {
		t.Run(way, func(t *testing.T) {
			unjudged(t, pairAndThree, freeing(cache.RoleAuto, cache.RoleAuto, cache.RoleAuto, cache.RoleAuto, cache.RoleCache), func(b bench) {
				script(b, func() {
					if way == "file" {
						b.bringIn("a-1", b.fileOf("b-1"))
						b.bringIn("b-1", b.fileOf("a-1"))
					}
					b.Do("{do: heal}")
				})
			})
		})
	}
}

func TestAWrittenOffSitesOldCountsLeaveNewOnesAlone(t *testing.T) {
	eachWayBack(t, func(b bench, comeBack func()) {
		expire := func(key string) {
			b.save("b-1", expireIn(key, 10*ms))
			b.Run(100 * ms)
		}
		keys := []string{"expired", "deleted", "reborn and expired", "reborn and deleted"}
		for i, key := range keys {
			if i >= 2 {
				b.add("b-1", key, 1)
				expire(key)
			}
			for range 3 {
				b.add("b-1", key, 1)
			}
		}
		b.cutOffA()
		b.mustForget("b-1", true, "a-0", "a-1")
		for i, key := range keys {
			if b.add("a-0", key, 20); i%2 == 0 {
				expire(key)
			} else {
				b.del("b-1", key)
			}
		}
		for _, key := range keys {
			b.awaitDropped(key, siteB...)
			b.add("b-1", key, 5000)
		}
		comeBack()
		b.Run(10 * time.Second)
		for _, key := range keys {
			b.expectAt("", key, "5000", "23")
		}
	})
}

// Site a has the best nodes, and so would be the host.
func TestIncrementsOfFreedKeysCountWhileAWrittenOffSiteMerges(t *testing.T) {
	t.Parallel()
	unjudged(t, pairAndThree, freeing(), func(b bench) {
		var ops []record.Op
		for i := range 60 {
			ops = append(ops, record.Op{Kind: record.Incr, Key: fmt.Append(nil, "k", i), Delta: 20})
		}
		b.save("b-1", ops...)
		b.cutOffA()
		b.save("a-0", ops...)
		b.mustForget("b-1", true, "a-0", "a-1")
		for _, op := range ops {
			b.del("b-1", string(op.Key))
		}
		b.awaitDropped("k59", siteB...)
		b.backlogs()
		b.Do("{do: heal}")
		for _, op := range ops {
			b.add("b-1", string(op.Key), 5000)
			b.Run(50 * ms)
		}
		b.Run(20 * time.Second)
		for _, op := range ops {
			if got := b.values(b.Machine("b-1"), string(op.Key)); !slices.Equal(got, []string{"5000", "40"}) {
				b.t.Errorf("%s has %q", op.Key, got)
			}
		}
	})
}

func TestAWrittenOffSiteLowersNoVersion(t *testing.T) {
	eachWayBack(t, func(b bench, comeBack func()) {
		b.set("a-0", "freed", "40")
		b.set("a-0", "untouched", "40")
		b.cutOffA()
		b.add("a-1", "freed", 1)
		b.set("a-1", "set", "1")
		b.add("a-1", "counted", 1)
		b.set("a-1", "deleted", "1")
		b.del("a-1", "deleted")
		b.mustForget("b-1", true, "a-0", "a-1")
		b.Run(time.Second)
		b.del("b-1", "freed")
		b.Run(20 * time.Second)
		versions := map[[2]string]string{}
		watch := func(d time.Duration) {
			for end := b.now + d; b.now < end; b.Run(100 * ms) {
				for _, node := range siteB {
					for _, key := range []string{"freed", "set", "counted", "deleted", "untouched"} {
						if a, at := b.Inspect(b.Machine(node), []byte(key)), [2]string{node, key}; !a.Refusal.Given() {
							if version := a.Infos[0].Version; version < versions[at] || key == "untouched" && versions[at] != "" && version != versions[at] {
								b.t.Fatalf("the version of %v went from %q to %q", at, versions[at], version)
							}
							versions[at] = a.Infos[0].Version
						}
					}
				}
			}
		}
		watch(time.Second)
		comeBack()
		watch(15 * time.Second)
		version := versions[[2]string{"b-2", "set"}]
		for _, m := range b.machines {
			if got := b.Inspect(m, []byte("set")).Infos[0].Version; got != version {
				b.t.Errorf("%s has version %q, and the cache %q", m.ID, got, version)
			}
		}
		b.restartNow("b-1")
		b.add("b-2", "counted", 1)
		b.save("b-2", record.Op{Kind: record.Set, Key: []byte("set"), Value: []byte("2"), Cond: record.IfVersion, Match: []byte(version)})
		watch(5 * time.Second)
		b.awaitValues("set", "2")
		b.awaitValues("counted", "2")
		b.awaitDropped("deleted", siteB...)
		watch(time.Second)
	})
}

func TestAWrittenOffSitesAddsOutliveTheFreedDeleteOfTheirSet(t *testing.T) {
	eachWayBack(t, func(b bench, comeBack func()) {
		examples := []struct{ key, before, apart, want string }{
			{"set", "SADD old", "SADD new", "new"},
			{"zset", "ZADD 1 old", "ZADD 2 new", "new=2"},
			{"hash", "HSET old 1", "HSET new 2", "missing | new=2"},
		}
		for _, e := range examples {
			b.command("b-1", e.key, e.before)
		}
		b.cutOffA()
		b.mustForget("b-1", true, "a-0", "a-1")
		for _, e := range examples {
			b.command("a-1", e.key, e.apart)
			b.del("b-1", e.key)
		}
		b.awaitDropped("hash", siteB...)
		comeBack()
		b.Run(10 * time.Second)
		for _, e := range examples {
			for _, m := range b.machines {
				if got := b.contents(m, e.key); got != e.want {
					b.t.Errorf("%s has %q for the %s, not %q", m.ID, got, e.key, e.want)
				}
			}
		}
	})
}

// An expiry beats no count that began after it. One that the other sites have deleted stays deleted.
func TestAWrittenOffSitesCountsAfterAnExpiryMergeAsIfNothingWereFreed(t *testing.T) {
	eachWayBack(t, func(b bench, comeBack func()) {
		keys := []string{"expired", "deleted", "expired again"}
		for _, key := range keys {
			b.add("b-1", key, 1)
			b.save("b-1", expireIn(key, 10*ms))
		}
		b.Run(time.Second)
		b.add("b-1", "deleted", 3)
		b.add("b-1", "expired again", 3)
		b.cutOffA()
		b.mustForget("b-1", true, "a-0", "a-1")
		b.del("b-1", "deleted")
		b.save("b-1", expireIn("expired again", 10*ms))
		for _, key := range keys {
			b.add("a-1", key, 20)
			b.awaitDropped(key, siteB...)
		}
		comeBack()
		b.Run(10 * time.Second)
		b.expectAt("", "expired", "20")
		b.expectAt("", "deleted", "-", "23")
		b.expectAt("", "expired again", "-", "23")
		b.expectSettled(b.Machine("b-1"))
	})
}

// Only the keeper that takes in the file finds that the hash's head has lost. The host gets its rows first.
func TestAWrittenOffSitesFieldsStayListedWhoeverTakesItsFile(t *testing.T) {
	t.Parallel()
	unjudged(t, pairAndThree, freeing(), func(b bench) {
		b.command("b-1", "ward", "HSET beds 1")
		b.cutOffA()
		b.command("a-1", "ward", "HSET beds 20")
		b.mustForget("b-1", true, "a-0", "a-1")
		b.del("b-1", "ward")
		b.awaitDropped("ward", siteB...)
		b.bringIn("b-1", b.fileOf("a-1"))
		b.Run(10 * time.Second)
		for _, id := range siteB {
			if got := b.contents(b.Machine(id), "ward"); got != "missing | beds=20" {
				b.t.Errorf("%s has %q", id, got)
			}
		}
	})
}

func TestAWrittenOffSitesEditIsAConflictOfAHashThatWasMadeAgain(t *testing.T) {
	eachWayBack(t, func(b bench, comeBack func()) {
		b.command("b-1", "ward", "HSET beds 1")
		b.cutOffA()
		b.command("a-1", "ward", "HSET cots 20")
		b.mustForget("b-1", true, "a-0", "a-1")
		b.del("b-1", "ward")
		b.awaitDropped("ward", siteB...)
		b.command("b-1", "ward", "HSET tents 3")
		comeBack()
		b.Run(10 * time.Second)
		for _, m := range b.machines {
			if got := b.contents(m, "ward"); got != "tents=3 | cots=20" {
				b.t.Errorf("%s has %q", m.ID, got)
			}
		}
	})
}
