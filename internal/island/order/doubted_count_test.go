package order_test

import (
	"fmt"
	"maps"
	"testing"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// The session counts 4.5 s after its write in doubt. Another app writes in the island that has that.
func TestAnUncertainValueEndsNoLaterCount(t *testing.T) {
	const never, otherAt, laterAt = "EVAL return(1) 1 k", secondAt + 2500, secondAt + 4500
	doubts := map[string]doubt{"lost connection": byIfLost}
	maps.Copy(doubts, withFloors)
	for _, c := range []struct{ start, first, other, want string }{
		{"", "SET k 0 EX 2", never, "map[k:5]"},
		{"", "SET k 0 EX 4", "INCR k", "map[k:5]"},
		{"SET k 40", "SETEX k 2 0", never, "map[k:45]"},
		{"", "ATOLL.EXEC 3 SET k 0 3 EXPIRE k 2", never, "map[k:5]"},
		{"", "EVAL redis.call('SET',KEYS[1],0,'EX',2) 1 k", never, "map[k:5]"},
		{"", "HSET k a 1", never, "map[k:5]"},
		{"HSET k a 1; DEL k", "SADD k a", never, "map[k:5]"},
		{"SET k 1; DEL k", "XADD k 1-* f a", never, "map[k:5]"},
		// All else merges as it would with no pin.
		{"SET k 40", "SET k 100 EX 500", never, "map[k:105 k ends:151]"},
		{"SET k 40", "SET k 100 EX 3", "PERSIST k", "map[k:105]"},
		{"SET k 40", "SET k 100 EX 2", "INCR k", "map[k:6]"},
		{"SET k 40", "SET k 100 EX 2", "SET k 7", "map[k:7]"},
		{"SET k 40", "SET k 100 EX 2", "SET k 7 EX 1", "map[]"},
		{"SET k 40", "SET k text EX 500", never, "map[k:45]"},
		{"SET k 40", "HSET k a 1", "INCR k", "map[k:46]"},
		{"SET k 40", "EVAL redis.call('SET',KEYS[1],100) 1 k", never, "map[k:105]"},
		{"HSET k a 1; DEL k", "SADD k a", "SADD k b", `map[k set "a":"" 1 k set "b":"" 1]`},
		{"", never, "INCR k", "map[k:6]"},
		{"", never, "HSET k a 1", `map[k hash "a":"1" 1]`},
	} {
		for how, doubt := range doubts {
			for _, endsFirst := range []bool{false, true} {
				t.Run(fmt.Sprint(c, how, endsFirst), func(t *testing.T) {
					p, first, second := newPairs(t, c.start), opsOf(t, c.first), opsOf(t, "INCRBY k 5")
					saver, other := order.NewSite(2, startAt, p.scripts, p.start), order.NewSite(3, startAt, p.scripts, p.start)
					node := doubt(c.first, first, second)
					if second[0].Turn = timed(second[0].Turn, laterAt); !saver.Run(laterAt, node, second) {
						t.Fatal("refused")
					}
					heldUp(p, other, first).Run(otherAt, 3, opsOf(t, c.other))
					end := func(s order.Site, now int64) { s.Run(now, 0, record.EndOps([][]byte{[]byte("k")})) }
					if endsFirst {
						end(other, laterAt)
					}
					merged := p.merge(saver, other)
					if end(merged, secondAt+6000); factsOf(merged).String() != c.want {
						t.Errorf("got %v", factsOf(merged))
					}
				})
			}
		}
	}
}

func TestACollectionThatLosesToALaterCountIsListed(t *testing.T) {
	newPairs(t, "").play("HSET k a 1", "INCR k", byNode, func(p *pairs, saver order.Site, first []record.Op) order.Site {
		merged := split(p, saver, first)
		for range 2 {
			if got := merged.Store().Inspect([]byte("k")); got.Type != record.TypeString || len(got.Conflicts) != 1 {
				t.Errorf("got %+v", got)
			}
			merged.Run(secondAt+6000, otherNode, opsOf(t, "INCR k"))
		}
		return merged
	})
}
