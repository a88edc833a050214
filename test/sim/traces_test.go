package sim

import (
	"slices"
	"testing"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/glob"
	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
	"atoll/internal/storage/store"
)

// cutAfter has the isle serve over its thin link, lose that, and elect a host of its own.
func (b bench) cutAfter(overLink func()) {
	b.thin()
	b.Run(8 * time.Second)
	b.expectOwnCopy("isle-0", false)
	overLink()
	b.Run(100 * ms)
	b.Do("{do: link, name: yard-isle, up: false}")
	b.Run(6 * time.Second)
}

func popOps(t record.Type, key string) []record.Op {
	return []record.Op{{Kind: record.Remove, Key: []byte(key), Value: allOf(t, key).Append(nil), WantOld: true}}
}

func TestNoWriteBuildsOnAnOlderRowThanItsSiteHasShown(t *testing.T) {
	script := func(source string) func(b bench, node, key string) {
		return func(b bench, node, key string) { b.save(node, evalOps(source, 1, key)...) }
	}
	ways := []struct {
		name, before string
		overLink     func(b bench, node, key string)
		after, want  string
	}{
		{"a pop of a set", "SADD a", func(b bench, node, key string) { b.save(node, popOps(record.TypeSet, key)...) }, "SADD a", "a"},
		{"a pop of a sorted set", "ZADD 1 a", func(b bench, node, key string) { b.save(node, popOps(record.TypeSortedSet, key)...) }, "ZINCRBY 2 a", "a=2"},
		{"a script's write", "HSET a 1", script("redis.call('HSET', KEYS[1], 'a', 10)"), "HINCRBY a 1", "a=11"},
		{"a script's add", "SADD a", script("redis.call('SADD', KEYS[1], 'b')"), "SREM b", "a"},
		{"a rename", "DEL", func(b bench, node, key string) {
			b.command(node, key+"'", "HSET a 5")
			b.save(node, renameOps(key+"'", key)...)
		}, "HINCRBY a 1", "a=6"},
		{"a read", "SADD a", func(b bench, node, key string) {
			b.command("hill-1", key, "SADD b")
			b.Run(300 * ms)
			shown := 0
			b.Machine(node).query(allOf(record.TypeSet, key), func(found *collection.Found) { shown = len(found.Members) })
			if b.RunUntil(commandLimit, func() bool { return shown > 0 }); shown != 2 {
				b.t.Fatalf("%s shows %d members", node, shown)
			}
		}, "SREM b", "a"},
	}
	// The gateway, a keeper and a cache go on by themselves. The last app moves to another keeper.
	apps := [][2]string{{"isle-0", "isle-0"}, {"isle-1", "isle-1"}, {"isle-4", "isle-4"}, {"isle-0", "isle-2"}}
	underPeak(t, deadEnd(5), func(b bench, p *Peak) {
		each := func(do func(way int, first, second, key string)) {
			for i, way := range ways {
				for _, app := range apps {
					if app[0] == app[1] || way.name != "a read" {
						do(i, app[0], app[1], way.name+" at "+app[0]+" and "+app[1])
					}
				}
			}
		}
		each(func(way int, _, _, key string) { b.command("hill-1", key, ways[way].before) })
		b.cutAfter(func() { each(func(way int, node, _, key string) { ways[way].overLink(b, node, key) }) })
		inSplit := map[string]*sent{}
		each(func(way int, _, node, key string) { inSplit[key] = b.send(node, commandOps(key, ways[way].after)...) })
		b.Run(2 * commandLimit)
		p.Rate = 0
		b.widen()
		b.Run(10 * time.Second)
		each(func(way int, _, node, key string) {
			if inSplit[key].Fate == order.Refused {
				b.command(node, key, ways[way].after)
			}
			if got := b.contents(b.Machine(node), key); got != ways[way].want {
				b.t.Errorf("after %s, %s leaves %q, not %q", key, ways[way].after, got, ways[way].want)
			}
		})
	})
}

func TestACutOffSiteGoesOnWritingTheRowsThatItKnows(t *testing.T) {
	underPeak(t, deadEnd(5), func(b bench, p *Peak) {
		nodes := []string{"isle-0", "isle-1", "isle-4"}
		b.cutAfter(func() {
			for _, node := range nodes {
				b.command(node, "written at "+node, "HSET a 1")
				b.command("hill-1", "written at "+node, "HSET b 1")
				b.Run(300 * ms)
				served := false
				b.Machine(node).query(&collection.Query{Type: record.TypeHash, By: collection.Name, Gives: collection.Values,
					Keys: [][]byte{[]byte("written at " + node)}, Names: [][]byte{[]byte("a"), []byte("b")}}, func(found *collection.Found) { served = !found.Members[1].Missing })
				if !b.RunUntil(commandLimit, func() bool { return served }) {
					b.t.Fatal(node, "has not shown the new field")
				}
				for _, key := range []string{"read at " + node, "deleted at " + node} {
					b.command(node, key, "HSET a 1")
					b.contents(b.Machine(node), key)
				}
			}
		})
		for _, node := range nodes {
			b.command(node, "written at "+node, "HINCRBY a 1; HSET d 1")
			if o := b.tryAll(node, commandOps("written at "+node, "HINCRBY b 1")...); o.Fate != order.Saved || o.Results[1].Number != 2 {
				b.t.Errorf("at %s, an increment of a field that it has read by name gives %+v", node, o)
			}
			b.command("isle-2", "written at "+node, "HSET c 1")
			b.command(node, "read at "+node, "HINCRBY a 1; HINCRBY a 1")
			b.command(node, "deleted at "+node, "DEL; HSET b 1")
		}
		b.widen()
	})
}

func TestAnIDThatWasSavedOverAThinLinkRunsOnceAfterACut(t *testing.T) {
	underPeak(t, deadEnd(5), func(b bench, p *Peak) {
		nodes := []string{"isle-0", "isle-1", "isle-4"}
		b.cutAfter(func() {
			for i, node := range nodes {
				b.expectOnce(node, node, record.Ran, int64(i+1))
			}
		})
		for i, node := range nodes {
			b.expectOnce(node, node, record.Repeated, int64(i+1))
			b.expectOnce("isle-2", node, record.Repeated, int64(i+1))
		}
		b.expectOnce("isle-4", "new", record.Ran, 4)
		b.widen()
	})
}

func TestAScanOfACutOffSiteListsNoRow(t *testing.T) {
	underPeak(t, deadEnd(3), func(b bench, p *Peak) {
		b.cutAfter(func() { b.command("isle-0", "ward", "HSET beds 1") })
		var keys []string
		b.Machine("isle-0").Read(&cache.Read{Query: &store.Query{Listing: store.Keys, Match: glob.NewSet("*ward*"), From: []byte("w"), Limit: 20}, Done: func(a cache.Answer) {
			for i := 0; !a.Refusal.Given() && i < len(a.Page.Entries); i++ {
				keys = append(keys, string(a.Page.Entries[i].Key))
			}
		}})
		if b.Run(commandLimit); !slices.Equal(keys, []string{"ward"}) {
			b.t.Errorf("the scan gives %q", keys)
		}
		b.widen()
	})
}
