package order

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"atoll/internal/data/collection"
	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/storage/store"
	"atoll/test/lives"
)

func TestNoHistoryLosesAHeldJobOrBringsOneBack(t *testing.T) {
	explore(t, *explored/8, func(seed int) string {
		return lives.ExploreHolds(seed, func(n int) lives.Queue {
			q := &queues{islands: newIslands(n).(*islands), kind: []record.Type{record.TypeList, record.TypeSortedSet}[seed/12%2], lags: seed/24%2 == 1,
				rows: map[int][]byte{}, tries: map[int]collection.Settlement{}, ends: map[epoch.Tag]frontier.Frontier{}, unapplied: make([][]record.Batch, n)}
			for at := range n {
				q.ChangeHost(at)
			}
			return q
		})
	})
}

// jobBytes is so much that a hold's entry leaves its job out.
const jobBytes = 500

// queues are islands, as the explorer of holds drives them.
type queues struct {
	*islands
	kind  record.Type
	rows  map[int][]byte
	tries map[int]collection.Settlement
	ends  map[epoch.Tag]frontier.Frontier // the logs of the epochs that are over

	// If it lags, a store gets its host's batches only before a merge or a chore. The host then goes by its pending states.
	lags      bool
	unapplied [][]record.Batch
}

type queueRoll struct {
	splitMesh
	*queues
	site *site
}

func (r queueRoll) Holds(dot frontier.Dot) bool { return r.site.held.Has(dot) }

// Missing is 0 under every other host, as if that had yet to notice its split.
func (r queueRoll) Missing() int { return int(r.site.tag % 2) }

func (r queueRoll) Ended(e epoch.Tag) bool {
	log, isOver := r.ends[e]
	return isOver && r.site.held.Covers(log)
}

func (q *queues) apply(at int) {
	s := q.sites[at]
	for _, b := range q.unapplied[at] {
		s.store.Apply(b)
		s.Applied(b)
		s.held = s.held.Add(b.Range)
	}
	s.store.Holds(s.held)
	q.unapplied[at] = nil
}

// ask gives no results for a request that is refused.
func (q *queues) ask(at, now int, ops ...record.Op) []record.Result {
	s, steps := q.sites[at], []step{}
	for _, op := range ops {
		steps = append(steps, step{op: op, writer: 1})
	}
	s.clock.Now = modelEpoch + int64(now)
	s.begin(s.clock.Now)
	s.answer(steps, 1, 1)
	b, _ := s.finish()
	if q.unapplied[at] = append(q.unapplied[at], b); !q.lags {
		q.apply(at)
	}
	if s.veto != record.Applied {
		return make([]record.Result, len(ops))
	}
	return slices.Clone(s.results)
}

func (q *queues) ChangeHost(at int) {
	old := q.sites[at]
	q.apply(at)
	q.ends[old.tag] = old.held.Intersect(old.from(1))
	q.islands.ChangeHost(at)
	s := q.sites[at]
	s.Roll, s.tag, s.own = queueRoll{queues: q, site: s}, epoch.Tag(s.next.Origin), s.from(1)
}

func (q *queues) Merge(at, from, now int) {
	q.apply(at)
	q.apply(from)
	q.islands.Merge(at, from, now)
}

func (q *queues) CutJob(at, from, job int, notes bool, now int) {
	q.apply(at)
	q.apply(from)
	if notes {
		_ = q.sites[from].store.ExportNotes(q.sites[at].held, q.sites[at].store.Import) // nothing is on a disk
	}
	q.cutAt(at, from, q.rows[job], now)
}

func (q *queues) RunChores(at, now int) {
	q.apply(at)
	q.islands.RunChores(at, now)
}

func (q *queues) RaiseFloor(at, now int) {
	q.apply(at)
	q.islands.RaiseFloor(at, now)
}

func (q *queues) Push(at, job, now int) bool {
	value, s := fmt.Sprintf("%-*d", jobBytes, job), q.sites[at]
	if q.kind == record.TypeList {
		first, ok := s.pending.next, q.askHolding(at, now, pushOf(collection.Right, value))[0].Number > 0
		for row := range s.pending.rowsOf(mergedKey, first) {
			q.rows[job] = row
		}
		return ok
	}
	q.rows[job] = record.AppendRowKey(nil, q.kind, mergedKey, value)
	q.ask(at, now, record.OpenOp(q.kind, mergedKey, 1), record.Op{Kind: record.SetScore, Key: q.rows[job], Value: strconv.AppendInt(nil, int64(job), 10)})
	return s.veto == record.Applied
}

