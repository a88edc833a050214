package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
	"atoll/internal/storage/store"
)

func TestACollectionWorksOnAfterASplitHasCutItsMerge(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.Run(5 * time.Second)
		b.runs("a-1", "ZADD jobs 1 a 2 b 3 c; HSET visit bed 1; EXPIRE visit 900")
		b.inMidMerge(func() { b.runs("b-1", "ZADD jobs 9 z; HSET visit bed 2") })
		b.runs("a-1", "ZINCRBY jobs 1 c; HINCRBY visit bed 1")
		b.cutMergeShort()
		b.runs("a-1", "ZPOPMIN jobs; HDEL visit bed")
		if b.runs("a-1", "HSET visit bed 7; TTL visit").Number != 0 {
			b.t.Error("the new hash has the old one's deadline")
		}
		watch := func() (require record.Op) {
			b.Machine("a-2").Read(&cache.Read{Keys: [][]byte{[]byte("jobs")}, Conflicts: true, Part: store.Part{Count: true, Guards: true}, Done: func(a cache.Answer) {
				if a.Refusal.Given() || !a.Infos[0].Partial {
					b.t.Fatalf("WATCH got %+v", a)
				}
				require = record.Op{Kind: record.Require, Key: []byte("jobs"), Cond: record.IfVersion, Match: []byte(order.PartedVersion(a.Infos[0].Version, b.Machine("a-2").Node.Status().Epoch))}
			}})
			b.Run(100 * ms)
			return require
		}
		runs := func(require record.Op, command string) bool {
			s := b.answerTo(b.send("a-2", record.Group(append([]record.Op{require}, commandOps("jobs", command)...))...))
			return s.Fate == order.Saved && s.Results[0].Status != record.Outdated
		}
		if !runs(watch(), "ZADD 4 d") || runs(watch(), "DEL") {
			b.t.Error("under WATCH, a write of a member must run, and a DEL of unseen ones must not")
		}
		inSplit := watch()
		b.Do("{do: heal}")
		if b.awaitMerge(); runs(inSplit, "DEL") {
			b.t.Error("WATCH has not noticed the member that the heal brought")
		}
	})
}

func TestANewCollectionInAMergeHasNoTraceOfTheOneThatWasEmptied(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.Run(5 * time.Second)
		b.runs("a-1", "SADD crew old; HSET ward beds 1 old 2; HSET draft beds 9")
		b.inMidMerge(func() { b.runs("b-1", "SREM crew old; HDEL ward beds; HDEL ward old") })
		b.runs("b-1", "SADD crew new; RENAME draft ward")
		b.Run(100 * ms)
		during := b.contents(b.Machine("a-1"), "crew")
		b.awaitMerge()
		if got := fmt.Sprintf("%s, %s, %s", during, b.contents(b.Machine("a-1"), "crew"), b.contents(b.Machine("a-1"), "ward")); got != "new, new, beds=9" {
			b.t.Errorf("the set in the merge and after it, and the hash: %s", got)
		}
	})
}

func TestFetchesLeaveTheLinkToOtherWrites(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		const count = 60
		b.Run(5 * time.Second)
		b.inMidMerge(func() {
			for i := range count {
				var fields []string
				for value := range slices.Chunk(b.bulk("noise", 1)[0].Value[:24<<10], 800) {
					fields = append(fields, fmt.Sprint(len(fields)), string(value))
				}
				b.save("b-1", memberOps(record.TypeHash, fmt.Sprint("h", i), record.Op{}, fields...)...)
			}
		})
		slowest := time.Duration(0)
		for i := range 30 {
			b.After(time.Duration(i)*100*ms, func() {
				sent := b.now
				b.Machine("b-0").Write(&order.Request{Ops: []record.Op{plainSet("position", "1")}, Done: func(order.Outcome) { slowest = max(slowest, b.now-sent) }})
			})
		}
		for range 3 {
			b.runAll("a-1", strings.Split(numbered(count, "HLEN h#; INCR n#", ","), ",")...)
		}
		if b.Run(3 * time.Second); slowest > 700*ms {
			b.t.Errorf("a plain write took %v", slowest)
		}
	})
}

