package sim

import (
	"strings"
	"testing"
	"time"
)

func TestAFieldThatTheHostHasShownInAMergeDoesNotGoBack(t *testing.T) {
	ways := []struct{ key, commands string }{
		{"ward", "SET x 1;HGET ward beds"},
		{"camp", "EVAL return(redis.call('HGET',KEYS[1],'beds')) 1 camp"},
	}
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		const fill = "HSET ward beds N;HSET camp beds N;HSET unread beds N"
		b.runs("a-1", strings.ReplaceAll(fill, "N", "old")+";HSET unchanged beds old")
		b.inMidMerge(func() {
			for _, op := range b.bulk("near", 3<<20) {
				b.save("a-0", op)
			}
			b.runs("a-1", strings.ReplaceAll(fill, "N", "new"))
		})
		b.Run(2 * time.Second)
		old := b.members("b-1", field("unread", "beds"))
		for _, way := range ways {
			b.runs("b-1", way.commands)
			if got := b.members("b-1", field(way.key, "beds")); got == old {
				b.t.Errorf("%s has gone back to %s", way.key, got)
			}
		}
		b.runs("b-1", "SET x 1;HGET unchanged beds")
		b.wantMembers("b-1", field("unchanged", "beds"), old)
		b.wantMembers("b-1", field("unread", "beds"), old)

		b.await(time.Minute, "site b has site a's writes", func(*Machine) bool { return b.Machine("b-1").Node.Held().Covers(b.Machine("a-1").Node.Held()) })
		b.Run(time.Second)
		for _, way := range ways {
			b.wantMembers("b-1", field(way.key, "beds"), b.members("a-1", field(way.key, "beds")))
		}
	})
}
