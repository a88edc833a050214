package cache

import (
	"bytes"
	"slices"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/stream"
	"atoll/internal/data/wire"
	"atoll/internal/island/order"
)

// An answer can show more than the states of its keys. A pop, a script or a read of a collection shows rows that
// it does not name, and a write under an ID shows that ID's note. A trace stands for that among the served states:
//
//   - That of a collection has the records whose rows the node may have shown without their states.
//   - That of a row has the records that its served state reflects.
//   - That of an ID has its note, and the records among which that was saved.
//
// A later write brings the note along. It runs on a row only if its source or the served state has all that was shown.

// traceKey is where served has the trace of a key.
func traceKey(room, key []byte) []byte { return append(record.OfTrace.AppendKey(room[:0]), key...) }

func isTrace(key []byte) bool { return record.TopicOf(key) == record.OfTrace }

// cutTrace is the reverse of traceKey. It gives any other key as it is.
func cutTrace(key []byte) (_ []byte, is bool) {
	if !isTrace(key) {
		return key, false
	}
	return key[len(record.OfTrace.Key()):], true
}

type trace struct {
	records frontier.Frontier
	note    []byte // for a collection, it is partly or empty
}

// partly marks the trace of a collection that its source did not have whole.
var partly = []byte{1}

func (t trace) append(b []byte) []byte { return wire.AppendBytes(t.records.Append(b), t.note) }

func readTrace(encoded []byte) trace {
	r := wire.NewReader(encoded)
	return trace{frontier.Read(r), r.Bytes()}
}

// trace is valid until the next change.
func (s *served) trace(key []byte) trace {
	if !s.hasTraces { // a look would index what has been added, a few entries at a time
		return trace{}
	}
	s.keyRoom = traceKey(s.keyRoom, key)
	if encoded, _ := s.find(s.keyRoom); encoded != nil {
		return readTrace(encoded)
	}
	return trace{}
}

// addTrace adds to the trace of a key. If t is the newest, it covers the last.
func (s *served) addTrace(key []byte, t trace, newest bool) {
	if !newest {
		last := s.trace(key)
		if t.records = union(t.records, last.records); bytes.Equal(last.note, partly) {
			t.note = partly
		}
	}
	s.keyRoom, s.traceRoom = traceKey(s.keyRoom, key), t.append(s.traceRoom[:0])
	s.hasTraces = true
	s.young.add(s.keyRoom, s.traceRoom, 0, s.limit)
	s.indexIfDue()
}

// usesOtherRows reports whether an op can read or change rows that no op of its request names.
func usesOtherRows(op *record.Op) bool {
	switch op.Kind {
	case record.Set, record.Del, record.Incr, record.Expire, record.End, record.Open, record.Guard:
		return false
	}
	return !record.IsRow(op.Key)
}

// askForRows adds the rows that a read names to its keys, each run after its head, so that it leaves no trace of their collections.
// That brings each value twice, so it is only for a source whose records the site may lose with a link.
func (f *Front) askForRows(j *job) {
	if j.queries == nil || j.hasRows() || !f.source.Ahead && (f.keeper.lasting || f.keeper.fallback.Covers(f.keeper.held)) {
		return
	}
	keys := slices.Clip(j.keys)
	for _, q := range j.queries {
		if namesItsRows(q) {
			keys = appendRowKeys(append(keys, q.Keys[0]), q)
		}
	}
	if len(keys) <= record.MaxOps {
		j.keys = keys
	}
}

func appendRowKeys(keys [][]byte, q *collection.Query) [][]byte {
	for _, name := range q.Names {
		keys = append(keys, record.AppendRowKey(nil, q.Type, q.Keys[0], name))
	}
	return keys
}

// namesItsRows is false for a query that leaves out values, which may be large.
func namesItsRows(q *collection.Query) bool {
	return q != nil && q.By == collection.Name && len(q.Names) > 0 && (q.Gives == collection.Values || !q.Type.HasValues())
}

func (j *job) hasRows() bool { return j.queries != nil && record.IsRow(j.keys[len(j.keys)-1]) }

// showsOtherRows reports whether j can show rows of one of its keys without their states.
func (j *job) showsOtherRows(i int) bool {
	if j.ops != nil {
		return usesOtherRows(&j.ops[i])
	}
	return !j.hasRows() || !record.IsRow(j.keys[i+1]) && (i >= len(j.queries) || !namesItsRows(j.queries[i]))
}

// noteTraces takes a saved result, from a source that has shown no more than seen.
func (f *Front) noteTraces(now time.Duration, j *job, res *result, seen frontier.Frontier) {
	if j.ops == nil && j.queries == nil && j.claim.Seq == 0 {
		return
	}
	lost := f.outOfReach()
	if len(lost) > 0 && j.queries != nil && !res.dated {
		f.endLostTraces(j, seen, lost)
	}
	var open record.Reading // the last before a run of rows is their head
	var live frontier.Frontier
	for i, reading := range res.readings.all {
		switch key := j.keys[i]; {
		case record.IsRow(key):
			if open != nil {
				open, live = nil, f.served.liveIn(open)
			}
			f.noteTrace(res, key, trace{records: live})
			continue
		case j.showsOtherRows(i):
			f.noteTrace(res, key, traceOfRows(f.served.liveIn(reading), seen, lost))
		case j.ops != nil && j.ops[i].Kind == record.Guard:
			if done, ran := record.DoneBy(j.ops[i], res.Results[i:], f.MeshTime(now)); ran {
				collection.MarkPop(&done, int(j.ops[i].Delta), func(n int) *record.Op { return &j.ops[i+1+n] })
				f.noteTrace(res, key, trace{seen.Minus(f.fallback()), done.Append(nil)})
			}
		}
		open = reading
	}
}

