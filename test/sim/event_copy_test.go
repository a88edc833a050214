package sim

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/glob"
	"atoll/internal/data/record"
	"atoll/internal/role/cache"
)

// An eventCopy is what an app knows that reads each collection only after its events.
type eventCopy struct {
	*observer
	queries map[string]*collection.Query
	dirty   map[string]bool
	members map[string]string
}

func (b bench) copyByEvents(node string, queries ...*collection.Query) *eventCopy {
	c := &eventCopy{newObserver(b.Machine(node), nil), map[string]*collection.Query{}, map[string]bool{}, map[string]string{}}
	for _, q := range queries {
		c.queries[string(q.Keys[0])], c.dirty[string(q.Keys[0])] = q, true
	}
	c.subscriber.Want(glob.NewSet(slices.Sorted(maps.Keys(c.queries))...))
	b.Run(time.Second)
	c.follow()
	return c
}

func (c *eventCopy) follow() {
	for u := c.subscriber.Next(); u != nil; u = c.subscriber.Next() {
		if c.queries[string(u.Key)] != nil {
			c.dirty[string(u.Key)] = true
		}
	}
	for _, key := range slices.Sorted(maps.Keys(c.dirty)) {
		delete(c.dirty, key)
		q := c.queries[key]
		c.Read(&cache.Read{Keys: q.Keys, Queries: []*collection.Query{q}, Deadline: c.Clock() + commandLimit, Done: func(a cache.Answer) {
			if a.Refusal.Given() {
				c.dirty[key] = true
			} else {
				c.members[key] = describeMembers(a.Infos[0].Found)
			}
		}})
	}
	c.w.After(5*observeEvery, c.follow)
}

func (b bench) expectWhole(c *eventCopy) {
	b.t.Helper()
	for key, q := range c.queries {
		if got, want := c.members[key], b.members(c.ID, q); got != want {
			b.t.Errorf("after its last event, %s has %q of %s, not %q", c.ID, got, key, want)
		}
	}
}

// The subscriber has had the heads' events, and sleeps through the coming of their rows. It then goes on with another keeper.
func TestRowsThatComeInAGapOfTheEventsGiveOne(t *testing.T) {
	onSeeds(t, slowMergeWithFarCache, withFarCache(), func(b bench) {
		const fill = "HSET ward N 1;SADD crew N;XADD log * n N"
		b.Run(5 * time.Second)
		b.runs("a-1", strings.ReplaceAll(fill, "N", "old"))
		c := b.copyByEvents("b-3", allOf(record.TypeHash, "ward"), allOf(record.TypeSet, "crew"), onLog("xrange", "log", "-", "+"))
		b.inMidMerge(func() {
			for _, op := range b.bulk("near", 3<<20) {
				b.save("a-0", op)
			}
			b.runs("a-1", strings.ReplaceAll(fill, "N", "far"))
		})
		b.Run(time.Second)
		b.runs("a-1", strings.ReplaceAll(fill, "N", "new"))
		b.Run(3 * time.Second)
		b.stillMerging("b-1", "a-1")
		b.pauseEach(25*time.Second, "b-3")
		b.Run(20 * time.Second)
		b.Kill(b.Machine("b-0"), true)
		b.Run(15 * time.Second)
		b.expectWhole(c)
	})
}