// askHolding is ask, and leaves the request's states pending.
func (q *queues) askHolding(at, now int, op record.Op) []record.Result {
	defer func(lags bool) { q.lags = lags }(q.lags)
	q.lags = true
	return q.ask(at, now, op)
}

func (q *queues) op(kind record.Kind, count int) record.Op {
	all := collection.All(q.kind, mergedKey)
	all.Limit, all.Gives = int64(count), collection.Values
	return record.Op{Kind: kind, Key: mergedKey, Value: all.Append(nil), WantOld: true}
}

func jobsIn(result record.Result, named bool) (jobs []int) {
	found := collection.ReadFound(wire.NewReader(result.Old))
	for i := 0; found != nil && i < len(found.Members); i++ {
		text := string(found.Members[i].Value)
		if named {
			text = found.Members[i].Name
		}
		job, _ := strconv.Atoi(strings.TrimSpace(text))
		jobs = append(jobs, job)
	}
	return jobs
}

func (q *queues) jobsIn(result record.Result) []int { return jobsIn(result, q.kind != record.TypeList) }

func (q *queues) Pop(at, now int) []int { return q.jobsIn(q.ask(at, now, q.op(record.Remove, 1))[0]) }

func (q *queues) Drain(at, now int) []int {
	return q.jobsIn(q.ask(at, now, q.op(record.Select, -1), record.Op{Kind: record.Del, Key: mergedKey})[0])
}

func (q *queues) Delete(at, now int) bool {
	q.ask(at, now, record.Op{Kind: record.Del, Key: mergedKey})
	return q.sites[at].veto == record.Applied
}

func (q *queues) Expire(at, now, deadline int) {
	q.ask(at, now, timed(record.Op{Kind: record.Expire, Key: mergedKey}, deadline))
}

func (q *queues) Try(at, try, id, count, now int) []int {
	s, ops := q.sites[at], []record.Op{q.op(record.Remove, count)}
	w := collection.Waiter{ID: uint64(try + 1), Call: 1, Epoch: uint64(s.tag)}
	what := collection.Settlement{Try: w.Name(), Epoch: w.Epoch}
	if id != 0 {
		ops = record.Once(nil, []byte{byte(id)}, ops)
		what.Once = ops[0].Key
	}
	last := len(ops) - 1
	q.tries[try], ops[last].Value, s.lines = what, w.Append(ops[last].Value), lines{}
	return q.jobsIn(q.ask(at, now, ops...)[last])
}

func (q *queues) Settle(at, try int, handed bool, now int) bool {
	what := q.tries[try]
	what.Handed = handed
	return collection.Settled(q.ask(at, now, collection.SettleOp(q.kind, mergedKey, []collection.Settlement{what}))[0], 0)
}

func (q *queues) Look(at, now int) (v lives.QueueView, ok bool) {
	s := q.sites[at]
	results := q.ask(at, now, q.op(record.Select, -1), collection.HeldOp(mergedKey, nil))
	if s.veto != record.Applied {
		return v, false
	}
	state := s.Latest(mergedKey)
	v = lives.QueueView{Shown: q.jobsIn(results[0]), Held: jobsIn(results[1], false), Exists: results[0].Existed, Whole: state.Within(s.held.Union(s.own)), Conflicts: s.losers(0)}
	if v.Whole && state.Written() {
		v.Version = state.Version()
	}
	return v, true
}

func (q *queues) EndWeek(at, now int) {
	q.apply(at)
	var sweep store.HoldSweep
	if ops, _ := sweep.Next(q.sites[at].store, modelEpoch+int64(now)+tickAhead); len(ops) > 0 {
		q.ask(at, now, ops...)
	}
}

// tickAhead is more than a stamp can be ahead of the clock.
const tickAhead = 1000

func (q *queues) Leftovers(at int) string {
	q.apply(at)
	s := q.sites[at].store
	if index, holds, head, _ := s.Indexes(mergedKey); index.Len()+holds.Len()+len(head.Lives()) > 0 {
		return fmt.Sprintf("%d members, %d holds, and the lives %v", index.Len(), holds.Len(), head.Lives())
	}
	for job, row := range q.rows {
		if s.State(row).Size() >= jobBytes && q.kind == record.TypeList {
			return fmt.Sprint("the value of job ", job)
		}
	}
	return ""
}
