package order_test

import (
	"maps"
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/session"
	"atoll/internal/island/order"
)

// The collection is born under a clock that is ahead, and the SET is timed between its two members.
func TestAMemberThatIsTimedBeforeItsCollectionsBirthMergesAlikeEverywhere(t *testing.T) {
	for _, add := range []string{"SADD k", "ZADD k 1", "RPUSH k", "XADD k * f"} {
		p := newPairs(t, "")
		fast, setter := order.NewSite(2, startAt, p.scripts), order.NewSite(3, startAt, p.scripts)
		fast.Run(startAt+86_400_000, firstNode, opsOf(t, add+" first"))
		adder := order.NewSite(5, firstAt, p.scripts, fast)
		adder.Run(firstAt, firstNode, opsOf(t, add+" second"))
		setter.Run(secondAt, otherNode, opsOf(t, "SET k text"))
		for _, sides := range [][]order.Site{{adder, setter}, {setter, adder}} {
			if got := factsOf(order.NewSite(4, secondAt, p.scripts, sides...)); !maps.Equal(got, factsOf(adder)) {
				t.Errorf("%s: got %v, want %v", add, got, factsOf(adder))
			}
		}
	}
}

// The first write is stamped by a clock that is ahead, and all others by a right one.
func TestTheLaterWriteWinsOverAStampFromAFastClock(t *testing.T) {
	const hour = 3_600_000
	for _, c := range [][3]string{{"SET k first", "SET k earlier", "SET k later"}, {"SET k first", "SET k earlier", "DEL k"},
		{"HSET k a first", "HSET k a earlier", "HSET k a later"}, {"ZADD k 1 a 1 b", "ZREM k a", "ZADD k 3 a"}} {
		for lead := int64(hour / 4); lead < 7*24*hour; lead = lead*5/4 + 1 {
			p := newPairs(t, "")
			p.start.Run(startAt+lead, firstNode, opsOf(t, c[0]))
			write := func(s order.Site, now int64, command string) {
				ops := opsOf(t, command)
				if ops[0].Turn = timed(session.Turn{}, now); !s.Run(now, firstNode, ops) {
					t.Fatalf("%s is refused", command)
				}
			}
			for _, logs := range [][2]frontier.Origin{{2, 3}, {3, 2}} {
				early, late := order.NewSite(logs[0], startAt, p.scripts, p.start), order.NewSite(logs[1], startAt, p.scripts, p.start)
				for n := range int64(5) {
					write(early, firstAt+n*300, c[1])
				}
				write(late, firstAt+4000, c[2])
				if got := factsOf(p.merge(early, late)); !maps.Equal(got, factsOf(late)) {
					t.Errorf("%v, with a lead of %d ms: got %v", c, lead, got)
				}
			}
		}
	}
}
