package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
	"atoll/internal/role/cache"
)

// exists is what a node's read says of a key, or "refused".
func (b bench) exists(node, key string) string {
	text := "refused"
	b.Machine(node).Read(&cache.Read{Keys: [][]byte{[]byte(key)}, Presence: true, Done: func(a cache.Answer) {
		if !a.Refusal.Given() {
			text = map[bool]string{true: "yes", false: "no"}[a.Infos[0].Exists]
		}
	}})
	b.RunUntil(commandLimit, func() bool { return text != "refused" })
	return text
}

// Site a gets the head of each key, and none of what site b did to its rows.
func TestACollectionThatIsEmptiedInACutMergeIsGoneUntilItsOtherMembersCome(t *testing.T) {
	cases := []struct{ key, atB, inCut, later, want string }{
		{"set", "SADD far", "", "", "far"},
		{"timed", "SADD far; EXPIRE 900", "", "", "far"},
		{"expired", "SADD far; EXPIRE 22", "", "", "missing"},
		{"nothing left", "SADD far; SREM far", "", "", "missing"},
		{"added to", "SADD far", "SADD near", "", "far near"},
		{"deleted", "SADD far", "DEL", "", "far"},
		{"replaced", "SADD far", "SET text", "", "text | far"},
		{"added to there", "SADD far", "", "SADD later", "far later"},
		{"deleted there", "SADD far", "", "DEL", "missing"},
		{"replaced there", "SADD far", "", "SET text", "text"},
	}
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.Run(5 * time.Second)
		b.command("a-1", "hash", "HSET old 1")
		for _, c := range cases {
			b.command("a-1", c.key, "SADD old")
		}
		b.inMidMerge(func() {
			b.command("b-1", "hash", "HSET far 2")
			for _, c := range cases {
				b.command("b-1", c.key, c.atB)
			}
		})
		b.command("a-1", "hash", "HINCRBY old 1")
		for _, c := range cases {
			b.command("a-1", c.key, "SADD old")
		}
		b.cutMergeShort()
		b.command("a-2", "hash", "HDEL old")
		for _, c := range cases {
			b.command("a-2", c.key, "SREM old")
			if got := b.exists("a-2", c.key) + b.exists("a-1", c.key); got != "nono" {
				b.t.Errorf("whether the emptied key %q exists: %s", c.key, got)
			}
			b.command("a-2", c.key, c.inCut)
			b.command("b-1", c.key, c.later)
		}
		if b.runs("a-2", "EXISTS hash").Existed {
			b.t.Error("the emptied hash exists for a transaction")
		}
		b.command("a-2", "hash", "SADD a")
		b.Run(6 * time.Second)
		b.Do("{do: heal}")
		emptied, far := b.Machine("a-1").Node.Copy(), b.Machine("b-1")
		for end := b.now + 3*time.Second; b.now < end; b.Run(5 * ms) {
			if !far.Node.Copy().Covers(emptied) {
				end = b.now + time.Second
			}
			far.query(allOf(record.TypeSet, "set"), func(found *collection.Found) {
				if len(found.Members) == 0 {
					b.t.Fatal("site b has lost sight of its member")
				}
			})
		}
		b.awaitMerge()
		for _, m := range b.machines {
			for _, c := range append(cases, struct{ key, atB, inCut, later, want string }{key: "hash", want: "a | far=2"}) {
				if got := b.contents(m, c.key); got != c.want {
					b.t.Errorf("%s has %q for %q, not %q", m.ID, got, c.key, c.want)
				}
			}
		}
		if b.runs("a-1", "TTL timed").Number == 0 {
			b.t.Error("the set has come back without its deadline")
		}
	})
}