// traceOfRows is that of a collection whose rows the live records have written.
func traceOfRows(live, seen, lost frontier.Frontier) (t trace) {
	if t.records = live.Intersect(seen); !seen.Covers(live) {
		t.note = partly
	}
	if len(lost) > 0 && len(live.Intersect(lost)) > 0 { // any record of the source may have been a gift of such a row
		t = trace{seen.Minus(lost), partly}
	}
	return t
}

func (f *Front) noteTrace(res *result, key []byte, t trace) {
	if len(t.records)+len(t.note) == 0 {
		return
	}
	if f.served.addTrace(key, t, res.newest); res.shared {
		f.shareTrace(key, t)
	}
}

// liveIn is the records whose rows a key shows.
func (s *served) liveIn(r record.Reading) frontier.Frontier {
	if value, exists, _, _ := r.Value(); exists && !record.MayBeHead(value) {
		return nil
	}
	return slices.Clone(r.Lend(&s.coder).Live())
}

// rowFloor is the records that a source must hold, so that a write misses no row that this node has shown.
func (f *Front) rowFloor(j *job) (floor frontier.Frontier) {
	if f.hasAllShown == f.keeper {
		return nil
	}
	var shown shownRows
	for i := range j.ops {
		op := &j.ops[i]
		if !record.IsRow(op.Key) && !usesOtherRows(op) || op.Kind == record.AddEntry && stream.OnlyAdds(op.Value) || op.Kind == record.Push || order.IsGift(op) { // a new entry or item replaces none
			continue
		}
		if floor = union(floor, shown.of(&f.served, op.Key)); !record.IsRow(op.Key) || op.Kind == record.Del { // which may end the collection
			floor = union(floor, f.rememberedRows(record.Owner(op.Key), f.Held()))
		}
	}
	return floor
}

// rememberedRows is the records that a source with held must hold, to have all the served rows of a key. A write carries only those that it names.
func (f *Front) rememberedRows(key []byte, held frontier.Frontier) frontier.Frontier {
	reading, _ := f.served.find(key)
	if reading == nil {
		return nil
	}
	live, g := f.served.liveIn(reading).Intersect(*f.seen.Load()), &f.gifts
	if len(live.Intersect(g.givenOf)) > 0 && !held.Covers(live) {
		return live.Minus(g.givenOf).Union(g.givenIn)
	}
	return live
}

// markShownRows keeps a DEL from sparing members that this node has shown, and that its source lacks.
func (f *Front) markShownRows(j *job) {
	var shown shownRows
	for i := 0; !f.Direct() && i < len(j.ops); i++ {
		op := &j.ops[i]
		if op.Kind != record.Del && op.Kind != record.Expire || record.IsRow(op.Key) || f.Held().Covers(shown.of(&f.served, op.Key)) {
			continue
		}
		all := record.ShownRows{Records: shown.records, MayHaveMore: len(f.served.trace(op.Key).note) > 0}
		if op.Shown != nil { // by the node that has passed it on
			all.Records, all.MayHaveMore = all.Records.Union(op.Shown.Records), all.MayHaveMore || op.Shown.MayHaveMore
		}
		op.Shown = &all
	}
}

// lacksRows reports whether a write needs rows that a split has taken. It is refused at once, since the gifts that may bring them would wait behind it.
func (f *Front) lacksRows(j *job) bool {
	return j.ops != nil && !f.Direct() && len(f.Barrier.OutOfIsland(f.rowFloor(j).Minus(f.Held()))) > 0
}

// shownRows looks up the trace of a collection once for a run of its rows.
type shownRows struct {
	owner   []byte
	records frontier.Frontier
}

// of is the records that may have shown more of a row, or of any row of a collection, than the served states have.
func (r *shownRows) of(s *served, key []byte) frontier.Frontier {
	if owner := record.Owner(key); r.owner == nil || !bytes.Equal(owner, r.owner) {
		if r.owner, r.records = owner, s.trace(owner).records; len(r.records) > 0 {
			head, _, _ := s.get(owner) // it may have hidden those rows since
			r.records = r.records.Minus(head.Past().Minus(head.Live()))
		}
	}
	if record.IsRow(key) && len(r.records) > 0 {
		return r.records.Minus(s.trace(key).records)
	}
	return r.records
}

// carryNotes gives each ID of a write the note of its first run, if this node has answered that.
func (f *Front) carryNotes(j *job) {
	for i := range j.ops {
		op := &j.ops[i]
		if op.Kind != record.Guard || len(op.Match) > 0 { // the host must get its doubts
			continue
		}
		for _, done := range record.AppendNotes(nil, f.served.trace(op.Key).note, record.Write{}) {
			if f.MeshTime(f.now)-done.Time < record.KeepTime.Milliseconds() {
				op.Match = done.Append(nil)
			}
		}
	}
}