func TestAGroupIsNotGivenAnEntryWhoseRemovalIsOnItsWay(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.Run(5 * time.Second)
		id := entriesIn(b.runs("a-1", "XGROUP CREATE jobs g 0 MKSTREAM;"+numbered(12, "XADD jobs * n #", ";")).Old)[0][1]
		b.makeLarge("a-1", record.TypeStream, "jobs")
		b.inMidMerge(func() { b.runs("b-1", "XDEL jobs "+id) })
		if got := entriesIn(b.runs("b-1", "XREADGROUP GROUP g ann COUNT 12 STREAMS jobs >").Old); len(got) != 12 || got[11][1] == id {
			b.t.Errorf("after XDEL of %s, the group got %.40q", id, got)
		}
	})
}

func TestOnlyAPlainXaddMayMissEntriesThatWereShown(t *testing.T) {
	onSeeds(t, twoTrios, withTrioCaches(), func(b bench) {
		b.Run(6 * time.Second)
		b.Do("{do: split, sides: [[b], [rest]]}")
		b.Run(5 * time.Second)
		b.runs("a-2", "XADD log 5000-* n 1; XADD log 5000-* n 2")
		b.Do("{do: split, sides: [[b, a-2], [rest]]}")
		b.Run(12 * time.Second)
		for _, o := range b.runAll("a-2", "XADD log 3000-* n 3", "XADD log MAXLEN 1 * n 3") {
			if o.Fate != order.Refused {
				b.t.Errorf("an XADD has run without the entries that it depends on: %v", o.Results)
			}
		}
		b.runs("a-2", "XADD log * n 3; XADD log MAXLEN ~ 9 * n 4")
		b.Do("{do: heal}")
	})
}

func TestAGroupGetsNewEntriesPastATrimThatIsOnItsWay(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.Run(5 * time.Second)
		b.runs("a-1", "XGROUP CREATE jobs g 0 MKSTREAM;"+numbered(200, "XADD jobs * old #", ";"))
		b.inMidMerge(func() {
			b.runs("b-1", "XTRIM jobs MAXLEN 0")
			b.makeLarge("b-1", record.TypeStream, "jobs")
		})
		for range 2 {
			id := entriesIn(b.runs("a-1", "XADD jobs * near 1").Old)[0][1]
			if got := entriesIn(b.runs("a-1", "XREADGROUP GROUP g ann COUNT 1 STREAMS jobs >").Old); len(got) != 1 || got[0][1] != id {
				b.t.Errorf("after XADD of %s, the group got %.40q", id, got)
			}
		}
	})
}

func TestAPipelineOnHashesThatMayBeEmptyGoesOnInAMerge(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		const count = 150
		b.Run(5 * time.Second)
		b.runs("a-1", numbered(count, "HSET h# user ann draft 1; EXPIRE h# 900", ";"))
		b.inMidMerge(func() { b.runs("b-1", numbered(count, "HSET h# user bob; HDEL h# draft", ";")) })
		saved := 0
		for i := range count {
			ops := commandOps(fmt.Sprint("h", i), []string{"HSET seen 1", "EXPIRE 800", "DEL"}[i%3])
			b.Machine("a-1").Write(&order.Request{Ops: ops, Session: 1, Done: func(o order.Outcome) {
				if o.Fate == order.Saved {
					saved++
				}
			}})
		}
		if b.Run(2 * time.Second); saved != count {
			b.t.Errorf("%d of %d writes were saved", saved, count)
		}
	})
}

func TestACollectionDoesNotExistWithNoMemberAfterACutMerge(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.Run(5 * time.Second)
		b.inMidMerge(func() { b.runs("b-1", "SADD crew ana; RPUSH jobs first") })
		b.runs("a-1", "EXPIRE crew 900; LPOP jobs")
		b.cutMergeShort()
		for _, node := range []string{"a-1", "a-2"} {
			if got := b.members(node, allOf(record.TypeSet, "crew")); got != "refused" && got != "ana" {
				b.t.Errorf("%s gives the members %q", node, got)
			}
			b.wantMembers(node, allOf(record.TypeList, "jobs"), "")
		}
		if o := b.runAll("a-1", "SET x 1;SCARD crew")[0]; o.Fate != order.Refused {
			b.t.Errorf("a transaction got %+v", o)
		}
		b.runs("a-1", "SADD crew bo")
		b.wantMembers("a-1", allOf(record.TypeSet, "crew"), "bo")
		b.runs("a-1", "SPOP crew")
		b.wantMembers("a-1", allOf(record.TypeSet, "crew"), "")
	})
}
