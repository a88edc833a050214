package server

import (
	"context"
	"fmt"
	"math"
	"slices"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
	"atoll/internal/storage/store"
)

var flushCommands = []*command{
	{name: "flushdb", arity: -1, kind: barrier, byName: true, run: (*conn).flushKeys, summary: "Deletes all the keys that the user may write, on every site."},
	{name: "flushall", arity: -1, kind: barrier, byName: true, run: (*conn).flushKeys, summary: "Is FLUSHDB."},
}

const pagesPerCount = 16

// flushKeys scans and deletes, so each key merges as after a DEL. It blocks its connection for up to a command's time.
// It begins where the last one ran out of time, and goes round, since the markers of that one's keys may take as long to pass.
func (c *conn) flushKeys(args [][]byte) {
	if len(args) > 2 || len(args) == 2 && !named(args[1], "sync", "async") {
		c.out.Error(errSyntax)
		return
	}
	c.leave()
	b := c.server.backend
	c.now = b.Now()
	ctx, cancel := context.WithTimeout(context.Background(), c.server.backstop)
	defer cancel()
	if !b.Hopeless() {
		await(ctx, func(done func(bool)) { b.CatchUp(c.now, func() { done(true) }) })()
	}
	first, _ := c.server.flushedTo.Load().(string)
	deleted, from, wrapped := 0, first, false
	list := func(query *store.Query) (cache.Answer, bool) {
		answer, ok := await(ctx, func(done func(cache.Answer)) {
			b.Read(&cache.Read{Query: query, Need: c.brought, Merged: true, Deadline: c.now + c.server.hold, Done: done})
		})()
		return answer, ok && !answer.Refusal.Given()
	}
	for pages := 1; !wrapped || from < first; pages++ {
		if pages%pagesPerCount == 0 { // a round of nothing but markers may take longer than any command has
			if answer, ok := list(&store.Query{Listing: store.Count}); ok && answer.Page.Count == 0 {
				break
			}
		}
		answer, ok := list(&store.Query{Listing: store.Written, Match: c.user.Writable, From: []byte(from), Limit: math.MaxInt32, Bare: true})
		refusal := c.refusalNow(running(args))
		if refusal == "" && !ok {
			refusal = "TRYAGAIN this node cannot list the keys in time"
		}
		if refusal != "" && deleted == 0 {
			c.out.Error(refusal)
			return
		}
		if refusal != "" || !c.deleteAll(ctx, answer.Page.Entries, &deleted) {
			c.out.Error(fmt.Sprintf("UNCERTAIN flush it stopped after at least %d keys; send it again for the rest", deleted))
			return
		}
		if answer.Page.More {
			from = string(answer.Page.Next)
		} else if wrapped {
			break
		} else {
			from, wrapped = "", true
		}
		c.server.flushedTo.Store(from)
	}
	c.server.flushedTo.Store("")
	c.see(b.Seen())
	c.out.Status("OK")
}

// deleteAll counts the deletes that are saved, and reports whether all were.
func (c *conn) deleteAll(ctx context.Context, entries []store.Entry, deleted *int) (all bool) {
	var ops []record.Op
	for _, e := range entries {
		if (!e.Event.Removes() || e.State.MayHideHolds()) && c.user.Writable.Match(e.Key) {
			ops = append(ops, record.Op{Kind: record.Del, Key: e.Key})
		}
	}
	var ends []func()
	all = true
	for some := range slices.Chunk(ops, requestOps) {
		some[0].Turn = c.turn(some)
		wait := await(ctx, func(done func(order.Outcome)) {
			c.server.backend.Write(&order.Request{Ops: slices.Clone(some), Need: c.brought, Session: uint32(c.id), Deadline: c.now + c.server.hold, Done: done})
		})
		ends = append(ends, func() {
			if outcome, ok := wait(); ok && outcome.Fate == order.Saved {
				*deleted += len(some)
				c.see(c.server.backend.Seen())
			} else {
				all, c.taken = false, order.Doubted(c.taken, c.turnAt(c.server.backend.Now(), some), some)
			}
		})
	}
	for _, end := range ends {
		end()
	}
	return all
}

// await starts a job, and returns a function that waits for its result or the end of ctx.
func await[T any](ctx context.Context, start func(done func(T))) func() (T, bool) {
	results := make(chan T, 1)
	start(func(result T) { results <- result })
	return func() (result T, ok bool) {
		select {
		case result = <-results:
			return result, true
		case <-ctx.Done():
			return result, false
		}
	}
}
