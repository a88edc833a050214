package cache

import (
	"maps"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/storage/store"
)

// A keeper behind a thin link remembers the rows that row_log.go sends, and the records that they stand for. If the link
// fails, it gives those rows to its island like any state that it has shown. Its copy then has the whole collection.

const (
	// mostFollowed is how many keys a node asks a source to follow, before it forgets that it has.
	mostFollowed = 4096
	// savedRowsBytes bounds what the node's next run is told of its collections.
	savedRowsBytes = 128 << 10
)

type wholeRows struct {
	// remembered has, for each collection, records whose rows are all in the copy or among the served states.
	remembered store.RowsAhead
	// basis is records that had brought the rows of Store.RowsAhead to the copy.
	basis frontier.Frontier
}

// wholeKey names those records in a message. No app's key has such a trace.
func wholeKey(key []byte) []byte { return traceKey(nil, traceKey(nil, key)) }

// askToFollow goes ahead of a job on a thin link.
func (f *Front) askToFollow(now time.Duration, j *job) {
	if !f.source.Thin || !f.source.Keeps {
		return
	}
	k, own := f.keeper, f.Replica.Store()
	for i, key := range j.keys {
		if record.TopicOf(key) != record.NoTopic || k.followed[string(key)] || !j.mayUseRows(i) && !own.State(key).HasHead() && !f.servedState(key).HasHead() {
			continue
		}
		if len(k.followed) == 0 || len(k.followed) >= mostFollowed {
			k.followed = map[string]bool{}
		}
		k.followed[string(key)] = true
		has := f.Replica.Held().Union(own.RowsAhead()[string(key)]).Union(f.remembered[string(key)])
		f.out = appendJob(f.out, 0, &job{follow: true, keys: j.keys[i : i+1], bar: bar{token: has}, deadline: now}, now)
	}
}

// mayUseRows reports whether j may make or read a collection under one of its keys.
func (j *job) mayUseRows(i int) bool {
	ops := j.ops
	if j.claimed != nil {
		ops = j.claimed
	}
	return j.queries != nil || ops != nil && (ops[i].Kind >= record.Open && ops[i].Kind != record.Script || ops[i].Kind == record.Copy)
}

// noteWhole takes the last entry of a collection from row_log.go.
func (f *Front) noteWhole(key []byte, records frontier.Frontier) {
	if f.remembered == nil {
		f.remembered = store.RowsAhead{}
	}
	f.remembered[string(key)] = f.remembered[string(key)].Union(records)
}

// dropHeld forgets those that the copy has caught up with.
func (w *wholeRows) dropHeld(held frontier.Frontier) {
	maps.DeleteFunc(w.remembered, func(_ string, records frontier.Frontier) bool { return held.Covers(records) })
}

// OwesRows reports whether a split has left the node with rows that only its site remembers.
func (f *Front) OwesRows() bool {
	return len(f.remembered) > 0 && len(f.Barrier.OutOfIsland(*f.seen.Load())) > 0
}

// noteRowsGiven comes once the gifts are in the copy. It checks that for each key, since a host may have passed over one.
func (f *Front) noteRowsGiven() {
	if len(f.remembered) == 0 {
		return
	}
	own := f.Replica.Store()
	for _, text := range f.served.keys() {
		key := []byte(text)
		if owner := record.Owner(key); f.remembered[string(owner)] != nil && addsTo(own, key, f.servedState(key)) {
			delete(f.remembered, string(owner))
		}
	}
	for key, records := range own.RowsAhead() {
		f.noteWhole([]byte(key), records)
	}
	own.SetRowsAhead(f.remembered)
	f.remembered, f.basis = nil, f.Replica.Held()
}

// addsTo reports whether a state would change what a copy shows.
func addsTo(own *store.Store, key []byte, state record.State) bool {
	has := own.State(key)
	if !record.IsRow(key) || has.Covers(state) {
		return !has.Covers(state)
	}
	t, owner, _ := record.SplitRowKey(key)
	head := own.State(owner).Head()
	return head.Shown(t, has).Written() || head.Shown(t, record.Join(has, state)).Written()
}

// AppendRows saves for the node's next run which collections it has whole, and which it must not serve from less than it has shown.
// It appends nothing if there are none.
func (f *Front) AppendRows(b []byte) []byte {
	own, held := f.Replica.Store(), f.Replica.Held()
	ahead := maps.Clone(own.RowsAhead())
	if maps.DeleteFunc(ahead, func(_ string, records frontier.Frontier) bool { return held.Covers(records) }); len(ahead) < len(own.RowsAhead()) {
		own.SetRowsAhead(ahead)
	}
	if traces := f.lostTraces(); len(ahead)+len(traces) > 0 {
		b = traces.Append(ahead.Append(f.basis.Append(b), savedRowsBytes), 2*savedRowsBytes)
	}
	return b
}

// ResumeRows is the reverse.
func (f *Front) ResumeRows(r *wire.Reader) {
	if r.Len() == 0 {
		return
	}
	basis, ahead := frontier.Read(r), store.ReadRowsAhead(r)
	if len(basis) > 0 && f.Replica.Held().Covers(basis) {
		f.basis = basis
		f.Replica.Store().SetRowsAhead(ahead)
	}
	f.resumeTraces(store.ReadRowsAhead(r))
}
