package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
)

// A short split is mended batch by batch, so the host gets a member's add long before its removal.
func TestAMemberThatCameAndWentInASplitNeverShowsAtTheHost(t *testing.T) {
	const jobs = 12
	types := []struct{ add, remove, count string }{
		{"HSET h N v", "HDEL h N", "HLEN h"},
		{"SADD s N", "SREM s N", "SCARD s"},
		{"ZADD z 1 N", "ZREM z N", "ZCARD z"},
	}
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		var adds, removals, counts []string
		for _, c := range types {
			adds, removals, counts = append(adds, c.add), append(removals, c.remove), append(counts, "SET mark 1;"+c.count)
		}
		each := func(commands []string, member string) {
			b.runs("b-0", strings.ReplaceAll(strings.Join(commands, ";"), " N", " "+member))
		}
		b.noteBulk()
		each(adds, "keep")
		b.Run(time.Second)
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(4 * time.Second)
		b.set("a-0", "near", "1")
		for n := range jobs {
			each(adds, fmt.Sprint("job", n))
			for _, op := range b.bulk(fmt.Sprint("between", n), 60<<10) {
				b.save("b-0", op)
			}
			each(removals, fmt.Sprint("job", n))
		}
		b.Do("{do: heal}")
		b.awaitHost(5*time.Second, "a-0")
		answered := 0
		for !b.Machine("a-0").Node.Held().Covers(b.Machine("b-0").Node.Held()) {
			for i, o := range b.runAll("b-0", counts...) {
				if o.Fate != order.Saved {
					continue
				} else if answered++; o.Results[len(o.Results)-1].Number != 1 {
					b.t.Fatalf("%s gives %d", types[i].count, o.Results[len(o.Results)-1].Number)
				}
			}
		}
		if answered < 2*len(types) {
			b.t.Errorf("only %d were answered in the merge", answered)
		}
	})
}

func TestPopsGoOnInAMergeBesideAProducer(t *testing.T) {
	onSeeds(t, slowMergePair, withCacheAtA(), func(b bench) {
		b.noteBulk()
		b.runs("b-0", "ZADD z 9 keep")
		b.Run(time.Second)
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(4 * time.Second)
		b.set("a-0", "near", "1")
		for _, op := range b.bulk("backlog", 400<<10) {
			b.save("b-0", op)
		}
		b.runs("b-0", "ZADD z 9 far")
		b.Do("{do: heal}")
		b.awaitHost(5*time.Second, "a-0")
		for n := range 300 {
			b.After(time.Duration(n)*5*time.Millisecond, func() {
				b.Machine("a-1").Write(&order.Request{Ops: memberOps(record.TypeSortedSet, "z", record.Op{}, fmt.Sprint("job", n), "1"), Done: func(order.Outcome) {}})
			})
		}
		b.Run(100 * time.Millisecond)
		for range 3 {
			b.runs("a-0", "ZPOPMIN z")
		}
		if b.Machine("a-0").Node.Held().Covers(b.Machine("b-0").Node.Held()) {
			b.t.Error("the pops waited for the merge to end")
		}
	})
}