func TestAMemberThatACutMergeKeptAwayIsNotErasedUnseen(t *testing.T) {
	cases := [][3]string{
		{"deleted", "DEL", "far"},
		{"replaced", "SET text", "text | far"},
		{"made anew", "DEL; SADD near", "far near"},
		{"emptied, and deleted", "SREM old; SADD near; DEL", "far"},
		{"emptied, and replaced", "SREM old; SADD near; SET text; SET more", "more | far"},
		{"expired", "EXPIRE 1", "missing"},
		{"emptied, and expired", "SREM old; SADD near; EXPIRE 1", "far"},
	}
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		each := func(node string, commands func(c [3]string) string) {
			for _, c := range cases {
				b.command(node, c[0], commands(c))
			}
		}
		b.Run(5 * time.Second)
		each("a-1", func([3]string) string { return "SADD old" })
		b.inMidMerge(func() { each("b-1", func([3]string) string { return "SADD far" }) })
		each("a-1", func([3]string) string { return "SADD old" })
		b.cutMergeShort()
		each("a-2", func(c [3]string) string { return c[1] })
		b.Run(3 * time.Second)
		b.Do("{do: heal}")
		b.awaitMerge()
		for _, m := range b.machines {
			for _, c := range cases {
				if got := b.contents(m, c[0]); got != c[2] {
					b.t.Errorf("%s has %q for %q, not %q", m.ID, got, c[0], c[2])
				}
			}
		}
	})
}

// Site b's host joins the stream's runs after the cut, and so writes a head that stands on a's last write.
func TestAnEntryThatACutMergeKeptAwayIsNotErasedUnseen(t *testing.T) {
	ends := []string{"DEL K", "EXPIRE K 0", "PEXPIRE K 500", "SET K text", "XTRIM K MAXLEN 0", "SET K text; DEL K", "DEL K; XADD K * n new",
		"DEL K; XADD K * n new; DEL K", "SET K text; DEL K; XADD K * n new; DEL K", "XADD other * n new; RENAME other K; DEL K", "SET other text; RENAME other K"}
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		each := func(node string, commands func(i int) string) {
			for i := range ends {
				for command := range strings.SplitSeq(commands(i), "; ") {
					b.runs(node, strings.Replace(command, " K", fmt.Sprint(" log", i), 1))
				}
			}
		}
		b.Run(5 * time.Second)
		each("a-1", func(int) string { return "XADD K * n old" })
		b.inMidMerge(func() { each("b-1", func(int) string { return "XADD K * n far" }) })
		each("a-1", func(int) string { return "XADD K * n near" })
		b.cutMergeShort()
		each("a-2", func(i int) string { return ends[i] })
		b.Run(3 * time.Second)
		b.Do("{do: heal}")
		b.awaitMerge()
		for i, end := range ends {
			got := b.contents(b.Machine("a-1"), fmt.Sprint("log", i))
			// The far entry expires with its stream, as it would have in the merge.
			if shown, _, _ := strings.Cut(got, "|"); strings.Contains(got, "far") == strings.HasPrefix(end, "PEXPIRE") || strings.Contains(shown, "old") || strings.Contains(shown, "near") {
				b.t.Errorf("after %s the key has %q", end, got)
			}
		}
	})
}

func TestADelInACutMergeSparesAMemberOfASetThatItsSideHadNotSeen(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.Run(5 * time.Second)
		b.inMidMerge(func() { b.runs("b-1", "SADD crew far") })
		b.runs("a-1", "SADD crew bo")
		b.cutMergeShort()
		b.runs("a-1", "DEL crew")
		b.Do("{do: heal}")
		b.awaitMerge()
		if got := b.contents(b.Machine("a-1"), "crew"); got != "far" {
			b.t.Errorf("the set is %q", got)
		}
	})
}

// The cache has no copy of those rows to carry, and has left the only keepers that have them.
func TestADelTakesTheMembersThatOnlyItsCacheHasShown(t *testing.T) {
	onSeeds(t, thinSite, withFarCache(), func(b bench) {
		b.Run(5 * time.Second)
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(5 * time.Second)
		b.runs("b-2", "XADD log * n 1; EVAL redis.call('SADD',KEYS[1],'ana') 1 crew")
		b.Do("{do: split, sides: [[a, b-2], [rest]]}")
		b.RunUntil(electionLimit, func() bool { return b.Machine("b-2").Node.Status().Host == "a-0" })
		b.Run(3 * time.Second)
		b.runs("b-2", "DEL log; DEL crew")
		b.healFarSite()
		for _, key := range []string{"log", "crew"} {
			if got := b.contents(b.Machine("a-1"), key); got != "missing" {
				b.t.Errorf("%s is back as %q", key, got)
			}
		}
	})
}
