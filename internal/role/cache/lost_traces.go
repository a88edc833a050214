package cache

import (
	"maps"
	"slices"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

// A node cannot give its island the rows that a trace stands for. If a split has taken those records, it refuses that
// collection, and no other key, across restarts too. But a keeper may have got the rows another way. So the node reads each
// such collection a few times, and an answer from a copy that has it whole ends the trace.

const (
	probesAtOnce = 256
	// traceBytes is about what a saved trace takes beside its key.
	traceBytes = 32
)

// lostRows is the part of gifts that is about collections.
type lostRows struct {
	// A source that holds givenIn has all that the node remembers of givenOf.
	givenOf, givenIn frontier.Frontier
	allGiven         bool // since the keys were last listed

	traced  []string // the collections whose traces have lost records, or had
	probed  int      // so many of those, in this pass
	probeAt time.Duration
	pause   time.Duration // after this pass
}

// outOfReach is the records that the node has shown, and whose rows no answer can show now unless they were given.
func (f *Front) outOfReach() frontier.Frontier {
	if len(f.gifts.lost) == 0 {
		return nil
	}
	return f.gifts.lost.Minus(f.Barrier.Reach()).Minus(f.Barrier.Following().Own())
}

// listTraces notes the collections whose traces have some records. It reports whether the next run can be told of them all.
func (f *Front) listTraces(lost frontier.Frontier) bool {
	g, size := &f.gifts, 0
	g.lostRows = lostRows{givenOf: g.givenOf, givenIn: g.givenIn, pause: giftPause}
	for _, key := range f.served.traced() {
		if t := f.served.trace([]byte(key)); record.TopicOf([]byte(key)) == record.NoTopic && len(t.records.Intersect(lost)) > 0 {
			g.traced, size = append(g.traced, key), size+len(key)+traceBytes*len(t.records)
		}
	}
	return size <= savedRowsBytes
}

// lostTraces is those that Shown leaves out.
func (f *Front) lostTraces() store.RowsAhead {
	traces := store.RowsAhead{}
	for _, key := range f.gifts.traced {
		if records := f.served.trace([]byte(key)).records.Intersect(f.gifts.given); len(records) > 0 {
			traces[key] = records
		}
	}
	return traces
}

func (f *Front) resumeTraces(traces store.RowsAhead) {
	g := &f.gifts
	g.traced = slices.Sorted(maps.Keys(traces))
	for _, key := range g.traced {
		f.served.addTrace([]byte(key), trace{traces[key], partly}, true)
		g.given = g.given.Union(traces[key])
	}
	f.addSeen(g.given)
}

// probeTraces makes ever rarer passes, for as long as any keeper may take to give its rows.
func (f *Front) probeTraces(now time.Duration) {
	g := &f.gifts
	if now < g.probeAt || g.pause > giftLimit {
		return
	}
	for end := min(g.probed+probesAtOnce, len(g.traced)); g.probed < end; g.probed++ {
		if key := []byte(g.traced[g.probed]); len(f.served.trace(key).records.Intersect(g.lost)) > 0 {
			q := &collection.Query{Type: record.TypeHash, Keys: [][]byte{key}, By: collection.Name, Gives: collection.OnlyCount}
			f.Read(now, &Read{Keys: q.Keys, Queries: []*collection.Query{q}, Deadline: now + floorWait/2, Done: func(Answer) {}})
		}
	}
	if g.probed == len(g.traced) {
		g.probed, g.probeAt, g.pause = 0, now+g.pause, 2*g.pause
	}
}

// endLostTraces takes the answer to a read from a copy that has its collections whole, and no older than they were shown.
func (f *Front) endLostTraces(j *job, seen, lost frontier.Frontier) {
	for _, key := range j.keys {
		if records := f.served.trace(key).records; !record.IsRow(key) && len(records.Intersect(lost)) > 0 {
			f.served.addTrace(key, trace{records.Union(seen).Minus(lost), partly}, true)
		}
	}
}
