package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"atoll/test/drill/scenario"
)

// forked counts the keys and members of which a keeper still has a loser in memory.
func (b bench) forked(node string, keys ...[]byte) (n int) {
	for _, key := range keys {
		n += len(b.Machine(node).Node.Store().State(key).Losing())
	}
	return n
}

func TestAMergesLosersLeaveMemoryAndStayListed(t *testing.T) {
	t.Parallel()
	unjudged(t, pairAndThree, idle(), func(b bench) {
		north, south := strings.Repeat("n", 4000), strings.Repeat("s", 4000)
		var keys [][]byte
		write := func(node, value string) {
			keys = nil
			for i := range 20 {
				b.set(node, fmt.Sprint("map ", i), value)
				ops := commandOps("teams", fmt.Sprint("HSET ", i, " ", value))
				b.save(node, ops...)
				keys = append(keys, fmt.Append(nil, "map ", i), ops[1].Key)
			}
		}
		b.Kill(b.Machine("b-2"), false) // it is never told of the hash
		b.Run(5 * time.Second)
		b.command("a-0", "teams", "HSET 0 x")
		b.Run(2 * time.Second)
		write("a-0", "old")
		b.cutOffA()
		write("a-0", north)
		b.set("b-0", "first", "1") // an absent node may have the start of any log
		b.Run(time.Second)
		write("b-0", south)
		b.Do("{do: heal}")
		b.awaitValues("map 19", south, north)
		keeper := b.Machine("b-1")
		before, members := b.Inspect(keeper, keys[0]).Infos[0].Version, b.contents(keeper, "teams")
		if n := b.forked("b-1", keys...); n != len(keys) {
			b.t.Fatalf("only %d keys have a loser", n)
		}
		b.await(30*time.Second, "the losers are archived", func(m *Machine) bool { return b.forked(m.ID, keys...) == 0 })
		b.Start(b.Machine("b-2"), scenario.DiskKept)
		b.awaitValues("map 0", south, north)
		for _, m := range b.machines {
			if b.Inspect(m, keys[0]).Infos[0].Version != before || b.contents(m, "teams") != members {
				b.t.Errorf("%s has another version or other members", m.ID)
			}
		}
		// The keeper that has returned may still be serving through another.
		b.await(time.Second, "every keeper reads its own copy", func(m *Machine) bool { return m.Node.Store() != nil })
		for _, m := range b.machines {
			if b.forked(m.ID, keys...) > 0 {
				b.t.Errorf("%s has losers in memory", m.ID)
			}
		}
	})
}

// The absent site has only the winner. Its DEL takes no more than that.
func TestAMembersLoserStaysForASiteThatHasOnlyItsWinner(t *testing.T) {
	onSeeds(t, threeClearSites, freeing(), func(b bench) {
		b.command("a-0", "teams", "ZADD 1 ana")
		b.Run(2 * time.Second)
		b.cutOffA()
		b.command("a-0", "teams", "ZADD 2 ana")
		b.Run(time.Second)
		b.command("b-0", "teams", "ZADD 3 ana")
		b.Run(time.Second)
		b.Do("{do: split, sides: [[c], [rest]]}")
		b.Run(20 * time.Second)
		b.command("c-0", "teams", "DEL")
		b.Do("{do: heal}")
		b.await(mergeLimit, "the unseen score shows", func(m *Machine) bool { return strings.HasPrefix(b.contents(m, "teams"), "ana=2") })
	})
}

func TestSmallLosersGoWholeOnceAllNodesHaveThem(t *testing.T) {
	onSeeds(t, pairAndThree, freeing(), func(b bench) {
		b.cutOffA()
		b.set("a-0", "beds", "11")
		b.Run(time.Second)
		b.set("b-0", "beds", "12")
		b.Do("{do: heal}")
		b.awaitValues("beds", "12", "11")
		b.await(30*time.Second, "the loser is archived", func(m *Machine) bool { return !m.Node.Store().State([]byte("beds")).Forked() })
		b.awaitValues("beds", "12", "11")
	})
}
